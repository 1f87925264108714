package sim

import (
	"fmt"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
)

const (
	zoneFault = "zone"
	// zoneSeedInterval selects the seeds with a large region, unless zoneFault is the run's only kind of fault.
	zoneSeedInterval         = 17
	minZoneSize, maxZoneSize = 3, 10
	zoneFaultDuration        = 6 * time.Second
)

var zoneFaultKind = faultKind{zoneFault, 20, (*injector).failZone}

// hasZoneFaults reports whether the first region has many nodes per zone, and loses zones and their links.
func (s *simulation) hasZoneFaults() bool {
	options := &s.options
	return options.Workload == nil && !options.ChangeMembership && slices.Contains(options.Faults, zoneFault) &&
		(len(options.Faults) == 1 || options.Seed%zoneSeedInterval == zoneSeedInterval-1)
}

// setZoneSize gives the first region of a new cluster zoneSize nodes in each of three zones, listed zone by zone.
func setZoneSize(cluster *config.Cluster, zoneSize int) {
	settings := &cluster.Regions[0]
	settings.Nodes = nil
	for index := range config.ReplicaCount * zoneSize {
		settings.Nodes = append(settings.Nodes, newNodeSettings(config.NewNodeID(0, index),
			fmt.Sprintf("%s-%d", settings.Name, index+1), fmt.Sprintf("zone-%d", index/zoneSize+1), false))
	}
}

// drawZone returns the servers of a zone of the first region, and one server of another zone.
func (s *simulation) drawZone() (zone []*node, outsider *node) {
	servers := s.regions[0].servers
	zone = s.listZoneServers(drawElement(s.random, servers...))
	return zone, drawElement(s.random, slices.DeleteFunc(slices.Clone(servers), func(other *node) bool { return slices.Contains(zone, other) })...)
}

// listLinks returns the links between first and second, in both directions.
func (s *simulation) listLinks(first, second []*node) (links []*link) {
	for _, from := range first {
		for _, to := range second {
			links = append(links, &s.network.links[from.index][to.index], &s.network.links[to.index][from.index])
		}
	}
	return links
}

// failZone stops a zone and restarts a node of another, or blocks the zone's links to the other regions or to another zone.
func (i *injector) failZone() {
	s := i.s
	zone, outsider := s.drawZone()
	if s.random.drawChance(0.4) {
		i.stopNodes(append(zone, outsider), (*node).cutPower)
		return
	}
	others := drawElement(s.random, s.listRemoteNodes(outsider), s.listZoneServers(outsider))
	s.logger.Info("links", "from", listNames(zone), "to", listNames(others))
	i.raiseCounts(s.listLinks(zone, others), 2*i.drawDuration(), getBlockedCount)
}

// requireProgressWithFailedZone is requireProgressWithBrokenLink for one of the faults of failZone.
func (s *simulation) requireProgressWithFailedZone() {
	zone, outsider := s.drawZone()
	if s.counters["sim_zone_phases"]++; s.random.drawChance(0.4) {
		s.stopZone(zone)
		outsider.cutPower()
		outsider.startProcess()
	} else {
		others := drawElement(s.random, s.listRemoteNodes(outsider), s.listZoneServers(outsider))
		for _, member := range zone {
			s.breakLinks(member, others, false)
		}
	}
	s.requireProgress(zoneFaultDuration)
}

// stopZone cuts the power of zone for the rest of the run.
func (s *simulation) stopZone(zone []*node) {
	s.logger.Info("stop", "nodes", listNames(zone))
	for _, member := range zone {
		member.cutPower()
		member.markAbsent()
	}
}
