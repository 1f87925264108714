package query

import (
	"fmt"

	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/wire"
)

// NewSummarizedFailure returns the failure of a request whose ID a restore may have summarized.
func NewSummarizedFailure(id string) *wire.Response {
	return wire.NewFailure(wire.Code_RESTORED, fmt.Sprintf("id %q is from a period that a restore kept only as summaries: "+
		"if it was confirmed then, it is in effect and must not be repeated", id))
}

// NewNotFoundFailure returns the failure of a lookup of an ID of origin that shard lacks.
func NewNotFoundFailure(shard *ledger.Ledger, origin int, id, message string) *wire.Response {
	if _, name := ids.Split(id); shard.MayBeSummarized(origin, new(ledger.NewName([]byte(name)))) {
		return NewSummarizedFailure(id)
	}
	return wire.NewFailure(wire.Code_NOT_FOUND, message)
}
