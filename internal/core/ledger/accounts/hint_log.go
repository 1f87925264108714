package accounts

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// maxHintLogLength bounds Table.hintLog, which is in no image.
const maxHintLogLength = 1024

// hintChange is an applied hint, and the hint that its account had for that region before. That is the zero value if there was none.
type hintChange struct {
	account          postings.AccountKey
	applied, earlier Hint
}

func (t *Table) logHintChange(change hintChange) {
	if len(t.hintLog) == maxHintLogLength {
		t.hintLog = t.hintLog[1:]
	}
	t.hintLog = append(t.hintLog, change)
}

// FindHintsAtCut returns the hints that an account had at the cut vector, and that have not expired at the time now. laterCount is the
// number of its applied hints that vector does not cover. It returns false unless the log has all of those.
func (t *Table) FindHintsAtCut(key postings.AccountKey, vector *cut.Vector, laterCount int, now cut.Timestamp) (hints []Hint, found bool) {
	candidates := slices.Clone(t.hints[key])
	for index := range t.hintLog {
		if change := &t.hintLog[index]; change.account == key {
			if candidates = append(candidates, change.applied, change.earlier); change.applied.timestamp > vector[change.applied.origin] {
				laterCount--
			}
		}
	}
	for _, hint := range candidates {
		if hint.timestamp > vector[hint.origin] || hint.Region >= t.regionCount {
			continue
		}
		if index := slices.IndexFunc(hints, func(other Hint) bool { return other.Region == hint.Region }); index < 0 {
			hints = append(hints, hint)
		} else if hint.canReplace(hints[index]) {
			hints[index] = hint
		}
	}
	return slices.DeleteFunc(hints, func(hint Hint) bool { return hint.Deadline <= now }), laterCount == 0
}
