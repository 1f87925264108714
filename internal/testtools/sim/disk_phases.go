package sim

import (
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/witness"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// The disk faults here affect several nodes of a region, or need exact timing, so they follow the final verification.

const (
	// fileCheckTimeout is much shorter than a pass of the scrub.
	fileCheckTimeout = 3 * time.Second
	// announcementTimeout is enough for a position to reach the local witnesses, and less than a stall of the disk.
	announcementTimeout = 600 * time.Millisecond
	// exposureTimeout is enough for a start, an exposure and its notices.
	exposureTimeout = 5 * time.Second
)

// runDiskPhases must be the last phase, since it may leave a region down. It needs a region without undetected damage.
func (i *injector) runDiskPhases() {
	s, home := i.s, i.drawRegion()
	isDamaged := func(target *node) bool {
		return target.isCorrupt || slices.ContainsFunc(i.flips, func(flip flippedBit) bool { return flip.target == target })
	}
	if s.recreationDelay > 0 || slices.ContainsFunc(home.nodes, isDamaged) {
		return
	}
	s.undoObjectDamage()
	if slices.Contains(s.options.Faults, "lost_files") {
		s.deleteFilesOnAllReplicas(home)
	}
	if slices.Contains(s.options.Faults, "rollback") {
		s.restartUnvouchedNode(drawElement(s.random, home.servers...))
		s.rollBackRegion(home)
	}
}

// deleteFilesOnAllReplicas requires that a region repairs that by itself, and that its state survives a restart.
func (s *simulation) deleteFilesOnAllReplicas(home *region) {
	s.counters["sim_deletions_on_all_replicas"]++
	expected, share := s.waitForConvergence(), drawElement(s.random, 0.5, 1)
	for _, target := range home.servers {
		names, _ := target.disk.List() // Neither call can fail in memory, without a fault.
		for _, name := range names {
			if s.random.drawChance(share) {
				_ = target.disk.Remove(name)
			}
		}
	}
	s.runFor(fileCheckTimeout)
	s.waitUntilRecovered()
	for _, target := range home.servers {
		if count := target.getStatus().GetCounters()["pending_repairs"]; count > 0 {
			failRun("%s has %d pending repairs after the deletion of its files", target.name, count)
		}
		target.cutPower()
		target.startProcess()
	}
	s.waitUntilRecovered()
	s.compareAuditsAfterHandover(expected)
	s.waitUntilRecovered()
}

// restartUnvouchedNode rolls target back by a few frames. It then starts repeatedly while its queries are lost, and stores its records of
// other nodes. The witnesses must still expose it.
func (s *simulation) restartUnvouchedNode(target *node) {
	s.counters["sim_unvouched_restarts"]++
	countSyncs := func() uint64 { return target.getStatus().GetCounters()["syncs"] }
	backup, endCount := target.disk.Clone(), countSyncs()+2 // The copy may have a frame whose sync has not completed.
	for countSyncs() < endCount {
		s.runFor(time.Millisecond)
	}
	target.laneStalls[storage.LaneWAL].count++
	s.runFor(announcementTimeout)
	target.killProcess()
	target.laneStalls[storage.LaneWAL] = laneStall{}
	target.replaceDisk(backup)

	links, discardCount := s.listOutgoingLinks(target, s.nodes), s.counters["sim_discarded_disks"]
	changeBlockedCounts(links, 1)
	for range 1 + s.random.IntN(3) {
		target.startProcess()
		s.runFor(time.Second + s.random.drawUniform(2*time.Second))
		drawElement(s.random, (*node).killProcess, (*node).cutPower)(target)
	}
	changeBlockedCounts(links, -1)
	exposureCount := s.counters["stale_disks_detected"]
	target.startProcess()
	s.runFor(time.Second)
	s.waitUntilRecovered()
	if s.counters["sim_discarded_disks"] == discardCount || s.counters["stale_disks_detected"] == exposureCount {
		failRun("no witness has exposed the rolled-back disk of %s", target.name)
	}
}

func changeBlockedCounts(links []*link, change int) {
	for _, path := range links {
		path.blocked += change
	}
}

// rollBackRegion leaves only some remote witnesses in reach, at first of only one node, and requires that the region stays down.
func (s *simulation) rollBackRegion(home *region) {
	s.counters["sim_region_rollbacks"]++
	var backups []*memfs.FS
	for _, target := range home.nodes {
		backups = append(backups, target.disk.Clone())
	}
	s.runFor(2 * witnessContactPeriod)
	exposed := drawElement(s.random, removeGateways(home.nodes)...)
	witnessID := drawElement(s.random, witness.NewAssignment(s.cluster, nil).ListCounterparts(exposed.id)...)
	remoteWitness, remoteNodes := s.regions[witnessID.Region()].nodes[witnessID.Index()], s.listRemoteNodes(exposed)
	hasOneLink := s.random.drawChance(0.5)
	for index, target := range home.nodes {
		target.killProcess()
		target.disk, target.isRolledBack = backups[index], true
		changeBlockedCounts(s.listOutgoingLinks(target, remoteNodes), 1)
		if target == exposed || !hasOneLink {
			changeBlockedCounts(s.listOutgoingLinks(target, []*node{remoteWitness}), -1)
		}
		s.scheduleAfter(s.random.drawUniform(2*time.Second), target.startProcess)
	}
	clear(s.termWinners) // The region may win its terms again before it is exposed.
	for round := range 2 {
		s.runFor(exposureTimeout)
		result := blockingCluster{s}.Execute(exposed.id.Region(), []*pb.Operation{{Request: &pb.Operation_CreateAccount{
			CreateAccount: &pb.CreateAccountRequest{Id: s.cluster.Regions[exposed.id.Region()].Name + ".rolled-back", Currency: "USD"},
		}}})[0]
		if result.GetError() == nil {
			failRun("in round %d, the rolled-back region of %s answers {%v}, although %s knows better", round, exposed.name, result, remoteWitness.name)
		}
		for _, target := range home.nodes {
			for _, remote := range remoteNodes {
				if s.random.drawChance(0.3) {
					s.network.links[target.index][remote.index].blocked = 0
				}
			}
		}
	}
}
