package holds_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/holds"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/walltime"
)

// applyReading commits an entry with reading and at most limit expiries, on the shard of alice in us.
func applyReading(c *Cluster, reading walltime.Reading, limit int) {
	target := c.GetReplica(US, Alice)
	c.Now = max(c.Now+uint64(reading.Elapsed), reading.Agreed)
	reading.Timestamp = c.Now
	c.ApplyEntry(target, c.AppendDueExpiries(target, ledger.AppendTime(nil, reading), target.PredictExpiryTime(reading), limit))
}

func TestExpiryIgnoresTheTimestampsOfAnotherRegion(t *testing.T) {
	c := NewFundedCluster(t)
	start := c.Now
	applyReading(c, walltime.Reading{Agreed: start}, 10)
	c.RequireConfirmed(US, NewHold(Alice, "h", Shop, 30))
	c.Now += cut.Timestamp(200 * time.Hour)
	c.Replicate()
	applyReading(c, walltime.Reading{Elapsed: time.Second}, 10)
	applyReading(c, walltime.Reading{Agreed: start + cut.Timestamp(2*time.Second)}, 10)
	c.RequireConfirmed(US, NewCapture(Alice, "c1", "h", 1, true))
	applyReading(c, walltime.Reading{Elapsed: HoldTimeout}, 0)
	c.RequireOutcome(US, NewCapture(Alice, "c2", "h", 1, true), pb.Reason_hold_expired)
}

func TestHoldsNeverExpireEarlyWhenTheExpiryClockJumps(t *testing.T) {
	c, random := NewFundedCluster(t), rand.New(rand.NewPCG(1, 0))
	c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Alice, "funds", 10_000, nil))
	trueTime, deadlines, mostPostponements := c.Now+cut.Timestamp(time.Second), map[string]cut.Timestamp{}, 0
	for step := range 1000 {
		reading := walltime.Reading{Elapsed: time.Duration(random.Int64N(int64(time.Second)))}
		trueTime += uint64(reading.Elapsed + time.Millisecond)
		switch draw := random.IntN(100); {
		case draw < 3:
			trueTime += random.Uint64N(uint64(20 * time.Second))
			c.ReplaceReplica(US, ids.GetShard(Alice, ShardCount))
		case draw < 40:
			reading.Agreed = trueTime
		}
		applyReading(c, reading, 1+random.IntN(5))
		target := c.GetReplica(US, Alice)
		mostPostponements = max(mostPostponements, target.Holds.CountPostponements())
		hasDueHold := false
		for name, deadline := range deadlines {
			var hold lookup.Hold
			_, err := target.Index.FindHold([]byte(Alice), US, []byte(name), &hold)
			if require.NoError(t, err); hold.Last.Kind == postings.KindExpiry {
				require.GreaterOrEqual(t, trueTime, deadline, "hold %s", name)
				delete(deadlines, name)
			} else {
				require.Less(t, trueTime, deadline+2*uint64(HoldTimeout), "hold %s", name)
				hasDueHold = hasDueHold || target.PredictExpiryTime(walltime.Reading{}) >= target.Holds.Clock.GetDeadline(hold.GetProgress().Hold)
			}
		}
		require.Equal(t, hasDueHold, target.HasDueHold(target.PredictExpiryTime(walltime.Reading{})), "step %d", step)
		c.RequireConfirmed(US, NewHold(Alice, fmt.Sprint(step), Shop, 1))
		deadlines[fmt.Sprint(step)] = trueTime + uint64(HoldTimeout)
	}
	require.Greater(t, mostPostponements, holds.MaxPostponementsOfV5)
}

func TestManyPostponedHoldsDoNotBlockALaterOne(t *testing.T) {
	const postponedCount = 2*holds.MaxSkippedHolds + 1
	c := NewFundedCluster(t)
	c.RequireConfirmed(US, NewWrite(postings.KindDeposit, Alice, "funds", postponedCount, nil))
	applyReading(c, walltime.Reading{Elapsed: time.Second}, 0)
	for index := range postponedCount {
		c.RequireConfirmed(US, NewHold(Alice, fmt.Sprint(index), Shop, 1))
	}
	applyReading(c, walltime.Reading{Agreed: c.Now + uint64(time.Hour)}, 0)
	c.RequireConfirmed(US, NewWrite(postings.KindHold, Alice, "short", 1, postings.AppendHoldDetail(nil, time.Second, []*pb.Payee{{To: Shop}})))
	for range 4 {
		applyReading(c, walltime.Reading{Agreed: c.Now + uint64(time.Second)}, 10)
	}
	require.Equal(t, postponedCount, c.GetReplica(US, Alice).Holds.CountOpenHolds())
	applyReading(c, walltime.Reading{Agreed: c.Now + uint64(HoldTimeout)}, postponedCount)
	require.Zero(t, c.GetReplica(US, Alice).Holds.CountOpenHolds())
}

func TestRestoreKeepsHoldsFromExpiringEarly(t *testing.T) {
	const downtime = cut.Timestamp(2 * time.Hour)
	for _, isPostponed := range []bool{false, true} {
		t.Run(fmt.Sprint("postponed before the restore: ", isPostponed), func(t *testing.T) {
			c := NewFundedCluster(t)
			applyReading(c, walltime.Reading{Elapsed: time.Millisecond}, 10)
			c.RequireConfirmed(US, NewHold(Alice, "due", Shop, 1))
			applyReading(c, walltime.Reading{Elapsed: time.Millisecond, MayLag: true}, 10)
			c.RequireConfirmed(US, NewHold(Alice, "lagging", Shop, 2))
			holdTime := c.Now + downtime
			if isPostponed {
				applyReading(c, walltime.Reading{Agreed: holdTime}, 0)
			}
			c.Replicate()
			c.RestoreRegion(StreamLengths{WholeStream, WholeStream})
			applyReading(c, walltime.Reading{Elapsed: time.Millisecond, MayLag: true}, 0)
			applyReading(c, walltime.Reading{Agreed: holdTime + uint64(time.Second)}, 10)
			applyReading(c, walltime.Reading{Agreed: holdTime + uint64(HoldTimeout) - 1}, 10)
			c.RequireOutcome(US, NewCapture(Alice, "c1", "due", 1, true), pb.Reason_hold_expired)
			c.RequireConfirmed(US, NewCapture(Alice, "c2", "lagging", 1, true))
			applyReading(c, walltime.Reading{Agreed: holdTime + uint64(HoldTimeout+2*time.Second)}, 10)
			require.Zero(t, c.GetReplica(US, Alice).Holds.CountOpenHolds())
		})
	}
}

func TestRestorePostponesNoHoldBetweenTwoLaggingOnes(t *testing.T) {
	const laggingCount = 2 * holds.MaxPostponementsOfV5
	c := NewFundedCluster(t)
	for index := range laggingCount {
		applyReading(c, walltime.Reading{Elapsed: time.Millisecond, MayLag: true}, 0)
		c.RequireConfirmed(US, NewHold(Alice, fmt.Sprint("lagging", index), Shop, 1))
		applyReading(c, walltime.Reading{Elapsed: time.Millisecond}, 0)
		c.RequireConfirmed(US, NewHold(Alice, fmt.Sprint("ordinary", index), Shop, 1))
	}
	c.Replicate()
	c.RestoreRegion(StreamLengths{WholeStream, WholeStream})
	c.ReplaceReplica(US, ids.GetShard(Alice, ShardCount))
	applyReading(c, walltime.Reading{Agreed: c.Now + uint64(2*HoldTimeout)}, 100)
	applyReading(c, walltime.Reading{Agreed: c.Now + 1}, 100)
	require.Equal(t, laggingCount, c.GetReplica(US, Alice).Holds.CountOpenHolds())
	c.RequireOutcome(US, NewCapture(Alice, "late", "ordinary3", 1, true), pb.Reason_hold_expired)
	c.RequireConfirmed(US, NewCapture(Alice, "in-time", "lagging3", 1, true))
}

func TestRestoreKeepsPostponedHoldOfVersion3FromExpiringEarly(t *testing.T) {
	c := NewClusterAtVersion(t, 0)
	c.RequireConfirmed(US, NewOpening(Alice, 100, 50), NewOpening(Shop))
	applyReading(c, walltime.Reading{Elapsed: time.Millisecond}, 10)
	c.RequireConfirmed(US, NewHold(Alice, "lagging", Shop, 2))
	holdTime := c.Now + cut.Timestamp(2*time.Hour)
	applyReading(c, walltime.Reading{Agreed: holdTime}, 0)
	c.Replicate()
	c.RestoreRegion(StreamLengths{WholeStream, WholeStream})
	applyReading(c, walltime.Reading{Agreed: holdTime + uint64(time.Second)}, 10)
	applyReading(c, walltime.Reading{Agreed: holdTime + uint64(HoldTimeout) - 1}, 10)
	c.RequireConfirmed(US, NewCapture(Alice, "c", "lagging", 1, true))
}
