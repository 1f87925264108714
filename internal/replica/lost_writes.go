package replica

import (
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/token"
	"woodhaven.example/escrowdb/internal/wire"
)

// checkLostToken returns the failure of a read whose token is that of a write in a lost period, or nil. Writes ignore tokens.
func checkLostToken(cluster *config.Cluster, request *wire.Request) *wire.Response {
	if len(request.Token) == 0 || request.Operation == wire.Operation_OPEN || request.PaymentId != "" {
		return nil
	}
	var replacement []uint64
	var regionName string
	for origin, timestamp := range request.Token[:min(len(request.Token), len(cluster.Regions))] {
		if next := cluster.Regions[origin].Restore.SkipLostPeriods(timestamp); next != timestamp {
			if replacement == nil {
				replacement, regionName = slices.Clone(request.Token), cluster.Regions[origin].Name
			}
			replacement[origin] = next
		}
	}
	if replacement == nil {
		return nil
	}
	return wire.NewFailure(wire.Code_RESTORED, token.FormatLostMessage(regionName, replacement))
}

func newSummarizedFailure(id string) *wire.Response {
	return wire.NewFailure(wire.Code_RESTORED, fmt.Sprintf("id %q is from a period that a restore kept only as summaries: "+
		"if it was confirmed then, it is in effect and must not be repeated", id))
}

// newNotFoundFailure returns the failure of a lookup of an ID of origin that shard lacks.
func newNotFoundFailure(shard *ledger.Ledger, origin int, id, message string) *wire.Response {
	if _, name := ids.Split(id); shard.MayBeSummarized(origin, new(ledger.NewName([]byte(name)))) {
		return newSummarizedFailure(id)
	}
	return wire.NewFailure(wire.Code_NOT_FOUND, message)
}
