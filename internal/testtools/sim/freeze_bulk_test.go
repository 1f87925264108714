package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// One node gets 6,000 freezes within 120 ms, which is less than their wait for the other region, and above its limit of active ones.
func TestFreezesThatWaitForAnotherRegionRejectNoOthers(t *testing.T) {
	const accountCount, freezesPerAccount = 500, 12
	r := startClockRun(t, 2)
	for index := range accountCount {
		r.startOperation(regionUS, fmt.Sprintf(`{"create_account": {"id": "us.a%d", "currency": "USD"}}`, index), func(outcome string) {
			require.Equal(t, pb.Reason_none.String(), outcome)
		})
	}
	r.runFor(time.Second)
	for _, from := range r.regions[regionUS].nodes {
		for _, to := range r.regions[regionEU].nodes {
			r.network.links[from.index][to.index].delay += 100 * time.Millisecond
		}
	}
	home, outcomeCounts := r.regions[regionUS], map[string]int{}
	home.servers = home.servers[:1]
	for range freezesPerAccount {
		for index := range accountCount {
			freeze := fmt.Sprintf(`{"freeze_account": {"account_id": "us.a%d", "id": %q}}`, index, r.newID(regionUS))
			r.startOperation(regionUS, freeze, func(outcome string) { outcomeCounts[outcome]++ })
		}
		r.runFor(10 * time.Millisecond)
	}
	r.client.waitForCalls()
	require.Equal(t, map[string]int{"none": accountCount * freezesPerAccount}, outcomeCounts)
}
