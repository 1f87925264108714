package shard

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger"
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
	if operation.Hint != nil && operation.Hint.Fence != nil && !l.checkHintFence(operation, key) {
		return
	}
	if l.hintFences.last > l.ledger.GetClock() {
		open := l.proposer.OpenCommand()
		open.Entry = ledger.AppendClock(open.Entry, l.hintFences.last)
	}
	l.turn.Counters["hints"]++
	l.proposeWrite(operation, pb.Reason_none, 0)
}

// buildAuthor returns the postings.Posting.Author of a write.
func (l *Leader) buildAuthor(operation *call.Operation) []byte {
	tokenName := operation.Terms.GetTokenName()
	switch {
	case tokenName == "":
		return nil
	case operation.Replay != nil:
		return postings.AppendAuthor(nil, operation.Replay.TokenName, tokenName)
	default:
		return postings.AppendAuthor(nil, tokenName, "")
	}
}
