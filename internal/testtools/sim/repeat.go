package sim

import (
	"fmt"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

const (
	// repeatSeedCount of every repeatSeedInterval seeds have messages with match_any_region.
	repeatSeedCount, repeatSeedInterval = 5, 11
	schemeAccountCount                  = 4
	meanMessageInterval                 = 60 * time.Millisecond
)

// repeatTraffic is a payment scheme that repeats its messages to several regions, each of which uses its own prefix.
type repeatTraffic struct {
	*randomTraffic
	accounts accountRange
	messages []*checker.Message
}

// startMessages does nothing if t is nil.
func (t *repeatTraffic) startMessages() {
	if t == nil {
		return
	}
	if t.s.cluster.GetClusterVersion() >= version.V6 {
		t.sendFlow()
	}
	t.s.client.scheduleArrival(t.s.random.drawUniform(2*meanMessageInterval), t.startMessages)
}

// sendFlow sends a message, and follow-ups that mostly come after its confirmation.
func (t *repeatTraffic) sendFlow() {
	random, write := t.s.random, t.drawTransfer(t.accounts, t.accounts)
	switch draw := random.IntN(100); {
	case draw < 25:
		t.sendMessage(t.recordMessage(checker.Write{Kind: pb.PaymentKind_deposit, Account: write.Account, Amount: 3 * t.drawAmount()}, nil))
	case draw < 32:
		t.sendMessage(t.recordMessage(checker.Write{Kind: pb.PaymentKind_withdrawal, Account: write.Account, Amount: 2 * t.drawAmount()}, nil))
	case draw < 42:
		t.sendMessage(t.recordMessage(checker.NewTransaction("", []checker.TransactionLeg{
			{From: write.Account, To: write.Payee, Amount: t.drawAmount(), UpTo: random.drawChance(0.5)}, {From: write.Payee, To: write.Account, Amount: 1},
		}...), nil))
	case draw < 60:
		transfer := t.recordMessage(write, nil)
		t.sendMessage(transfer)
		t.scheduleFollowUp(transfer, write.NewFollowUp(0, pb.PaymentKind_refund, "", 1))
	default:
		timeout := time.Hour
		if t.s.operator.retirement != nil || t.s.options.retiresLater { // The operator cannot void these holds, whose prefixes are not known yet.
			timeout = 2 * time.Second
		}
		t.sendHoldFlow(checker.NewHold("", write.Account, write.Payee, t.drawAmount(), timeout))
	}
}

func (t *repeatTraffic) sendHoldFlow(write checker.Write) {
	random, hold := t.s.random, t.recordMessage(write, nil)
	void := write.NewFollowUp(0, pb.PaymentKind_hold_void, "", 0)
	if void.Terms.AllowMissing = random.drawChance(0.7); random.drawChance(0.3) {
		t.sendMessage(t.recordMessage(void, hold))
		t.s.client.scheduleLoad(drawLogUniform(random, 50*time.Millisecond, 2*time.Second), func() { t.sendMessage(hold) })
		return
	}
	t.sendMessage(hold)
	for range random.IntN(3) {
		followUp := write.NewFollowUp(0, drawElement(random, pb.PaymentKind_capture, pb.PaymentKind_hold_adjustment), "", 1+random.Int64N(write.Amount))
		followUp.Terms.KeepOpen = followUp.Kind == pb.PaymentKind_capture && random.drawChance(0.7)
		t.scheduleFollowUp(hold, followUp)
	}
	t.scheduleFollowUp(hold, void)
}

func (t *repeatTraffic) scheduleFollowUp(parent *checker.Message, write checker.Write) {
	t.s.client.scheduleLoad(drawLogUniform(t.s.random, 10*time.Millisecond, 2*time.Second), func() { t.sendMessage(t.recordMessage(write, parent)) })
}

// recordMessage names write. The archive finds a time-ordered name by its time, and any other in its filter.
func (t *repeatTraffic) recordMessage(write checker.Write, parent *checker.Message) *checker.Message {
	if write.ID = fmt.Sprint("rrn", len(t.messages)); t.s.random.drawChance(0.3) {
		_, write.ID = ids.Split(t.s.mintOrderedID(0))
	}
	message := t.s.checker.RecordMessage(write, parent, t.s.now)
	message.MayPrecedeVersion7, t.messages = t.s.scenario.cluster.GetClusterVersion() < version.V7, append(t.messages, message)
	return message
}

// sendMessage sends message at once, and repeats it so soon that the copies cross, or so late that they may be archived.
func (t *repeatTraffic) sendMessage(message *checker.Message) {
	t.sendAttempt(message)
	for range t.s.random.IntN(4) {
		t.s.client.scheduleLoad(drawLogUniform(t.s.random, 10*time.Millisecond, 8*time.Second), func() { t.sendAttempt(message) })
	}
}

// sendAttempt sends message to one region. Its client may then retry the same request in the others, as after a lost answer.
func (t *repeatTraffic) sendAttempt(message *checker.Message) {
	s, region := t.s, t.drawRegion()
	prefix := s.scenario.topology.Regions[drawElement(s.random, region, region, region, region, t.drawPrefixRegion())]
	if t.sendRequest(message, prefix, region); !s.random.drawChance(0.2) {
		return
	}
	for other := range s.countServingRegions() {
		s.client.scheduleLoad(drawLogUniform(s.random, 10*time.Millisecond, 4*time.Second), func() { t.sendRequest(message, prefix, s.getServingRegion(other)) })
	}
}

func (t *repeatTraffic) sendRequest(message *checker.Message, prefix string, region int) {
	s, write := t.s, message.GetWrite(prefix)
	operation := s.checker.BuildOperation(write)
	if operation.SetMatchAnyRegion(); s.random.drawChance(0.05) && min(s.countLastingRegions(), s.countServingRegions()) > 1 {
		operation.SetDurability(pb.Durability_two_regions)
	}
	s.sendOperation(region, operation, "", server.DefaultTimeout, func(attempt checker.Attempt, result *pb.Result) {
		if s.checker.RecordMessageResult(message, prefix, attempt, result).IsFinal() && result.GetWrite().GetId() != write.ID {
			s.counters["sim_answers_with_other_prefix"]++
		}
	})
}

// verifyMessages runs once the regions have converged. It does nothing if t is nil.
func (t *repeatTraffic) verifyMessages() {
	if t == nil {
		return
	}
	s := t.s
	for deadline, hasUnanswered := s.now+recoveryTimeout, true; hasUnanswered; s.client.waitForCalls() {
		hasUnanswered = false
		for _, message := range t.messages {
			if !message.IsAnswered() && s.now > deadline {
				failRun("%+v has no final answer within %v", message.GetWrite(""), recoveryTimeout)
			} else if !message.IsAnswered() {
				hasUnanswered = true
				t.sendAttempt(message)
			}
		}
		s.runFor(statusPollInterval)
	}
	// A copy of an answered call may still be on its way to a leader.
	s.runFor(server.DefaultTimeout)
	s.waitForConvergence()
	t.recordCopies()
	feeds := map[int][]*pb.Payment{}
	for _, region := range s.listMemberRegions() {
		feed := &feedReader{s: s, region: region}
		feed.readToEnd()
		feeds[region] = feed.changes
	}
	for _, change := range feeds[s.listMemberRegions()[0]] {
		if change.GetKind() == pb.PaymentKind_duplicate {
			s.counters["sim_duplicates_"+change.GetReason().String()]++
		}
	}
	s.checker.CheckRepeats(feeds)
}

// recordCopies looks up each message under each prefix.
func (t *repeatTraffic) recordCopies() {
	s, prefixes := t.s, t.s.listServingRegionNames()
	results, attempts := make([]*pb.Result, len(t.messages)*len(prefixes)), make([]checker.Attempt, len(t.messages)*len(prefixes))
	for deadline, isComplete := s.now+recoveryTimeout, false; !isComplete; s.client.waitForCalls() {
		isComplete = true
		for index, result := range results {
			if checker.ParseResult(result) != checker.Unknown {
				continue
			}
			write := t.messages[index/len(prefixes)].GetWrite(prefixes[index%len(prefixes)])
			if isComplete = false; s.now > deadline {
				failRun("the lookup of %s still fails after %v: %v", write.ID, recoveryTimeout, result)
			}
			request := &pb.GetPaymentRequest{AccountId: t.accountIDs[write.Account], PaymentId: write.ID}
			s.sendOperation(s.getOwner(write.ID), &pb.Operation{Request: &pb.Operation_GetPayment{GetPayment: request}}, "", server.DefaultTimeout,
				func(attempt checker.Attempt, result *pb.Result) { results[index], attempts[index] = result, attempt })
		}
		s.runFor(statusPollInterval)
	}
	for index, result := range results {
		if payment := result.GetPayment(); payment != nil {
			s.checker.RecordCopy(t.messages[index/len(prefixes)], attempts[index], payment)
		}
	}
}
