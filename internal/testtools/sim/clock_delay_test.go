package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

// addInboundDelay delays the messages from the other regions to region.
func (r *clockRun) addInboundDelay(region int, delay time.Duration) {
	for _, from := range r.nodes {
		for _, to := range r.regions[region].nodes {
			if from.id.Region() != region {
				r.network.links[from.index][to.index].addDelay(delay)
			}
		}
	}
}

func TestDelayedLinksExpireNoHoldEarly(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	for _, delay := range []time.Duration{0, 600 * time.Millisecond, 5 * time.Second} {
		for _, downtime := range []time.Duration{0, 10 * time.Second} {
			t.Run(fmt.Sprint(delay, " with downtime ", downtime), func(t *testing.T) {
				r := startClockRun(t, 3)
				r.runFor(15 * time.Second)
				if r.addInboundDelay(regionUS, delay); downtime > 0 {
					r.restartRegion(regionUS, downtime)
				}
				if r.runFor(16 * time.Second); downtime == 0 {
					require.InDelta(t, 0, r.measureDateError(regionUS).Seconds(), 0.8)
				}
				holdID := r.createHold(regionUS, 30*time.Second)
				r.addInboundDelay(regionUS, -delay)
				r.runFor(29 * time.Second)
				r.requireHoldState(holdID, pb.HoldState_open)
				r.runFor(downtime + 3*time.Second)
				r.requireHoldState(holdID, pb.HoldState_expired)
			})
		}
	}
}

// A follower hears from other regions only as a witness, and has nothing of its own to send them.
func TestEveryServerHasAgreedTime(t *testing.T) {
	r := startClockRun(t, defaultRegionCount)
	r.runFor(15 * time.Second)
	for _, home := range r.regions {
		for _, target := range home.servers {
			require.True(t, target.process.host.WallTime.HasAgreedTime(), target.name)
		}
	}
}
