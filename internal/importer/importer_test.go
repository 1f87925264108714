package importer

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client/clienttest"
)

// scriptedLedger opens accounts, except for deniedID.
type scriptedLedger struct {
	mutex    sync.Mutex
	opened   map[string]bool
	deniedID string
}

func (l *scriptedLedger) reset(opened map[string]bool, deniedID string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.opened, l.deniedID = opened, deniedID
}

func (l *scriptedLedger) handleOperation(batch *pb.OperationBatch, operation *pb.Operation) *pb.Result {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch read, opening := operation.GetGetAccount(), operation.GetCreateAccount(); {
	case read != nil && l.opened[read.GetId()]:
		return &pb.Result{Response: &pb.Result_Account{Account: &pb.Account{Id: read.GetId()}}}
	case read != nil:
		return clienttest.NewErrorResult(codes.NotFound, "no such account")
	case opening.GetId() == l.deniedID:
		return clienttest.NewErrorResult(codes.PermissionDenied, "scripted failure")
	default:
		l.opened[opening.GetId()] = true
		return clienttest.Confirm(batch, operation)
	}
}

func newImportOptions(t *testing.T, text string) (Options, *scriptedLedger) {
	ledger := &scriptedLedger{opened: map[string]bool{}}
	return Options{
		Input: strings.NewReader(text), Timeout: time.Minute, CheckpointDirectory: t.TempDir(),
		Endpoints: clienttest.StartNodes(t, "us", &clienttest.Node{Name: "us-1", HandleOperation: ledger.handleOperation}),
	}, ledger
}

func TestInterruptedImportResumesOnTheSameClusterOnly(t *testing.T) {
	const rowCount, failedRow = 3 * batchSize, batchSize + 5
	text := []byte(plainHeader)
	for index := range rowCount {
		text = fmt.Appendf(text, "us.a%d,USD,1\n", index)
	}
	for isSameCluster, expectedSkippedCount := range map[bool]int{true: failedRow, false: 0} {
		options, ledger := newImportOptions(t, string(text))
		opened := map[string]bool{}
		ledger.reset(opened, fmt.Sprint("us.a", failedRow))
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, fmt.Sprintf("run the same command to resume: line %d:", failedRow+2))

		if !isSameCluster {
			opened = map[string]bool{}
		}
		ledger.reset(opened, "")
		result, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.Equal(t, Result{rowCount, rowCount, expectedSkippedCount, result.Seconds}, result)
		ledger.reset(map[string]bool{}, "")
		require.Len(t, opened, rowCount)
		checkpoints, err := os.ReadDir(options.CheckpointDirectory)
		require.NoError(t, err)
		require.Empty(t, checkpoints)
	}
}

func TestInvalidFileOpensNothing(t *testing.T) {
	options, ledger := newImportOptions(t, plainHeader+"us.a,USD,1\nus.b,USD,2\nus.b,USD,2\nus.a,USD,3\nus.c,USD,0.5\n")
	_, err := Run(t.Context(), options)
	require.ErrorContains(t, err, "2 invalid rows:\nline 5, column 1: line 2 has the same id with another currency or opening_balance\n"+
		"line 6, column 3:")
	require.Empty(t, ledger.opened)
}
