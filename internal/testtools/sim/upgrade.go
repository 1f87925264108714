package sim

import (
	"woodhaven.example/escrowdb/internal/base/version"
)

const (
	// upgradeSeedInterval selects the seeds that start below version.Latest. They alternate between the released versions.
	upgradeSeedInterval = 3
	// grownSeedInterval selects those of the other seeds whose cluster stores its data like one that has gained a region,
	// and splits its shards.
	grownSeedInterval = 7
)

// selectClusterVersion must precede startCluster.
func (s *simulation) selectClusterVersion() {
	switch {
	case s.options.Workload != nil:
	case s.options.Seed%upgradeSeedInterval == 0 && !s.options.SplitsShards && !s.options.RetiresRegion:
		s.scenario.cluster.ClusterVersion = version.Oldest + version.Number(s.options.Seed/upgradeSeedInterval)%(version.Latest-version.Oldest)
	case s.options.Seed%grownSeedInterval == 0 && !s.options.AddsRegion:
		cluster := s.scenario.cluster
		cluster.InitialRegionCount = max(len(cluster.Regions)-1, 1)
	}
}

// scheduleUpgrade raises the cluster version, if it is not version.Latest, in the middle half of the load.
func (o *operator) scheduleUpgrade() {
	if s := o.s; s.cluster.GetClusterVersion() < version.Latest {
		o.isUpgrading = true
		s.scheduleAfter(s.scenario.duration/4+s.random.drawUniform(s.scenario.duration/2), o.raiseClusterVersion)
	}
}

// raiseClusterVersion sends version.Latest to one node at a time, until one has stored it. The others learn it from
// their peers, so a partition leaves the regions at different versions.
func (o *operator) raiseClusterVersion() {
	s := o.s
	if s.cluster.GetClusterVersion() == version.Latest {
		o.isUpgrading = false
		s.counters["sim_upgrades"]++
		return
	}
	s.scheduleAfter(operatorInterval, o.raiseClusterVersion)
	target := s.drawServer(s.random.IntN(len(s.regions)))
	if p := target.process; p != nil {
		p.enqueueInput(func() {
			next := p.host.Cluster.NewSuccessor()
			next.ClusterVersion = version.Latest
			o.applySettings(p, next)
		})
	}
}
