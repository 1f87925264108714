package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/audit"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

var benchmarkAccountCount = flag.Int("accounts", 1_000_000, "number of accounts in BenchmarkShard")

const (
	benchmarkRegionCount = 5
	postingsPerEntry     = 1000
)

// benchmarkShard is a replica in region 0, on a real disk, that receives postings from all other regions.
type benchmarkShard struct {
	*ledger.Ledger
	b             *testing.B
	scheduler     storage.InlineScheduler
	now           cut.Timestamp
	applyDuration time.Duration
}

// applyPostings commits one entry with postingsPerEntry postings, and a cut that covers them.
func (s *benchmarkShard) applyPostings(newPosting func(origin, index int) postings.Posting) {
	next := cut.Cut{Number: s.History.GetCut().Number + 1}
	for origin := range benchmarkRegionCount {
		next.Vector[origin] = s.now + postingsPerEntry
	}
	var entry []byte
	for origin := 1; origin < benchmarkRegionCount; origin++ {
		backlog := stream.Backlog{Batch: stream.Batch{Start: s.History.GetReceiveCursor(origin)}}
		for index := range postingsPerEntry / (benchmarkRegionCount - 1) {
			posting := newPosting(origin, index)
			posting.Timestamp = s.now + 1 + uint64(index)
			backlog.Append(posting.AppendTo(nil))
		}
		backlog.Append(postings.AppendMarker(nil, &next, origin, benchmarkRegionCount))
		entry = ledger.AppendReplicate(entry, origin, backlog.Batch)
	}
	entry, s.now = ledger.AppendCut(entry, &next, benchmarkRegionCount), s.now+postingsPerEntry
	startTime := time.Now()
	require.NoError(s.b, s.Apply(entry))
	s.applyDuration += time.Since(startTime)
	require.NoError(s.b, s.scheduler.RunAll())
}

func (s *benchmarkShard) newOpening(origin, index int) postings.Posting {
	key := postings.NewAccountKey(origin, s.Accounts.GetCounts()[origin]+index)
	shares := []int64{15_000, 15_000, 15_000, 15_000, 15_000}
	shares[origin] = 90_000
	return postings.Posting{
		Kind: postings.KindOpening, Account: key, Amount: 150_000, AccountID: fmt.Appendf(nil, "eu.%010d", key),
		Detail: postings.AppendOpeningDetail(nil, money.PackCurrency("USD"), shares),
	}
}

// newPayment returns a debit or a credit of a uniformly chosen account.
func (s *benchmarkShard) newPayment(origin, index int) postings.Posting {
	_, name := ids.Split(ids.MintOrdered("eu", time.Unix(0, int64(s.now)), rand.Uint64))
	posting := NewTransfer("", name, "eu.0123456789", 200).Posting
	if posting.Account = postings.NewAccountKey(origin, rand.IntN(s.Accounts.GetCounts()[origin])); index%2 == 0 {
		posting.Kind = postings.KindCredit
	}
	return posting
}

// BenchmarkShard times remote postings, an audit while more arrive, and a restart just before the next image is due.
func BenchmarkShard(b *testing.B) {
	directory := b.TempDir()
	disk, err := storage.NewOSFS(directory)
	require.NoError(b, err)
	defer func() { require.NoError(b, disk.Close()) }()
	s := &benchmarkShard{b: b, now: uint64(time.Now().UnixNano())}
	options := ledger.Options{RegionCount: benchmarkRegionCount, ShardCount: 1, FS: disk, Scheduler: &s.scheduler}
	s.Ledger, err = ledger.Open(options, nil, nil)
	require.NoError(b, err)
	for s.Accounts.CountAccounts() < *benchmarkAccountCount {
		s.applyPostings(s.newOpening)
	}
	for s.Files.GetImage() == nil {
		require.NoError(b, s.Files.RunBackgroundWork())
		require.NoError(b, s.scheduler.RunAll())
	}

	var auditDuration time.Duration
	audit := s.Audits.StartAudit(audit.Snapshot{Cut: s.History.GetCut().Vector, Floor: s.History.GetArrivalCount()})
	for result := (*wire.ShardAudit)(nil); result == nil; {
		s.applyPostings(s.newPayment)
		startTime := time.Now()
		result, err = audit.RunStep(32 * postingsPerEntry)
		auditDuration += time.Since(startTime)
		require.NoError(b, err)
	}
	b.ReportMetric(auditDuration.Seconds(), "audit-s")

	firstArrival := s.History.GetArrivalCount()
	for s.applyDuration = 0; s.History.GetArrivalCount() < 2*uint64(s.Accounts.CountAccounts()); {
		s.applyPostings(s.newPayment)
	}
	b.ReportMetric(float64(s.applyDuration)/float64(s.History.GetArrivalCount()-firstArrival), "ns/posting")

	var files []byte
	state := s.EncodeState()
	s.Files.SyncFiles(func(synced []byte, _ func()) { files = synced })
	require.NoError(b, s.scheduler.RunAll())
	s.Ledger = nil
	debug.FreeOSMemory()
	evictFiles(b, directory)
	startTime := time.Now()
	_, err = ledger.Open(options, state, files)
	require.NoError(b, err)
	b.ReportMetric(time.Since(startTime).Seconds(), "restart-s")
}

// evictFiles drops the synced files of directory from the page cache.
func evictFiles(b *testing.B, directory string) {
	entries, err := os.ReadDir(directory)
	require.NoError(b, err)
	for _, entry := range entries {
		file, err := os.Open(filepath.Join(directory, entry.Name()))
		require.NoError(b, err)
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(b, file.Close())
	}
}

var matchesAnyRegion = flag.Bool("match-any-region", false, "give the transfers of BenchmarkApplyTransfers that option")

// BenchmarkApplyTransfers times the transfers of this region between uniformly chosen accounts. A third of the payees are on the payer's shard.
func BenchmarkApplyTransfers(b *testing.B) {
	const shardCount = 3
	disk, err := storage.NewOSFS(b.TempDir())
	require.NoError(b, err)
	defer func() { require.NoError(b, disk.Close()) }()
	s := &benchmarkShard{b: b, now: uint64(time.Now().UnixNano())}
	s.Ledger, err = ledger.Open(ledger.Options{RegionCount: benchmarkRegionCount, ShardCount: shardCount, FS: disk, Scheduler: &s.scheduler}, nil, nil)
	require.NoError(b, err)
	for s.Accounts.CountAccounts() < *benchmarkAccountCount {
		s.applyPostings(s.newOpening)
	}
	drawKey := func() postings.AccountKey {
		origin := 1 + rand.IntN(benchmarkRegionCount-1)
		return postings.NewAccountKey(origin, rand.IntN(s.Accounts.GetCounts()[origin]))
	}
	for s.applyDuration = 0; b.Loop(); s.now += uint64(time.Millisecond) {
		entry := ledger.AppendClock(nil, s.now)
		for range postingsPerEntry {
			_, name := ids.Split(ids.MintOrdered("us", time.Unix(0, int64(s.now)), rand.Uint64))
			payee := ledger.Payee{Shard: rand.IntN(shardCount), Key: drawKey(), Currency: money.PackCurrency("USD")}
			write := NewTransfer(fmt.Sprintf("eu.%010d", drawKey()), name, fmt.Sprintf("eu.%010d", payee.Key), 1)
			write.Payees, write.MatchAnyRegion = []ledger.Payee{payee}, *matchesAnyRegion
			entry = ledger.AppendWrite(entry, &write)
		}
		startTime := time.Now()
		require.NoError(b, s.Apply(entry))
		s.applyDuration += time.Since(startTime)
		results, _ := s.GetResults()
		require.True(b, results[0].IsConfirmed())
		require.NoError(b, s.scheduler.RunAll())
		for shard := range shardCount {
			s.GetCreditBacklog(shard).Trim(s.GetCreditBacklog(shard).GetEnd().Offset)
		}
	}
	b.ReportMetric(float64(s.applyDuration)/float64(b.N*postingsPerEntry), "ns/transfer")
}
