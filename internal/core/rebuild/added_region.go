package rebuild

import (
	"errors"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// seededStepSize is the least number of bytes of one stream between two steps of applySeededHistory.
const seededStepSize = 64 << 10

// applySeededHistory precedes the first cut of an added region, which covers the whole earlier history. A cut's postings must fit in
// memory, so it approaches first through the other regions' cuts. Unions and intersections of those are causally closed too.
func (r *Rebuilder) applySeededHistory(first *cut.Cut) error {
	store, region := &r.Ledger.History, r.Ledger.GetRegion()
	if region < store.GetLogTable().InitialRegionCount || store.GetCut().Vector != (cut.Vector{}) {
		return nil
	}
	for origin := range store.CountOrigins() {
		if origin == region {
			continue
		}
		pendingSize := 0
		err := r.visitStreamRecords(origin, 0, func(records []byte) error {
			return stream.VisitRecords(records, func(payload []byte) error {
				if pendingSize += len(payload); pendingSize < seededStepSize || !postings.IsMarker(payload) {
					return nil
				}
				marker, err := postings.DecodeMarker(payload, store.CountOrigins())
				if err != nil {
					return err
				}
				if marker.Vector[origin] > first.Vector[origin] {
					return errPastFirstCut
				}
				step := cut.Cut{Vector: store.GetCut().Vector}
				for index := range store.CountOrigins() {
					if index != region {
						step.Vector[index] = max(step.Vector[index], min(marker.Vector[index], first.Vector[index]))
					}
				}
				if store.SplitsSummarizedPeriod(&step.Vector) {
					return nil
				}
				pendingSize = 0
				return r.applySeededStep(&step)
			})
		})
		if err != nil && !errors.Is(err, errPastFirstCut) {
			return err
		}
	}
	return nil
}

var errPastFirstCut = errors.New("the marker follows the first cut of the added region")

// applySeededStep appends no marker to the region's stream.
func (r *Rebuilder) applySeededStep(step *cut.Cut) error {
	l := r.Ledger
	postponed, err := l.ApplyRemotePostings(step, true)
	if err == nil {
		err = l.ApplyPostponed(&postponed)
	}
	if l.History.OverrideCut(l.History.GetCut().Number, &step.Vector); err != nil {
		return err
	}
	return r.RunFileSteps()
}
