package sim

// openRegion opens a restored region on every node, running or not, as `escrowdb open` does.
func (s *simulation) openRegion(region int) {
	if !s.cluster.IsClosed(region) {
		return
	}
	next := s.cluster.NewOpenSuccessor(region)
	s.cluster = next
	for _, target := range s.nodes {
		target.cluster = next
		if running := target.process; running != nil {
			running.enqueueInput(func() { running.host.SetCluster(next) })
		}
	}
}
