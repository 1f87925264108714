package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHoldFromBeforeTheArchiveExpiresWhileAllStoresAreDown(t *testing.T) {
	r := startClockRun(t, 2)
	r.createHold(regionUS, 40*time.Second)
	expiryTime := r.now + 40*time.Second
	r.enableArchive(32<<10, r.random)
	for region := range r.regions {
		r.restartRegion(region, time.Second)
	}
	f := &archiveFixture{apiFixture: apiFixture{r.simulation, t}}
	f.confirmWrites(regionUS, `create_account: {id: "us.filler" currency: "USD"}`)
	f.archiveHistory()
	f.failStores(storeDown, regionUS, regionEU)
	f.restartReplicas() // That empties the caches.
	require.Equal(t, 1, f.getLeaderLedger(regionUS).Holds.CountOpenHolds())
	r.runFor(expiryTime + 2*time.Second - r.now)
	require.Zero(t, f.getLeaderLedger(regionUS).Holds.CountOpenHolds())
}
