package query

import (
	"errors"
	"fmt"

	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// NewSummarizedFailure returns the failure of a request that names an ID which a restore may have summarized. Every ID that ends with
// newIDSuffix is known to be new.
func NewSummarizedFailure(id, newIDSuffix string) *wire.Response {
	return wire.NewFailure(wire.Code_RESTORED, fmt.Sprintf("id %q may be among the writes that a restore kept only as summaries, and not all of "+
		"those were replayed: replay the rest. A new write needs a time-ordered ID (the SDK's, a UUIDv7 with hyphens or a ULID), or if that "+
		"gets this error too, an ID that ends with %q", id, newIDSuffix))
}

// HandleError reports whether err, the result of a read of the history, has ended this attempt of operation. After a miss in
// the archive's cache it later calls repeat, or fails the operation if the store does.
func (r *Reader) HandleError(operation *call.Operation, err error, repeat func(operation *call.Operation)) bool {
	if err == nil {
		return false
	}
	finish := func(err error) {
		switch {
		case operation.IsExpired(r.turn.Now):
		case errors.Is(err, lookup.ErrOpeningMissing):
			r.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "shard %d of this added region is still fetching the account's opening or freeze, and no other region answers", r.shard)
		case err != nil:
			r.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "the request needs archived history of shard %d, which cannot be read now", r.shard)
		default:
			repeat(operation)
		}
	}
	if errors.Is(err, lookup.ErrOpeningMissing) {
		finish(err)
		return true
	}
	r.AwaitArchive(err, finish)
	r.turn.RecordFailure(archive.IgnoreMiss(err))
	return true
}

// AwaitArchive is archive.Miss.Await if err is a miss. It does not call done after Close.
func (r *Reader) AwaitArchive(err error, done func(err error)) {
	if miss := archive.FindMiss(err); miss != nil {
		miss.Await(func(err error) {
			if !r.isClosed {
				done(err)
			}
		})
	}
}

// Close drops the operations that wait for the archive.
func (r *Reader) Close() { r.isClosed = true }
