package history

import (
	"slices"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/wire"
)

// SummarizedPeriod reaches from the last marker before an origin's lost postings to the last summary that stands for them.
// No time strictly between After and Until is a consistent state.
type SummarizedPeriod struct{ After, Until cut.Timestamp }

// summaryLog describes the summaries that have been received in one origin's stream.
type summaryLog struct {
	lastTimestamp cut.Timestamp
	periods       []SummarizedPeriod
}

func (l *summaryLog) addSummary(markerTimestamp, timestamp cut.Timestamp) {
	l.lastTimestamp = max(l.lastTimestamp, timestamp)
	if index := slices.IndexFunc(l.periods, func(period SummarizedPeriod) bool { return period.After == markerTimestamp }); index >= 0 {
		l.periods[index].Until = max(l.periods[index].Until, timestamp)
	} else {
		l.periods = append(l.periods, SummarizedPeriod{markerTimestamp, timestamp})
	}
}

func (l *summaryLog) encodeState(state *wire.OriginState) {
	state.SummaryTimestamp = l.lastTimestamp
	for _, period := range l.periods {
		state.SummarizedPeriods = append(state.SummarizedPeriods, &wire.SummarizedPeriod{After: period.After, Until: period.Until})
	}
}

func decodeSummaryLog(state *wire.OriginState) (log summaryLog) {
	for _, period := range state.SummarizedPeriods {
		log.addSummary(period.After, period.Until)
	}
	if log.lastTimestamp < state.SummaryTimestamp {
		log.addSummary(0, state.SummaryTimestamp) // An earlier release has not stored where the period starts.
	}
	return log
}

// AddOwnSummary is called with the timestamp of each summary that is appended to this region's stream.
func (s *Store) AddOwnSummary(timestamp cut.Timestamp) {
	log := &s.origins[s.region]
	log.summaries.addSummary(log.marker.Vector[s.region], timestamp)
}

// ListOwnSummarizedPeriods returns those of this region's stream.
func (s *Store) ListOwnSummarizedPeriods() []SummarizedPeriod {
	return slices.Clone(s.origins[s.region].summaries.periods)
}

// GetSummaryTimestamp returns the end of the last SummarizedPeriod of origin, or 0.
func (s *Store) GetSummaryTimestamp(origin int) cut.Timestamp {
	return s.origins[origin].summaries.lastTimestamp
}

// FindSummarizedPeriod returns a period of any origin that strictly contains timestamp. It requires a complete history.
func (s *Store) FindSummarizedPeriod(timestamp cut.Timestamp) (SummarizedPeriod, bool) {
	for origin := range s.origins {
		for _, period := range s.origins[origin].summaries.periods {
			if period.After < timestamp && timestamp < period.Until {
				return period, true
			}
		}
	}
	return SummarizedPeriod{}, false
}

// SplitsSummarizedPeriod reports whether a cut at vector is strictly inside a period of another origin, of which it then has no effect.
func (s *Store) SplitsSummarizedPeriod(vector *cut.Vector) bool {
	for origin := range s.origins {
		for _, period := range s.origins[origin].summaries.periods {
			if origin != s.region && period.After < vector[origin] && vector[origin] < period.Until {
				return true
			}
		}
	}
	return false
}
