package replica

import (
	"errors"
	"fmt"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// summarizePlacements describes the running configuration, without any groups.
func (h *Host) summarizePlacements() *wire.PlacementSummary {
	summary := &wire.PlacementSummary{
		SettingsDigest: h.membership.settingsDigest, ConfigurationVersion: h.Cluster.Version, ConfigurationDigest: h.membership.digest,
	}
	for _, region := range h.Cluster.Regions {
		summary.Regions = append(summary.Regions, &wire.RegionPlacement{MembershipVersion: region.Version})
	}
	return summary
}

func (h *Host) hasSameSettings(summary *wire.PlacementSummary) bool {
	return summary.SettingsDigest == h.membership.settingsDigest && len(summary.Regions) == len(h.Cluster.Regions)
}

// answerPlacementRequest sends what the configuration of from lacks. After a move of a replica, that is one region's groups:
// at 1,000 nodes, a copy of the whole file from each peer would stall every node (journal/thousand-machines.md).
func (h *Host) answerPlacementRequest(from config.NodeID, request *wire.PlacementSummary) {
	answer, isAhead, isBehind := h.summarizePlacements(), false, false
	if h.hasSameSettings(request) {
		for index, region := range h.Cluster.Regions {
			peerVersion := request.Regions[index].MembershipVersion
			if isBehind = isBehind || region.Version < peerVersion; region.Version > peerVersion {
				isAhead, answer.Regions[index].Groups = true, region.EncodeGroups()
			}
		}
	}
	if isAhead {
		h.outbox.GetEnvelope(from, false).PlacementAnswer = answer
	} else if !isBehind {
		h.sendConfiguration(from, request.ConfigurationVersion)
	}
}

// adoptPlacements merges the configuration that answer describes, unless the settings have changed since the request.
func (h *Host) adoptPlacements(answer *wire.PlacementSummary) {
	if !h.hasSameSettings(answer) {
		return
	}
	var next *config.Cluster
	var err error
	for index, placement := range answer.Regions {
		if len(placement.Groups) == 0 || placement.MembershipVersion <= h.Cluster.Regions[index].Version {
			continue
		}
		if next == nil {
			next = h.Cluster.Clone()
			next.Version = max(next.Version, answer.ConfigurationVersion)
		}
		region := &next.Regions[index]
		region.Version, region.Groups = placement.MembershipVersion, nil
		err = errors.Join(err, config.DecodeJSON(placement.Groups, &region.Groups))
	}
	if next == nil {
		return
	}
	if err = errors.Join(err, next.Validate()); err != nil {
		h.RaiseAlarm(fmt.Sprintf("configuration version %d is rejected: %v", answer.ConfigurationVersion, err))
	} else {
		h.mergeCluster(next)
	}
}
