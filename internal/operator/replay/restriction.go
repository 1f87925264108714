package replay

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
)

// endOfTime is later than every timestamp.
const endOfTime = math.MaxUint64

// restriction is a closure, freeze or unfreeze of a closed account.
type restriction struct {
	id     string
	region int
	// timestamp is that of its first decision, also if a replay has posted it again.
	timestamp uint64
	// successorID is set for a closure.
	successorID string
	isFreeze    bool
	liftedIDs   []string
	// isReposted means that a restore has lost it, and a replay has posted it again.
	isReposted bool
	// progress is from its answer, if the record has that.
	progress *pb.RegionProgress
}

func compareRestrictions(a, b *restriction) int {
	return cmp.Or(cmp.Compare(a.timestamp, b.timestamp), cmp.Compare(a.region, b.region), cmp.Compare(a.id, b.id))
}

// lostHistory describes the time in which a closed region may have made forwarding transfers that it has lost.
type lostHistory struct {
	region int
	name   string
	// periods are the region's last lost period, and the earlier ones back to the first unfinished one that has a write of the record.
	periods []config.LostPeriod
	// earlierPeriodEnds has the timestamp of the last write in each of periods but the last. The region may have been down from then on.
	earlierPeriodEnds []uint64
	// endTimestamp is the last one of the replayed writes. The region may have been down from then on.
	endTimestamp uint64
	// closedRegions are all that are replayed.
	closedRegions []int
}

// getRestoreTimestamp returns a timestamp between those of the surviving postings and those of the replay.
func (h *lostHistory) getRestoreTimestamp() uint64 { return h.periods[len(h.periods)-1].Until }

// isReplayedTransfer reports whether a replay has made the forwarding transfer with number in its ID, for one of h.periods or while the region
// has decided no write since. Another restore may have followed. Any other transfer has its own timestamp as its number.
func (h *lostHistory) isReplayedTransfer(number, timestamp uint64) bool {
	for index, period := range h.periods[1:] {
		if number != timestamp && h.periods[index].Until < number && number <= period.After {
			return true
		}
	}
	return number > h.getRestoreTimestamp() || number != timestamp && number > h.endTimestamp
}

func (h *lostHistory) isLost(timestamp uint64) bool {
	for index, end := range h.earlierPeriodEnds {
		if h.periods[index].After <= timestamp && timestamp <= end {
			return true
		}
	}
	return timestamp >= h.periods[len(h.periods)-1].After
}

// findStart returns the timestamp before which the region has lost no forwarding transfer of account. A posting survives with all earlier
// ones of its shard.
func (h *lostHistory) findStart(account *accountHistory) uint64 {
	start := h.periods[0].After
	for _, next := range account.restrictions {
		if next.region == h.region && !next.isReposted && next.timestamp < h.getRestoreTimestamp() {
			start = max(start, next.timestamp)
		}
	}
	return start
}

// findPeriodIndex returns the index of the last of h.periods that starts by timestamp, or 0.
func (h *lostHistory) findPeriodIndex(timestamp uint64) int {
	index := len(h.periods) - 1
	for index > 0 && h.periods[index].After > timestamp {
		index--
	}
	return index
}

// listPeriodStates returns a result of listStates for each of h.periods.
func (h *lostHistory) listPeriodStates(account *accountHistory) (states [][]forwardingState) {
	for index := range h.periods {
		states = append(states, listStates(account.restrictions, func(next *restriction) bool { return h.hasApplied(next, index) }))
	}
	return states
}

// hasApplied reports whether the region had applied next before the loss of periodIndex, as far as anything shows. Regions that were lost together had
// replicated to each other, unless an answer denies it. Another region would have the lost writes if it had been connected.
func (h *lostHistory) hasApplied(next *restriction, periodIndex int) bool {
	return next.region == h.region || next.timestamp <= h.periods[periodIndex].AppliedUntil || slices.Contains(next.progress.GetApplied(), h.name) ||
		slices.Contains(h.closedRegions, next.region) && !slices.Contains(next.progress.GetPending(), h.name)
}

// forwardingState holds for an account in a region from timestamp on.
type forwardingState struct {
	timestamp uint64
	// closure is nil if the account is open, or the region may not have applied its latest closure.
	closure  *restriction
	isFrozen bool
	// isUncertain means that the region may not have applied one of the restrictions so far.
	isUncertain bool
}

// listStates returns the state after each of restrictions. Every freeze and closure stops the earlier forwarding at its timestamp, but only
// one that satisfies isApplied, or such an unfreeze, starts it.
func listStates(restrictions []*restriction, isApplied func(*restriction) bool) []forwardingState {
	states, isLifted, freezeIDs := []forwardingState{{}}, map[string]bool{}, map[string]bool{}
	for _, next := range restrictions {
		closure, isUncertain := states[len(states)-1].closure, states[len(states)-1].isUncertain || !isApplied(next)
		if next.successorID != "" {
			closure = nil
		}
		if next.isFreeze && !isLifted[next.id] {
			freezeIDs[next.id] = true
		}
		if isApplied(next) {
			for _, freezeID := range next.liftedIDs {
				isLifted[freezeID] = true
				delete(freezeIDs, freezeID)
			}
			if next.successorID != "" {
				closure = next
			}
		}
		states = append(states, forwardingState{next.timestamp, closure, len(freezeIDs) > 0, isUncertain})
	}
	return states
}

// findState takes a result of listStates.
func findState(states []forwardingState, timestamp uint64) forwardingState {
	return states[sort.Search(len(states), func(index int) bool { return states[index].timestamp > timestamp })-1]
}

// findLastUse returns the timestamp until which the region may have forwarded account under closure in a lost period, or 0 if it cannot have.
func (h *lostHistory) findLastUse(account *accountHistory, closure *restriction) uint64 {
	if closure.timestamp > h.endTimestamp && closure.timestamp > h.periods[0].After {
		return 0
	}
	start, limits := max(h.findStart(account), closure.timestamp), []uint64{}
	for _, next := range account.restrictions {
		if next.region == h.region && next.timestamp > start && (next.isFreeze || next.successorID != "") {
			if limits = append(limits, next.timestamp); next.successorID != "" {
				break
			}
		}
	}
	for _, limit := range slices.Backward(append(limits, endOfTime)) {
		if h.mayForwardBefore(account, closure, limit) {
			return limit
		}
	}
	return 0
}

// mayForwardBefore reports whether closure may have held without a freeze in the region, just before limit. It looks for the least that
// the region must have applied for that, given that it applies the postings of each region in their order.
func (h *lostHistory) mayForwardBefore(account *accountHistory, closure *restriction, limit uint64) bool {
	appliedUntil := map[int]uint64{closure.region: closure.timestamp, h.region: limit - 1}
	isApplied := func(next *restriction) bool {
		return next.timestamp <= max(h.periods[0].AppliedUntil, appliedUntil[next.region])
	}
	unfreezes := map[string][]*restriction{}
	for _, next := range account.restrictions {
		for _, freezeID := range next.liftedIDs {
			if next.timestamp < limit && next.timestamp <= max(h.endTimestamp, h.periods[0].After) {
				unfreezes[freezeID] = append(unfreezes[freezeID], next)
			}
		}
	}
	for previous := map[int]uint64(nil); !maps.Equal(previous, appliedUntil); {
		previous = maps.Clone(appliedUntil)
		for _, next := range account.restrictions {
			switch lifting := unfreezes[next.id]; {
			case !isApplied(next):
			case next.isFreeze && len(lifting) == 0, next.successorID != "" && compareRestrictions(next, closure) > 0:
				return false
			case next.isFreeze && len(lifting) == 1:
				appliedUntil[lifting[0].region] = max(appliedUntil[lifting[0].region], lifting[0].timestamp)
			}
		}
	}
	return true
}
