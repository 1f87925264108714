package replay

import (
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
)

// listLostHistories returns one for each closed region.
func (r *replayer) listLostHistories() (histories []*lostHistory, err error) {
	var endTimestamp uint64
	if len(r.answered) > 0 {
		endTimestamp = r.answered[len(r.answered)-1].timestamp
	}
	for _, region := range r.regions {
		if !r.cluster.IsClosed(region) || len(r.cluster.Regions[region].Restore.LostPeriods) == 0 {
			continue
		}
		if r.unfinishedPeriods[region] == nil {
			if r.unfinishedPeriods[region], err = r.listUnfinishedPeriods(region); err != nil {
				return nil, err
			}
		}
		periods := r.unfinishedPeriods[region]
		for len(periods) > 1 && len(r.listWritesInPeriods(periods[0])) == 0 {
			periods = periods[1:]
		}
		history := &lostHistory{region: region, name: r.cluster.Regions[region].Name, periods: periods, endTimestamp: endTimestamp, closedRegions: r.regions}
		for _, period := range periods[:len(periods)-1] {
			end := period.After
			for _, write := range r.listWritesInPeriods(period) {
				end = max(end, write.timestamp)
			}
			history.earlierPeriodEnds = append(history.earlierPeriodEnds, end)
		}
		histories = append(histories, history)
	}
	return histories, nil
}

// listWritesInPeriods returns those of r.answered whose timestamp is in one of periods.
func (r *replayer) listWritesInPeriods(periods ...config.LostPeriod) []*Write {
	return slices.DeleteFunc(slices.Clone(r.answered), func(write *Write) bool {
		return !slices.ContainsFunc(periods, func(period config.LostPeriod) bool {
			return period.After < write.timestamp && write.timestamp <= period.Until
		})
	})
}

// listUnfinishedPeriods returns the lost periods of region after the last one that has been opened, and whose replay has survived. The
// forwarding transfers up to that one are final.
func (r *replayer) listUnfinishedPeriods(region int) ([]config.LostPeriod, error) {
	periods, survivingUntil := r.cluster.Regions[region].Restore.LostPeriods, uint64(endOfTime)
	for count := len(periods) - 1; count > 0; count-- {
		survivingUntil = min(survivingUntil, periods[count].After)
		openTimestamp := r.findOpenTimestamp(periods[count-1])
		if openTimestamp == endOfTime {
			continue
		}
		if openTimestamp <= survivingUntil {
			return periods[count:], nil
		}
		hasSurvived, err := r.hasForwardingSurvived(region, periods[count-1], survivingUntil)
		if err == nil && hasSurvived {
			hasSurvived, err = r.haveWritesSurvived(periods[:count], survivingUntil)
		}
		if err != nil || hasSurvived {
			return periods[count:], err
		}
	}
	return periods, nil
}

// findOpenTimestamp returns that of the first recorded write after period by a region that was lost in it, or endOfTime. A closed region
// decides no write, so the opening precedes it.
func (r *replayer) findOpenTimestamp(period config.LostPeriod) uint64 {
	isSeen := map[writeKey]bool{}
	for _, write := range r.answered {
		isRetry := isSeen[write.getKey()] // The answer to a retry can have the timestamp of a replay, which precedes the opening.
		isSeen[write.getKey()] = true
		if write.timestamp > period.Until && !write.isLookedUp && !isRetry && slices.ContainsFunc(r.cluster.Regions[write.region].Restore.LostPeriods, func(other config.LostPeriod) bool {
			return other.After < period.Until && period.After < other.Until && other.Until < write.timestamp
		}) {
			return write.timestamp
		}
	}
	return endOfTime
}

// hasForwardingSurvived reports whether region has a forwarding transfer after period and up to survivingUntil. Without one, the replay of
// period has made none or lost them, and planning it again is right in both cases.
func (r *replayer) hasForwardingSurvived(region int, period config.LostPeriod, survivingUntil uint64) (bool, error) {
	history := &lostHistory{region: region, name: r.cluster.Regions[region].Name, periods: []config.LostPeriod{period}}
	accountIDs, err := r.listChangedAccounts([]*lostHistory{history})
	if err != nil {
		return false, err
	}
	for chunk := range slices.Chunk(accountIDs, historyBatchSize) {
		pages, err := r.fetchHistoryPages(history, chunk)
		if err != nil {
			return false, err
		}
		for _, page := range pages {
			if slices.ContainsFunc(page.Forwardings, func(event *pb.AccountEvent) bool {
				return period.Until < event.Timestamp && event.Timestamp <= survivingUntil
			}) {
				return true, nil
			}
		}
	}
	return false, nil
}

// haveWritesSurvived reports whether the ledger has each confirmed write of periods with a timestamp up to
// survivingUntil. A write that a later replay has posted again has a later timestamp, so every run gets the same result.
func (r *replayer) haveWritesSurvived(periods []config.LostPeriod, survivingUntil uint64) (bool, error) {
	writes := slices.DeleteFunc(r.listWritesInPeriods(periods...), func(write *Write) bool { return write.message.Answer.Status != pb.Status_confirmed })
	results, err := r.lookUpWrites(writes)
	return !slices.ContainsFunc(writes, func(write *Write) bool {
		answer := results[write].GetAnswer()
		return answer == nil || answer.Timestamp > survivingUntil
	}), err
}
