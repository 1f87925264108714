package shard

import (
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// continuation is the next step of an operation.
type continuation func(operation *call.Operation)

// serveRead calls respond once the ledger has everything that this shard has confirmed, covers the operation's token, and
// holds all the accounts that the operation names. It may lack credits that other shards have confirmed.
func (l *Leader) serveRead(operation *call.Operation, respond continuation) {
	l.group.Read(func() { l.requireToken(operation, respond) })
}

// serveShardRead is serveRead with the credits that other shards confirmed before the operation arrived.
func (l *Leader) serveShardRead(operation *call.Operation, respond continuation) {
	l.creditBarrier.AwaitRound(operation.Deadline, func() { l.requireToken(operation, respond) })
}

// serveAccountRead is serveRead at a moment when the live state of the operation's account is linearizable.
func (l *Leader) serveAccountRead(operation *call.Operation, respond continuation) {
	if operation.AllowPendingCredits {
		l.serveDebitRead(operation, respond)
		return
	}
	// The credit barrier comes last, because nothing may wait between it and the answer.
	key, found := l.ledger.Accounts.FindAccount([]byte(operation.Account))
	switch {
	case !found || !l.coversToken(operation):
		l.serveRead(operation, func(operation *call.Operation) { l.serveAccountRead(operation, respond) })
	// A token beyond the clock may be that of a session read, whose replica has applied more than this one. A copy would lack that.
	case operation.Operation == wire.Operation_GET_ACCOUNT && cut.NewVector(operation.Token)[l.turn.Region] <= l.ledger.GetClock():
		response, err := l.reader.NewAccountResponse(operation, new(l.ledger.Accounts.GetAccount(key)))
		if l.handleReadError(operation, err) {
			return
		}
		l.creditBarrier.CheckAccount(key, operation.Deadline, func() {
			l.placer.Policy.ObserveRead(key)
			l.reply(operation, response)
		}, func() { respond(operation) })
	default:
		l.creditBarrier.ReadAccount(key, operation.Deadline, func() { respond(operation) })
	}
}

// getRequiredCut omits this region's component of the operation's token, which the credit barrier covers.
func (l *Leader) getRequiredCut(operation *call.Operation) cut.Vector {
	required := cut.NewVector(operation.Token)
	required[l.turn.Region] = 0
	return required
}

func (l *Leader) coversToken(operation *call.Operation) bool {
	return l.ledger.History.GetCut().Vector.Covers(new(l.getRequiredCut(operation)))
}

// requireToken calls respond once the ledger covers the operation's token, and holds all the accounts that it names.
func (l *Leader) requireToken(operation *call.Operation, respond continuation) {
	accountIDs := operation.Accounts
	if operation.Account != "" {
		accountIDs = []string{operation.Account}
	}
	if l.coversToken(operation) {
		l.requireAccounts(operation, accountIDs, respond)
		return
	}
	l.turn.Counters["token_waits"]++
	l.cuts.waitForCut(operation, l.getRequiredCut(operation), 0, func() { l.requireAccounts(operation, accountIDs, respond) })
}

// requireAccounts calls respond once all of accountIDs exist here. It says "not found" only on the owner's word.
func (l *Leader) requireAccounts(operation *call.Operation, accountIDs []string, respond continuation) {
	isMissing := func(accountID string) bool {
		_, found := l.ledger.Accounts.FindAccount([]byte(accountID))
		return !found
	}
	index := slices.IndexFunc(accountIDs, isMissing)
	if index < 0 {
		respond(operation)
		return
	}
	l.barrier.AwaitOwner(operation, accountIDs[index], func() {
		if isMissing(accountIDs[index]) {
			failure := wire.NewFailure(wire.Code_NOT_FOUND, fmt.Sprintf("account %q does not exist", accountIDs[index]))
			failure.MissingAccount = accountIDs[index]
			l.reply(operation, failure)
		} else {
			l.requireAccounts(operation, accountIDs[index+1:], respond)
		}
	})
}

// serveAfterCut calls respond once the applied cut covers required and is at or past the operation's position.
func (l *Leader) serveAfterCut(operation *call.Operation, required []cut.Timestamp, respond continuation) {
	l.cuts.waitForCut(operation, cut.NewVector(required), operation.Position.GetCutNumber(), func() { respond(operation) })
}

func (l *Leader) replyWithAccount(operation *call.Operation) {
	key, _ := l.ledger.Accounts.FindAccount([]byte(operation.Account))
	l.placer.Policy.ObserveRead(key)
	if response, err := l.reader.NewAccountResponse(operation, new(l.ledger.Accounts.GetAccount(key))); !l.handleReadError(operation, err) {
		l.reply(operation, response)
	}
}

func (l *Leader) servePaymentLookup(operation *call.Operation) {
	if operation.Terms.NeedsPrefix() {
		l.lookUpAnyPrefix(operation)
		return
	}
	if l.turn.GetOwner(operation.PaymentId) != l.turn.Region {
		l.serveForeignID(operation)
		return
	}
	l.group.Read(func() {
		if !l.replyWithFollowedHold(operation) && !l.replyFromHistory(operation) && !l.participant.DeferLookup(operation) {
			l.barrier.AwaitOwner(operation, operation.PaymentId, func() {
				l.reply(operation, l.newNotFoundFailure(operation.PaymentId,
					fmt.Sprintf("account %q has no payment %q", operation.Account, operation.PaymentId)))
			})
		}
	})
}

// serveStreamRead answers READ_STREAM. The end includes proposed records, so that a restore waits for them.
func (l *Leader) serveStreamRead(operation *call.Operation) {
	origin := int(operation.Stream.GetOrigin())
	if regions := l.turn.Cluster.Regions; origin >= len(regions) {
		l.reply.SendFailure(operation, wire.Code_INVALID, "origin is %d, expected less than %d", origin, len(regions))
		return
	} else if origin >= l.turn.RegionCount { // The region is being added, and has no stream here yet.
		l.reply(operation, &wire.Response{Stream: &pb.ReadStreamResponse{ConfigurationVersion: regions[origin].Restore.Version}})
		return
	}
	l.group.Read(func() {
		l.handleReadError(operation, l.reader.ReplyWithStream(operation, l.replication.GetProposedOffset(origin)))
	})
}
