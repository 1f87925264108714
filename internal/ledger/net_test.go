package ledger

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/stream"
)

// catchUpByNet brings s to the origin's state with a net change of new postings, and a tail.
func (s *testShard) catchUpByNet(origin *testOrigin) {
	origin.postRandomly(300)
	s.stageNet(origin.buildNet(s.History.GetStreamEnd(0).Offset), 200)
	timestamp := origin.postRandomly(20)
	s.receiveRecords(origin.testShard)
	s.applyNextCut(timestamp, s.History.cut.NetEpoch)
}

func TestNetChangesAndBackfillEqualReplay(t *testing.T) {
	for seed := range uint64(30) {
		origin, receiver, follower := newTestOrigin(t, seed), newTestShard(t, 1), newTestShard(t, 1)
		for range 12 {
			switch origin.random.IntN(5) {
			case 0, 1:
				receiver.catchUpByNet(origin)
			case 2:
				timestamp := origin.postRandomly(30)
				receiver.receiveRecords(origin.testShard)
				receiver.applyNextCut(timestamp, 0)
			case 3:
				follower.installSnapshot(receiver)
				follower.requireSameAccounts(origin)
			default:
				if receiver.History.GetMissingHistory(0).Size > 0 {
					receiver.receiveBackfillBatch(origin.testShard, 1+origin.random.IntN(20_000))
				}
			}
			if receiver.runBackgroundWork(origin.random.IntN(4)); origin.random.IntN(2) == 0 {
				receiver.restart()
			}
			receiver.requireSameAccounts(origin)
		}
		for receiver.History.GetMissingHistory(0).Size > 0 {
			receiver.receiveBackfillBatch(origin.testShard, 5000)
		}
		receiver.requireSameAccounts(origin)
		require.Equal(t, origin.History.GetArrivalCount(), receiver.History.GetArrivalCount(), "seed %d", seed)
		end := origin.History.GetStreamEnd(0)
		require.Equal(t, origin.readBatch(stream.Cursor{}, end, math.MaxInt32), receiver.readBatch(stream.Cursor{}, end, math.MaxInt32))
	}
}

func TestGrowingTheBufferKeepsItsAdditions(t *testing.T) {
	const bufferLength = 1000
	origin, receiver := newTestOrigin(t, 1), newTestShard(t, 1)
	builder, err := origin.NetChanges.NewNetBuilder(0, 0, bufferLength)
	require.NoError(t, err)
	origin.postRandomly(50)
	require.NoError(t, builder.MoveEnd(origin.History.GetNetLimit(0)))
	require.NoError(t, builder.RunStep(new(math.MaxInt)))
	require.NotEmpty(t, builder.sums.buffer)

	builder.GrowBuffer(2 * bufferLength)
	require.Equal(t, 2*bufferLength, cap(builder.sums.buffer))
	receiver.stageNet(encodeNet(t, builder), 200)
	timestamp := origin.postRandomly(0)
	receiver.receiveRecords(origin.testShard)
	receiver.applyNextCut(timestamp, 0)
	receiver.requireSameAccounts(origin)
}

// A heal can interrupt a merge, and the builder goes on while the encoder still copies its runs.
func TestNetChangeIsExactAtEveryStepOfMerging(t *testing.T) {
	origin := newTestOrigin(t, 1)
	builder, err := origin.NetChanges.NewNetBuilder(0, 0, testBufferLength)
	require.NoError(t, err)
	interruptedCount := 0
	for range 60 {
		origin.postRandomly(10)
		require.NoError(t, builder.MoveEnd(origin.History.GetNetLimit(0)))
		require.NoError(t, builder.RunStep(new(math.MaxInt)))
		if builder.sums.merge != nil {
			interruptedCount++
		}
		encoder, receiver := builder.NewEncoder(1), newTestShard(t, 1)
		builder.MergeRuns(new(origin.random.IntN(40 * mergeCost)))
		encoder.RunStep(new(math.MaxInt))
		require.LessOrEqual(t, uint64(len(encoder.Records)), encoder.EstimatedSize)
		receiver.stageNet(&encoder.Net, 200)
		timestamp := origin.postRandomly(0)
		receiver.receiveRecords(origin.testShard)
		receiver.applyNextCut(timestamp, 0)
		receiver.requireSameAccounts(origin)
	}
	require.Positive(t, interruptedCount)
	builder.MergeRuns(new(math.MaxInt))
	require.LessOrEqual(t, len(builder.sums.runs), 3)
}

func TestNettedPaymentIsFoundOnlyAfterBackfill(t *testing.T) {
	origin, receiver := newTestOrigin(t, 1), newTestShard(t, 1)
	origin.openAccount(10)
	deposit := origin.newWrite(postings.KindDeposit, 5)
	origin.mustApply(AppendWrite(nil, &deposit))
	receiver.catchUpByNet(origin)
	hasPayment := func(name []byte) bool {
		found, err := receiver.Index.FindPayment(deposit.AccountID, 0, name, new(postings.Record))
		require.NoError(t, err)
		return found
	}
	require.True(t, hasPayment(nil), "an opening is carried verbatim")
	require.False(t, hasPayment([]byte(deposit.PaymentName.String())))
	require.NotEqual(t, origin.getAudit().HistoryDigest, receiver.getAudit().HistoryDigest)
	require.False(t, receiver.History.CanRewind(new(cut.Vector)))
	require.True(t, receiver.History.CanRewind(&receiver.History.cut.Vector))

	receiver.receiveBackfillBatch(origin.testShard, math.MaxInt32)
	require.True(t, hasPayment([]byte(deposit.PaymentName.String())))
	require.Equal(t, origin.getAudit().HistoryDigest, receiver.getAudit().HistoryDigest)
}

// The relay and the receiver have applied overlapping net changes, and neither has the history to sum from the other's end.
func TestRelayedNetChangeSubtractsItsOverlap(t *testing.T) {
	for seed := range uint64(20) {
		origin, relay, receiver := newTestOrigin(t, seed), newTestShard(t, 1), newTestShard(t, 2)
		receiver.catchUpByNet(origin)
		origin.postRandomly(100)
		receiver.receiveRecords(origin.testShard)
		relay.catchUpByNet(origin)
		relay.receiveBackfillBatch(origin.testShard, 1+origin.random.IntN(5000))
		receiver.receiveBackfillBatch(origin.testShard, 1+origin.random.IntN(5000))

		var received Net
		start := min(relay.History.GetMissingHistory(0).Start.Offset, receiver.History.GetMissingHistory(0).Start.Offset)
		require.NoError(t, received.Extend(relay.buildNet(start).Records))
		builder, err := receiver.NetChanges.NewNetBuilderFrom(0, &received, testBufferLength)
		require.NoError(t, err)
		require.NoError(t, builder.MoveStart(receiver.History.GetStreamEnd(0).Offset))
		receiver.stageNet(encodeNet(t, builder), 200)
		receiver.receiveRecords(relay)
		receiver.restart()
		receiver.applyNextCut(relay.History.cut.Vector[0], 0)
		receiver.requireSameAccounts(origin)
	}
}

func TestRelayCopiesTheRunsOfAStoredNetChange(t *testing.T) {
	origin, relay := newTestOrigin(t, 1), newTestShard(t, 1)
	relay.catchUpByNet(origin)
	netted := relay.History.origins[0].ranges[0]
	builder, err := relay.NetChanges.NewNetBuilder(0, netted.start.Offset, testBufferLength)
	require.NoError(t, err)
	require.NoError(t, builder.MoveEnd(netted.end.Offset))
	require.NoError(t, builder.RunStep(new(2*int(netted.netSize))))
	require.True(t, builder.IsIdle())
}

func TestStagedNetChangeIsCoveredWholeOrDiscarded(t *testing.T) {
	origin, receiver := newTestOrigin(t, 1), newTestShard(t, 1)
	inside := origin.postRandomly(100)
	origin.postRandomly(100)
	receiver.stageNet(origin.buildNet(0), 200)
	require.Equal(t, origin.History.GetStreamEnd(0), receiver.History.GetReceiveCursor(0))
	require.Zero(t, receiver.Accounts.CountAccounts())

	splitting := newTestShard(t, 1)
	splitting.installSnapshot(receiver)
	require.ErrorIs(t, splitting.Apply(AppendCut(nil, &cut.Cut{Number: 1, Vector: cut.Vector{inside}}, netRegionCount)), ErrInvariant)

	receiver.applyNextCut(0, 1)
	require.Zero(t, receiver.History.GetReceiveCursor(0))
	receiver.receiveRecords(origin.testShard)
	receiver.applyNextCut(inside, 1)
	receiver.catchUpByNet(origin)
	receiver.requireSameAccounts(origin)
}

func FuzzNet(f *testing.F) {
	origin := newTestOrigin(f, 1)
	origin.postRandomly(40)
	f.Add(origin.buildNet(0).Records)
	f.Fuzz(func(t *testing.T, records []byte) {
		var net Net
		if net.Extend(records) != nil || !net.IsComplete {
			return
		}
		require.Less(t, net.RangeStart.Offset, net.RangeEnd.Offset)
		for _, start := range net.postings {
			require.NoError(t, new(postings.Record).DecodeStreamRecord(net.Records[start:]))
		}
		shard := newTestShard(t, 1)
		shard.History.queueFold(&shard.History.origins[0], &net)
		if err := shard.Files.RunBackgroundWork(); err != nil {
			require.ErrorIs(t, err, ErrInvariant)
		}
	})
}

// BenchmarkCatchUp compares the CPU time of one shard for a backlog of transfers between uniformly drawn accounts.
func BenchmarkCatchUp(b *testing.B) {
	const accountCount = 3_000_000
	for _, transferCount := range []int{300_000, 3_000_000} {
		b.Run(fmt.Sprint(transferCount), func(b *testing.B) {
			origin, replaying, netted := newTestOrigin(b, 1), newTestShard(b, 1), newTestShard(b, 1)
			for range accountCount {
				origin.openAccount(150_000)
			}
			opened := origin.postRandomly(0)
			for _, receiver := range []*testShard{replaying, netted} {
				receiver.receiveRecords(origin.testShard)
				receiver.applyNextCut(opened, 0)
			}
			start := origin.History.GetStreamEnd(0).Offset
			for range transferCount {
				origin.mustApply(AppendWrite(nil, new(origin.newWrite(postings.KindDebit, 1+origin.random.Int64N(10_000)))))
			}
			measure := func(unit string, run func()) {
				startTime := time.Now()
				run()
				b.ReportMetric(time.Since(startTime).Seconds()*1000, unit)
			}
			builder, err := origin.NetChanges.NewNetBuilder(0, start, 4096)
			require.NoError(b, err)
			require.NoError(b, builder.MoveEnd(origin.History.GetNetLimit(0)))
			var net *Net
			measure("sum-ms", func() { require.NoError(b, builder.RunStep(new(math.MaxInt))) })
			measure("merge-ms", func() { builder.MergeRuns(new(math.MaxInt)) })
			measure("encode-ms", func() { net = encodeNet(b, builder) })
			timestamp := origin.postRandomly(0)
			measure("stage-ms", func() { netted.stageNet(net, 64<<10) })
			netted.receiveRecords(origin.testShard)
			measure("adopt-ms", func() { netted.applyNextCut(timestamp, 0) })
			measure("fold-ms", func() {
				for netted.Accounts.IsFolding() {
					require.NoError(b, netted.Files.RunBackgroundWork())
				}
			})
			measure("backfill-ms", func() {
				for netted.History.GetMissingHistory(0).Size > 0 {
					netted.receiveBackfillBatch(origin.testShard, 32<<10)
				}
			})
			measure("replay-ms", func() {
				replaying.receiveRecords(origin.testShard)
				replaying.applyNextCut(timestamp, 0)
			})
			b.ReportMetric(float64(len(net.Records))/1e6, "net-MB")
			b.ReportMetric(float64(origin.History.GetNetLimit(0)-start)/1e6, "stream-MB")
			b.ReportMetric(0, "ns/op")
			require.Equal(b, replaying.getAudit().BalanceDigest, netted.getAudit().BalanceDigest)
		})
	}
}
