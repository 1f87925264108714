package query

import (
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

var benchmarkAccountCount = flag.Int("accounts", 1_000_000, "number of accounts of BenchmarkWarehouseReads")

func getProcessCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// BenchmarkWarehouseReads reports the process's CPU time, garbage collection included, for pages of one shard on real files. A million transfers between
// random accounts follow the cut-off.
func BenchmarkWarehouseReads(b *testing.B) {
	const transferCount, writesPerEntry = 1_000_000, 1000
	disk, err := storage.NewOSFS(b.TempDir())
	require.NoError(b, err)
	defer func() { require.NoError(b, disk.Close()) }()
	scheduler := new(storage.InlineScheduler)
	state, err := ledger.Open(ledger.Options{RegionCount: 1, ShardCount: 1, FS: disk, Scheduler: scheduler}, nil, nil)
	require.NoError(b, err)
	applyWrites := func(count int, appendWrite func(entry []byte, index int) []byte) {
		for first := 0; first < count; first += writesPerEntry {
			var entry []byte
			for index := first; index < min(first+writesPerEntry, count); index++ {
				entry = appendWrite(entry, index)
			}
			require.NoError(b, state.Apply(entry))
			require.NoError(b, scheduler.RunAll())
		}
	}
	applyWrites(*benchmarkAccountCount, func(entry []byte, index int) []byte {
		return ledger.AppendWrite(entry, &ledger.Write{Posting: postings.Posting{
			Kind: postings.KindOpening, AccountID: fmt.Append(nil, "us.customer-", index), Amount: 1e6,
			Detail: postings.AppendOpeningDetail(nil, money.PackCurrency("USD"), []int64{1e6}),
		}})
	})
	cutOff, openingCount := state.GetClock(), state.History.GetArrivalCount()
	applyWrites(transferCount, func(entry []byte, index int) []byte {
		payer := rand.IntN(*benchmarkAccountCount - 1)
		payee := payer + 1 + rand.IntN(*benchmarkAccountCount-1-payer)
		return ledger.AppendWrite(entry, &ledger.Write{Posting: postings.Posting{
			Kind: postings.KindDebit, AccountID: fmt.Append(nil, "us.customer-", payer), Amount: 7, PaymentName: postings.NewName(fmt.Appendf(nil, "payment-%018d", index)),
			Detail: postings.AppendPayeeList(nil, []*pb.Payee{{To: fmt.Sprint("us.customer-", payee), Amount: 7}}),
		}, Payees: []ledger.Payee{{Key: postings.NewAccountKey(0, payee), Currency: money.PackCurrency("USD")}}})
	})
	require.EqualValues(b, 2*transferCount, state.History.GetArrivalCount()-openingCount)

	context := turn.NewContext(configtest.NewCluster(1, 3, 3, "us"), 0, turn.Tuning{}, rand.New(rand.NewPCG(1, 1)), slog.New(slog.DiscardHandler))
	var response *wire.Response
	reader := NewReader(NewEnvironment(context), state, func(_ *call.Operation, reply *wire.Response) { response = reply })
	readPage := func(serve func(*call.Operation), request *wire.Request) {
		serve(&call.Operation{Request: request, Deadline: time.Hour})
		for len(reader.reads) > 0 {
			reader.continueReads()
		}
		require.Equal(b, wire.Code_OK, response.Code)
	}
	reportTime := func(unit string, run func() (count int)) {
		startTime := getProcessCPUTime()
		count := run()
		b.ReportMetric(float64(getProcessCPUTime()-startTime)/float64(count), unit)
	}
	listAccounts := func(partition ids.Partition, pageSize uint32, pageCount int) (count int) {
		hashes := partition.GetHashes()
		for firstKey := new(uint32); firstKey != nil && pageCount > 0; firstKey, pageCount = response.AccountPage.NextKey, pageCount-1 {
			readPage(reader.ReplyWithAccounts, &wire.Request{
				CutOff: &wire.CutOff{Timestamp: cutOff}, PageSize: pageSize, AccountRange: &wire.AccountRange{FirstHash: hashes.First, LastHash: hashes.Last, FirstKey: *firstKey},
			})
			count += int(response.AccountPage.AccountCount)
		}
		return count
	}
	readFeed := func(partition ids.Partition) (count int) {
		position, err := reader.getFeedPosition(openingCount)
		require.NoError(b, err)
		for hasMore := true; hasMore; hasMore, position = response.Feed.HasMore, response.Feed.Positions[len(response.Feed.Payments)] {
			readPage(reader.ReplyWithArrivals, &wire.Request{PageStart: position, PageSize: 10000, Position: &wire.Position{FeedPartition: wire.EncodePartition(partition)}})
			count += len(response.Feed.Payments)
		}
		return count
	}
	for b.Loop() {
		reportTime("ns/change", func() int { return readFeed(ids.Partition{}) })
		reportTime("ns/change-of-half", func() int { return readFeed(ids.Partition{Count: 2}) })
		// The log has no time marks, so this also scans the openings.
		reportTime("ns/scanned-arrival", func() int { return listAccounts(ids.Partition{}, 1, 1) * int(state.History.GetArrivalCount()) })
		reportTime("ns/account", func() int { return listAccounts(ids.Partition{}, 10000, math.MaxInt) })
		reportTime("ns/account-of-half", func() int { return listAccounts(ids.Partition{Count: 2}, 10000, math.MaxInt) })
		reader.balanceCache, reader.feedCache = nil, feedCache{}
	}
}
