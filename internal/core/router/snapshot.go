package router

import (
	"fmt"
	"maps"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/wire"
)

// snapshotRead reads several accounts, or audits all, at one cut. It takes three rounds, and shards keep no state
// between them:
//
//  1. Each shard involved reports its position, linearizably. Each other shard reports its cut, which an earlier read may have shown.
//  2. One of them waits for a cut that covers all those positions and the client's token.
//  3. Each shard waits for that cut, and answers with its state there. An audit is offered to a follower first.
//
// A shard cannot rewind to the cut across a net change, or a change of an account's freezes or placement. The read then starts over.
type snapshotRead struct {
	router   *Router
	request  *wire.Request
	deadline time.Duration
	done     func(response *wire.Response)

	shards []int
	// accountIDs is, for each of shards, the requested accounts that it holds.
	accountIDs [][]string
	// cut is the chosen one, by region.
	cut []cut.Timestamp
	// restartCount is the number of cuts at which a shard could not answer.
	restartCount int
}

const maxSnapshotRestarts = 4

func (r *snapshotRead) start() {
	byShard := map[int][]string{}
	for _, accountID := range r.request.Accounts {
		shard := r.router.turn.GetShard(accountID)
		byShard[shard] = append(byShard[shard], accountID)
	}
	var requests, otherRequests []*wire.Request
	var otherShards []int
	r.shards, r.accountIDs = nil, nil
	for shard := range r.router.turn.ShardCount {
		if accountIDs := byShard[shard]; accountIDs != nil || r.request.Operation == wire.Operation_AUDIT {
			r.shards, r.accountIDs = append(r.shards, shard), append(r.accountIDs, accountIDs)
			requests = append(requests, &wire.Request{Operation: wire.Operation_GET_POSITION, Accounts: accountIDs, Token: r.request.Token})
		} else {
			otherShards = append(otherShards, shard)
			otherRequests = append(otherRequests, &wire.Request{Operation: wire.Operation_GET_POSITION, AllowPendingCredits: true})
		}
	}
	r.router.CallAll(slices.Concat(r.shards, otherShards), slices.Concat(requests, otherRequests), r.deadline, r.chooseCut, r.done)
}

// handleReadFailure takes the first failure of the third round.
func (r *snapshotRead) handleReadFailure(failure *wire.Response) {
	if failure.Code != wire.Code_UNAVAILABLE || r.request.Operation == wire.Operation_AUDIT || r.restartCount == maxSnapshotRestarts {
		r.done(failure)
		return
	}
	r.restartCount++
	r.start()
}

func (r *snapshotRead) chooseCut(positions []*wire.Response) {
	var required cut.Vector
	wait := &wire.Request{Operation: wire.Operation_WAIT_FOR_CUT, Token: required[:r.router.turn.RegionCount], Position: new(wire.Position)}
	for index, response := range positions {
		if index < len(r.shards) {
			required[r.router.turn.Region] = max(required[r.router.turn.Region], response.Position.GetLatestTimestamp())
		}
		wait.Position.CutNumber = max(wait.Position.CutNumber, response.Position.GetCutNumber())
	}
	r.router.CallAll(r.shards[:1], []*wire.Request{wait}, r.deadline, func(responses []*wire.Response) {
		r.readAtCut(positions, responses[0].Position)
	}, r.done)
}

func (r *snapshotRead) readAtCut(positions []*wire.Response, chosen *wire.Position) {
	r.cut = chosen.GetCut()
	operation, merge := wire.Operation_READ_AT_CUT, r.mergeAccounts
	if r.request.Operation == wire.Operation_AUDIT {
		operation, merge = wire.Operation_AUDIT_AT_CUT, r.mergeAudits
	}
	requests := make([]*wire.Request, len(r.shards))
	for index := range requests {
		requests[index] = &wire.Request{Operation: operation, Accounts: r.accountIDs[index], CutOff: r.request.CutOff, Position: &wire.Position{
			CutNumber: chosen.GetCutNumber(), Cut: chosen.GetCut(), ArrivalCount: positions[index].Position.GetArrivalCount(),
		}}
	}
	collect := newCollector(len(requests), merge, r.handleReadFailure)
	for index, shard := range r.shards {
		follower, found := r.router.findFollower(shard, positions[index].Position)
		if found && operation == wire.Operation_AUDIT_AT_CUT && !r.request.RequireLeader {
			r.router.callFollower(follower, shard, requests[index], r.deadline, index, collect)
		} else {
			r.router.callShard(shard, requests[index], r.deadline, index, collect)
		}
	}
}

func (r *snapshotRead) mergeAccounts(responses []*wire.Response) {
	byID := map[string]*wire.AccountState{}
	for _, response := range responses {
		for _, account := range response.Accounts {
			byID[account.Id] = account
		}
	}
	merged := new(wire.Response)
	for _, accountID := range r.request.Accounts {
		merged.Accounts = append(merged.Accounts, byID[accountID])
	}
	r.done(merged)
}

func (r *snapshotRead) mergeAudits(responses []*wire.Response) {
	audit := new(pb.Audit)
	sums := map[string][2]money.Sum{}
	var balanceDigest, historyDigest uint64
	for _, response := range responses {
		part := response.ShardAudit
		audit.AccountCount += part.GetAccountCount()
		audit.PaymentCount += part.GetPaymentCount()
		balanceDigest += part.GetBalanceDigest()
		historyDigest += part.GetHistoryDigest()
		for _, total := range part.GetTotals() {
			sum := sums[total.Currency]
			for index, text := range []string{total.BalanceSum, total.NetInflow} {
				value, err := money.ParseSum(text)
				if err != nil {
					r.done(wire.NewFailure(wire.Code_UNAVAILABLE, err.Error()))
					return
				}
				sum[index] = sum[index].Add(value)
			}
			sums[total.Currency] = sum
		}
	}
	for _, currency := range slices.Sorted(maps.Keys(sums)) {
		audit.Totals = append(audit.Totals, &pb.CurrencyTotal{
			Currency: currency, BalanceSum: sums[currency][0].String(), NetInflow: sums[currency][1].String(),
		})
	}
	audit.Digest = fmt.Sprintf("%016x%016x", balanceDigest, historyDigest)
	if cutOff := r.request.CutOff; cutOff != nil {
		audit.Digest = fmt.Sprintf("%016x", historyDigest)
		// Only the shards know which regions count, and they report that from cluster version 7.
		audit.Final = new(!slices.ContainsFunc(responses, func(response *wire.Response) bool { return !response.ShardAudit.GetIsFinal() }) ||
			!slices.ContainsFunc(r.cut, func(component cut.Timestamp) bool { return component < cutOff.Timestamp }))
		// Regions differ in the currencies that they know from after the cut-off.
		audit.Totals = slices.DeleteFunc(audit.Totals, func(total *pb.CurrencyTotal) bool { return total.BalanceSum == "0" && total.NetInflow == "0" })
	}
	r.done(&wire.Response{Audit: audit})
}
