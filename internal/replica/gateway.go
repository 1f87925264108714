package replica

import (
	"fmt"
	"maps"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ids"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/wire"
)

// Submit starts a client's validated request. It calls done with index and the response by the request's timeout.
func (h *Host) Submit(request *wire.Request, index int, done func(index int, response *wire.Response)) {
	h.now = h.Clock.Elapsed()
	deadline := h.now + time.Duration(request.TimeoutMs)*time.Millisecond
	switch lostToken := checkLostToken(h.Cluster, request); {
	case request.Operation == wire.Operation_STATUS:
		status := h.getStatus()
		status.HotAccounts = h.listHotAccounts(int(request.PageSize))
		done(index, &wire.Response{Status: status})
	case lostToken != nil:
		done(index, lostToken)
	case h.err != nil || h.disk.stalled:
		done(index, wire.NewFailure(wire.Code_UNAVAILABLE, "the node's disk is failing or stalled"))
	case !h.router.admission.admitRequest(h.router.countPending()):
		h.counters["overload_rejections"]++
		done(index, wire.NewFailure(wire.Code_OVERLOADED, "the node has reached its limit of requests in flight"))
	case request.Operation == wire.Operation_GET_SNAPSHOT || request.Operation == wire.Operation_AUDIT:
		read := &snapshotRead{host: h, request: request, deadline: deadline, done: func(response *wire.Response) { done(index, response) }}
		read.start()
	case request.Operation == wire.Operation_LIST_CHANGES:
		h.readFeed(request, deadline, func(response *wire.Response) { done(index, response) })
	case request.Operation == wire.Operation_READ_STREAM:
		h.router.callShard(int(request.Stream.GetShard()), request, deadline, index, done)
	default:
		h.router.callShard(h.getShard(request.Account), request, deadline, index, done)
	}
}

func (h *Host) getShard(accountID string) int { return ids.GetShard(accountID, len(h.shards)) }

// getOwner returns the index of the region in the prefix of a validated ID.
func (h *Host) getOwner(id string) int {
	prefix, _ := ids.Split(id)
	owner, _ := h.Cluster.FindRegion(prefix)
	return owner
}

// callAll sends requests[i] to shards[i]. It calls succeed with all the responses, or fail with the first failure.
func (h *Host) callAll(shards []int, requests []*wire.Request, deadline time.Duration,
	succeed func(responses []*wire.Response), fail func(response *wire.Response),
) {
	responses, remaining := make([]*wire.Response, len(shards)), len(shards)
	if remaining == 0 {
		succeed(nil)
	}
	collect := func(index int, response *wire.Response) {
		responses[index] = response
		if remaining--; remaining >= 0 && response.Code != wire.Code_OK {
			remaining = 0
			fail(response)
		} else if remaining == 0 {
			succeed(responses)
		}
	}
	for index, shard := range shards {
		h.router.callShard(shard, requests[index], deadline, index, collect)
	}
}

// snapshotRead reads several accounts, or audits all, at one cut. It takes three rounds, and shards keep no state
// between them:
//
//  1. Each shard involved reports its position, linearizably.
//  2. One of them waits for a cut that covers all those positions and the client's token.
//  3. Each shard waits for that cut, and answers with its state there.
type snapshotRead struct {
	host     *Host
	request  *wire.Request
	deadline time.Duration
	done     func(response *wire.Response)

	shards []int
	// accountIDs is, for each of shards, the requested accounts that it holds.
	accountIDs [][]string
}

func (r *snapshotRead) start() {
	byShard := map[int][]string{}
	for _, accountID := range r.request.Accounts {
		shard := r.host.getShard(accountID)
		byShard[shard] = append(byShard[shard], accountID)
	}
	var requests []*wire.Request
	for shard := range r.host.shards {
		if accountIDs := byShard[shard]; accountIDs != nil || r.request.Operation == wire.Operation_AUDIT {
			r.shards, r.accountIDs = append(r.shards, shard), append(r.accountIDs, accountIDs)
			requests = append(requests, &wire.Request{Operation: wire.Operation_GET_POSITION, Accounts: accountIDs, Token: r.request.Token})
		}
	}
	r.host.callAll(r.shards, requests, r.deadline, r.chooseCut, r.done)
}

func (r *snapshotRead) chooseCut(positions []*wire.Response) {
	var required cut.Vector
	wait := &wire.Request{Operation: wire.Operation_WAIT_FOR_CUT, Token: required[:r.host.regionCount], Position: new(wire.Position)}
	for _, response := range positions {
		required[r.host.region] = max(required[r.host.region], response.Position.GetLatestTimestamp())
		wait.Position.CutNumber = max(wait.Position.CutNumber, response.Position.GetCutNumber())
	}
	r.host.callAll(r.shards[:1], []*wire.Request{wait}, r.deadline, func(responses []*wire.Response) {
		r.readAtCut(positions, responses[0].Position)
	}, r.done)
}

func (r *snapshotRead) readAtCut(positions []*wire.Response, chosen *wire.Position) {
	operation, merge := wire.Operation_READ_AT_CUT, r.mergeAccounts
	if r.request.Operation == wire.Operation_AUDIT {
		operation, merge = wire.Operation_AUDIT_AT_CUT, r.mergeAudits
	}
	requests := make([]*wire.Request, len(r.shards))
	for index := range requests {
		requests[index] = &wire.Request{Operation: operation, Accounts: r.accountIDs[index], Position: &wire.Position{
			CutNumber: chosen.GetCutNumber(), Cut: chosen.GetCut(), ArrivalCount: positions[index].Position.GetArrivalCount(),
		}}
	}
	r.host.callAll(r.shards, requests, r.deadline, merge, r.done)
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
	r.done(&wire.Response{Audit: audit})
}
