package config

import (
	"woodhaven.example/escrowdb/internal/base/version"
)

// v5Region has the JSON fields of a Region that version.V5 decodes. It rejects any other.
type v5Region struct {
	Name              any
	MembershipVersion any `json:"membership_version"`
	Nodes             []v5Node
	Groups            []struct{ Replicas, Departing, Recreating any }
	Restore           v5Restore
}

type v5Node struct {
	Name, Zone, Witness, State, Stamp any
	PeerAddress                       any `json:"peer_address"`
	PeerAddressFrom                   any `json:"peer_address_from"`
	HTTPAddress                       any `json:"http_address"`
	GRPCAddress                       any `json:"grpc_address"`
	APITLS                            any `json:"api_tls"`
}

type v5Restore struct {
	Count, Version, State any
	DownVersion           any            `json:"down_version"`
	AuthoritySHA256       any            `json:"authority_sha256"`
	LostPeriods           []v5LostPeriod `json:"lost_periods"`
}

type v5LostPeriod struct {
	After, Until      any
	TokenShift        any `json:"token_shift"`
	RestorePointLimit any `json:"restore_point_limit"`
	HistoryID         any `json:"history_id"`
	KeptOffsets       any `json:"kept_offsets"`
}

// v6Region is v5Region for version.V6.
type v6Region struct {
	v5Region
	ShardCount    any `json:"shard_count"`
	IsSplitLocked any `json:"is_split_locked"`
	Nodes         []struct {
		v5Node
		Gateway any
	}
	Restore struct {
		v5Restore
		ReplayRound any `json:"replay_round"`
		LostPeriods []struct {
			v5LostPeriod
			HasSummaries   any `json:"has_summaries"`
			UnchangedUntil any `json:"unchanged_until"`
			AppliedUntil   any `json:"applied_until"`
		} `json:"lost_periods"`
	}
	Lifecycle struct {
		State, Version, Generation any
		Successor                  any `json:"successor_index"`
		FinalTimestamp             any `json:"final_timestamp"`
	}
}

// GetRegionVersion returns the cluster version, at least version.Oldest, from which every node can decode encoded, a result of Region.Encode.
func GetRegionVersion(encoded []byte) version.Number {
	switch {
	case DecodeJSON(encoded, new(v5Region)) == nil:
		return version.V5
	case DecodeJSON(encoded, new(v6Region)) == nil:
		return version.V6
	}
	return version.Latest
}
