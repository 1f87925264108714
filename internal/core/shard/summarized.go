package shard

import (
	"fmt"
	"strings"

	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/shard/query"
	"woodhaven.example/escrowdb/internal/wire"
)

// isRestricted reports whether the shard has unreplayed writes, even if an earlier release has opened the region despite them.
func (l *Leader) isRestricted() bool {
	return l.ledger.Restores.HasUnreplayedWrites() || l.ledger.Restores.HasUncountedSummary()
}

// mayBeUnreplayed reports whether a summary may hide the write with an ID of this region that the history lacks.
func (l *Leader) mayBeUnreplayed(id string) bool {
	text := l.getStoredName(id)
	name, restores := postings.NewName([]byte(text)), &l.ledger.Restores
	return restores.MayBeSummarized(l.turn.Region, &name) ||
		(l.isRestricted() && (restores.HasUncountedSummary() || restores.MayHideName(&name, 0)) && !strings.HasSuffix(text, l.formatNewIDSuffix()))
}

// formatNewIDSuffix returns a suffix that no summarized ID has, since the region's last restore has determined it. It keeps a shard usable
// whose summaries do not describe their names.
func (l *Leader) formatNewIDSuffix() string {
	return fmt.Sprintf("-%d", l.turn.Cluster.Regions[l.turn.Region].Restore.GetID())
}

func (l *Leader) newSummarizedFailure(id string) *wire.Response {
	return query.NewSummarizedFailure(id, l.formatNewIDSuffix())
}

// newNotFoundFailure returns the failure of a lookup of an ID of this region that the history lacks.
func (l *Leader) newNotFoundFailure(id, message string) *wire.Response {
	if l.mayBeUnreplayed(id) {
		return l.newSummarizedFailure(id)
	}
	return wire.NewFailure(wire.Code_NOT_FOUND, message)
}

// rejectIfSummarized reports whether it has taken over a write whose outcome may depend on an unreplayed payment. The set of those only
// shrinks, so a write that passes here is still safe when it commits.
func (l *Leader) rejectIfSummarized(operation *call.Operation) bool {
	if !l.isRestricted() {
		return false
	}
	failure, err := l.findSummarizedDependency(operation)
	if l.handleReadError(operation, err) {
		return true
	}
	if failure != nil {
		l.reply(operation, failure)
	}
	return failure != nil
}

// mayHideRefusal reports whether a summary may include an unreplayed refusal with the name and the account of write.
func (l *Leader) mayHideRefusal(write *postings.Posting) bool {
	scopedName, restores := postings.NewAccountScopedName(write.AccountID, &write.PaymentName), &l.ledger.Restores
	return write.Kind.HasRefusalsInDigest() && (restores.HasUncountedSummary() || restores.MayHideName(&scopedName, 0))
}

// findSummarizedDependency returns a failure if operation may repeat a summarized write, or follows a hold that such writes may have changed.
func (l *Leader) findSummarizedDependency(operation *call.Operation) (*wire.Response, error) {
	write := l.buildWrite(operation)
	kind := write.Kind
	if !kind.IsSummable() && !l.mayHideRefusal(&write.Posting) {
		return nil, nil // If it was confirmed, it keeps its record in a summarized period.
	}
	var first postings.Record
	found, err := l.findPayment(operation.Account, operation.PaymentId, &first)
	// A restore reconstructs a part of a hold that a summary hides.
	if err != nil || (found && !first.IsTombstone() && (!first.IsPartial() || first.Kind != postings.KindHold)) {
		return nil, err
	}
	if l.mayBeUnreplayed(operation.PaymentId) {
		return l.newSummarizedFailure(operation.PaymentId), nil
	}
	if !kind.FollowsHold() {
		return nil, nil
	}
	var hold lookup.Hold
	holdID, index := operation.Terms.GetRelatedId(), &l.ledger.Index
	switch found, err = l.findHold(operation, &hold); {
	case err != nil:
		return nil, err
	case !found || hold.IsPartial():
		if l.mayBeUnreplayed(holdID) {
			return l.newSummarizedFailure(holdID), nil
		}
	case index.IsReleased(&hold) || (!index.IsEnded(&hold) && l.ledger.Restores.MayHideName(&hold.PaymentName, hold.Last.Timestamp)):
		return wire.NewFailure(wire.Code_RESTORED, fmt.Sprintf(
			"hold %q may have captures in a summarized period whose writes have not all been replayed: replay the rest", holdID)), nil
	}
	return nil, nil
}
