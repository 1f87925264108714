package sim

import (
	"time"

	"woodhaven.example/escrowdb/internal/storage/memfs"
)

// witnessContactPeriod is how long all of a node's witnesses are in contact with it before its disk is rolled back.
const witnessContactPeriod = 2 * time.Second

func (i *injector) slowDownDisk() {
	target, duration := i.drawNode(), i.drawDuration()
	target.slowDiskUntil = i.s.now + duration
	target.slowDiskDelay = drawLogUniform(i.s.random, 20*time.Millisecond, 4*time.Second)
	i.s.logger.Info("slow disk", "node", target.name, "duration", duration, "delay", target.slowDiskDelay)
	i.undoAfter(duration, func() {
		target.slowDiskUntil = 0
		for _, completeEarly := range target.delayedTasks {
			if completeEarly != nil {
				completeEarly()
			}
		}
	})
}

func (i *injector) fillDisk() {
	target := i.drawNode()
	i.s.logger.Info("full disk", "node", target.name)
	disk := target.disk
	disk.SetFull(true)
	i.undoAfter(i.drawDuration(), func() { disk.SetFull(false) })
}

func (i *injector) failDisk() {
	target := i.drawNode()
	i.s.logger.Info("disk error", "node", target.name)
	disk := target.disk
	disk.FailAfter(i.s.random.IntN(20))
	i.undoAfter(i.drawDuration(), func() { disk.FailAfter(-1) })
}

// drawDamageableNode returns a node whose data may be destroyed, within the limit of one such node per region.
// A region's damaged node stays the only choice until the region has recovered, and while it has undetected corruption.
func (i *injector) drawDamageableNode() *node {
	target := i.drawNode()
	home := i.s.regions[target.id.Region()]
	if damaged := home.damagedNode; damaged != nil && (damaged.isCorrupt || i.s.findDefect(home) != "") {
		return damaged
	}
	return target
}

func (i *injector) emptyDisk() {
	i.stopNodes([]*node{i.drawDamageableNode()}, func(target *node) {
		target.killProcess()
		target.replaceDisk(memfs.New())
	})
}

func (i *injector) corruptDisk() {
	target := i.drawDamageableNode()
	if i.s.random.drawChance(0.8) {
		i.stopNodes([]*node{target}, (*node).cutPower)
	}
	i.s.logger.Info("corrupt disk", "node", target.name)
	for range drawLogUniform(i.s.random, 1, 10) {
		target.disk.CorruptByte(i.s.random.Rand)
	}
	i.s.regions[target.id.Region()].damagedNode, target.isCorrupt = target, true
}

// rollBackDisk copies a disk, lets the cluster run without faults so that every witness receives its position, and then
// restores the copy. Further faults can strike before the node restarts.
func (i *injector) rollBackDisk() {
	s := i.s
	i.healAll()
	s.operator.isAwaitingRecovery = true
	s.waitUntilRecovered()
	s.operator.isAwaitingRecovery = false
	target := i.drawDamageableNode()
	disk, backup, isCorrupt := target.disk, target.disk.Clone(), target.isCorrupt
	s.runFor(witnessContactPeriod)
	if target.disk != disk {
		return
	}
	// Only the first rollback extends the load, so that a run of nothing but rollbacks ends.
	if s.counters["sim_fault_rollback"] == 1 {
		i.loadEnd = max(i.loadEnd, s.now+time.Second)
	}
	i.stopNodes([]*node{target}, (*node).killProcess)
	target.replaceDisk(backup)
	target.isCorrupt = isCorrupt
}
