package cut

import (
	"math"
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// ReportRepeatInterval is how often an unchanged report is repeated while a posting waits for a cut.
const ReportRepeatInterval = 150 * time.Millisecond

// maxCandidates bounds the received cuts kept per origin while their dependencies are missing.
const maxCandidates = 64

const (
	// tailDuration is the time over which the tails of net changes are applied, unless paced cuts take them sooner.
	tailDuration = 800 * time.Millisecond
	// A paced cut takes backlogStepIntervals cut intervals from a backlog of at most maxPacedBacklog.
	backlogStepIntervals = 3
	maxPacedBacklog      = Timestamp(2 * time.Second)
)

// progress is the maximum of everything that one shard has reported. Each field is a fact about committed state,
// so it stays true whichever leader reported it, and however late the report arrives.
type progress struct {
	reported   bool
	closed     Timestamp
	appliedCut uint64
	// markers is, by origin, the last marker that the shard has committed.
	markers []*wire.Cut

	// stagedNetChanges, by origin, and requestsDiscard are facts only until a cut raises the epoch past netChangeEpoch.
	netChangeEpoch   uint64
	stagedNetChanges []*wire.StagedNetChangeReport
	requestsDiscard  bool

	// applyLimits is that of the last report with appliedCut. It only paces the cuts, so it may be outdated.
	applyLimits Vector
}

// Planner computes a region's next cut from its shards' reports. It is the volatile state of the coordinator's leader.
type Planner struct {
	// PacesBacklog divides the remote postings that a change of leader has held up among several cuts.
	PacesBacklog bool
	// RefusesNetChanges discards every staged net change instead of adopting it.
	RefusesNetChanges bool
	backlogStep       Timestamp

	region int
	shards []progress
	clock  Timestamp
	// latest is, by origin, the highest timestamp of a posting that any shard has.
	latest Vector
	// summarized is, by origin, the timestamp of the last summary that any shard has. That shard lacks the state at the
	// origin's cuts shortly before it, so none below it is adopted any more.
	summarized Vector
	// candidates are, by origin, received cuts that are not adopted yet, oldest first.
	candidates [][]Cut
	// netChangeEpoch is the epoch in which the candidates were received.
	netChangeEpoch uint64
	// The tails of net changes take tailCutCount cuts. The last one reached tailLimit, and tailCutsLeft remain.
	tailCutCount, tailCutsLeft uint64
	tailLimit                  Timestamp
}

// NewPlanner returns a Planner for region that has seen no report.
func NewPlanner(region, regionCount, shardCount int, cutInterval time.Duration) *Planner {
	planner := &Planner{
		region: region, shards: make([]progress, shardCount), candidates: make([][]Cut, regionCount),
		tailCutCount: uint64(tailDuration / cutInterval), backlogStep: Timestamp(backlogStepIntervals * cutInterval),
	}
	for shard := range planner.shards {
		planner.shards[shard].stagedNetChanges = make([]*wire.StagedNetChangeReport, regionCount)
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
	if report.AppliedCutNumber == shard.appliedCut {
		shard.applyLimits = NewVector(report.ApplyLimits)
	}
	p.clock = max(p.clock, report.Clock)
	latest := NewVector(report.Latest)
	p.latest.Merge(&latest)
	p.summarized.Merge(new(NewVector(report.SummaryTimestamps)))
	for origin, marker := range report.Markers[:min(len(report.Markers), len(shard.markers))] {
		if marker.GetNumber() > shard.markers[origin].GetNumber() {
			shard.markers[origin] = marker
		}
	}
	if shard.raiseNetChangeEpoch(report.NetChangeEpoch); report.NetChangeEpoch < shard.netChangeEpoch {
		return
	}
	shard.requestsDiscard = shard.requestsDiscard || report.RequestsDiscard
	for _, netChange := range report.StagedNetChanges {
		if int(netChange.Origin) < len(shard.stagedNetChanges) &&
			netChange.Marker.GetNumber() > shard.stagedNetChanges[netChange.Origin].GetMarker().GetNumber() {
			shard.stagedNetChanges[netChange.Origin] = netChange
		}
	}
}

func (s *progress) raiseNetChangeEpoch(epoch uint64) {
	if epoch > s.netChangeEpoch {
		s.netChangeEpoch, s.requestsDiscard = epoch, false
		clear(s.stagedNetChanges)
	}
}

// hasReportedNetChange also counts one that a cut of this epoch has adopted.
func hasReportedNetChange(shard progress) bool {
	return slices.ContainsFunc(shard.stagedNetChanges, func(netChange *wire.StagedNetChangeReport) bool { return netChange != nil })
}

// getMarker returns the last marker of origin that the shard can apply, with a staged net change if it has one.
func (s *progress) getMarker(origin int) *wire.Cut {
	if marker := s.stagedNetChanges[origin].GetMarker(); marker.GetNumber() > s.markers[origin].GetNumber() {
		return marker
	}
	return s.markers[origin]
}

// GetAppliedCut returns the number of the last cut that shard is known to have applied.
func (p *Planner) GetAppliedCut(shard int) (number uint64, reported bool) {
	return p.shards[shard].appliedCut, p.shards[shard].reported
}

// HasWaitingPostings reports whether a shard has reported a posting that latest does not cover.
func (p *Planner) HasWaitingPostings(latest *Cut) bool { return !latest.Vector.Covers(&p.latest) }

// PlanCut returns the cut to follow previous. It returns false while a shard is too far behind, and, unless force is
// set, when no posting is waiting for a cut.
func (p *Planner) PlanCut(previous Cut, force bool) (Cut, bool) {
	closed, discards := Timestamp(math.MaxUint64), false
	for index := range p.shards {
		shard := &p.shards[index]
		if !shard.reported || shard.appliedCut+RetainedCuts <= previous.Number {
			return Cut{}, false
		}
		shard.raiseNetChangeEpoch(previous.NetChangeEpoch)
		closed, discards = min(closed, shard.closed), discards || shard.requestsDiscard
	}
	if p.netChangeEpoch != previous.NetChangeEpoch {
		p.netChangeEpoch = previous.NetChangeEpoch
		clear(p.candidates)
	}
	next := Cut{Number: previous.Number + 1, Clock: max(previous.Clock, p.clock), NetChangeEpoch: previous.NetChangeEpoch}
	if p.RefusesNetChanges && slices.ContainsFunc(p.shards, hasReportedNetChange) {
		next.Vector, discards = previous.Vector, true
	} else {
		next.Vector = p.adoptReceivedCuts(&previous.Vector)
	}
	if discards {
		force = true
		next.NetChangeEpoch++
	}
	p.paceTails(&previous.Vector, &next.Vector)
	if p.PacesBacklog && p.tailCutsLeft == 0 && !p.hasStagedNetChange(&previous.Vector) {
		p.paceBacklog(&previous.Vector, &next.Vector)
	}
	if !p.hasStagedNetChange(&previous.Vector) {
		p.obeyApplyLimits(&previous.Vector, &next.Vector)
	}
	next.Vector[p.region] = max(previous.Vector[p.region], closed)

	for origin := range p.candidates {
		// The region's own postings may need two cuts: the first only raises the clocks of idle shards.
		advances := origin == p.region || next.Vector[origin] > previous.Vector[origin]
		force = force || (advances && p.getHighestTokenTimestamp(origin) > previous.Vector[origin])
	}
	return next, force
}

// getHighestTokenTimestamp returns the timestamp for which a read with the token of origin's last posting may wait.
func (p *Planner) getHighestTokenTimestamp(origin int) Timestamp {
	if p.latest[origin] < MinWallTimestamp {
		return p.latest[origin]
	}
	return p.latest[origin] + config.GetMaxTokenRounding(len(p.candidates))
}

// adoptReceivedCuts returns previous merged with each origin's newest received cut whose other components are received
// too. If that would split a staged net change, it goes on as if the net change had not arrived.
func (p *Planner) adoptReceivedCuts(previous *Vector) Vector {
	received := *previous
	for origin := range p.candidates {
		if origin == p.region {
			received[origin] = math.MaxUint64
			continue
		}
		newest := p.getReceivedCut(origin)
		if newest.Vector[origin] < p.summarized[origin] {
			continue
		}
		received[origin] = max(received[origin], newest.Vector[origin])
		p.candidates[origin] = addCandidate(p.candidates[origin], &newest)
	}
	var chosen [len(received)]int
	for {
		adopted := *previous
		for origin, candidates := range p.candidates {
			index := len(candidates) - 1
			for index >= 0 && !received.Covers(&candidates[index].Vector) {
				index--
			}
			if chosen[origin] = max(index, 0); index >= 0 {
				adopted.Merge(&candidates[index].Vector)
			}
		}
		if !p.excludeSplitNetChanges(previous, &adopted, &received) {
			for origin, candidates := range p.candidates {
				p.candidates[origin] = slices.Delete(candidates, 0, chosen[origin])
			}
			return adopted
		}
	}
}

// paceTails lowers adopted, so that the postings made during the transfer of a net change do not stall the shards in
// one cut.
func (p *Planner) paceTails(previous, adopted *Vector) {
	var newest Timestamp
	for origin := range p.candidates {
		if origin != p.region {
			newest = max(newest, min(adopted[origin], p.latest[origin]))
		}
	}
	if p.tailCutsLeft > 0 && newest > p.tailLimit {
		p.tailLimit += max(p.backlogStep, (newest-p.tailLimit)/p.tailCutsLeft)
		p.tailCutsLeft--
	}
	for index := range p.shards {
		for origin, netChange := range p.shards[index].stagedNetChanges {
			if floor := netChange.GetFloor(); previous[origin] < floor && floor <= adopted[origin] {
				p.tailLimit, p.tailCutsLeft = max(p.tailLimit, floor), p.tailCutCount
			}
		}
	}
	if newest <= p.tailLimit {
		p.tailCutsLeft = 0
	}
	if p.tailCutsLeft > 0 {
		p.limitVector(previous, adopted, p.tailLimit)
	}
}

// paceBacklog lowers adopted, so that no origin's postings advance by over backlogStep.
func (p *Planner) paceBacklog(previous, adopted *Vector) {
	limit := Timestamp(math.MaxUint64)
	for origin := range p.candidates {
		start, end := previous[origin], min(adopted[origin], p.latest[origin])
		if origin != p.region && start+p.backlogStep < end && end <= start+maxPacedBacklog {
			limit = min(limit, start+p.backlogStep)
		}
	}
	p.limitVector(previous, adopted, limit)
}

// obeyApplyLimits lowers adopted, so that no shard applies a long backlog in one step. A limit rises only once its shard has
// applied the previous part, which leaves time for payments in between.
func (p *Planner) obeyApplyLimits(previous, adopted *Vector) {
	lowest := Timestamp(math.MaxUint64)
	for index := range p.shards {
		for origin := range p.candidates {
			if limit := p.shards[index].applyLimits[origin]; limit != 0 && limit < adopted[origin] && origin != p.region {
				lowest = min(lowest, limit)
			}
		}
	}
	p.limitVector(previous, adopted, lowest)
}

// limitVector lowers every component of adopted to limit, but not below previous. Timestamps respect causality, so a
// cut stays causally closed when all its components get the same limit.
func (p *Planner) limitVector(previous, adopted *Vector, limit Timestamp) {
	for origin := range p.candidates {
		if previous[origin] < p.summarized[origin] {
			limit = max(limit, p.summarized[origin])
		}
	}
	for origin := range p.candidates {
		adopted[origin] = max(previous[origin], min(adopted[origin], limit))
	}
}

// hasStagedNetChange reports whether a shard has a net change that previous does not cover.
func (p *Planner) hasStagedNetChange(previous *Vector) bool {
	for index := range p.shards {
		for origin, netChange := range p.shards[index].stagedNetChanges {
			if previous[origin] < netChange.GetFloor() {
				return true
			}
		}
	}
	return false
}

// addCandidate drops every second cut of a full list. A cut can be adopted only a while after it arrived, once its
// dependencies have, and only if it is past the floor of the net changes, so the list needs cuts of every age.
func addCandidate(candidates []Cut, newest *Cut) []Cut {
	if len(candidates) > 0 && candidates[len(candidates)-1].Number >= newest.Number {
		return candidates
	}
	if len(candidates) == maxCandidates {
		for index := range maxCandidates / 2 {
			candidates[index] = candidates[2*index]
		}
		candidates = candidates[:maxCandidates/2]
	}
	return append(candidates, *newest)
}

// excludeSplitNetChanges lowers received to the start of each staged net change or summary that adopted covers only in part, and
// reports whether there was one.
func (p *Planner) excludeSplitNetChanges(previous, adopted, received *Vector) (isSplit bool) {
	for origin := range p.candidates {
		if origin != p.region && previous[origin] < adopted[origin] && adopted[origin] < p.summarized[origin] {
			received[origin], isSplit = previous[origin], true
		}
	}
	for index := range p.shards {
		shard := &p.shards[index]
		for origin, netChange := range shard.stagedNetChanges {
			if adopted[origin] >= netChange.GetFloor() {
				continue
			}
			if start := max(previous[origin], Decode(shard.markers[origin]).Vector[origin]); adopted[origin] > start {
				received[origin], isSplit = min(received[origin], start), true
			}
		}
	}
	return isSplit
}

// getReceivedCut returns the newest cut of origin whose marker every shard has committed.
func (p *Planner) getReceivedCut(origin int) Cut {
	slowest := p.shards[0].getMarker(origin)
	for index := range p.shards {
		if marker := p.shards[index].getMarker(origin); marker.GetNumber() < slowest.GetNumber() {
			slowest = marker
		}
	}
	return Decode(slowest)
}
