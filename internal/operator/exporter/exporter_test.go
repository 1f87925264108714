package exporter

import (
	"context"
	"iter"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// fakeLedger has its accounts in partition 3/8, one per page.
type fakeLedger struct {
	accounts []*pb.AccountBalance
	audit    *pb.Audit
	// The second page is not final for its first provisionalCount reads, and the first timeoutCount audits time out.
	provisionalCount, timeoutCount atomic.Int64
}

func (l *fakeLedger) ListAccounts(context.Context, *pb.ListAccountsRequest, ...client.CallOption) (*pb.ListAccountsResponse, error) {
	return &pb.ListAccountsResponse{Time: timestamppb.New(time.Unix(5, 0)), Final: true}, nil
}

func (l *fakeLedger) IterateAccounts(_ context.Context, first *pb.ListAccountsRequest, _ ...client.CallOption) iter.Seq2[*pb.ListAccountsResponse, error] {
	return func(yield func(*pb.ListAccountsResponse, error) bool) {
		for index := len(first.PageToken); first.Partition == "3/8" && index < len(l.accounts); index++ {
			isFinal := index != 1 || l.provisionalCount.Add(-1) < 0
			if !yield(&pb.ListAccountsResponse{Accounts: l.accounts[index : index+1], Final: isFinal, NextPageToken: strings.Repeat("x", index+1)}, nil) {
				return
			}
		}
		yield(&pb.ListAccountsResponse{Final: true}, nil)
	}
}

func (l *fakeLedger) GetAuditAt(context.Context, time.Time, ...client.CallOption) (*pb.Audit, error) {
	if l.timeoutCount.Add(-1) >= 0 {
		return nil, context.DeadlineExceeded
	}
	return l.audit, nil
}

func newFakeLedger() *fakeLedger {
	return &fakeLedger{
		accounts: []*pb.AccountBalance{
			{Id: "us.a", Currency: "USD", Balance: "9223372036854775807"}, {Id: "mar.1", Currency: "USD", Balance: "3"},
			{Id: "1.50", Currency: "EUR", Balance: "0"}, {Id: "-x.y", Currency: "EUR", Balance: "0"},
		},
		audit: &pb.Audit{Final: new(true), AccountCount: 4, Totals: []*pb.CurrencyTotal{{Currency: "USD", NetInflow: "9223372036854775810"}}},
	}
}

func runExport(t *testing.T, ledger Ledger, finalTimeout time.Duration) (string, *Result, error) {
	var output strings.Builder
	directory := t.TempDir()
	result, err := Run(t.Context(), Options{Ledger: ledger, Output: &output, TemporaryDirectory: directory, FinalTimeout: finalTimeout})
	entries, listErr := os.ReadDir(directory)
	require.NoError(t, listErr)
	require.Empty(t, entries)
	return output.String(), result, err
}

func TestExportRepeatsAProvisionalPageAndAnUnfinishedAudit(t *testing.T) {
	ledger := newFakeLedger()
	ledger.provisionalCount.Store(1)
	ledger.timeoutCount.Store(2)
	content, result, err := runExport(t, ledger, time.Hour)
	require.NoError(t, err)
	require.Equal(t, "id,currency,balance\nus.a,USD,9223372036854775807\n'mar.1,USD,3\n'1.50,EUR,0\n'-x.y,EUR,0\n", content)
	require.True(t, result.Final && result.Audited)
	require.Equal(t, []CurrencyTotal{{"EUR", 2, "0", "0.00"}, {"USD", 2, "9223372036854775810", "92233720368547758.10"}}, result.Totals)
}

func TestFailedExportWritesNothing(t *testing.T) {
	for expected, modify := range map[string]func(*fakeLedger){
		"the account count is 3, expected 4":                             func(l *fakeLedger) { l.accounts = l.accounts[:3] },
		"the EUR total is 1 minor units, expected the net inflow of 0":   func(l *fakeLedger) { l.accounts[3].Balance = "1" },
		"the USD total is 0 minor units, expected the net inflow of 922": func(l *fakeLedger) { l.accounts = l.accounts[2:] },
		"the audit at 1970-01-01T00:00:05Z is not final":                 func(l *fakeLedger) { l.audit.Final = new(false) },
		"are not final after":                                            func(l *fakeLedger) { l.provisionalCount.Store(100) },
	} {
		ledger := newFakeLedger()
		modify(ledger)
		content, _, err := runExport(t, ledger, 0)
		require.ErrorContains(t, err, expected)
		require.Empty(t, content)
	}
}
