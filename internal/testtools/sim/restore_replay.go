package sim

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/operator/replay"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// replayCreditDelay is longer than a replay's wait for the event loop.
	replayCreditDelay = 15 * time.Millisecond
	// A run waits for an expiry that may be up to maxAwaitedDelay late.
	maxAwaitedDelay = time.Minute
	unboundedDelay  = time.Duration(math.MaxInt64)
)

// replayCall is one write of a replayBatch.
type replayCall struct {
	request      *wire.Request
	shard        int
	predecessors []*replayCall
	isInFlight   bool
	result       *pb.ReplayResult
}

func (c *replayCall) isUnfinished() bool { return c != nil && c.result == nil }

func (c *replayCall) creditsOtherShard(debit *replayCall) bool {
	return c.request.Operation == wire.Operation_TRANSFER && c.shard != debit.shard && c.result.Outcome == pb.ReplayOutcome_applied &&
		slices.ContainsFunc(c.request.Payees, func(payee *pb.Payee) bool { return payee.To == debit.request.Account })
}

// replayBatch is the server's ReplayWrites, and retries each write until it has a result.
func (l *regionLoss) replayBatch(writes []*pb.AnsweredWrite) (results []*pb.ReplayResult) {
	s, calls, order := l.s, make([]*replayCall, len(writes)), server.NewReplayOrder[*replayCall]()
	convertWrite := func(index int) *wire.Request {
		request := new(wire.Request)
		requireValid(s.regions[l.region].converter.ConvertReplay(writes[index], request))
		s.authenticateReplay(request)
		return request
	}
	var sendReadyCalls func()
	sendReadyCalls = func() {
		for index, pending := range calls {
			if pending.isInFlight || pending.result != nil || slices.ContainsFunc(pending.predecessors, (*replayCall).isUnfinished) {
				continue
			}
			pending.isInFlight = true
			// A debit that goes straight to its leader can overtake the credit that funds it.
			preferredLeader := s.regions[l.region].nodes[s.regions[l.region].placement[pending.shard][0].Index()]
			target := drawElement(s.random, preferredLeader, preferredLeader, s.drawServer(l.region))
			s.sendRequest(target, convertWrite(index), server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
				if pending.result = server.RenderReplay(response); pending.result == nil {
					s.scheduleAfter(statusPollInterval, func() { pending.isInFlight = false; sendReadyCalls() })
					return
				}
				// CrossRegion marks a debit that found its share too small, which it had not the first time.
				if pending.result.Outcome == pb.ReplayOutcome_applied && response.CrossRegion && !writes[index].Answer.CrossRegion &&
					slices.ContainsFunc(pending.predecessors, func(other *replayCall) bool { return other != nil && other.creditsOtherShard(pending) }) {
					s.counters["sim_restore_debits_before_pending_credits"]++
				}
				sendReadyCalls()
			})
		}
	}
	for index := range calls {
		request := convertWrite(index)
		calls[index] = &replayCall{request: request, shard: ids.GetShard(request.Account, s.cluster.ShardCount)}
		calls[index].predecessors = order.AddWrite(request, calls[index])
	}
	sendReadyCalls()
	for index, pending := range calls {
		if s.runUntil(recoveryTimeout, func() bool { return pending.result != nil }); pending.result == nil {
			failRun("the replay of {%v} has no result after %v", writes[index], recoveryTimeout)
		}
		s.logger.Info("replay", "write", writes[index], "result", pending.result)
		results = append(results, pending.result)
	}
	return results
}

func (w *replayedWrite) getAnsweredWrite() *pb.AnsweredWrite {
	return &pb.AnsweredWrite{Request: w.operation, Answer: w.answer}
}

// listRecordLines returns the lines that a client logs for write, and the IDs of the requests that those leave unanswered. For every
// other index, a hold also has a capture from the outage, and the answer to a surviving hold or follow-up is lost.
func (l *regionLoss) listRecordLines(write *replayedWrite, index int) (lines []*pb.AnsweredWrite, unansweredIDs []string) {
	lines = []*pb.AnsweredWrite{{Request: write.operation}, write.getAnsweredWrite()}
	isHold := write.operation.GetCreateHold() != nil
	if index%2 == 0 || l.s.getOwner(write.id) != l.region || (!isHold && write.hold == nil) {
		return lines, nil
	}
	isSummarized := slices.ContainsFunc(l.report.SummarizedPeriods, func(period backup.SummarizedPeriod) bool {
		return write.answer.Timestamp > uint64(period.After.UnixNano())
	})
	if !l.mayBeLost(write) && !isSummarized {
		lines, unansweredIDs = lines[:1], []string{write.id}
		l.s.counters["sim_restore_lost_answers"]++
	}
	if isHold {
		capture := &pb.CaptureHoldRequest{AccountId: write.accountID, HoldId: write.id, Id: write.id + "-outage", Amount: 1}
		lines = append(lines, &pb.AnsweredWrite{Request: &pb.Operation{Request: &pb.Operation_CaptureHold{CaptureHold: capture}}})
		unansweredIDs = append(unansweredIDs, capture.Id)
	}
	return lines, unansweredIDs
}

// runReplayCommand does what `escrowdb replay` does with the complete record in a random order, and requires that only the unanswered
// writes need attention. It passes each result of a write of the record to checkResult.
func (l *regionLoss) runReplayCommand(checkResult func(write *replayedWrite, result *pb.ReplayResult)) *replay.Report {
	var record bytes.Buffer
	writes, writesByID := slices.Concat(l.rounds...), map[string]*replayedWrite{}
	isUnanswered := map[string]bool{}
	for _, index := range l.s.random.Perm(len(writes)) {
		lines, unansweredIDs := l.listRecordLines(writes[index], index)
		for _, message := range lines {
			line, err := protojson.Marshal(message)
			requireValid(err)
			record.Write(append(line, '\n'))
		}
		for _, id := range unansweredIDs {
			isUnanswered[id] = true
		}
		writesByID[writes[index].id] = writes[index]
	}
	parsed, err := replay.Parse(l.s.cluster, "record", &record)
	requireRestoreStep(err)
	report, err := replay.Run(context.Background(), l.s.cluster, []int{l.region}, parsed,
		func(_ context.Context, _ int, batch []*pb.AnsweredWrite) ([]*pb.ReplayResult, error) {
			results := l.replayBatch(batch)
			for index, result := range results {
				if write := writesByID[batch[index].Answer.GetId()]; write != nil && batch[index].HoldRemaining == nil {
					checkResult(write, result)
				}
			}
			return results, nil
		})
	requireRestoreStep(err)
	for _, problem := range report.Problems {
		if problem.Outcome != replay.Unanswered || !isUnanswered[problem.ID] {
			failRun("after a restore, the replay of {%v} is %s: %s", writesByID[problem.ID].getAnsweredWrite(), problem.Outcome, problem.Message)
		}
	}
	if len(report.Problems) != len(isUnanswered) {
		failRun("after a restore, the replay listed %d unanswered writes, expected %d", len(report.Problems), len(isUnanswered))
	}
	return report
}

// addLocalDelay delays the links between the nodes of the region, and so the credits between its shards.
func (l *regionLoss) addLocalDelay(delay time.Duration) {
	for _, source := range l.s.regions[l.region].servers {
		for _, target := range l.s.regions[l.region].servers {
			if source != target {
				l.s.network.links[source.index][target.index].addDelay(delay)
			}
		}
	}
}

// replayRecord replays every write, of which only lost ones may be applied.
func (l *regionLoss) replayRecord() {
	if l.s.random.drawChance(0.3) {
		l.addLocalDelay(replayCreditDelay)
		defer l.addLocalDelay(-replayCreditDelay)
	}
	l.runReplayCommand(func(write *replayedWrite, result *pb.ReplayResult) {
		l.s.counters["sim_restore_replay_"+result.Outcome.String()]++
		if result.Outcome == pb.ReplayOutcome_applied && !l.mayBeLost(write) {
			failRun("after a restore, the replay applied the surviving write {%v}", write.getAnsweredWrite())
		}
		if result.Outcome == pb.ReplayOutcome_applied && write.answer.CrossRegion {
			l.s.counters["sim_restore_borrowed_debits"]++
		}
	})
	for _, target := range l.s.regions[l.region].servers {
		for _, replica := range l.s.callNode(target, &wire.Request{Operation: wire.Operation_STATUS}).GetStatus().GetReplicas() {
			if replica.Role == "leader" && (replica.UnreplayedPaymentCount > 0 || replica.HasUnreplayedWrites) {
				failRun("after a restore and a replay of all writes, %s has {%v}", target.name, replica)
			}
		}
	}
}

// checkSecondReplay requires that a further replay skips every write, also one of another region.
func (l *regionLoss) checkSecondReplay() {
	requireSkipped := func(write *replayedWrite, result *pb.ReplayResult) {
		if result.Outcome != pb.ReplayOutcome_skipped {
			failRun("after a restore, a second replay of {%v} returned {%v}", write.operation, result)
		}
	}
	l.runReplayCommand(requireSkipped)
	for _, write := range slices.Concat(l.rounds...) {
		if l.s.getOwner(write.id) != l.region {
			requireSkipped(write, l.replayBatch([]*pb.AnsweredWrite{write.getAnsweredWrite()})[0])
		}
	}
}

// checkReplayAfterOpening requires that the open region applies no lost write.
func (l *regionLoss) checkReplayAfterOpening() {
	deposit := &pb.DepositRequest{AccountId: l.accountIDs[0], Id: l.s.cluster.Regions[l.region].Name + ".replayed-after-opening", Amount: 1}
	line := &pb.AnsweredWrite{
		Request: &pb.Operation{Request: &pb.Operation_Deposit{Deposit: deposit}}, Answer: &pb.WriteResponse{Status: pb.Status_confirmed, Timestamp: l.resumeTimestamp},
	}
	if result := l.replayBatch([]*pb.AnsweredWrite{line})[0]; result.Outcome != pb.ReplayOutcome_lost {
		failRun("after an opening, the replay of {%v} returned {%v}, expected the outcome lost", line, result)
	}
}

// isOverdueAtRestore reports whether the restored clocks start at or after the hold_deadline of hold. The replay must then
// expire it, whatever the wall clocks show.
func (l *regionLoss) isOverdueAtRestore(hold *replayedWrite) bool {
	deadline := hold.getDeadlineWrite().answer.HoldDeadline
	return deadline != nil && *deadline <= l.resumeTimestamp
}

// precedesAgreedTime reports whether the region may have lacked an agreed time at answerTime, although the clocks were repaired. It learns
// of the repair only from the other regions, and so never if it is isolated by then.
func (l *regionLoss) precedesAgreedTime(answerTime time.Duration) bool {
	repairTime := l.s.clockMonitor.repairTime
	return repairTime > 0 && min(answerTime, l.isolationTime) <= repairTime+maxTimeError
}

// getAllowedDelay returns how late docs/guarantees.md#clocks lets hold expire. That is the lead of its date, if a majority of wrong
// clocks has caused one, and has no bound while no majority is right. A restore postpones a hold without a hold_deadline by the age
// of the oldest such hold, which is at most that of the cluster.
func (l *regionLoss) getAllowedDelay(hold *replayedWrite) time.Duration {
	s, dated := l.s, hold.getDeadlineWrite()
	var lead time.Duration
	if s.hasWrongClockMajority(s.listWrongRegions()) {
		lead = max(0, time.Unix(0, int64(dated.answer.Timestamp)).Sub(epoch)-dated.answerTime)
	}
	switch {
	case l.isOverdueAtRestore(hold):
		return 0
	case !s.hasRightClockMajority():
		return unboundedDelay
	case dated.answer.HoldDeadline == nil && l.precedesAgreedTime(dated.answerTime):
		return lead + max(l.replayTime, time.Unix(0, int64(l.resumeTimestamp)).Sub(epoch))
	default:
		return lead
	}
}

// checkCaptures captures from each hold that no confirmed write has closed. That must be refused if the hold has timed out
// by more than getAllowedDelay, unless its timestamp may lag, and confirmed if it has not timed out.
func (l *regionLoss) checkCaptures() {
	var captures []*replayedWrite
	for _, hold := range slices.Concat(l.rounds...) {
		if hold.remaining > 0 {
			captures = append(captures, l.newWrite(hold.accountID))
			captures[len(captures)-1].setCapture(hold, drawElement(l.s.random, hold.remaining, (hold.remaining+1)/2), true)
		}
	}
	startTime := l.s.now
	l.runWrites(captures)
	for _, capture := range captures {
		timeout, isConfirmed := capture.hold.getHoldTimeout(), capture.answer.Status == pb.Status_confirmed
		delay := startTime - (capture.hold.getDeadlineWrite().answerTime + timeout + maxTimeError)
		hasExpired := l.isOverdueAtRestore(capture.hold) || (l.restartTime == 0 && delay > l.getAllowedDelay(capture.hold))
		if l.s.counters["sim_restore_captures_"+capture.answer.Status.String()]++; (isConfirmed && hasExpired) || (!isConfirmed && timeout > expiringHoldTimeout) {
			failRun("after a restore and a replay, a capture of {%v}, which was confirmed %v earlier, returned {%v}",
				capture.hold.operation, startTime-capture.hold.answerTime, capture.answer)
		}
		if !isConfirmed {
			capture.hold.remaining = 0
		} else if l.restartTime == 0 && delay > 0 {
			l.s.counters["sim_restore_late_expiries"]++
		}
	}
}

// checkRetries requires that a retry of each write, in any region, gets its first outcome.
func (l *regionLoss) checkRetries() {
	writes := slices.Concat(l.rounds...)
	for index, result := range l.executeWrites(l.s.random.IntN(len(l.s.regions)), writes) {
		if first := writes[index].answer; result.GetWrite().GetStatus() != first.Status || result.GetWrite().GetReason() != first.Reason ||
			!proto.Equal(result.GetWrite().GetTransaction(), first.Transaction) {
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
		remainder := payee.Amount
		for _, write := range writes {
			if refund := write.operation.GetRefund(); refund.GetPaymentId() == parent.id && refund.AccountId == payee.To &&
				write.answer.Status == pb.Status_confirmed {
				remainder -= refund.Amount
			}
		}
		if excess := l.s.random.Int64N(2); remainder+excess > 0 {
			refunds, excesses = append(refunds, l.newRefund(parent, payee.To, remainder+excess)), append(excesses, excess)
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
