package sim

import (
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/checker"
	"woodhaven.example/escrowdb/internal/server"
	"woodhaven.example/escrowdb/internal/wire"
)

// replayRound replays writes concurrently, and retries each until it has a result.
func (l *regionLoss) replayRound(writes []*replayedWrite) []*pb.ReplayResult {
	s, results := l.s, make([]*pb.ReplayResult, len(writes))
	for deadline := s.now + recoveryTimeout; slices.Contains(results, nil); s.client.waitForCalls() {
		if s.now > deadline {
			failRun("the replay of {%v} has no result after %v", writes[slices.Index(results, nil)].operation, recoveryTimeout)
		}
		for index, write := range writes {
			if results[index] != nil {
				continue
			}
			request := new(wire.Request)
			requireValid(s.regions[l.region].converter.ConvertReplay(&pb.AnsweredWrite{Request: write.operation, Answer: write.answer}, request))
			s.sendRequest(s.drawServer(l.region), request, server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
				results[index] = server.RenderReplay(response)
			})
		}
		s.runFor(statusPollInterval)
	}
	return results
}

// replayWrites replays the rounds in their order, and then the unfunded writes again. A further replay must skip all.
func (l *regionLoss) replayWrites() {
	for pending, deadline := l.rounds, l.s.now+recoveryTimeout; len(pending) > 0; {
		var unfunded [][]*replayedWrite
		for _, writes := range pending {
			var rest []*replayedWrite
			for index, result := range l.replayRound(writes) {
				l.s.counters["sim_restore_replay_"+result.Outcome.String()]++
				switch write := writes[index]; {
				case result.Outcome == pb.ReplayOutcome_skipped || result.Outcome == pb.ReplayOutcome_recorded:
				case result.Outcome == pb.ReplayOutcome_applied && l.mayBeLost(write):
				case result.Outcome == pb.ReplayOutcome_unfunded && l.s.now < deadline:
					rest = append(rest, write)
				default:
					failRun("after a restore, the replay of {%v} with the answer {%v} returned {%v}", write.operation, write.answer, result)
				}
			}
			if len(rest) > 0 {
				unfunded = append(unfunded, rest)
			}
		}
		pending = unfunded
	}
	writes := slices.Concat(l.rounds...)
	for index, result := range l.replayRound(writes) {
		if result.Outcome != pb.ReplayOutcome_skipped {
			failRun("after a restore, a second replay of {%v} returned {%v}", writes[index].operation, result)
		}
	}
	for _, target := range l.s.regions[l.region].servers {
		for _, replica := range l.s.callNode(target, &wire.Request{Operation: wire.Operation_STATUS}).GetStatus().GetReplicas() {
			if replica.Role == "leader" && replica.UnreplayedPaymentCount > 0 {
				failRun("after a restore and a replay of all writes, %s has {%v}", target.name, replica)
			}
		}
	}
}

// checkRetries requires that a retry of each write, in any region, gets its first outcome.
func (l *regionLoss) checkRetries() {
	writes := slices.Concat(l.rounds...)
	for index, result := range l.executeWrites(l.s.random.IntN(len(l.s.regions)), writes) {
		if first := writes[index].answer; result.GetWrite().GetStatus() != first.Status || result.GetWrite().GetReason() != first.Reason {
			failRun("after a restore and a replay, a retry of {%v} returned {%v}, expected {%v}", writes[index].operation, result, first)
		}
	}
}

// checkRefundLimits refunds the rest of each transfer and capture, or 1 more, which must be refused.
func (l *regionLoss) checkRefundLimits() {
	writes := slices.Concat(l.rounds...)
	var refunds []*replayedWrite
	var excesses []int64
	for _, parent := range l.followed {
		if parent.operation.GetCreateHold() != nil {
			continue
		}
		payee := drawElement(l.s.random, parent.payees...)
		rest := payee.Amount
		for _, write := range writes {
			if refund := write.operation.GetRefund(); refund.GetPaymentId() == parent.id && refund.AccountId == payee.To &&
				write.answer.Status == pb.Status_confirmed {
				rest -= refund.Amount
			}
		}
		if excess := l.s.random.Int64N(2); rest+excess > 0 {
			refunds, excesses = append(refunds, l.newRefund(parent, payee.To, rest+excess)), append(excesses, excess)
		}
	}
	for index, result := range l.executeWrites(l.region, refunds) {
		l.s.counters["sim_restore_refund_limits"]++
		reason := result.GetWrite().GetReason()
		if result.GetWrite() == nil || reason == pb.Reason_payment_not_found || (reason == pb.Reason_amount_exceeds_payment) != (excesses[index] > 0) {
			failRun("after a restore and a replay, {%v} exceeds its limit by %d, and returned {%v}", refunds[index].operation, excesses[index], result)
		}
		if reason == pb.Reason_none {
			l.addEffect(refunds[index])
		}
	}
}
