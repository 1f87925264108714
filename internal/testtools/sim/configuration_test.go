package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/admin"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// runOnTwoRegions runs test on regions us and eu, of six nodes each. secret is that of their only token.
func runOnTwoRegions(t *testing.T, test func(s *simulation, secret string)) {
	s := newSimulation(Options{Seed: 1})
	require.NoError(t, s.catchFailure(func() {
		s.scenario = drawScenario(s.random, s.options)
		s.scenario.cluster = newCluster([]string{"us", "eu"}, 2, func() int { return 6 })
		secret := s.scenario.cluster.AddToken("checkout", config.ScopeWrite)
		s.startCluster()
		s.waitUntilRecovered()
		test(s, secret)
	}))
}

func (s *simulation) setRegionsPartitioned(blockedCount int) {
	for _, path := range s.listRegionLinks(regionUS) {
		path.blocked = blockedCount
	}
}

// drainNode moves every replica off target, through a node of its region that knows only its own configuration.
func (s *simulation) drainNode(target *node) {
	region := target.id.Region()
	gateway := s.regions[region].servers[5]
	next := gateway.process.host.Cluster.NewRegionSuccessor(region)
	next.GetNode(target.id).State = config.NodeDraining
	for ; next != nil; next, _ = admin.PlanStep(gateway.process.host.Cluster, region, 3) {
		s.proposeMembership(gateway, next)
		s.runFor(2 * time.Second)
	}
}

func TestRevocationSurvivesADrainAcrossAPartition(t *testing.T) {
	t.Parallel()
	runOnTwoRegions(t, func(s *simulation, secret string) {
		s.setRegionsPartitioned(1)
		revoked, us, drained := s.cluster.NewSuccessor(), s.regions[regionUS].servers[0].process, s.regions[regionEU].servers[0]
		revoked.Tokens = nil
		us.enqueueInput(func() { us.host.SetCluster(revoked) })
		s.drainNode(drained)
		s.setRegionsPartitioned(0)
		s.runFor(convergenceLimit)
		for _, target := range s.nodes {
			_, isAccepted := target.process.host.Cluster.Authenticate(secret)
			require.False(t, isAccepted, "%s accepts the revoked token", target.name)
			require.Equal(t, config.NodeDraining, target.process.host.Cluster.GetNode(drained.id).State, target.name)
		}
	})
}

func TestRevocationInATurnThatFindsDamageReachesEveryNode(t *testing.T) {
	t.Parallel()
	runOnTwoRegions(t, func(s *simulation, secret string) {
		revoked, us := s.cluster.NewSuccessor(), s.regions[regionUS].servers[0].process
		revoked.Tokens = nil
		us.enqueueInput(func() {
			// A failed read of history sets the error until the end of its turn.
			us.host.Err = storage.ErrCorrupt
			s.operator.applySettings(us, revoked)
			us.host.Err = nil
		})
		s.runFor(convergenceLimit)
		for _, target := range s.nodes {
			_, isAccepted := target.process.host.Cluster.Authenticate(secret)
			require.False(t, isAccepted, "%s accepts the revoked token", target.name)
		}
	})
}

func TestEmptiedDiskRejoinsAfterDrainsOnBothSidesOfAPartition(t *testing.T) {
	t.Parallel()
	runOnTwoRegions(t, func(s *simulation, _ string) {
		s.setRegionsPartitioned(1)
		drained := []*node{s.regions[regionUS].servers[0], s.regions[regionEU].servers[0], s.regions[regionEU].servers[1]}
		for _, target := range drained {
			s.drainNode(target)
		}
		s.setRegionsPartitioned(0)
		s.runFor(convergenceLimit)
		emptied := s.regions[regionUS].servers[3]
		emptied.killProcess()
		emptied.replaceDisk(memfs.New())
		emptied.startProcess()
		s.runFor(time.Second)
		s.waitUntilRecovered()
		for _, target := range s.nodes {
			for _, other := range drained {
				require.Equal(t, config.NodeDraining, target.process.host.Cluster.GetNode(other.id).State, target.name)
			}
		}
	})
}

func TestOneOfTwoConcurrentChangesOfARegionIsCommitted(t *testing.T) {
	t.Parallel()
	runOnTwoRegions(t, func(s *simulation, _ string) {
		servers := s.regions[regionUS].servers[:2]
		for _, target := range servers {
			next := s.cluster.NewRegionSuccessor(regionUS)
			next.GetNode(target.id).State = config.NodeDraining
			s.proposeMembership(target, next)
		}
		s.runFor(convergenceLimit)
		expected := servers[0].process.host.Cluster
		require.NotEqual(t, expected.GetNode(servers[0].id).State, expected.GetNode(servers[1].id).State)
		for _, target := range s.nodes {
			require.Equal(t, string(expected.Encode()), string(target.process.host.Cluster.Encode()), target.name)
		}
	})
}

// A file of format 1 from the other side of a partition has a high version for a region that it knows little about.
func TestRegionSupersedesAMembershipThatItNeverCommitted(t *testing.T) {
	t.Parallel()
	runOnTwoRegions(t, func(s *simulation, secret string) {
		foreign, drained, eu := s.cluster.Clone(), s.regions[regionUS].servers[0], s.regions[regionEU].servers[0].process
		foreign.Version, foreign.Regions[regionUS].Version, foreign.Tokens = 20, 20, nil
		s.drainNode(drained)
		eu.enqueueInput(func() { eu.host.SetCluster(foreign) })
		s.runFor(convergenceLimit)
		for _, target := range s.nodes {
			cluster := target.process.host.Cluster
			_, isAccepted := cluster.Authenticate(secret)
			require.False(t, isAccepted, target.name)
			require.Equal(t, uint64(21), cluster.Regions[regionUS].Version, target.name)
			require.Equal(t, config.NodeDraining, cluster.GetNode(drained.id).State, target.name)
		}
	})
}
