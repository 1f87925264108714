package sim

import (
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// traffic is a source of client requests.
type traffic interface {
	getAccountID(account checker.AccountIndex) string
	// listOpenings returns the accounts to open before the load.
	listOpenings() []checker.Write
	// startLoad schedules requests for as long as client.isLoading.
	startLoad()
}

func (s *simulation) newTraffic() traffic {
	if s.options.Workload == nil {
		return newRandomTraffic(s)
	}
	source, err := workload.New(s.options.Workload, workload.Options{
		Regions: s.listServingRegionNames(), Seed: s.options.Seed, AccountCount: s.options.AccountCount, Rate: s.options.Rate,
	})
	if err != nil {
		failRun("workload: %w", err)
	}
	return &fileTraffic{
		s: s, workload: source, retried: map[uint64]*payment{}, followed: map[uint64]*payment{}, lastPayments: map[checker.AccountIndex]*payment{},
	}
}

// getOwner returns the region that decides id.
func (s *simulation) getOwner(id string) int { return s.getServingRegion(s.getPrefixRegion(id)) }

func (s *simulation) getPrefixRegion(id string) int {
	prefix, _ := ids.Split(id)
	owner, _ := s.scenario.cluster.FindRegion(prefix)
	return owner
}

func (s *simulation) mintOrderedID(owner int) string {
	return ids.MintOrdered(s.scenario.topology.Regions[owner], epoch.Add(s.now), s.random.Uint64)
}

// fileTraffic runs a workload file. It sends every operation at its scheduled time, even for a closed-loop workload,
// because simulated nodes have no CPU limit.
type fileTraffic struct {
	s        *simulation
	workload *workload.Workload
	// retried holds, by sequence number, the payments that a retry will follow.
	retried map[uint64]*payment
	// followed holds those that a capture, void or refund will follow.
	followed map[uint64]*payment
	// lastPayments has each account's last confirmed payment, with Options.ReadsInSession.
	lastPayments map[checker.AccountIndex]*payment
}

var paymentKinds = map[workload.Kind]pb.PaymentKind{
	workload.Transfer: pb.PaymentKind_transfer, workload.Deposit: pb.PaymentKind_deposit, workload.Withdrawal: pb.PaymentKind_withdrawal,
	workload.Hold: pb.PaymentKind_hold, workload.Capture: pb.PaymentKind_capture, workload.Void: pb.PaymentKind_hold_void,
	workload.Refund: pb.PaymentKind_refund,
}

func (t *fileTraffic) getAccountID(account checker.AccountIndex) string {
	return t.workload.GetAccountID(int(account))
}

func (t *fileTraffic) listOpenings() []checker.Write {
	openings := make([]checker.Write, t.workload.GetOptions().AccountCount)
	for index := range openings {
		account := t.workload.GetAccount(index)
		openings[index] = checker.Write{
			Kind: pb.PaymentKind_opening, ID: account.ID, Account: checker.AccountIndex(index),
			Amount: account.OpeningBalance, Currency: t.workload.GetSpec().Currency,
		}
	}
	return openings
}

func (t *fileTraffic) startLoad() {
	generator, err := t.workload.NewGenerator(workload.Part{})
	if err != nil {
		failRun("workload: %w", err)
	}
	var scheduleNext func(previousAt time.Duration)
	scheduleNext = func(previousAt time.Duration) {
		operation := generator.GenerateOperation()
		t.s.client.scheduleArrival(operation.At-previousAt, func() {
			t.sendOperation(operation)
			scheduleNext(operation.At)
		})
	}
	scheduleNext(0)
}

func (t *fileTraffic) sendOperation(operation workload.Operation) {
	client, account := t.s.client, checker.AccountIndex(operation.Account)
	if operation.Kind == workload.Read && t.s.options.ReadsInSession {
		client.readInSession(newSession(account, t.getAccountID(account), t.lastPayments[account]), operation.Region, nil)
		return
	} else if operation.Kind == workload.Read {
		client.readAccount(reader{region: operation.Region}, account, t.getAccountID(account))
		return
	}
	sent := t.retried[operation.Sequence]
	if operation.IsRetry {
		delete(t.retried, operation.Sequence)
	} else if sent = t.recordPayment(operation); sent == nil {
		return
	}
	client.sendPayment(sent, operation.Region, server.DefaultTimeout, func(outcome checker.Outcome) {
		if outcome != checker.Confirmed || sent.finalAnswerCount > 1 || !client.isLoading {
			return
		}
		if t.s.options.ReadsInSession {
			t.lastPayments[sent.Account] = sent
		}
		client.readBalance(operation.Reaction.Read, operation.Region, sent.Payee, t.getAccountID(sent.Payee))
		if operation.Reaction.HasSpend {
			t.sendOperation(operation.NewSpend())
		}
	})
}

// recordPayment returns nil for the follow-up of a refused payment, which a client would not send.
func (t *fileTraffic) recordPayment(operation workload.Operation) *payment {
	write := checker.Write{
		Kind: paymentKinds[operation.Kind], ID: t.s.mintOrderedID(operation.Owner),
		Account: checker.AccountIndex(operation.Account), Payee: checker.AccountIndex(operation.Payee), Amount: operation.Amount,
		LocalOnly: operation.IsLocalOnly,
	}
	switch {
	case operation.Kind == workload.Hold:
		write = checker.NewHold(write.ID, write.Account, write.Payee, write.Amount, workload.HoldTimeout)
	case operation.Kind == workload.Transaction:
		write = write.WithSecondPayer(checker.AccountIndex(operation.SecondPayer))
	case operation.Kind.IsFollowUp():
		parent := t.followed[operation.Sequence]
		if delete(t.followed, operation.Sequence); parent == nil || t.s.checker.GetOutcome(parent.index) > checker.Confirmed {
			return nil
		}
		write = parent.NewFollowUp(parent.index, write.Kind, write.ID, write.Amount)
	}
	sent := t.s.client.recordPayment(write)
	if operation.HasRetry {
		t.retried[operation.Sequence] = sent
	}
	if operation.HasFollowUp {
		t.followed[operation.Sequence] = sent
	}
	return sent
}
