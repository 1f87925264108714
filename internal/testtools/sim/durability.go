package sim

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

const (
	// durableAttemptInterval is the number of attempts of the drawn traffic per one with durability two_regions.
	durableAttemptInterval = 23
	// durableLossSeedInterval selects the seeds that may end with loseRegionAfterDurableReply.
	durableLossSeedInterval = 4
)

// buildAttempt returns the request for one attempt of a payment. So the attempts of one payment can differ in their durability.
func (c *client) buildAttempt(sent *payment) *pb.Operation {
	operation := c.s.checker.BuildOperation(sent.Write)
	if c.attemptCount++; c.drawsDurability && c.isLoading && c.attemptCount%durableAttemptInterval == 0 {
		operation.SetDurability(pb.Durability_two_regions)
	}
	return operation
}

// recordDurability checks the answer to operation, and reads one of its accounts in a region that it names, without a token.
func (c *client) recordDurability(sent *payment, operation *pb.Operation, attempt checker.Attempt, result *pb.Result) {
	if operation.GetDurability() != pb.Durability_two_regions {
		return
	}
	answer := result.GetWrite()
	if c.s.checker.RecordReplicatedRegions(sent.index, attempt, answer); len(answer.GetReplicatedRegions()) < 2 {
		return
	}
	if c.s.counters["sim_durable_answers"]++; c.isLoading && answer.Status == pb.Status_confirmed && sent.Kind == pb.PaymentKind_transfer {
		region, _ := c.s.cluster.FindRegion(answer.ReplicatedRegions[1+c.attemptCount%(len(answer.ReplicatedRegions)-1)])
		transfer := operation.GetTransfer()
		payee, payeeID := sent.Payee, transfer.GetTo()
		if len(sent.Legs) > 0 {
			payee, payeeID = sent.Legs[0].Payee, transfer.Payees[0].To
		} else if sent.IsTransaction() {
			last := len(sent.Terms.Legs) - 1
			payee, payeeID = sent.Terms.Legs[last].From, operation.GetCreateTransaction().Legs[last].From
		}
		c.readAccount(reader{region: region}, payee, payeeID)
	}
}

// durableLoss is a last phase. A region is destroyed at the instant of an answer with durability two_regions, and restored from the other
// regions alone, without a replay. Every such write that was answered must then be whole.
type durableLoss struct {
	regionLoss
	// answered has those writes, with their answers.
	answered []*replayedWrite
	isLost   bool
}

func (s *simulation) newDurableLoss(region int) *durableLoss {
	return &durableLoss{regionLoss: regionLoss{
		restoreWorkload: restoreWorkload{s: s, region: region, budgets: map[string]int64{}}, balances: map[string]int64{},
	}}
}

func (s *simulation) loseRegionAfterDurableReply() {
	l := s.newDurableLoss(s.random.IntN(len(s.regions)))
	isInCatchUp := s.random.drawChance(0.7)
	s.logger.Info("loss after a durable reply", "region", l.region, "is_in_catch_up", isInCatchUp)
	l.runRound([]*replayedWrite{l.newOpening(l.region), l.newOpening(l.region), l.newOpening((l.region + 1) % len(s.regions))})
	l.runRound(l.drawRound())
	l.runRound(l.drawRound())
	if isInCatchUp {
		l.changeIsolation(1)
		l.isolationTime = s.now
		s.runFor(2 * time.Second)
	}
	retriedRoundCount := 1 + s.random.IntN(3)
	for range retriedRoundCount {
		l.runRound(l.drawRound())
	}
	retries := slices.Concat(l.rounds[len(l.rounds)-retriedRoundCount:]...)
	if isInCatchUp {
		l.changeIsolation(-1)
		l.isolationTime = 0
	}
	// The last answer is mostly the first of a retry, which only a net change may cover yet, or of a new write, which may follow one.
	if s.random.drawChance(0.4) {
		retries = nil
		if isInCatchUp {
			s.waitForCounterIncrease("nets_staged")
		}
	}
	l.writeUntilLoss(append(retries, l.drawRound()...), drawElement(s.random, 1, 1, 1+s.random.IntN(20)))
	l.restoreAndCheck()
}

func (l *durableLoss) restoreAndCheck() {
	s := l.s
	l.report, _ = s.restoreRegion(l.region, nil)
	s.counters["sim_durable_losses"]++
	s.counters["sim_durable_loss_summarized_periods"] += uint64(len(l.report.SummarizedPeriods))
	l.waitForEqualAudits()
	s.waitUntilRecovered()
	s.openRegion(l.region)
	l.checkAnsweredWrites()
}

// writeUntilLoss sends writes with durability two_regions, some through another region, and destroys the region after answerCount answers.
func (l *durableLoss) writeUntilLoss(writes []*replayedWrite, answerCount int) {
	s := l.s
	for _, write := range writes {
		operation, region := proto.CloneOf(write.operation), drawElement(s.random, l.region, l.region, l.region, s.random.IntN(len(s.regions)))
		operation.SetDurability(pb.Durability_two_regions)
		var send func()
		send = func() {
			s.sendOperation(region, operation, "", server.DefaultTimeout, func(_ checker.Attempt, result *pb.Result) {
				switch {
				case result.GetWrite() != nil:
					write.answer, l.answered = result.GetWrite(), append(l.answered, write)
					if write.applyTransactionAnswer(); len(l.answered) == min(answerCount, len(writes)) {
						l.destroyRegion()
					}
				case checker.ParseResult(result) != checker.Unknown:
					failRun("{%v} returned {%v}", operation, result)
				case !l.isLost:
					s.scheduleAfter(statusPollInterval, send)
				}
			})
		}
		send()
	}
	if s.runUntil(recoveryTimeout, func() bool { return l.isLost }); !l.isLost {
		failRun("%d of %d writes with durability two_regions were answered within %v", len(l.answered), len(writes), recoveryTimeout)
	}
	s.runFor(statusPollInterval)
	s.client.waitForCalls()
	l.changeIsolation(-1)
}

func (l *durableLoss) destroyRegion() {
	l.changeIsolation(1)
	for _, lost := range l.s.regions[l.region].nodes {
		lost.cutPower()
	}
	l.isLost = true
}

// checkAnsweredWrites requires of each that the restore has repaired nothing of it, that its accounts have its entries, and that a retry gets its answer.
func (l *durableLoss) checkAnsweredWrites() {
	s := l.s
	for _, write := range l.answered {
		for _, repair := range l.report.Repairs {
			if repair.PaymentID == write.id && write.operation.GetCreateHold() == nil { // A later summary may hide the follow-ups of a hold.
				failRun("{%v} was answered with {%v}, but the restore needed the repair %+v", write.operation, write.answer, repair)
			}
		}
		for _, accountID := range slices.Sorted(maps.Keys(write.balanceChanges)) {
			expected := write.balanceChanges[accountID]
			if write.answer.Status != pb.Status_confirmed {
				expected = 0
			}
			if actual := l.sumEntries(s.random.IntN(len(s.regions)), accountID, write.id); actual != expected {
				failRun("{%v} was answered with {%v}, but after the restore its entries on %s sum to %d, expected %d",
					write.operation, write.answer, accountID, actual, expected)
			}
		}
	}
	for index, result := range l.executeWrites(l.region, l.answered) {
		write, retried := l.answered[index], result.GetWrite()
		if retried.GetStatus() != write.answer.Status || retried.GetReason() != write.answer.Reason || retried.GetTimestamp() != write.answer.Timestamp {
			failRun("{%v} was answered with {%v}, and after the restore with {%v}", write.operation, write.answer, result)
		}
		s.counters["sim_durable_survivors"]++
	}
}

// sumEntries returns 0 for an account that does not exist.
func (l *durableLoss) sumEntries(region int, accountID, paymentID string) (sum int64) {
	request := &pb.ListEntriesRequest{AccountId: accountID, PageSize: server.MaxPageSize}
	for deadline := l.s.now + recoveryTimeout; ; l.s.runFor(statusPollInterval) {
		page, err := blockingCluster{l.s}.ListEntries(region, request)
		if err == nil || status.Code(err) == codes.NotFound {
			for _, entry := range page.GetEntries() {
				if entry.GetPaymentId() == paymentID {
					sum += entry.GetAmount()
				}
			}
			if request.PageToken = page.GetNextPageToken(); request.PageToken == "" {
				return sum
			}
		} else if l.s.now > deadline {
			requireRestoreStep(err)
		}
	}
}
