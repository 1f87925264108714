package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/wire"
)

// openAccounts adds about 100 bytes per account to this region's net change, which carries openings verbatim.
func (f *senderFixture) openAccounts(count int) {
	for counter := range count {
		require.NoError(f.t, f.ledger.Apply(ledger.AppendWrite(nil, &ledger.Write{Posting: postings.Posting{
			Kind: postings.KindOpening, AccountID: fmt.Appendf(nil, "us.%060d", counter), Detail: postings.AppendOpeningDetail(nil, ledgertest.USD, nil),
		}})))
	}
}

func TestNetChangeIsSentEvenlyUntilItsDeadline(t *testing.T) {
	const peer, otherPeer, largeCount = 1, 2, 50_000
	for name, test := range map[string]struct {
		accountCount                int
		reachablePeers              []int
		silence, expectedSendPeriod time.Duration
	}{
		"large":                     {largeCount, []int{peer, otherPeer}, 3 * time.Second, netChangeSendPeriod},
		"small":                     {largeCount / 5, []int{peer, otherPeer}, 3 * time.Second, 650 * time.Millisecond},
		"peer may have to relay it": {largeCount, []int{peer}, 3 * time.Second, netChangeSendPeriod / 2},
		"leader elected after heal": {largeCount, []int{peer, otherPeer}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSenderFixture(t, 0)
			f.turn.Tuning.NetChangeAge, f.turn.Tuning.NetChangeThreshold = 0, 1
			f.openAccounts(test.accountCount)
			f.runTicks(int(test.silence / timing.TickInterval))

			var sizes []int
			for netChange := &f.outgoing[peer][0].netChange; netChange.encoder == nil || !netChange.encoder.IsComplete; {
				for _, region := range test.reachablePeers {
					f.receiveStatus(region, &wire.LinkStatus{SubscriptionMask: 1})
				}
				f.runTicks(1)
				if f.turn.Recovery.RunSlice(f.turn.Now, 1); netChange.encoder != nil {
					sizes = append(sizes, len(netChange.encoder.Records))
				}
				require.Less(t, f.turn.Now, time.Minute)
			}
			require.InDelta(t, test.expectedSendPeriod.Seconds(), float64(len(sizes))*timing.TickInterval.Seconds(), 0.14)
			if test.expectedSendPeriod > time.Second {
				require.InEpsilon(t, sizes[len(sizes)-1]/2, sizes[len(sizes)/2], 0.05)
			}
		})
	}
}

func TestStagingAddsNoEntryBeforeItIsOverdue(t *testing.T) {
	const origin, recordBlock, columnCount = 1, 3, 4
	fixture := shardtest.NewFixture(t, 2, 1)
	r := newReplicator(fixture)
	netChange := newNetChangeHeader(r.ledger.History.GetStreamEnd(origin))
	for range 2000 {
		netChange.Append(append([]byte{recordBlock, 0, columnCount}, make([]byte, 998)...))
	}
	require.NoError(t, r.receiveNetChangeBatch(origin, origin, &wire.StreamBatch{NetChangeId: 9}, netChange.Batch))
	stageBatches := func() {
		for hasMore := true; hasMore; {
			hasMore = r.stageNetChanges()
		}
		r.proposer.Flush(0)
	}
	for range 10 {
		r.turn.Now += timing.TickInterval
		stageBatches()
	}
	require.Len(t, fixture.Entries, 1)
	require.Equal(t, 2, r.proposer.CountEntries(), "the entry in flight, and that of the next round")

	r.turn.Now += stagingDelay
	stageBatches()
	require.Equal(t, netChange.GetEnd(), r.incoming[origin].netChange.proposed)
}

func TestTailIsSentAlongsideItsNetChange(t *testing.T) {
	const peer = 1
	f := newSenderFixture(t, 0)
	f.turn.Tuning.NetChangeAge, f.turn.Tuning.NetChangeThreshold = 0, 1
	f.openAccounts(5000)
	f.runTicks(200)
	f.receiveStatus(peer, &wire.LinkStatus{SubscriptionMask: 1})
	netChange := &f.outgoing[peer][0].netChange
	f.runTicks(20)
	f.openAccounts(5001)
	f.receiveStatus(peer, &wire.LinkStatus{SubscriptionMask: 1, CatchUps: []*wire.CatchUpStatus{
		{NetChangeId: netChange.encoder.ID, NetChangeCursor: netChange.encoder.GetEnd().Encode()},
	}})
	f.runTicks(1)
	require.False(t, netChange.encoder.IsComplete)
	require.Positive(t, netChange.tail.CountBytesInFlight())

	var incoming incomingNetChange
	require.NoError(t, incoming.received.Extend(netChange.encoder.Records))
	require.True(t, incoming.holdTail(stream.Batch{Start: netChange.encoder.RangeEnd}))
}

// The peer of a shard that was never split subtracts the overlap, which saves a second transfer.
func TestOnlyASplitShardRestartsANetChangeThatItsPeerHasGrownInto(t *testing.T) {
	const peer = 1
	for _, shardCount := range []int{1, 2} {
		f := newSenderFixture(t, 0)
		f.turn.Tuning.NetChangeAge, f.turn.Tuning.NetChangeThreshold = 0, 1
		f.openAccounts(10)
		middle := f.ledger.History.GetStreamEnd(0)
		f.openAccounts(20)
		f.ledger.Accounts.SetShard(ids.ShardMap{InitialCount: 1, Count: shardCount}, 0)
		f.runTicks(200)
		sendNetChange := func(peerEnd stream.Cursor) *netchange.Encoder {
			f.receiveStatus(peer, &wire.LinkStatus{SubscriptionMask: 1, Cursors: []*wire.Cursor{peerEnd.Encode(), {}, {}}})
			f.runTicks(10)
			require.NotNil(t, f.outgoing[peer][0].netChange.encoder)
			return f.outgoing[peer][0].netChange.encoder
		}
		first := sendNetChange(stream.Cursor{})
		require.Same(t, first, sendNetChange(stream.Cursor{}))
		if second := sendNetChange(middle); shardCount == 1 {
			require.Same(t, first, second)
		} else {
			require.Equal(t, middle, second.RangeStart)
			require.Same(t, second, sendNetChange(middle))
		}
	}
}
