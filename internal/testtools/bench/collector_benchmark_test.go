package bench

import (
	"flag"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

var recordedSeconds = flag.Int("recorded-seconds", 2, "seconds of peak at 600,000 payments/s in BenchmarkCollector")

// recordPeak returns the record of peak against a ledger that decides each operation at its scheduled time.
func recordPeak(b *testing.B, accountCount int, duration time.Duration) (*run, *loadMetrics) {
	const latency = 10 * time.Millisecond
	spec, err := workload.Load("peak")
	require.NoError(b, err)
	r := &run{Options: Options{Spec: spec, AccountCount: accountCount, Rate: 600_000, Duration: duration}, clock: clock{time.Now()}}
	r.regions = []string{"af", "ap", "eu", "sa", "us"}
	require.NoError(b, r.acceptAssignment(assignment{Seed: 1, ShardCount: 62}))
	balances := make([]int64, accountCount)
	for index := range balances {
		account := r.workload.GetAccount(index)
		balances[index] = account.OpeningBalance
		opening := checker.Write{Kind: pb.PaymentKind_opening, ID: account.ID, Account: checker.AccountIndex(index), Amount: balances[index]}
		r.checker.RecordAnswer(r.checker.RecordWrite(opening, 0), checker.Attempt{Region: account.Home}, checker.Confirmed)
	}
	snapshotAccounts, err := r.chooseSnapshotAccounts()
	require.NoError(b, err)
	r.checker.DeclareAccountSet(snapshotAccounts)
	var states []*pb.Account
	for _, account := range snapshotAccounts {
		states = append(states, newFakeAccountState("", "us", balances[account]))
	}
	r.checker.RecordSnapshot(snapshotAccounts, checker.Attempt{}, states)

	generator, err := r.workload.NewGenerator(workload.Part{})
	require.NoError(b, err)
	metrics := newLoadMetrics(0, duration)
	for operation := generator.GenerateOperation(); operation.At < duration; operation = generator.GenerateOperation() {
		attempt := checker.Attempt{Region: operation.Region, SentAt: operation.At, AnsweredAt: operation.At + latency}
		outcome := checker.Confirmed
		switch {
		case operation.IsRetry:
			continue
		case operation.Kind == workload.Read:
			r.checker.RecordBalance(checker.AccountRead, checker.AccountIndex(operation.Account), attempt, balances[operation.Account])
			continue
		case operation.Kind == workload.Deposit:
			balances[operation.Account] += operation.Amount
		case balances[operation.Account] < operation.Amount:
			outcome = checker.InsufficientFunds
		default:
			if balances[operation.Account] -= operation.Amount; operation.Kind == workload.Transfer {
				balances[operation.Payee] += operation.Amount
			}
		}
		item := r.buildRequest(operation, 0)
		item.attempt, item.writeIndex = attempt, r.checker.RecordWrite(item.write, operation.At)
		item.record = metrics.addPayment(item, operation.At)
		r.checker.RecordAnswer(item.writeIndex, attempt, outcome)
		metrics.addAnswer(item, outcome)
	}
	return r, metrics
}

// BenchmarkCollector times the steps that follow the load. With -recorded-seconds 220, the record has 40 million accounts
// and 132 million payments.
func BenchmarkCollector(b *testing.B) {
	defer runtime.KeepAlive(ConfigureGC())
	r, metrics := recordPeak(b, *recordedSeconds*40_000_000/220, time.Duration(*recordedSeconds)*time.Second)
	b.Run("export", func(b *testing.B) {
		for b.Loop() {
			size := 0
			require.NoError(b, r.checker.ExportChunks(func(chunk []byte) error { size += len(chunk); return nil }))
			b.ReportMetric(float64(size)/float64(metrics.paymentCount), "bytes/payment")
		}
	})
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			require.Empty(b, r.checker.Check().Violations)
		}
	})
	b.Run("summarize", func(b *testing.B) {
		for b.Loop() {
			require.Equal(b, metrics.paymentCount, r.buildReport([]*loadMetrics{metrics}, &checker.Report{}).PaymentCount)
		}
	})
}
