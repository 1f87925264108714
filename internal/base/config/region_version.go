package config

import (
	"woodhaven.example/escrowdb/internal/base/version"
)

// v5Region has the JSON fields of a Region that version.V5 decodes. It rejects any other.
type v5Region struct {
	Name              any
	MembershipVersion any `json:"membership_version"`
	Nodes             []struct {
		Name, Zone, Witness, State, Stamp any
		PeerAddress                       any `json:"peer_address"`
		PeerAddressFrom                   any `json:"peer_address_from"`
		HTTPAddress                       any `json:"http_address"`
		GRPCAddress                       any `json:"grpc_address"`
		APITLS                            any `json:"api_tls"`
	}
	Groups  []struct{ Replicas, Departing, Recreating any }
	Restore struct {
		Count, Version, State any
		DownVersion           any `json:"down_version"`
		AuthoritySHA256       any `json:"authority_sha256"`
		LostPeriods           []struct {
			After, Until      any
			TokenShift        any `json:"token_shift"`
			RestorePointLimit any `json:"restore_point_limit"`
			HistoryID         any `json:"history_id"`
			KeptOffsets       any `json:"kept_offsets"`
		} `json:"lost_periods"`
	}
}

// GetRegionVersion returns the cluster version, at least version.Oldest, from which every node can decode encoded, a result of Region.Encode.
func GetRegionVersion(encoded []byte) version.Number {
	if DecodeJSON(encoded, new(v5Region)) == nil {
		return version.V5
	}
	return version.Latest
}
