package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/stream"
)

func (c *testCluster) mintName() string {
	c.now++
	_, name := ids.Split(ids.MintOrdered("us", time.Unix(0, int64(c.now)), func() uint64 { return c.now }))
	return name
}

// sendAsNets makes eu apply all that it lacks of us as net changes, and returns them by shard.
func (c *testCluster) sendAsNets() [testShardCount]*Net {
	c.applyCut(us)
	return c.sendAsNetsUntil(c.getStreamLengths())
}

// sendAsNetsUntil sends the records from ends on as they are. A shard without earlier ones to send has no net change.
func (c *testCluster) sendAsNetsUntil(ends streamLengths) (nets [testShardCount]*Net) {
	for shard, source := range c.replicas[us] {
		target, budget := c.replicas[eu][shard], math.MaxInt
		if ends[shard] == target.History.GetStreamEnd(us).Offset {
			continue
		}
		builder, err := source.NetChanges.NewNetBuilder(us, target.History.GetStreamEnd(us).Offset, 16)
		require.NoError(c.t, err)
		require.NoError(c.t, builder.MoveEnd(ends[shard]))
		require.NoError(c.t, builder.RunStep(&budget))
		encoder := builder.NewEncoder(1)
		encoder.RunStep(&budget)
		c.applyEntry(target, AppendNet(nil, us, us, encoder.Batch))
		nets[shard] = new(Net)
		require.NoError(c.t, nets[shard].Extend(encoder.Records))
	}
	c.applyCut(us)
	for shard, target := range c.replicas[eu] {
		start := target.History.GetReceiveCursor(us)
		c.applyEntry(target, AppendReplicate(nil, us, stream.Batch{Start: start, Records: c.readStream(us, shard)[start.Offset:]}))
		next := *target.History.GetCut()
		next.Number, next.Vector[us] = next.Number+1, c.replicas[us][shard].History.GetCut().Vector[us]
		c.applyEntry(target, AppendCut(nil, &next, testRegionCount))
	}
	return nets
}

// rebuildFromNets restores us without the records that nets stand for, except for at most backfilledCount at their start.
func (c *testCluster) rebuildFromNets(nets [testShardCount]*Net, backfilledCount int) []Repair {
	var streams [testShardCount][]byte
	for shard, net := range nets {
		if streams[shard] = c.readStream(us, shard); net == nil {
			continue
		}
		records, start, openings := c.readStream(us, shard), net.RangeStart.Offset, OpeningTable{}
		for count := 0; count < backfilledCount && start+uint64(stream.GetRecordSize(records[start:])) < net.RangeEnd.Offset; count++ {
			start += uint64(stream.GetRecordSize(records[start:]))
		}
		gap, err := NewGap(us, testRegionCount, net)
		require.NoError(c.t, err)
		require.NoError(c.t, gap.RemoveRecords(records[net.RangeStart.Offset:start]))
		require.NoError(c.t, openings.AddRecords(slices.Concat(records[:start], c.readStream(eu, shard))))
		nextCut, _, err := postings.FindFirstMarker(records[net.RangeEnd.Offset:], testRegionCount)
		require.NoError(c.t, err)
		var surviving StreamSummary
		_, err = surviving.Extend(records[:start], testRegionCount)
		require.NoError(c.t, err)
		filler, err := gap.BuildFiller(openings, &surviving.Marker, &nextCut)
		require.NoError(c.t, err)
		streams[shard] = slices.Concat(records[:start], filler, records[net.RangeEnd.Offset:])
	}
	return c.rebuildRegion(streams)
}

// restoreFromNets is rebuildFromNets, and then backfills eu.
func (c *testCluster) restoreFromNets(nets [testShardCount]*Net, backfilledCount int) []Repair {
	repairs := c.rebuildFromNets(nets, backfilledCount)
	for shard, net := range nets {
		if net == nil {
			continue
		}
		batch := stream.Batch{Start: net.RangeStart, Records: c.readStream(us, shard)[net.RangeStart.Offset:net.RangeEnd.Offset]}
		require.NoError(c.t, postings.ValidateRecords(batch.Records, testRegionCount))
		c.applyEntry(c.replicas[eu][shard], AppendBackfill(nil, us, batch))
		require.Zero(c.t, c.replicas[eu][shard].History.GetMissingHistory(us).Size)
	}
	return repairs
}

func TestFillerHasTheEffectOfTheLostRecords(t *testing.T) {
	for seed := range uint64(200) {
		c, random := newTestCluster(t), rand.New(rand.NewPCG(seed, 0))
		accountIDs := []string{"us.old", "eu.old"}
		c.requireConfirmed(us, newOpening("us.old", 500, 500))
		c.requireConfirmed(eu, newOpening("eu.old", 500, 500))
		c.replicate()
		var holds []Write
		for range random.IntN(60) {
			from, to := accountIDs[random.IntN(len(accountIDs))], accountIDs[random.IntN(len(accountIDs))]
			switch amount := 1 + random.Int64N(300); random.IntN(8) {
			case 0:
				accountIDs = append(accountIDs, fmt.Sprint("us.new", len(accountIDs)))
				c.requireConfirmed(us, newOpening(accountIDs[len(accountIDs)-1], amount, 9))
			case 1:
				c.requireConfirmed(us, newWrite(postings.KindDeposit, from, c.mintName(), []int64{amount, math.MaxInt64}[seed%2], nil))
			case 2:
				c.grantRights(us, from, amount)
			case 3:
				holds = append(holds, newHold(from, c.mintName(), to, amount))
				c.applyWrites(us, holds[len(holds)-1])
			case 4:
				for _, hold := range holds {
					c.applyWrites(us, newCapture(string(hold.AccountID), c.mintName(), hold.PaymentName.String(), 1+amount/8, amount%4 > 0))
				}
			case 5:
				c.applyCut(us)
			default:
				c.applyWrites(us, newTransfer(from, c.mintName(), to, amount))
			}
		}
		nets, expected := c.sendAsNets(), map[string]money.Sum{}
		for _, accountID := range accountIDs {
			expected[accountID] = new(c.getAccount(us, accountID)).GetBalance()
		}
		c.restoreFromNets(nets, random.IntN(20))
		require.Empty(t, c.restoreRegion(streamLengths{wholeStream, wholeStream}), "seed %d: repairs of a second restore", seed)
		c.now += cut.Timestamp(2 * testHoldTimeout)
		c.expireHolds(us, 100)
		c.describeAccounts()
		for _, accountID := range accountIDs {
			for region := range testRegionCount {
				records, err := c.getReplica(region, accountID).Index.ListPostings(c.getKey(region, accountID), 1, 1000)
				require.NoError(t, err)
				var entrySum money.Sum
				for _, record := range records {
					entrySum = entrySum.AddAmount(record.GetBalanceChange())
				}
				require.Equal(t, expected[accountID], entrySum, "seed %d: entries of %s in region %d", seed, accountID, region)
				require.Equal(t, expected[accountID], new(c.getAccount(region, accountID)).GetAvailable(), "seed %d: %s", seed, accountID)
			}
		}
	}
}

func TestRestoreFromNetsReleasesHoldsAndRejectsOldIDs(t *testing.T) {
	c := newTestCluster(t)
	c.requireConfirmed(us, append(listOpenings(), newHold(payer, "before", farPayee, 50))...)
	c.replicate()
	transfer := newTransfer(payer, c.mintName(), farPayee, 100)
	c.requireConfirmed(us, transfer, newCapture(payer, "first", "before", 10, true), newHold(payer, "during", farPayee, 7))
	nets := c.sendAsNets()
	c.requireConfirmed(us, newCapture(payer, "second", "before", 10, true), newHold(payer, "after", farPayee, 5))
	require.Equal(t, []Repair{
		{ID: fmt.Sprintf("us.restore-%d-0", c.now), Kind: RepairVoid, PaymentID: "us.before", AccountID: payer},
		{ID: fmt.Sprintf("us.restore-%d-1", c.now), Kind: RepairVoid, PaymentID: "us.before", AccountID: payer},
		{ID: fmt.Sprintf("us.restore-%d-2", c.now), Kind: RepairRelease, AccountID: payer, Amount: 37},
	}, c.restoreFromNets(nets, 0))
	c.restartReplica(us, 0)
	require.Equal(t, Summarized, c.applyWrites(us, transfer)[0].Outcome)
	c.requireOutcome(us, newCapture(payer, "third", "before", 1, true), pb.Reason_hold_closed)
	c.requireBalance(us, payer, 880, 5)
	c.now += cut.Timestamp(2 * version3ClockLead)
	c.requireConfirmed(us, newCapture(payer, c.mintName(), "after", 5, false))
}

func TestReplayedCaptureLeavesASummarizedHoldUnknown(t *testing.T) {
	c := newTestCluster(t)
	c.requireConfirmed(us, append(listOpenings(), newHold(payer, "hold", farPayee, 50))...)
	c.replicate()
	c.requireConfirmed(us, newCapture(payer, "summarized", "hold", 10, true))
	nets := c.sendAsNets()
	lost := newCapture(payer, "lost", "hold", 5, true)
	lost.Answer = &Answer{Timestamp: c.now + 1}
	c.restoreFromNets(nets, 0)
	require.Equal(t, pb.ReplayOutcome_applied, c.replayWrite(lost))

	var hold Hold
	source := c.getReplica(us, payer)
	_, err := source.Index.FindHold([]byte(payer), us, []byte("hold"), &hold)
	require.NoError(t, err)
	require.True(t, source.Index.IsHoldStateUnknown(&hold))
}

func TestGapOfOnlyMarkersLeavesHoldsOpen(t *testing.T) {
	c := newOpenedCluster(t)
	c.replicate()
	c.requireConfirmed(us, newHold(payer, "hold", farPayee, 50))
	for range 8 {
		c.applyCut(us)
	}
	require.Empty(t, c.restoreFromNets(c.sendAsNets(), 4))

	var hold Hold
	source := c.getReplica(us, payer)
	_, err := source.Index.FindHold([]byte(payer), us, []byte("hold"), &hold)
	require.NoError(t, err)
	require.False(t, source.Index.IsHoldStateUnknown(&hold))
	c.requireConfirmed(us, newCapture(payer, "capture", "hold", 50, false))
}
