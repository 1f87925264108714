package shard

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/legs"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/router"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxCoverageWait ends a coverage query before its router would repeat it.
	maxCoverageWait = router.ResendInterval * 2 / 3
	anyRegionMask   = math.MaxUint32
)

// callKey identifies a call, whose repeats have the same one.
type callKey struct {
	caller call.Caller
	id     uint64
}

// durableReply is the outcome of a write with durability two_regions. The write is committed and visible already. Its reply waits until one
// region other than its owner covers it on every shard that has one of its postings. The payer's shard alone would not do: a restore could
// find the credit only in a net change (journal/two-region-durability.md).
type durableReply struct {
	leader    *Leader
	operation *call.Operation
	response  *wire.Response
	shards    []int
	// endTime is when the caller is told that the outcome is unknown.
	endTime time.Duration
}

// withholdUntilReplicated reports whether it has taken over response, which it later passes to l.reply again.
//
// A write must list in operation.ResolvedPayees every other shard on which it posts, with the timestamp of response.
func (l *Leader) withholdUntilReplicated(operation *call.Operation, response *wire.Response) bool {
	if !operation.Terms.GetNeedsTwoRegions() || response.Code != wire.Code_OK || response.ReplicatedRegionMask != 0 && len(operation.UncoveredMatches) == 0 {
		return false
	}
	key := callKey{operation.Caller, operation.CallID}
	if l.durableCalls[key] {
		return true
	}
	operation.CrossRegion = true
	pending := &durableReply{
		leader: l, operation: operation, response: response, shards: []int{l.shard},
		endTime: operation.Deadline - min(replyMargin, (operation.Deadline-l.turn.Now)/4),
	}
	for _, payee := range operation.ResolvedPayees {
		if response.Reason == pb.Reason_none && !slices.Contains(pending.shards, payee.Shard) {
			pending.shards = append(pending.shards, payee.Shard)
		}
	}
	if !l.router.HasRoomForCoverageQueries() {
		l.turn.Counters["durability_overflows"]++
		pending.sendFailure("too many writes wait for a second region")
		return true
	}
	if l.durableCalls[key] = true; !operation.Caller.IsRegion {
		// A reply without a response makes the router admit another write in its stead.
		envelope := l.outbox.GetWriteEnvelope(operation.Caller.Node)
		envelope.Replies = append(envelope.Replies, l.outbox.NewReply(operation.CallID, nil))
	}
	l.turn.Counters["durability_waits"]++
	if response.ReplicatedRegionMask == 0 {
		pending.coverRecordedParts()
	} else { // The region that has decided the write has waited for it.
		pending.coverMatches()
	}
	return true
}

// coverRecordedParts precedes queryShards. The replay of a summarized transaction stores its ID on each payer with a later timestamp of that
// payer's shard, which the token of the response must then cover.
func (d *durableReply) coverRecordedParts() {
	l, list := d.leader, d.response.Payment.GetTransaction().GetLegs()
	maySummarize := func(period config.LostPeriod) bool {
		return cmp.Or(d.response.WriteTimestamp, d.response.Timestamp) <= period.Until
	}
	var shards []int
	var lookups []*wire.Request
	if len(list) > 0 && slices.ContainsFunc(l.turn.Cluster.Regions[d.response.Origin].Restore.LostPeriods, maySummarize) {
		for _, payerID := range legs.ListPayers(list)[1:] {
			if _, sum := legs.ListPayees(list, payerID); sum > 0 {
				shards = append(shards, l.turn.GetShard(payerID))
				lookups = append(lookups, &wire.Request{Operation: wire.Operation_GET_PAYMENT, Account: payerID, PaymentId: d.operation.PaymentId})
			}
		}
	}
	if len(lookups) == 0 {
		d.queryShards(anyRegionMask)
		return
	}
	l.callAll(d.operation, shards, lookups, func(parts []*wire.Response) {
		for _, part := range parts {
			raiseTokenTimestamp(d.response, part.Timestamp)
		}
		d.queryShards(anyRegionMask)
	}, d.failAtTimeout)
}

// queryShards asks each shard which regions cover the write, once one of candidateMask does.
func (d *durableReply) queryShards(candidateMask uint32) {
	l := d.leader
	if l.turn.Now >= d.endTime {
		d.failAtTimeout(nil)
		return
	}
	request := d.newCoverageQuery(d.response.Origin, d.response.Timestamp, candidateMask)
	l.callAll(d.operation, d.shards, slices.Repeat([]*wire.Request{request}, len(d.shards)), func(answers []*wire.Response) {
		commonMask, ownMask := uint32(anyRegionMask), answers[0].ReplicatedRegionMask
		for _, answer := range answers {
			commonMask &= answer.ReplicatedRegionMask
		}
		switch {
		case commonMask != 0:
			d.response.ReplicatedRegionMask = commonMask | 1<<d.response.Origin
			d.coverMatches()
		case candidateMask == anyRegionMask && ownMask != 0: // The shards may have heard from different regions first.
			d.queryShards(ownMask & -ownMask)
		default:
			d.queryShards(anyRegionMask)
		}
	}, d.failAtTimeout)
}

// coverMatches follows queryShards. Without the match records that the request has followed, its retry could name another copy.
func (d *durableReply) coverMatches() {
	l, operation := d.leader, d.operation
	switch {
	case len(operation.UncoveredMatches) == 0:
		d.sendReply(d.response)
	case l.turn.Now >= d.endTime:
		d.failAtTimeout(nil)
	default:
		match := operation.UncoveredMatches[0]
		request := d.newCoverageQuery(uint32(match.Origin), match.Timestamp, anyRegionMask)
		l.callAll(operation, []int{l.shard}, []*wire.Request{request}, func(answers []*wire.Response) {
			if answers[0].ReplicatedRegionMask != 0 {
				operation.UncoveredMatches = operation.UncoveredMatches[1:]
			}
			d.coverMatches()
		}, d.failAtTimeout)
	}
}

func (d *durableReply) newCoverageQuery(origin uint32, timestamp cut.Timestamp, candidateMask uint32) *wire.Request {
	return &wire.Request{Operation: wire.Operation_AWAIT_COVERAGE, Terms: &wire.Terms{CoverageQuery: &wire.CoverageQuery{
		Origin: origin, Timestamp: timestamp, CandidateMask: candidateMask,
		WaitMs: uint32(min(maxCoverageWait, d.endTime-d.leader.turn.Now).Milliseconds()) + 1,
	}}}
}

func (d *durableReply) failAtTimeout(*wire.Response) {
	d.leader.turn.Counters["durability_timeouts"]++
	if d.response.ReplicatedRegionMask == 0 {
		d.sendFailure("no second region has acknowledged it yet")
	} else {
		d.sendFailure("no second region has acknowledged the request's match with it yet")
	}
}

func (d *durableReply) sendFailure(cause string) {
	failure := wire.NewFailure(wire.Code_UNAVAILABLE, fmt.Sprintf("id %q is decided in region %s, but its durability is two_regions, and %s; retry with the same ID",
		d.operation.GetWriteID(), d.leader.turn.Cluster.Regions[d.response.Origin].Name, cause))
	failure.Details = &pb.ErrorDetails{Cause: pb.ErrorCause_not_replicated}
	d.sendReply(failure)
}

func (d *durableReply) sendReply(response *wire.Response) {
	delete(d.leader.durableCalls, callKey{d.operation.Caller, d.operation.CallID})
	d.leader.reply(d.operation, response)
}
