package ledger_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// BenchmarkAudit reports the CPU time per account of a first audit, of one without postings, of one with 7 postings per 100
// accounts before it and 1 during it, and of the lower bound: a load of one word from each row.
func BenchmarkAudit(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	disk, err := storage.NewOSFS(b.TempDir())
	require.NoError(b, err)
	defer func() { require.NoError(b, disk.Close()) }()
	s := &benchmarkShard{b: b, now: uint64(time.Now().UnixNano())}
	s.Ledger, err = ledger.Open(ledger.Options{RegionCount: benchmarkRegionCount, ShardCount: 1, FS: disk, Scheduler: &s.scheduler}, nil, nil)
	require.NoError(b, err)
	for s.Accounts.CountAccounts() < *benchmarkAccountCount {
		s.applyPostings(s.newOpening)
	}
	timer := &stepTimer{durations: map[string][]time.Duration{}}
	runAudit := func(task string, hasPostings bool) {
		shardAudit, postingCount := s.Audits.StartAudit(audit.Snapshot{Cut: s.History.GetCut().Vector, Floor: s.History.GetArrivalCount()}), uint64(0)
		for result := (*wire.ShardAudit)(nil); result == nil; {
			for ; hasPostings && 100*float64(postingCount) < shardAudit.GetProgress()*float64(s.Accounts.CountAccounts()); postingCount += postingsPerEntry {
				s.applyPostings(s.newPayment)
			}
			timer.timeStep(task, func() { result, err = shardAudit.RunStep(audit.AuditStepSize) })
			require.NoError(b, err)
		}
	}
	runAudit("first", false)
	for b.Loop() {
		runAudit("update", false)
		runAudit("idle", false)
		for range 7 * s.Accounts.CountAccounts() / 100 / postingsPerEntry {
			s.applyPostings(s.newPayment)
		}
		runAudit("loaded", true)
		timer.timeStep("roofline", func() { runtime.KeepAlive(sumFirstWords(&s.Accounts)) })
	}
	delete(timer.durations, "update")
	for task, durations := range timer.durations {
		var total time.Duration
		for _, duration := range durations {
			total += duration
		}
		if task == "first" {
			total *= time.Duration(b.N)
		}
		b.ReportMetric(float64(total)/float64(b.N*s.Accounts.CountAccounts()), task+"-ns/account")
	}
}

func sumFirstWords(table *accounts.Table) (sum uint64) {
	for owner, count := range table.GetCounts() {
		for first := 0; first < count; first += accounts.RowsPerChunk {
			firstRow := table.GetRow(postings.NewAccountKey(owner, first))
			words := firstRow[:min(accounts.RowsPerChunk, count-first)*len(firstRow)]
			for index := 0; index < len(words); index += len(firstRow) {
				sum += words[index]
			}
		}
	}
	return sum
}
