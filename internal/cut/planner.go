package cut

import (
	"math"
	"slices"

	"woodhaven.example/escrowdb/internal/wire"
)

// maxCandidates bounds the received cuts kept per origin while their dependencies are missing.
const maxCandidates = 64

// progress is the maximum of everything that one shard has reported. Each field is a fact about committed state,
// so it stays true whichever leader reported it, and however late the report arrives.
type progress struct {
	reported   bool
	closed     Timestamp
	appliedCut uint64
	// markerNumbers is, by origin, the number of the last marker that the shard has committed.
	markerNumbers []uint64
	markers       []*wire.Cut
}

// Planner computes a region's next cut from its shards' reports. It is the volatile state of the coordinator's leader.
type Planner struct {
	region int
	shards []progress
	clock  Timestamp
	// latest is, by origin, the highest timestamp of a posting that any shard has.
	latest Vector
	// candidates are, by origin, received cuts that are not adopted yet, oldest first.
	candidates [][]Cut
}

// NewPlanner returns a Planner for region that has seen no report.
func NewPlanner(region, regionCount, shardCount int) *Planner {
	planner := &Planner{region: region, shards: make([]progress, shardCount), candidates: make([][]Cut, regionCount)}
	for shard := range planner.shards {
		planner.shards[shard].markerNumbers = make([]uint64, regionCount)
		planner.shards[shard].markers = make([]*wire.Cut, regionCount)
	}
	return planner
}

// Observe records a report, whose shard must be in range.
func (p *Planner) Observe(report *wire.ShardReport) {
	shard := &p.shards[report.Shard]
	shard.reported = true
	shard.closed = max(shard.closed, report.Closed)
	shard.appliedCut = max(shard.appliedCut, report.AppliedCutNumber)
	p.clock = max(p.clock, report.Clock)
	latest := NewVector(report.Latest)
	p.latest.Merge(&latest)
	for origin, marker := range report.Markers[:min(len(report.Markers), len(shard.markers))] {
		if marker.GetNumber() > shard.markerNumbers[origin] {
			shard.markerNumbers[origin], shard.markers[origin] = marker.Number, marker
		}
	}
}

// GetAppliedCut returns the number of the last cut that shard is known to have applied.
func (p *Planner) GetAppliedCut(shard int) (number uint64, reported bool) {
	return p.shards[shard].appliedCut, p.shards[shard].reported
}

// PlanCut returns the cut to follow previous. It returns false while a shard is too far behind, and, unless force is
// set, when no posting is waiting for a cut.
func (p *Planner) PlanCut(previous Cut, force bool) (Cut, bool) {
	closed := Timestamp(math.MaxUint64)
	for index := range p.shards {
		shard := &p.shards[index]
		if !shard.reported || shard.appliedCut+RetainedCuts <= previous.Number {
			return Cut{}, false
		}
		closed = min(closed, shard.closed)
	}
	next := Cut{Number: previous.Number + 1, Vector: previous.Vector, Clock: max(previous.Clock, p.clock)}
	p.adoptReceivedCuts(&next.Vector)
	next.Vector[p.region] = max(previous.Vector[p.region], closed)

	for origin := range p.candidates {
		// The region's own postings may need two cuts: the first only raises the clocks of idle shards.
		advances := origin == p.region || next.Vector[origin] > previous.Vector[origin]
		force = force || (advances && p.latest[origin] > previous.Vector[origin])
	}
	return next, force
}

// adoptReceivedCuts merges into vector each origin's newest received cut whose other components are received too.
func (p *Planner) adoptReceivedCuts(vector *Vector) {
	var received Vector
	for origin := range p.candidates {
		if origin == p.region {
			received[origin] = math.MaxUint64
			continue
		}
		newest := p.getReceivedCut(origin)
		received[origin] = newest.Vector[origin]
		candidates := p.candidates[origin]
		if len(candidates) == maxCandidates {
			candidates = candidates[:maxCandidates-1]
		}
		if len(candidates) == 0 || candidates[len(candidates)-1].Number < newest.Number {
			candidates = append(candidates, newest)
		}
		p.candidates[origin] = candidates
	}
	for origin, candidates := range p.candidates {
		for index := len(candidates) - 1; index >= 0; index-- {
			if received.Covers(&candidates[index].Vector) {
				vector.Merge(&candidates[index].Vector)
				p.candidates[origin] = slices.Delete(candidates, 0, index)
				break
			}
		}
	}
}

// getReceivedCut returns the newest cut of origin whose marker every shard has committed.
func (p *Planner) getReceivedCut(origin int) Cut {
	slowest := &p.shards[0]
	for index := range p.shards {
		if p.shards[index].markerNumbers[origin] < slowest.markerNumbers[origin] {
			slowest = &p.shards[index]
		}
	}
	return Decode(slowest.markers[origin])
}
