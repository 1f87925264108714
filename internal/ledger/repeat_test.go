package ledger

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/stream"
)

// streamLengths holds the length of the stream of us on each shard.
type streamLengths [testShardCount]uint64

const wholeStream = math.MaxUint64

// The payer and nearPayee are on shard 0, and farPayee is on shard 1.
var payer, nearPayee, farPayee = findIDOnShard("us.payer", 0), findIDOnShard("us.near", 0), findIDOnShard("us.far", 1)

func findIDOnShard(prefix string, shard int) string {
	for index := 0; ; index++ {
		if accountID := fmt.Sprint(prefix, index); ids.GetShard(accountID, testShardCount) == shard {
			return accountID
		}
	}
}

func (c *testCluster) getStreamLengths() (lengths streamLengths) {
	for shard, source := range c.replicas[us] {
		lengths[shard] = source.History.GetStreamEnd(us).Offset
	}
	return lengths
}

func (c *testCluster) readStream(origin, shard int) []byte {
	records, err := c.replicas[origin][shard].History.ReadStream(origin, 0, math.MaxInt32)
	require.NoError(c.t, err)
	return bytes.Clone(records)
}

// restoreRegion rebuilds us from prefixes of its streams.
func (c *testCluster) restoreRegion(lengths streamLengths) []Repair {
	var streams [testShardCount][]byte
	for shard := range streams {
		records := c.readStream(us, shard)
		streams[shard] = records[:min(lengths[shard], uint64(len(records)))]
	}
	return c.rebuildRegion(streams)
}

func (c *testCluster) rebuildRegion(streams [testShardCount][]byte) []Repair {
	rebuilder := &Rebuilder{RegionName: "us", NamePrefix: fmt.Sprint("restore-", c.now), Floor: cut.Cut{Number: math.MaxUint64}}
	c.replicas[us] = newTestCluster(c.t).replicas[us]
	for shard, records := range streams {
		var summary StreamSummary
		_, err := summary.Extend(records, testRegionCount)
		if require.NoError(c.t, err); summary.Marker.Number < rebuilder.Floor.Number {
			rebuilder.Floor = summary.Marker
		}
		c.replicas[us][shard].Restores.EnableReplay(time.Unix(0, int64(c.now)))
		rebuilder.Shards = append(rebuilder.Shards, c.replicas[us][shard].Ledger)
	}
	for shard, records := range streams {
		require.NoError(c.t, rebuilder.ReplayRecords(shard, eu, c.readStream(eu, shard)))
		for ; len(records) > 0; records = records[stream.GetRecordSize(records):] {
			require.NoError(c.t, rebuilder.ReplayRecords(shard, us, records[:stream.GetRecordSize(records)]))
		}
	}
	repairs, err := rebuilder.Repair()
	require.NoError(c.t, err)
	return repairs
}

// describeAccounts replicates, checks conservation, and returns the balances and held amounts in eu.
func (c *testCluster) describeAccounts(accountIDs ...string) (states []string) {
	c.replicate()
	c.replicate()
	require.Equal(c.t, c.auditRegion(us, c.applyCut(us)), c.auditRegion(eu, c.applyCut(eu)))
	for _, accountID := range accountIDs {
		account := c.getAccount(eu, accountID)
		states = append(states, fmt.Sprintf("%s: balance %v, held %v", accountID, account.GetBalance(), account.Held))
	}
	return states
}

func newSplitTransfer(nearAmount, farAmount int64) Write {
	payees := []*pb.Payee{{To: nearPayee, Amount: nearAmount}, {To: farPayee, Amount: farAmount}}
	return newWrite(postings.KindDebit, payer, "split", nearAmount+farAmount, postings.AppendPayeeList(nil, payees))
}

func listRepeatedWrites() map[string][]Write {
	localTransfer := newTransfer(payer, "local", farPayee, 3)
	localTransfer.LocalOnly = true
	hold := newHold(payer, "hold", farPayee, 50)
	return map[string][]Write{
		"transfer":        {newTransfer(payer, "a", farPayee, 30)},
		"local_only":      {localTransfer},
		"funding":         {newWrite(postings.KindDeposit, payer, "deposit", 5000, nil), newTransfer(payer, "b", farPayee, 4000)},
		"several payees":  {newSplitTransfer(7, 11)},
		"far payee first": {newWrite(postings.KindDebit, payer, "reversed", 18, postings.AppendPayeeList(nil, []*pb.Payee{{To: farPayee, Amount: 11}, {To: nearPayee}}))},
		"whole capture":   {newHold(payer, "h1", farPayee, 50), newCapture(payer, "c1", "h1", 50, false)},
		"final capture":   {newHold(payer, "h2", farPayee, 50), newCapture(payer, "c2", "h2", 5, true), newCapture(payer, "c3", "h2", 20, false)},
		"open capture":    {newHold(payer, "h3", farPayee, 50), newCapture(payer, "c4", "h3", 20, true)},
		"void":            {newHold(payer, "h4", farPayee, 50), newCapture(payer, "c5", "h4", 20, true), newVoid(payer, "v", "h4")},
		"raised hold":     {hold, newAdjustment("raise", 80, testHoldTimeout), newCapture(payer, "c6", "hold", 70, true), newAdjustment("lower", 75, 0)},
		"excess":          {hold, newCapture(payer, "c7", "hold", 20, true), newExcessCapture("c8", 300, 0)},
		"fee": {
			hold, newSplitCapture("c9", farPayee, nearPayee, 10, postings.KeepOpen), newCapture(payer, "c10", "hold", 5, true),
			newSplitCapture("c11", farPayee, nearPayee, 20, 0),
		},
		"fee with excess": {hold, newSplitCapture("c12", farPayee, nearPayee, 300, postings.AllowExcess)},
		"far fee":         {newHold(payer, "hold", nearPayee, 50), newSplitCapture("c13", nearPayee, farPayee, 20, postings.KeepOpen)},
		"refund":          {newTransfer(farPayee, "sale", payer, 40), newRefund(payer, "r1", farPayee, "sale", 40, 15)},
	}
}

func listOpenings() []Write {
	return []Write{newOpening(payer, 1000), newOpening(nearPayee, 0), newOpening(farPayee, 100)}
}

func TestRepeatedWritesReproduceTheLostState(t *testing.T) {
	for name, payments := range listRepeatedWrites() {
		writes := append(listOpenings(), payments...)
		for survivingCount := range writes {
			t.Run(fmt.Sprintf("%s/%d", name, survivingCount), func(t *testing.T) {
				c := newTestCluster(t)
				c.requireConfirmed(us, writes[:survivingCount]...)
				lengths := streamLengths{c.getStreamLengths()[0], wholeStream}
				c.requireConfirmed(us, writes[survivingCount:]...)
				c.restoreRegion(lengths)
				c.restartReplica(us, 0)
				c.requireConfirmed(us, writes...)
				c.requireConfirmed(us, writes...)

				reference := newTestCluster(t)
				reference.requireConfirmed(us, writes...)
				require.Equal(t, reference.describeAccounts(payer, nearPayee, farPayee), c.describeAccounts(payer, nearPayee, farPayee))
				c.now += cut.Timestamp(2 * testHoldTimeout)
				c.expireHolds(us, 10)
				require.Zero(t, c.getAccount(us, payer).Held)
				require.Zero(t, c.getReplica(us, payer).Holds.CountOpenHolds())
			})
		}
	}
}

// Openings and deposits come first, since a retry that lacks funds is refused for good.
func TestRepeatsThatAreLostAgainPayOnce(t *testing.T) {
	writes, payments := listOpenings(), listRepeatedWrites()
	for _, name := range []string{"funding", "transfer", "several payees", "final capture", "void", "refund", "open capture"} {
		writes = append(writes, payments[name]...)
	}
	reference := newTestCluster(t)
	reference.requireConfirmed(us, writes...)
	expected := reference.describeAccounts(payer, nearPayee, farPayee)
	for seed := range uint64(100) {
		c, random := newTestCluster(t), rand.New(rand.NewPCG(seed, 0))
		for range 3 {
			sentCount := random.IntN(len(writes) + 1)
			survivingCount := random.IntN(sentCount + 1)
			c.requireConfirmed(us, writes[:survivingCount]...)
			lengths := streamLengths{c.getStreamLengths()[0], wholeStream}
			c.requireConfirmed(us, writes[survivingCount:sentCount]...)
			c.restoreRegion(lengths)
		}
		c.requireConfirmed(us, writes...)
		require.Equal(t, expected, c.describeAccounts(payer, nearPayee, farPayee), "seed %d", seed)
	}
}

// loseShardDuring opens the accounts, and restores us without what shard 0 posts for writes.
func loseShardDuring(t *testing.T, writes ...Write) *testCluster {
	c := newTestCluster(t)
	c.requireConfirmed(us, listOpenings()...)
	lengths := streamLengths{c.getStreamLengths()[0], wholeStream}
	c.requireConfirmed(us, writes...)
	c.restoreRegion(lengths)
	return c
}

func TestRepeatedHoldKeepsItsCaptures(t *testing.T) {
	hold, capture := newHold(payer, "hold", farPayee, 50), newCapture(payer, "first", "hold", 30, true)
	c := loseShardDuring(t, hold, capture)
	c.requireConfirmed(us, hold)
	c.requireOutcome(us, newCapture(payer, "second", "hold", 21, true), pb.Reason_amount_exceeds_hold)
	c.requireConfirmed(us, newCapture(payer, "third", "hold", 20, true))
	c.requireBalance(us, farPayee, 150, 0)
}

func TestHoldRepeatedAfterItsFinalCaptureStaysClosed(t *testing.T) {
	hold, capture := newHold(payer, "hold", farPayee, 50), newCapture(payer, "first", "hold", 30, false)
	c := loseShardDuring(t, hold, capture)
	c.requireConfirmed(us, capture, hold, hold, capture)
	c.requireOutcome(us, newCapture(payer, "second", "hold", 1, true), pb.Reason_hold_closed)
	c.requireBalance(us, payer, 970, 0)
	require.Zero(t, c.getReplica(us, payer).Holds.CountOpenHolds())
}

func TestLostRefundLeavesTheRestRefundable(t *testing.T) {
	c := loseShardDuring(t, listRepeatedWrites()["refund"]...)
	c.requireOutcome(us, newRefund(payer, "r2", farPayee, "sale", 40, 26), pb.Reason_amount_exceeds_payment)
	c.requireConfirmed(us, newRefund(payer, "r3", farPayee, "sale", 40, 25))
}

func TestRepeatThatContradictsTheSurvivingPartIsAConflict(t *testing.T) {
	c := loseShardDuring(t, newSplitTransfer(7, 11), newHold(payer, "hold", farPayee, 50), newCapture(payer, "c", "hold", 30, true))
	requireConflicts := func(writes ...Write) {
		for index, result := range c.applyWrites(us, writes...) {
			require.Equal(t, Conflict, result.Outcome, "write %d", index)
		}
	}
	requireConflicts(newSplitTransfer(7, 12), newTransfer(payer, "split", nearPayee, 7), newHold(payer, "hold", farPayee, 29),
		newHold(payer, "hold", nearPayee, 50), newCapture(payer, "c", "hold", 31, true), newTransfer(payer, "c", farPayee, 30))
	c.requireConfirmed(us, newSplitTransfer(7, 11), newHold(payer, "hold", farPayee, 50))
	requireConflicts(newSplitTransfer(8, 11), newHold(payer, "hold", farPayee, 51))
}

func TestRestoreAdoptsTheLostCutThatOpenedAPayee(t *testing.T) {
	c, remotePayee := newTestCluster(t), findIDOnShard("eu.payee", 1)
	c.requireConfirmed(us, newOpening(payer, 100))
	c.requireConfirmed(eu, newOpening(remotePayee, 0, 5))
	next, lost := cut.Cut{Number: 1, Vector: c.applyCut(eu)}, c.replicas[us][1]
	rebuilder := Rebuilder{Shards: []*Ledger{nil, lost.Ledger}}
	require.NoError(t, rebuilder.ReplayRecords(1, eu, c.readStream(eu, 1)))
	c.applyEntry(lost, AppendCut(nil, &next, testRegionCount))
	c.requireConfirmed(us, newTransfer(payer, "a", remotePayee, 30))
	c.restoreRegion(streamLengths{wholeStream, 0})
	c.describeAccounts()
	c.requireBalance(eu, remotePayee, 35, 0)
}
