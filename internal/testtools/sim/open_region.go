package sim

import "woodhaven.example/escrowdb/internal/base/config"

// openRegion opens a restored region on every node, running or not, as `escrowdb open --accept-unreplayed` does.
func (s *simulation) openRegion(region int) {
	if s.cluster.IsClosed(region) {
		s.setConfiguration(s.cluster.NewRestoreSuccessor(config.RestoreRestricted, region))
	}
}

// setConfiguration gives next to every node, running or not.
func (s *simulation) setConfiguration(next *config.Cluster) {
	s.cluster = next
	for _, target := range s.nodes {
		target.cluster = next
		if running := target.process; running != nil {
			running.enqueueInput(func() { running.host.SetCluster(next) })
		}
	}
}
