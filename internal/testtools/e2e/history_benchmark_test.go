package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// The benchmarks in this file run once each, on the cluster that scripts/bench-history.sh starts.

func loadBenchmarkEndpoints(b *testing.B) *client.Endpoints {
	path := os.Getenv("ESCROWDB_ENDPOINTS")
	if path == "" {
		b.Skip("ESCROWDB_ENDPOINTS is not set")
	}
	endpoints, err := client.LoadEndpoints(path)
	require.NoError(b, err)
	return endpoints
}

func openBenchmarkClient(b *testing.B) *client.Client {
	ledger, err := client.New(loadBenchmarkEndpoints(b), client.Options{Region: "us", Timeout: 5 * time.Minute})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, ledger.Close()) })
	return ledger
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, name+"-p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, name+"-p99-ms")
}

// measureCalls reports the latency of sequential calls.
func measureCalls(b *testing.B, name string, call func() error) {
	latencies := make([]time.Duration, 500)
	for index := range latencies {
		start := time.Now()
		require.NoError(b, call())
		latencies[index] = time.Since(start)
	}
	reportLatencies(b, name, latencies)
}

// createLongHistory opens an account and makes depositCount deposits, a multiple of 25,000.
func createLongHistory(b *testing.B, ledger *client.Client, depositCount int) string {
	const batchSize = 25_000
	ctx := b.Context()
	accountID := ledger.MintID()
	_, err := ledger.CreateAccount(ctx, accountID, "USD", 0)
	require.NoError(b, err)
	for range depositCount / batchSize {
		operations := make([]*pb.Operation, batchSize)
		for index := range operations {
			operations[index] = &pb.Operation{Request: &pb.Operation_Deposit{
				Deposit: &pb.DepositRequest{AccountId: accountID, Amount: 1},
			}}
		}
		_, errs := submitAll(ctx, ledger, operations)
		require.NoError(b, errors.Join(errs...))
	}
	return accountID
}

// BenchmarkLongHistory reads pages at random positions of an account with 10 million entries.
func BenchmarkLongHistory(b *testing.B) {
	const entryCount = 10_000_000
	ledger, ctx, start := openBenchmarkClient(b), b.Context(), time.Now()
	accountID := createLongHistory(b, ledger, entryCount)
	loadDuration := time.Since(start)

	var pageTokens []string
	for request := (&pb.ListEntriesRequest{AccountId: accountID, PageSize: client.MaxPageSize}); len(pageTokens) == 0 ||
		request.PageToken != ""; {
		page, err := ledger.ListEntries(ctx, request)
		require.NoError(b, err)
		pageTokens, request.PageToken = append(pageTokens, request.PageToken), page.GetNextPageToken()
	}
	require.Len(b, pageTokens, entryCount/client.MaxPageSize+1)
	for name, pageSize := range map[string]int32{"entries100": 100, "entries1000": 1000} {
		measureCalls(b, name, func() error {
			_, err := ledger.ListEntries(ctx, &pb.ListEntriesRequest{
				AccountId: accountID, PageSize: pageSize, PageToken: pageTokens[rand.N(len(pageTokens))],
			})
			return err
		})
	}

	firstStart := time.Now()
	balance, err := ledger.GetBalance(ctx, accountID, firstStart)
	require.NoError(b, err)
	require.Equal(b, formatAmount(entryCount), balance.GetBalance())
	b.ReportMetric(time.Since(firstStart).Seconds(), "first-statement-s")
	measureCalls(b, "statement100", func() error {
		_, err := ledger.GetStatement(ctx, &pb.GetStatementRequest{
			AccountId: accountID, StartTime: timestamppb.New(start.Add(rand.N(loadDuration))),
		})
		return err
	})
}

// BenchmarkFollowFeed follows the feed while another process applies load, until the feed has been idle for 3 s. It
// reports the age of the transfers when they are read, which includes their replication, and then rereads them all.
func BenchmarkFollowFeed(b *testing.B) {
	ledger := openBenchmarkClient(b)
	var ages []time.Duration
	var firstTime, lastTime time.Time
	for page, err := range ledger.FollowChanges(b.Context(), "") {
		require.NoError(b, err)
		now := time.Now()
		for _, change := range page.GetChanges() {
			if change.GetKind() == pb.PaymentKind_transfer {
				ages, firstTime, lastTime = append(ages, now.Sub(change.GetTime().AsTime())), cmp.Or(firstTime, now), now
			}
		}
		if len(ages) > 0 && now.Sub(lastTime) > 3*time.Second {
			break
		}
	}
	b.ReportMetric(float64(len(ages))/lastTime.Sub(firstTime).Seconds(), "followed-transfers/s")
	reportLatencies(b, "age", ages)

	start, changeCount := time.Now(), 0
	for page, err := range ledger.FollowChanges(b.Context(), "") {
		require.NoError(b, err)
		if changeCount += len(page.GetChanges()); !page.GetHasMore() {
			break
		}
	}
	b.ReportMetric(float64(changeCount)/time.Since(start).Seconds(), "reread-changes/s")
}

// BenchmarkFeedPartitions reads eight partitions of the feed to their ends, from ESCROWDB_FEED_START in RFC 3339 or else from the first change.
func BenchmarkFeedPartitions(b *testing.B) {
	const partitionCount = 8
	var startTime *timestamppb.Timestamp
	if text := os.Getenv("ESCROWDB_FEED_START"); text != "" {
		parsed, err := time.Parse(time.RFC3339, text)
		require.NoError(b, err)
		startTime = timestamppb.New(parsed)
	}
	ledger, start := openBenchmarkClient(b), time.Now()
	var readers sync.WaitGroup
	var changeCount atomic.Int64
	for index := range partitionCount {
		readers.Go(func() {
			first := &pb.ListChangesRequest{StartTime: startTime, Partition: fmt.Sprintf("%d/%d", index, partitionCount)}
			for page, err := range ledger.FollowChangesFrom(b.Context(), first) {
				if changeCount.Add(int64(len(page.GetChanges()))); !assert.NoError(b, err) || !page.GetHasMore() {
					break
				}
			}
		})
	}
	readers.Wait()
	b.ReportMetric(float64(changeCount.Load()), "changes")
	b.ReportMetric(float64(changeCount.Load())/time.Since(start).Seconds(), "changes/s")
}

// BenchmarkHeavyReaders reports the latency of deposits while clients read the largest pages without a pause.
func BenchmarkHeavyReaders(b *testing.B) {
	ledger, ctx := openBenchmarkClient(b), b.Context()
	accountIDs := make([]string, 16)
	for index := range accountIDs {
		accountIDs[index] = createLongHistory(b, ledger, 50_000)
	}
	readFeed := func(reader *client.Client, _ string) (int, error) {
		page, err := reader.ListChanges(ctx, &pb.ListChangesRequest{PageSize: client.MaxFeedPageSize})
		return len(page.GetChanges()), err
	}
	readStatement := func(reader *client.Client, accountID string) (int, error) {
		page, err := reader.GetStatement(ctx, &pb.GetStatementRequest{AccountId: accountID, PageSize: client.MaxPageSize})
		return len(page.GetEntries()), err
	}
	readEntries := func(reader *client.Client, accountID string) (int, error) {
		page, err := reader.ListEntries(ctx, &pb.ListEntriesRequest{AccountId: accountID, PageSize: client.MaxPageSize})
		return len(page.GetEntries()), err
	}
	b.Run("none", func(b *testing.B) { measureDeposits(b, accountIDs, 0, nil) })
	for _, readerCount := range []int{1, 64} {
		b.Run(fmt.Sprint("feed", readerCount), func(b *testing.B) { measureDeposits(b, accountIDs, readerCount, readFeed) })
		b.Run(fmt.Sprint("statement", readerCount), func(b *testing.B) { measureDeposits(b, accountIDs, readerCount, readStatement) })
		b.Run(fmt.Sprint("entries", readerCount), func(b *testing.B) { measureDeposits(b, accountIDs, readerCount, readEntries) })
	}
}

// measureDeposits sends deposits in an open loop while each of readerCount clients repeats readPage.
func measureDeposits(b *testing.B, accountIDs []string, readerCount int, readPage func(*client.Client, string) (rowCount int, err error)) {
	const depositCount, depositInterval = 4000, time.Millisecond
	ledger := openBenchmarkClient(b)
	var readers, deposits sync.WaitGroup
	var totalRowCount atomic.Int64
	var isFinished atomic.Bool
	for _, accountID := range accountIDs { // This opens the connections.
		_, err := ledger.Deposit(b.Context(), accountID, 1)
		require.NoError(b, err)
	}
	for index := range readerCount {
		reader := openBenchmarkClient(b)
		readers.Go(func() {
			for !isFinished.Load() && !b.Failed() {
				rowCount, err := readPage(reader, accountIDs[index%len(accountIDs)])
				assert.NoError(b, err)
				totalRowCount.Add(int64(rowCount))
			}
		})
	}
	latencies, start := make([]time.Duration, depositCount), time.Now()
	for index := range latencies {
		dueTime := start.Add(time.Duration(index) * depositInterval)
		time.Sleep(time.Until(dueTime))
		deposits.Go(func() {
			_, err := ledger.Deposit(b.Context(), accountIDs[index%len(accountIDs)], 1)
			latencies[index] = time.Since(dueTime)
			assert.NoError(b, err)
		})
	}
	deposits.Wait()
	b.ReportMetric(float64(totalRowCount.Load())/time.Since(start).Seconds(), "rows/s")
	isFinished.Store(true)
	readers.Wait()
	reportLatencies(b, "deposit", latencies)
}
