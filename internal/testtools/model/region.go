package model

import (
	"math"
	"slices"
)

type region struct {
	*world
	index  int
	shards [shardCount]*shard
	// cuts is the coordinator's committed state, and planner its volatile state.
	cuts    []cut
	planner planner
	// inbox holds the reports in flight, which arrive in any order.
	inbox    []report
	snapshot *snapshot
}

func newRegion(w *world, index int) *region {
	created := &region{world: w, index: index}
	for shardIndex := range created.shards {
		created.shards[shardIndex] = &shard{world: w, region: created, index: shardIndex, shares: newOpeningShares(shardIndex)}
	}
	return created
}

type report struct {
	shard, closed, clock, epoch int
	latest                      vector
	markers                     [regionCount]cut
	netChanges                  [regionCount]netChangeReport
}

// netChangeReport says that a shard can also apply any timestamp from floor to that of marker.
type netChangeReport struct {
	floor  int
	marker cut
}

type planner struct {
	// shards holds the maximum of each shard's reports.
	shards             [shardCount]report
	candidates         [regionCount][]cut
	isDiscardRequested bool
}

func (r *region) getLatestCut() cut {
	if len(r.cuts) == 0 {
		return cut{}
	}
	return r.cuts[len(r.cuts)-1]
}

func (r *region) receiveReport(index int) {
	if index >= len(r.inbox) {
		return
	}
	received := r.inbox[index]
	r.inbox = slices.Delete(r.inbox, index, index+1)
	known := &r.planner.shards[received.shard]
	known.closed, known.clock = max(known.closed, received.closed), max(known.clock, received.clock)
	known.latest = known.latest.merge(received.latest)
	for origin := range regionCount {
		if received.markers[origin].number > known.markers[origin].number {
			known.markers[origin] = received.markers[origin]
		}
		isCurrent := received.epoch == r.getLatestCut().epoch || r.mutation == NoEpochCheck
		if isCurrent && received.netChanges[origin].marker.number > known.netChanges[origin].marker.number {
			known.netChanges[origin] = received.netChanges[origin]
		}
	}
}

// planCut commits the next cut if a posting waits for one, or if force is set. limitVector explains step.
func (r *region) planCut(force bool, step int) {
	previous := r.getLatestCut()
	next := cut{number: previous.number + 1, clock: previous.clock, epoch: previous.epoch, vector: r.adoptCuts(previous.vector)}
	next.vector = r.limitVector(previous.vector, next.vector, step)
	closed, latest := math.MaxInt, vector{}
	for _, known := range r.planner.shards {
		closed, latest, next.clock = min(closed, known.closed), latest.merge(known.latest), max(next.clock, known.clock)
	}
	next.vector[r.index] = max(previous.vector[r.index], closed)
	for origin := range regionCount {
		advances := origin == r.index || next.vector[origin] > previous.vector[origin]
		force = force || (advances && latest[origin] > previous.vector[origin])
	}
	if r.planner.isDiscardRequested && r.mutation != NoDiscard {
		force, next.epoch = true, next.epoch+1
		r.planner.isDiscardRequested, r.planner.candidates = false, [regionCount][]cut{}
		for index := range r.planner.shards {
			r.planner.shards[index].netChanges = [regionCount]netChangeReport{}
		}
	}
	if force {
		r.cuts = append(r.cuts, next)
	}
}

// adoptCuts returns previous merged with the received cuts whose dependencies are received, and that split no net change.
func (r *region) adoptCuts(previous vector) vector {
	received := previous
	for origin := range regionCount {
		var markers []cut
		for _, known := range r.planner.shards {
			markers = append(markers, slices.MaxFunc([]cut{known.markers[origin], known.netChanges[origin].marker}, compareCuts))
		}
		newest := slices.MinFunc(markers, compareCuts)
		if r.mutation == ReceiptByOneShard {
			newest = slices.MaxFunc(markers, compareCuts)
		}
		if received[origin] = max(received[origin], newest.vector[origin]); origin != r.index &&
			!slices.Contains(r.planner.candidates[origin], newest) {
			r.planner.candidates[origin] = append(r.planner.candidates[origin], newest)
		}
	}
	received[r.index] = math.MaxInt
	for {
		adopted, isSplit := r.mergeCandidates(previous, received), false
		for _, known := range r.planner.shards {
			for origin, change := range known.netChanges {
				limit := max(previous[origin], known.markers[origin].vector[origin])
				if adopted[origin] > limit && adopted[origin] < change.floor && r.mutation != NoFloor {
					received[origin], isSplit = min(received[origin], limit), true
				}
			}
		}
		if !isSplit {
			return adopted
		}
	}
}

// limitVector lowers all components of adopted to one limit, which is step above the lowest remote component of previous,
// or above the floors of the net changes that adopted covers.
func (r *region) limitVector(previous, adopted vector, step int) vector {
	limit := slices.Min(slices.Delete(slices.Clone(previous[:]), r.index, r.index+1))
	for _, known := range r.planner.shards {
		for origin, change := range known.netChanges {
			if change.floor <= adopted[origin] {
				limit = max(limit, change.floor)
			}
		}
	}
	for origin := range regionCount {
		if r.mutation != LimitOneOrigin || origin == (r.index+1)%regionCount {
			adopted[origin] = max(previous[origin], min(adopted[origin], limit+step))
		}
	}
	return adopted
}

func compareCuts(a, b cut) int { return a.number - b.number }

func (r *region) mergeCandidates(adopted, received vector) vector {
	for origin, candidates := range r.planner.candidates {
		for _, candidate := range candidates {
			if received.covers(candidate.vector) {
				adopted = adopted.merge(candidate.vector)
			} else if r.mutation == NoDependencyCheck {
				adopted[origin] = max(adopted[origin], min(candidate.vector[origin], received[origin]))
			}
		}
	}
	return adopted
}
