package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger/postings"
	"woodhaven.example/escrowdb/internal/walltime"
)

// applyReading commits an entry with reading and at most limit expiries, on the shard of alice in us.
func (c *testCluster) applyReading(reading walltime.Reading, limit int) {
	target := c.getReplica(us, alice)
	c.now = max(c.now+uint64(reading.Elapsed), reading.Agreed)
	reading.Timestamp = c.now
	c.applyEntry(target, c.appendDueExpiries(target, AppendTime(nil, reading), target.PredictExpiryTime(reading), limit))
}

func TestExpiryIgnoresTheTimestampsOfAnotherRegion(t *testing.T) {
	c := newFundedCluster(t)
	start := c.now
	c.applyReading(walltime.Reading{Agreed: start}, 10)
	c.requireConfirmed(us, newHold(alice, "h", shop, 30))
	c.now += cut.Timestamp(200 * time.Hour)
	c.replicate()
	c.applyReading(walltime.Reading{Elapsed: time.Second}, 10)
	c.applyReading(walltime.Reading{Agreed: start + cut.Timestamp(2*time.Second)}, 10)
	c.requireConfirmed(us, newCapture(alice, "c1", "h", 1, true))
	c.applyReading(walltime.Reading{Elapsed: testHoldTimeout}, 0)
	c.requireOutcome(us, newCapture(alice, "c2", "h", 1, true), pb.Reason_hold_expired)
}

func TestHoldsNeverExpireEarlyWhenTheExpiryClockJumps(t *testing.T) {
	c, random := newFundedCluster(t), rand.New(rand.NewPCG(1, 0))
	c.requireConfirmed(us, newWrite(postings.KindDeposit, alice, "funds", 10_000, nil))
	trueTime, deadlines, mostPostponements := c.now+cut.Timestamp(time.Second), map[string]cut.Timestamp{}, 0
	for step := range 1000 {
		reading := walltime.Reading{Elapsed: time.Duration(random.Int64N(int64(time.Second)))}
		trueTime += uint64(reading.Elapsed + time.Millisecond)
		switch draw := random.IntN(100); {
		case draw < 3:
			trueTime += random.Uint64N(uint64(20 * time.Second))
			c.replaceReplica(us, ids.GetShard(alice, testShardCount))
		case draw < 40:
			reading.Agreed = trueTime
		}
		c.applyReading(reading, 1+random.IntN(5))
		target := c.getReplica(us, alice)
		mostPostponements = max(mostPostponements, len(target.Holds.expiry.postponements))
		hasDueHold := false
		for name, deadline := range deadlines {
			var hold Hold
			_, err := target.Index.FindHold([]byte(alice), us, []byte(name), &hold)
			if require.NoError(t, err); hold.Last.Kind == postings.KindExpiry {
				require.GreaterOrEqual(t, trueTime, deadline, "hold %s", name)
				delete(deadlines, name)
			} else {
				require.Less(t, trueTime, deadline+2*uint64(testHoldTimeout), "hold %s", name)
				hasDueHold = hasDueHold || target.PredictExpiryTime(walltime.Reading{}) >= target.Holds.expiry.getDeadline(hold.GetProgress().Hold)
			}
		}
		require.Equal(t, hasDueHold, target.HasDueHold(target.PredictExpiryTime(walltime.Reading{})), "step %d", step)
		c.requireConfirmed(us, newHold(alice, fmt.Sprint(step), shop, 1))
		deadlines[fmt.Sprint(step)] = trueTime + uint64(testHoldTimeout)
	}
	require.Equal(t, maxPostponements, mostPostponements)
}

func TestManyPostponedHoldsDoNotBlockALaterOne(t *testing.T) {
	const postponedCount = 2*maxSkippedHolds + 1
	c := newFundedCluster(t)
	c.requireConfirmed(us, newWrite(postings.KindDeposit, alice, "funds", postponedCount, nil))
	c.applyReading(walltime.Reading{Elapsed: time.Second}, 0)
	for index := range postponedCount {
		c.requireConfirmed(us, newHold(alice, fmt.Sprint(index), shop, 1))
	}
	c.applyReading(walltime.Reading{Agreed: c.now + uint64(time.Hour)}, 0)
	c.requireConfirmed(us, newWrite(postings.KindHold, alice, "short", 1, postings.AppendHoldDetail(nil, time.Second, []*pb.Payee{{To: shop}})))
	for range 4 {
		c.applyReading(walltime.Reading{Agreed: c.now + uint64(time.Second)}, 10)
	}
	require.Equal(t, postponedCount, c.getReplica(us, alice).Holds.CountOpenHolds())
	c.applyReading(walltime.Reading{Agreed: c.now + uint64(testHoldTimeout)}, postponedCount)
	require.Zero(t, c.getReplica(us, alice).Holds.CountOpenHolds())
}

func TestRestoreKeepsHoldsFromExpiringEarly(t *testing.T) {
	const downtime = cut.Timestamp(2 * time.Hour)
	for _, isPostponed := range []bool{false, true} {
		t.Run(fmt.Sprint("postponed before the restore: ", isPostponed), func(t *testing.T) {
			c := newFundedCluster(t)
			c.applyReading(walltime.Reading{Elapsed: time.Millisecond}, 10)
			c.requireConfirmed(us, newHold(alice, "due", shop, 1))
			c.applyReading(walltime.Reading{Elapsed: time.Millisecond, MayLag: true}, 10)
			c.requireConfirmed(us, newHold(alice, "lagging", shop, 2))
			holdTime := c.now + downtime
			if isPostponed {
				c.applyReading(walltime.Reading{Agreed: holdTime}, 0)
			}
			c.replicate()
			c.restoreRegion(streamLengths{wholeStream, wholeStream})
			c.applyReading(walltime.Reading{Elapsed: time.Millisecond, MayLag: true}, 0)
			c.applyReading(walltime.Reading{Agreed: holdTime + uint64(time.Second)}, 10)
			c.applyReading(walltime.Reading{Agreed: holdTime + uint64(testHoldTimeout) - 1}, 10)
			c.requireOutcome(us, newCapture(alice, "c1", "due", 1, true), pb.Reason_hold_expired)
			c.requireConfirmed(us, newCapture(alice, "c2", "lagging", 1, true))
			c.applyReading(walltime.Reading{Agreed: holdTime + uint64(testHoldTimeout+2*time.Second)}, 10)
			require.Zero(t, c.getReplica(us, alice).Holds.CountOpenHolds())
		})
	}
}

func TestRestoreKeepsPostponedHoldOfVersion3FromExpiringEarly(t *testing.T) {
	c := newTestClusterAtVersion(t, 0)
	c.requireConfirmed(us, newOpening(alice, 100, 50), newOpening(shop))
	c.applyReading(walltime.Reading{Elapsed: time.Millisecond}, 10)
	c.requireConfirmed(us, newHold(alice, "lagging", shop, 2))
	holdTime := c.now + cut.Timestamp(2*time.Hour)
	c.applyReading(walltime.Reading{Agreed: holdTime}, 0)
	c.replicate()
	c.restoreRegion(streamLengths{wholeStream, wholeStream})
	c.applyReading(walltime.Reading{Agreed: holdTime + uint64(time.Second)}, 10)
	c.applyReading(walltime.Reading{Agreed: holdTime + uint64(testHoldTimeout) - 1}, 10)
	c.requireConfirmed(us, newCapture(alice, "c", "lagging", 1, true))
}
