package netchange_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// catchUpByNetChange brings s to the origin's state with a net change of new postings, and a tail.
func catchUpByNetChange(s *Shard, origin *Origin) {
	origin.PostRandomly(300)
	s.StageNetChange(origin.BuildNetChange(s.History.GetStreamEnd(0).Offset), 200)
	timestamp := origin.PostRandomly(20)
	s.ReceiveRecords(origin.Shard)
	s.ApplyNextCut(timestamp, s.History.GetCut().NetChangeEpoch)
}

func TestNetChangesAndBackfillEqualReplay(t *testing.T) {
	for seed := range uint64(30) {
		origin, receiver, follower := NewOrigin(t, seed), NewShard(t, 1), NewShard(t, 1)
		for range 12 {
			switch origin.Random.IntN(5) {
			case 0, 1:
				catchUpByNetChange(receiver, origin)
			case 2:
				timestamp := origin.PostRandomly(30)
				receiver.ReceiveRecords(origin.Shard)
				receiver.ApplyNextCut(timestamp, 0)
			case 3:
				follower.InstallSnapshot(receiver)
				follower.RequireSameAccounts(origin)
			default:
				if receiver.History.GetMissingHistory(0).Size > 0 {
					receiver.ReceiveBackfillBatch(origin.Shard, 1+origin.Random.IntN(20_000))
				}
			}
			if receiver.RunBackgroundWork(origin.Random.IntN(4)); origin.Random.IntN(2) == 0 {
				receiver.Restart()
			}
			receiver.RequireSameAccounts(origin)
		}
		for receiver.History.GetMissingHistory(0).Size > 0 {
			receiver.ReceiveBackfillBatch(origin.Shard, 5000)
		}
		receiver.RequireSameAccounts(origin)
		require.Equal(t, origin.History.GetArrivalCount(), receiver.History.GetArrivalCount(), "seed %d", seed)
		end := origin.History.GetStreamEnd(0)
		require.Equal(t, origin.ReadBatch(stream.Cursor{}, end, math.MaxInt32), receiver.ReadBatch(stream.Cursor{}, end, math.MaxInt32))
	}
}

func TestReadFoldsOnlyItsOwnAccount(t *testing.T) {
	origin, receiver := NewOrigin(t, 1), NewShard(t, 1)
	catchUpByNetChange(receiver, origin)
	copyOtherRows := func() (words []uint64) {
		for counter := 1; counter < receiver.Accounts.CountAccounts(); counter++ {
			words = append(words, receiver.Accounts.GetRow(postings.NewAccountKey(0, counter))...)
		}
		return words
	}
	key, expected := postings.NewAccountKey(0, 0), copyOtherRows()
	require.Equal(t, origin.Accounts.GetAccount(key), receiver.Accounts.GetAccount(key))
	require.Equal(t, expected, copyOtherRows())

	receiver.Accounts.FoldAccounts(key, 3)
	require.NotEqual(t, expected, copyOtherRows())
	for receiver.Accounts.IsFolding() {
		require.NoError(t, receiver.Accounts.ContinueFold())
	}
	receiver.RequireSameAccounts(origin)
}

func TestGrowingTheBufferKeepsItsAdditions(t *testing.T) {
	const bufferLength = 1000
	origin, receiver := NewOrigin(t, 1), NewShard(t, 1)
	builder, err := origin.NetChanges.NewBuilder(0, 0, bufferLength)
	require.NoError(t, err)
	origin.PostRandomly(50)
	require.NoError(t, builder.MoveEnd(origin.History.GetNetChangeLimit(0)))
	require.NoError(t, builder.RunStep(new(math.MaxInt)))
	require.NotEmpty(t, builder.GetBuffer())

	builder.GrowBuffer(2 * bufferLength)
	require.Equal(t, 2*bufferLength, cap(builder.GetBuffer()))
	receiver.StageNetChange(EncodeNetChange(t, builder), 200)
	timestamp := origin.PostRandomly(0)
	receiver.ReceiveRecords(origin.Shard)
	receiver.ApplyNextCut(timestamp, 0)
	receiver.RequireSameAccounts(origin)
}

// A heal can interrupt a merge, and the builder goes on while the encoder still copies its runs.
func TestNetChangeIsExactAtEveryStepOfMerging(t *testing.T) {
	origin := NewOrigin(t, 1)
	builder, err := origin.NetChanges.NewBuilder(0, 0, BufferLength)
	require.NoError(t, err)
	interruptedCount := 0
	for range 60 {
		origin.PostRandomly(10)
		require.NoError(t, builder.MoveEnd(origin.History.GetNetChangeLimit(0)))
		require.NoError(t, builder.RunStep(new(math.MaxInt)))
		if builder.IsMerging() {
			interruptedCount++
		}
		encoder, receiver := builder.NewEncoder(1), NewShard(t, 1)
		builder.MergeRuns(new(origin.Random.IntN(40 * netchange.MergeCost)))
		encoder.RunStep(new(math.MaxInt))
		require.LessOrEqual(t, uint64(len(encoder.Records)), encoder.EstimatedSize)
		receiver.StageNetChange(&encoder.NetChange, 200)
		timestamp := origin.PostRandomly(0)
		receiver.ReceiveRecords(origin.Shard)
		receiver.ApplyNextCut(timestamp, 0)
		receiver.RequireSameAccounts(origin)
	}
	require.Positive(t, interruptedCount)
	builder.MergeRuns(new(math.MaxInt))
	require.LessOrEqual(t, builder.CountRuns(), 3)
}

func TestNettedPaymentIsFoundOnlyAfterBackfill(t *testing.T) {
	origin, receiver := NewOrigin(t, 1), NewShard(t, 1)
	origin.OpenAccount(10)
	deposit := origin.NewWrite(postings.KindDeposit, 5)
	origin.MustApply(ledger.AppendWrite(nil, &deposit))
	catchUpByNetChange(receiver, origin)
	hasPayment := func(name []byte) bool {
		found, err := receiver.Index.FindPayment(deposit.AccountID, 0, name, new(postings.Record))
		require.NoError(t, err)
		return found
	}
	require.True(t, hasPayment(nil), "an opening is carried verbatim")
	require.False(t, hasPayment([]byte(deposit.PaymentName.String())))
	require.NotEqual(t, origin.GetAudit().HistoryDigest, receiver.GetAudit().HistoryDigest)
	require.False(t, receiver.History.CanRewind(new(cut.Vector)))
	require.True(t, receiver.History.CanRewind(&receiver.History.GetCut().Vector))

	receiver.ReceiveBackfillBatch(origin.Shard, math.MaxInt32)
	require.True(t, hasPayment([]byte(deposit.PaymentName.String())))
	require.Equal(t, origin.GetAudit().HistoryDigest, receiver.GetAudit().HistoryDigest)
}

// The relay and the receiver have applied overlapping net changes, and neither has the history to sum from the other's end.
func TestRelayedNetChangeSubtractsItsOverlap(t *testing.T) {
	for seed := range uint64(20) {
		origin, relay, receiver := NewOrigin(t, seed), NewShard(t, 1), NewShard(t, 2)
		catchUpByNetChange(receiver, origin)
		origin.PostRandomly(100)
		receiver.ReceiveRecords(origin.Shard)
		catchUpByNetChange(relay, origin)
		relay.ReceiveBackfillBatch(origin.Shard, 1+origin.Random.IntN(5000))
		receiver.ReceiveBackfillBatch(origin.Shard, 1+origin.Random.IntN(5000))

		var received netchange.NetChange
		start := min(relay.History.GetMissingHistory(0).Start.Offset, receiver.History.GetMissingHistory(0).Start.Offset)
		require.NoError(t, received.Extend(relay.BuildNetChange(start).Records))
		builder, err := receiver.NetChanges.NewBuilderFrom(0, &received, BufferLength)
		require.NoError(t, err)
		require.NoError(t, builder.MoveStart(receiver.History.GetStreamEnd(0).Offset))
		receiver.StageNetChange(EncodeNetChange(t, builder), 200)
		receiver.ReceiveRecords(relay)
		receiver.Restart()
		receiver.ApplyNextCut(relay.History.GetCut().Vector[0], 0)
		receiver.RequireSameAccounts(origin)
	}
}

func TestRelayCopiesTheRunsOfAStoredNetChange(t *testing.T) {
	origin, relay := NewOrigin(t, 1), NewShard(t, 1)
	catchUpByNetChange(relay, origin)
	missing := relay.History.GetMissingHistory(0)
	stored, _, err := relay.History.ReadNetChange(0, missing.Start.Offset, 0, math.MaxInt32)
	require.NoError(t, err)
	builder, err := relay.NetChanges.NewBuilder(0, missing.Start.Offset, BufferLength)
	require.NoError(t, err)
	require.NoError(t, builder.MoveEnd(missing.End.Offset))
	require.NoError(t, builder.RunStep(new(2*len(stored))))
	require.True(t, builder.IsIdle())
}

func TestStagedNetChangeIsCoveredWholeOrDiscarded(t *testing.T) {
	origin, receiver := NewOrigin(t, 1), NewShard(t, 1)
	inside := origin.PostRandomly(100)
	origin.PostRandomly(100)
	receiver.StageNetChange(origin.BuildNetChange(0), 200)
	require.Equal(t, origin.History.GetStreamEnd(0), receiver.History.GetReceiveCursor(0))
	require.Zero(t, receiver.Accounts.CountAccounts())

	splitting := NewShard(t, 1)
	splitting.InstallSnapshot(receiver)
	require.ErrorIs(t, splitting.Apply(ledger.AppendCut(nil, &cut.Cut{Number: 1, Vector: cut.Vector{inside}}, ShardRegionCount)), postings.ErrInvariant)

	receiver.ApplyNextCut(0, 1)
	require.Zero(t, receiver.History.GetReceiveCursor(0))
	receiver.ReceiveRecords(origin.Shard)
	receiver.ApplyNextCut(inside, 1)
	catchUpByNetChange(receiver, origin)
	receiver.RequireSameAccounts(origin)
}

func FuzzNetChange(f *testing.F) {
	origin := NewOrigin(f, 1)
	origin.PostRandomly(40)
	f.Add(origin.BuildNetChange(0).Records)
	f.Fuzz(func(t *testing.T, records []byte) {
		var netChange netchange.NetChange
		if netChange.Extend(records) != nil || !netChange.IsComplete {
			return
		}
		require.Less(t, netChange.RangeStart.Offset, netChange.RangeEnd.Offset)
		for _, start := range netChange.Postings {
			require.NoError(t, new(postings.Record).DecodeStreamRecord(netChange.Records[start:]))
		}
		shard := NewShard(t, 1)
		shard.Accounts.AddFold(&netChange)
		if err := shard.Files.RunBackgroundWork(); err != nil {
			require.ErrorIs(t, err, postings.ErrInvariant)
		}
	})
}

// BenchmarkCatchUp compares the CPU time of one shard for a backlog of transfers between uniformly drawn accounts.
func BenchmarkCatchUp(b *testing.B) {
	const accountCount = 3_000_000
	for _, transferCount := range []int{300_000, 3_000_000} {
		b.Run(fmt.Sprint(transferCount), func(b *testing.B) {
			origin, replaying, netted := NewOrigin(b, 1), NewShard(b, 1), NewShard(b, 1)
			for range accountCount {
				origin.OpenAccount(150_000)
			}
			opened := origin.PostRandomly(0)
			for _, receiver := range []*Shard{replaying, netted} {
				receiver.ReceiveRecords(origin.Shard)
				receiver.ApplyNextCut(opened, 0)
			}
			start := origin.History.GetStreamEnd(0).Offset
			for range transferCount {
				origin.MustApply(ledger.AppendWrite(nil, new(origin.NewWrite(postings.KindDebit, 1+origin.Random.Int64N(10_000)))))
			}
			measure := func(unit string, run func()) {
				startTime := time.Now()
				run()
				b.ReportMetric(time.Since(startTime).Seconds()*1000, unit)
			}
			builder, err := origin.NetChanges.NewBuilder(0, start, 4096)
			require.NoError(b, err)
			require.NoError(b, builder.MoveEnd(origin.History.GetNetChangeLimit(0)))
			var netChange *netchange.NetChange
			measure("sum-ms", func() { require.NoError(b, builder.RunStep(new(math.MaxInt))) })
			measure("merge-ms", func() { builder.MergeRuns(new(math.MaxInt)) })
			measure("encode-ms", func() { netChange = EncodeNetChange(b, builder) })
			timestamp := origin.PostRandomly(0)
			measure("stage-ms", func() { netted.StageNetChange(netChange, 64<<10) })
			netted.ReceiveRecords(origin.Shard)
			measure("adopt-ms", func() { netted.ApplyNextCut(timestamp, 0) })
			measure("fold-ms", func() {
				for netted.Accounts.IsFolding() {
					require.NoError(b, netted.Files.RunBackgroundWork())
				}
			})
			measure("backfill-ms", func() {
				for netted.History.GetMissingHistory(0).Size > 0 {
					netted.ReceiveBackfillBatch(origin.Shard, 32<<10)
				}
			})
			measure("replay-ms", func() {
				replaying.ReceiveRecords(origin.Shard)
				replaying.ApplyNextCut(timestamp, 0)
			})
			b.ReportMetric(float64(len(netChange.Records))/1e6, "net-MB")
			b.ReportMetric(float64(origin.History.GetNetChangeLimit(0)-start)/1e6, "stream-MB")
			b.ReportMetric(0, "ns/op")
			require.Equal(b, replaying.GetAudit().BalanceDigest, netted.GetAudit().BalanceDigest)
		})
	}
}
