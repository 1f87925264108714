package sim

import (
	"time"

	"woodhaven.example/escrowdb/internal/storage"
)

// laneStall keeps the running operation of a lane from completing.
type laneStall struct {
	// count is the number of active stalls, so that they can overlap.
	count int
	// completeTask is set once the operation would have completed.
	completeTask func()
}

// stallLane mostly stalls the write-ahead log. The node's other lanes go on, so their writes overtake those of this one.
func (i *injector) stallLane(target *node) {
	lane := drawElement(i.s.random, storage.LaneWAL, storage.LaneWAL, storage.LaneWAL, storage.LaneWAL, storage.LaneHistory, storage.LaneBulk)
	stall, duration := &target.laneStalls[lane], drawLogUniform(i.s.random, 20*time.Millisecond, 1500*time.Millisecond)
	i.s.logger.Info("stalled lane", "node", target.name, "lane", lane, "duration", duration)
	stall.count++
	i.undoAfter(duration, func() {
		if stall.count--; stall.count == 0 && stall.completeTask != nil {
			i.s.scheduleAfter(0, stall.completeTask)
			stall.completeTask = nil
		}
	})
}

// overlapSlowSyncs stalls every server of a region repeatedly and independently, so that any of them may sync last.
func (i *injector) overlapSlowSyncs() {
	s, isActive := i.s, true
	i.undoAfter(500*time.Millisecond+i.drawDuration(), func() { isActive = false })
	maxGap := drawLogUniform(s.random, 200*time.Millisecond, 2*time.Second)
	for _, target := range i.drawRegion().servers {
		var repeatStall func()
		repeatStall = func() {
			if isActive {
				i.stallLane(target)
				s.scheduleAfter(s.random.drawUniform(maxGap), repeatStall)
			}
		}
		repeatStall()
	}
}
