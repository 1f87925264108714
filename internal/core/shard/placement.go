package shard

import (
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/accounts"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// proposeHint proposes a hint for an account that exists here. It has no ID, so the region that receives it posts it.
func (l *Leader) proposeHint(operation *call.Operation) {
	key, _ := l.ledger.Accounts.FindAccount([]byte(operation.Account))
	if !l.ledger.Accounts.HasRoomForHint(key) {
		l.reply.SendFailure(operation, wire.Code_OVERLOADED, "shard %d has hints for %d accounts", l.shard, accounts.MaxHintedAccounts)
		return
	}
	if l.needsHintFence(operation, key) {
		l.reply(operation, l.buildFenceResponse(operation.Hint, key))
		return
	}
	l.turn.Counters["hints"]++
	l.proposeWrite(operation, pb.Reason_none, 0)
}

// needsHintFence reports whether a hint must not be posted. Its fence is this shard's clock at a time when its sender still waited
// for it. If another hint was posted or proposed since, this may be a delayed attempt, which only a waiting sender will repeat.
func (l *Leader) needsHintFence(operation *call.Operation, key postings.AccountKey) bool {
	hint := operation.Hint
	if hint == nil || hint.Fence == nil || l.turn.ClusterVersion < version.V5 {
		return false
	}
	return !l.ledger.Accounts.IsHintFenceCurrent(key, int(hint.Region), *hint.Fence, l.ledger.GetClock()) ||
		slices.ContainsFunc(l.proposed, func(other *call.Operation) bool {
			return other.Hint != nil && other.Hint.Region == hint.Region && other.Account == operation.Account
		})
}

// buildFenceResponse answers a hint that is not posted. It succeeds if this shard has committed an equal one since the fence, and so during
// this hint's call. Otherwise the answer is a new fence: a different hint may be an earlier, abandoned one, which this one must replace.
func (l *Leader) buildFenceResponse(hint *wire.Hint, key postings.AccountKey) *wire.Response {
	clock := l.ledger.GetClock()
	stored, timestamp, found := l.ledger.Accounts.FindHintAfterFence(key, int(hint.Region), l.turn.Region, hint.GetFence(), clock)
	if found && stored.Amount == hint.Amount && stored.Deadline-timestamp == uint64(hint.DurationSeconds)*uint64(time.Second) {
		return &wire.Response{Origin: uint32(l.turn.Region), Timestamp: timestamp}
	}
	return &wire.Response{HintFence: clock}
}

// buildAuthor returns the postings.Posting.Author of a write. Cluster version 3 cannot store one.
func (l *Leader) buildAuthor(operation *call.Operation) []byte {
	tokenName := operation.Terms.GetTokenName()
	switch {
	case tokenName == "" || l.turn.ClusterVersion < version.V4:
		return nil
	case operation.Replay != nil:
		return postings.AppendAuthor(nil, operation.Replay.TokenName, tokenName)
	default:
		return postings.AppendAuthor(nil, tokenName, "")
	}
}
