package shard

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// A match record leads every attempt with its ID to one other prefix. That of a follow-up is committed before its write is decided, so the ID
// that it leads to may get a match record too, and regions that know different holds may form a cycle. Only its lowest prefix replaces its
// record, so every attempt finds the same cycle. That prefix then decides the write, or leads to a copy that has an outcome
// (journal/bugs/matched-capture-retry-pays-twice.md).

// proposeMatch proposes the match record that leads from the ID of operation to the prefix of region.
func (l *Leader) proposeMatch(operation *call.Operation, region int) {
	operation.ProposesMatch, operation.MatchedRegion, operation.ResolvedPayees = true, uint8(region), nil
	l.proposeWrite(operation, pb.Reason_none, 0)
}

// finishMatchedWrite is finishWrite for ledger.Matched.
func (l *Leader) finishMatchedWrite(operation *call.Operation, result *ledger.Result) {
	operation.BlockState = call.Unblocked
	if l.borrower.DequeueDebit(operation); l.decider.GetDecision(operation) != nil {
		l.decider.FinishDecision(operation, false)
	}
	if operation.Replay != nil {
		l.reply(operation, &wire.Response{ReplayOutcome: result.Replay})
	} else {
		l.followMatch(operation, int(result.MatchedRegion), result.Timestamp)
	}
}

// hasBodyOf reports whether the write operation is a retry of record, which has its ID.
func (l *Leader) hasBodyOf(operation *call.Operation, record *postings.Record) bool {
	write := &l.buildWrite(operation).Posting
	if record.IsMatch() || operation.Replay == nil && operation.Terms.NeedsPrefix() { // The related ID may have any prefix.
		return record.OmitPrefix().HasSameBody(write.OmitPrefix())
	}
	return record.HasSameBody(write)
}

// describeMatch is findOutcome for an ID with a match record. The Origin of its result is the region that the record leads to. A lookup
// and a replay name the ID that has the outcome, so they find nothing.
func (l *Leader) describeMatch(operation *call.Operation, record *postings.Record) *wire.Response {
	switch {
	case operation.Operation == wire.Operation_GET_PAYMENT || operation.Replay != nil:
		return nil
	case operation.Operation == wire.Operation_RESERVE || !l.hasBodyOf(operation, record):
		return wire.NewFailure(wire.Code_CONFLICT, "")
	case int(record.MatchedRegion) == l.turn.GetPrefixRegion(operation.PaymentId):
		return nil
	default:
		return &wire.Response{Reason: postings.RefusalMatched, Origin: uint32(record.MatchedRegion), Timestamp: record.Timestamp}
	}
}

// followMatch serves a write whose ID leads to the prefix of region. timestamp is that of the match record, or 0 below version.V7.
func (l *Leader) followMatch(operation *call.Operation, region int, timestamp cut.Timestamp) {
	ownRegion, chain := l.turn.GetPrefixRegion(operation.PaymentId), operation.Terms.GetMatchChain()
	cycleStart := bytes.LastIndexByte(chain, byte(ownRegion))
	// If the chain has left ownRegion for another prefix than region, the record has changed since.
	endsCycle := cycleStart >= 0 && bytes.HasPrefix(chain[cycleStart+1:], []byte{byte(region)}) && int(slices.Min(chain[cycleStart:])) == ownRegion
	switch {
	case operation.IsExpired(l.turn.Now):
	case region == ownRegion || !endsCycle:
		request := proto.CloneOf(operation.Request)
		// A retry may lack the option, with which the first attempt may still have to be decided.
		if request.EnsureTerms().MatchAnyRegion = true; region != ownRegion {
			request.Terms.MatchChain = append(request.Terms.MatchChain, byte(ownRegion))
		} else {
			request.Terms.MatchChain = nil
		}
		if region != ownRegion && timestamp != 0 && request.Terms.NeedsTwoRegions {
			operation.UncoveredMatches = append(operation.UncoveredMatches, call.MatchPosition{Origin: l.turn.GetOwner(operation.PaymentId), Timestamp: timestamp})
		}
		l.serveWithPrefix(operation, request, region)
	case l.turn.GetOwner(operation.PaymentId) != l.turn.Region:
		l.forwarder.ForwardOperation(operation)
	default:
		l.turn.Counters["match_cycles"]++
		operation.ReplacedRegion = uint8(region)
		l.proposeMatch(operation, ownRegion)
	}
}

// replayMatch is serveReplay for a match record. It changes no balance, so the region need not be closed.
func (l *Leader) replayMatch(operation *call.Operation) {
	switch err := version.Require(l.turn.ClusterVersion, version.V7, "restores_match"); {
	case err != nil:
		l.reply(operation, wire.NewFailure(wire.Code_UNAVAILABLE, err.Error()))
	case l.turn.GetOwner(operation.PaymentId) != l.turn.Region:
		l.reply.SendFailure(operation, wire.Code_INVALID, "only the region that decides id %q can replay its match", operation.PaymentId)
	default:
		l.proposeMatch(operation, int(*operation.Replay.MatchedRegion))
	}
}
