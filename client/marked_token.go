package client

import (
	"sync"

	"woodhaven.example/escrowdb/internal/base/token"
)

// gapState keeps a write covered when a valid component outranks its marked one, which a cluster of over 14 regions returns for a write
// with a lost token. The replacement that a concurrent read gets for that token does so.
type gapState struct {
	mutex sync.Mutex
	// historyID is that of the other fields, which are indexed by region.
	historyID uint64
	// gapEnds has the arguments of token.UnmarkComponent that nodes have reported.
	gapEnds [token.MaxLength]uint64
	// outranked has the highest components that one from after a restore has replaced.
	outranked [token.MaxLength]uint64
}

// selectHistory discards the state of an earlier history, and reports whether the state is that of historyID. The caller holds mutex.
func (g *gapState) selectHistory(historyID uint64) bool {
	if historyID > g.historyID {
		g.historyID, g.gapEnds, g.outranked = historyID, [token.MaxLength]uint64{}, [token.MaxLength]uint64{}
	}
	return historyID == g.historyID
}

// mergeComponents returns the maximum of two components at index, or a higher one if that is needed to cover a marked one.
func (t *sessionToken) mergeComponents(index int, a, b uint64) uint64 {
	lower, higher := min(a, b), max(a, b)
	if !isComponentSeparatedByRestore(lower, higher) {
		return higher
	}
	t.gaps.mutex.Lock()
	defer t.gaps.mutex.Unlock()
	if !t.gaps.selectHistory(t.historyID.Load()) {
		return higher
	}
	t.gaps.outranked[index] = max(t.gaps.outranked[index], lower)
	return max(higher, token.UnmarkComponent(t.gaps.gapEnds[index], lower))
}

// recordGapEnds stores the gap ends in a node's error message, and covers the marked components that are outranked already.
func (t *sessionToken) recordGapEnds(message string) {
	gapEnds, _ := parseToken(token.FindGapEnds(message))
	replacement, _ := parseToken(token.FindReplacement(message))
	historyID, _ := token.FindHistoryID(replacement)
	unmarked := make([]uint64, len(gapEnds))
	t.gaps.mutex.Lock()
	if historyID >= t.historyID.Load() && t.gaps.selectHistory(historyID) {
		for index, gapEnd := range gapEnds {
			t.gaps.gapEnds[index] = max(t.gaps.gapEnds[index], gapEnd)
			unmarked[index] = token.UnmarkComponent(t.gaps.gapEnds[index], t.gaps.outranked[index])
		}
	}
	t.gaps.mutex.Unlock()
	t.raiseComponents(unmarked)
}

// formatMarkedToken returns paymentToken with marked components, for the gap ends in a node's error message. It returns "" if one has none.
func formatMarkedToken(paymentToken, message string) string {
	components, _ := parseToken(paymentToken)
	gapEnds, _ := parseToken(token.FindGapEnds(message))
	_, historyIndex := token.FindHistoryID(components)
	for index, component := range components {
		if component == 0 || index == historyIndex {
			continue
		}
		if index >= len(gapEnds) || gapEnds[index] == 0 {
			return ""
		}
		components[index] = token.MarkComponent(gapEnds[index], component)
	}
	return token.Format(components)
}
