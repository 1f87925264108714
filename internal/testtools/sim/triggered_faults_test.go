package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// An event is a counter of the Host, so renaming that counter would otherwise disable its trigger unnoticed.
func TestEveryPhaseTriggersItsEvents(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	r := startScriptedRun(t, Options{Seed: 1, Workload: spec, AccountCount: 500, Rate: 200, Duration: time.Minute}, func(s *scenario) {
		useOneShard(s)
		s.tuning.CheckpointBytes, s.tuning.NetChangeThreshold, s.tuning.NetChangeAge = 4<<10, 64, time.Nanosecond
	})
	r.network.observe = nil
	r.traffic.startLoad()
	faults, home := newInjector(r.simulation), r.regions[regionUS]
	for _, phase := range protocolPhases {
		missing := map[string]bool{}
		for _, event := range phase.events {
			missing[event.name] = true
			faults.armTrigger(home, event, 0, func(*injector, *node) { delete(missing, event.name) })
		}
		phase.start(faults, home)
		r.runUntil(2*time.Second, func() bool { return len(missing) == 0 })
		require.Empty(t, missing)
		faults.healAll()
		r.waitUntilRecovered()
	}
}
