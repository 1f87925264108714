package ledger_test

import (
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	"woodhaven.example/escrowdb/internal/storage"
)

// stepTimer records the CPU time of steps by task. It is a storage.Scheduler that attributes work to the task that scheduled it.
type stepTimer struct {
	scheduler storage.Scheduler
	task      string
	durations map[string][]time.Duration
}

func getThreadCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

func (t *stepTimer) timeStep(task string, step func()) {
	t.task = task
	startTime := getThreadCPUTime()
	step()
	t.durations[task] = append(t.durations[task], getThreadCPUTime()-startTime)
}

func (t *stepTimer) Schedule(lane storage.Lane, work func() error, done func()) {
	task := t.task + " lane"
	if lane == storage.LaneBulk {
		task = "index lane"
	}
	t.scheduler.Schedule(lane, func() (err error) {
		t.timeStep(task, func() { err = work() })
		return err
	}, done)
}

// BenchmarkBackgroundSteps logs the CPU time per step of each task, for the work of 10 minutes at 30,000 postings a second.
func BenchmarkBackgroundSteps(b *testing.B) {
	const entriesPerSecond = 30_000 / postingsPerEntry
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	disk, err := storage.NewOSFS(b.TempDir())
	require.NoError(b, err)
	defer func() { require.NoError(b, disk.Close()) }()
	s := &benchmarkShard{b: b, now: uint64(time.Now().UnixNano())}
	timer := &stepTimer{scheduler: &s.scheduler, durations: map[string][]time.Duration{}}
	s.Ledger, err = ledger.Open(ledger.Options{RegionCount: benchmarkRegionCount, ShardCount: 1, FS: disk, Scheduler: timer, IsPaced: true}, nil, nil)
	require.NoError(b, err)
	for s.Accounts.CountAccounts() < *benchmarkAccountCount {
		s.applyPostings(s.newOpening)
	}
	clear(timer.durations)
	s.applyDuration = 0

	var shardAudit *audit.Audit
	for entry := range 600 * entriesPerSecond {
		timer.task = "history"
		s.applyPostings(s.newPayment)
		if entry%entriesPerSecond == 0 {
			timer.timeStep("fingerprint", func() { s.ComputeFingerprint(uint64(entry)) })
		}
		if entry%(5*entriesPerSecond) == 0 {
			timer.timeStep("files", func() { s.Files.SyncFiles(func(_ []byte, release func()) { timer.timeStep("files", release) }) })
		}
		if entry%(60*entriesPerSecond) == 0 {
			shardAudit = s.Audits.StartAudit(audit.Snapshot{Cut: s.History.GetCut().Vector, Floor: s.History.GetArrivalCount()})
		}
		for range 4 {
			if s.Files.HasFileStep() {
				timer.timeStep("files", func() { require.NoError(b, s.Files.RunFileStep()) })
			}
			if require.NoError(b, s.scheduler.RunAll()); shardAudit != nil {
				timer.timeStep("audit", func() {
					result, err := shardAudit.RunStep(audit.AuditStepSize)
					if require.NoError(b, err); result != nil {
						shardAudit = nil
					}
				})
			}
		}
	}
	b.ReportMetric(float64(s.applyDuration)/(600*entriesPerSecond*postingsPerEntry), "ns/posting")
	for _, task := range slices.Sorted(maps.Keys(timer.durations)) {
		durations := slices.Sorted(slices.Values(timer.durations[task]))
		var total time.Duration
		for _, duration := range durations {
			total += duration
		}
		count := len(durations)
		shortCount, _ := slices.BinarySearch(durations, time.Millisecond)
		b.Logf("%-12s %5d steps, %4d above 1 ms; p50 %v, p99 %v, max %v, total %v", task, count, count-shortCount,
			durations[count/2], durations[count*99/100], durations[count-1], total)
	}
}
