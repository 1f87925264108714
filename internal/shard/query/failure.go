package query

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/wire"
)

// NewSummarizedFailure returns the failure of a request whose ID a restore may have summarized.
func NewSummarizedFailure(id string) *wire.Response {
	return wire.NewFailure(wire.Code_RESTORED, fmt.Sprintf("id %q is from before a restore that kept some payments only as summaries, "+
		"and not all of those were replayed: if it was confirmed, replay it", id))
}

// NewNotFoundFailure returns the failure of a lookup of an ID of origin that shard lacks.
func NewNotFoundFailure(shard *ledger.Ledger, origin int, id, message string) *wire.Response {
	if _, name := ids.Split(id); shard.MayBeSummarized(origin, new(ledger.NewName([]byte(name)))) {
		return NewSummarizedFailure(id)
	}
	return wire.NewFailure(wire.Code_NOT_FOUND, message)
}
