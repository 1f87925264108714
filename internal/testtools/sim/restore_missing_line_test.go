package sim

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/operator/replay"
)

// replayLines runs the command on a record of writes, and returns the outcome and the ID of each listed write.
func (f replayFixture) replayLines(writes ...*replayedWrite) (problems []string) {
	for _, problem := range f.replayWithReport(writes, f.loss.replayBatch).Problems {
		problems = append(problems, problem.Outcome+" "+problem.ID)
	}
	return problems
}

func (f replayFixture) replayWithReport(writes []*replayedWrite, sendBatch func([]*pb.AnsweredWrite) []*pb.ReplayResult) *replay.Report {
	var record bytes.Buffer
	for _, write := range writes {
		line, err := protojson.Marshal(write.getAnsweredWrite())
		require.NoError(f.t, err)
		record.Write(append(line, '\n'))
	}
	parsed, err := replay.Parse(f.cluster, "record", &record)
	require.NoError(f.t, err)
	report, err := replay.Run(f.t.Context(), f.cluster, []int{regionUS}, parsed,
		func(_ context.Context, _ int, batch []*pb.AnsweredWrite) ([]*pb.ReplayResult, error) {
			return sendBatch(batch), nil
		})
	require.NoError(f.t, err)
	return report
}

func TestSummarizedVoidAndRefusalWithoutALineAreNotDecidedAnew(t *testing.T) {
	t.Parallel()
	const (
		overdraft = `withdraw {account_id: "us.a" id: "us.overdraft" amount: 20000 local_only: true}`
		voidHold  = `void_hold {account_id: "us.a" hold_id: "us.h" id: "us.cancel"}`
		capture   = `capture_hold {account_id: "us.a" hold_id: "us.h" id: "us.charge" amount: 60}`
	)
	f := startReplayFixture(t)
	hold, void := f.confirmWrite(`create_hold {account_id: "us.a" id: "us.h" to: "us.b" amount: 60 timeout {seconds: 900}}`), f.confirmWrite(voidHold)
	refusal, _ := f.executeWrite(overdraft)
	salary := f.confirmWrite(`deposit {account_id: "us.a" id: "us.salary" amount: 100000}`)
	f.summarizeAndRestore()
	require.Equal(t, []string{"ambiguous us.h"}, f.replayLines(hold, salary))
	f.openRegion(regionUS)
	for _, text := range []string{overdraft, voidHold, capture} {
		f.requireUnknownOutcome(text)
	}
	f.confirmWrite(formatUnitDeposit("us.new"))

	void.answer = nil
	require.Equal(t, []string{"unanswered us.cancel"}, f.replayLines(hold, void, refusal, salary))
	f.confirmWrite(voidHold)
	for text, reason := range map[string]pb.Reason{overdraft: refusal.answer.Reason, capture: pb.Reason_hold_closed} {
		write, _ := f.executeWrite(text)
		require.Equal(t, reason, write.answer.GetReason(), text)
	}
}

func TestLongHoldKeepsASurvivingCaptureWithoutALine(t *testing.T) {
	t.Parallel()
	const captureFormat, captureCount = `capture_hold {account_id: "us.a" hold_id: "us.h" id: "us.c%d" amount: %d keep_open: true}`, server.MaxFollowUpIDs + 2
	const createHold = `create_hold {account_id: "us.a" id: "us.h" to: "us.b" amount: 900 timeout {seconds: 900}}`
	f := startReplayFixture(t, createHold, fmt.Sprintf(captureFormat, 0, 100))
	writes := []*replayedWrite{f.confirmWrite(createHold)}
	for index := range captureCount {
		writes = append(writes, f.confirmWrite(fmt.Sprintf(captureFormat, 1+index, 1)))
	}
	f.summarizeAndRestore()
	require.Empty(t, f.replayLines(writes...))
	require.Equal(t, fmt.Sprint(900-100-captureCount), f.readAccount("us.a").Held)
}

func TestSummarizedReplayIsRecordedOnce(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	texts := []string{
		`transfer {account_id: "us.a" id: "us.order" to: "us.b" amount: 100}`,
		`refund {account_id: "us.b" id: "us.return" payer: "us.a" payment_id: "us.order" amount: 30}`,
		`create_hold {account_id: "us.a" id: "us.h" to: "us.b" amount: 60 timeout {seconds: 900}}`,
		`adjust_hold {account_id: "us.a" hold_id: "us.h" id: "us.raise" amount: 70}`,
		`capture_hold {account_id: "us.a" hold_id: "us.h" id: "us.charge" amount: 20 keep_open: true}`,
		`withdraw {account_id: "us.b" id: "us.cash" amount: 5}`,
	}
	var writes []*replayedWrite
	for _, text := range texts {
		writes = append(writes, f.confirmWrite(text))
	}
	f.loseAndRestore()
	f.runFor(5 * time.Second)
	f.loss.changeIsolation(1)
	require.Empty(t, f.replayLines(writes...))
	f.summarizeAndRestore()
	f.requireReplay(pb.ReplayOutcome_ambiguous, writes[0])
	require.Empty(t, f.replayLines(writes...))
	f.openRegion(regionUS)
	f.confirmWrites(regionUS, append(texts, formatUnitDeposit("us.new"))...)
	payer := f.readAccount("us.a")
	require.Equal(t, []string{"8911", "50", "85"}, []string{payer.Balance, payer.Held, f.readAccount("us.b").Balance})
}

func TestRecordedAdjustmentOmitsItsUnknownHeldChange(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	hold := f.confirmWrite(`create_hold {account_id: "us.a" id: "us.h" to: "us.b" amount: 60 timeout {seconds: 900}}`)
	adjustment := f.confirmWrite(`adjust_hold {account_id: "us.a" hold_id: "us.h" id: "us.lower" amount: 30}`)
	f.summarizeAndRestore()
	require.Empty(t, f.replayLines(hold, adjustment))
	_, result := f.executeWrite(`get_payment {account_id: "us.a" payment_id: "us.lower"}`)
	require.EqualValues(t, 30, result.GetPayment().GetAmount(), "%v", result)
	require.Nil(t, result.GetPayment().HeldChange)
}
