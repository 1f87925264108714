package config

import (
	"woodhaven.example/escrowdb/internal/base/version"
)

// negotiatedRegion has the JSON fields of a Region that version.Negotiated decodes. It rejects any other.
type negotiatedRegion struct {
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
	Groups  []struct{ Replicas, Departing any }
	Restore struct {
		Count, Version  any
		LostPeriods     []struct{ After, Until any } `json:"lost_periods"`
		AuthoritySHA256 any                          `json:"authority_sha256"`
	}
}

// GetRegionVersion returns the cluster version from which every node can decode encoded, a result of Region.Encode.
func GetRegionVersion(encoded []byte) version.Number {
	if DecodeJSON(encoded, new(negotiatedRegion)) != nil {
		return version.Latest
	}
	return version.Negotiated
}
