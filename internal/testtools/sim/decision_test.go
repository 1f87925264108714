package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
)

// proposeDecision sends only the membership to target, like a command that is killed at once.
func (f retirementFixture) proposeDecision(target *node, base *config.Cluster, change func(next *config.Cluster)) {
	next := base.NewSuccessor()
	change(next)
	decided, p := base.NewDecisionSuccessor(next, uint64(target.id)), target.process
	p.enqueueInput(func() { p.host.ProposeMembership(decided) })
}

func (f retirementFixture) listStatesOfSA() map[config.RegionState]bool {
	states := map[config.RegionState]bool{}
	for _, target := range f.nodes {
		if target.process != nil {
			states[target.process.host.Lifecycles[regionSA].State] = true
		}
	}
	return states
}

func TestEveryNodeAdoptsOnlyTheFirstOfACommitAndAnAbort(t *testing.T) {
	changes := map[config.RegionState]func(next *config.Cluster){
		config.RegionOpen:     func(next *config.Cluster) { next.AbortRetirement(regionSA) },
		config.RegionStopping: func(next *config.Cluster) { next.SetRegionState(regionSA, config.RegionStopping) },
	}
	for first, second := range map[config.RegionState]config.RegionState{config.RegionOpen: config.RegionStopping, config.RegionStopping: config.RegionOpen} {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			f := startRetirementFixture(t)
			servers := f.regions[regionUS].servers
			servers[2].cutPower() // It skips a decision.
			f.runFor(2 * time.Second)
			f.proposeDecision(servers[0], f.cluster, func(next *config.Cluster) { require.NoError(t, next.StartRetirement(regionSA, regionEU)) })
			f.runFor(3 * time.Second)
			require.Equal(t, map[config.RegionState]bool{config.RegionDraining: true}, f.listStatesOfSA())

			draining := f.cluster
			f.proposeDecision(servers[0], draining, changes[first])
			f.runFor(time.Second)
			f.proposeDecision(servers[1], draining, changes[second])
			servers[2].startProcess()
			f.runFor(5 * time.Second)
			require.Equal(t, map[config.RegionState]bool{first: true}, f.listStatesOfSA())
			require.Empty(t, servers[2].getStatus().Alarms)
		})
	}
}
