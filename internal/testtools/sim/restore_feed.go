package sim

import (
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func (s *simulation) hasRestoredRegion() bool {
	return slices.ContainsFunc(s.cluster.Regions, func(region config.Region) bool { return region.Restore.Count > 0 })
}

// checkFeedsAfterRestore requires that the feed tells each earlier consumer of a restore, whatever its region, and that the
// feeds of the restored region and of another one then rebuild every account.
func (s *simulation) checkFeedsAfterRestore(restored int) {
	for _, feed := range s.client.feedReaders {
		request := new(wire.Request)
		requireValid(s.regions[feed.region].converter.ConvertListChanges(&feed.query, request))
		var response *wire.Response
		for deadline := s.now + recoveryTimeout; response.GetCode() != wire.Code_RESTORED; s.runFor(statusPollInterval) {
			if response = s.callNode(s.drawEntryNode(feed.region), request); response.GetFeed() != nil || s.now > deadline {
				failRun("region %d answered a feed cursor from before the restore of region %d with {%v}", feed.region, restored, response)
			}
		}
		s.counters["sim_restore_feed_cursors"]++
	}
	for _, region := range []int{restored, (restored + 1) % len(s.regions)} {
		(&feedReader{s: s, region: region}).verifyRebuiltAccounts()
	}
}
