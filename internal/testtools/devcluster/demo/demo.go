// Package demo runs a scripted, self-checking scenario on a temporary five-region cluster.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

const (
	// stepTimeout is far above any step's normal duration. It turns a hang into an error.
	stepTimeout       = 30 * time.Second
	localPaymentCount = 100
	localAmount       = 1_00

	alice = "us.alice"
	shop  = "us.shop"
	bob   = "eu.bob"
	chen  = "ap.chen"
)

// scenario tracks what the ledger must contain, from the answers that it received.
type scenario struct {
	output       io.Writer
	directory    string
	cluster      *devcluster.Cluster
	clients      devcluster.Clients
	balances     map[string]int64
	paymentCount uint64
}

// payment is a transfer, or a deposit if payer is empty.
type payment struct {
	region, payer, payee string
	amount               int64
	// expectedReason is none for a payment that must be confirmed.
	expectedReason pb.Reason
}

// Run executes the scenario and describes it on output. It returns an error if any answer or the audit is wrong.
// It deletes the cluster's directory, except after a failure.
func Run(ctx context.Context, output io.Writer) error {
	directory, err := os.MkdirTemp("", "escrowdb-demo-")
	if err != nil {
		return err
	}
	s := &scenario{output: output, directory: directory}
	err = errors.Join(s.runSteps(ctx), s.clients.Close())
	if s.cluster != nil {
		err = errors.Join(err, s.cluster.Stop())
	}
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w\nThe nodes' logs and disks are kept in %s", err, directory)
	}
	return errors.Join(ctx.Err(), os.RemoveAll(directory))
}

func (s *scenario) runSteps(ctx context.Context) error {
	for index, step := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"Start five regions, 80 to 250 ms apart, with three nodes each", s.startCluster},
		{"Open accounts", s.openAccounts},
		{"Clear payments in the region where they arrive", s.clearLocalPayments},
		{"Spend a whole balance away from home", s.spendAwayFromHome},
		{"Isolate ap from every other region", s.payDuringPartition},
		{"Heal the links", s.healLinks},
		{"Audit every region", s.auditRegions},
	} {
		fmt.Fprintf(s.output, "%d. %s\n", index+1, step.title)
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		err := step.run(stepContext)
		cancel()
		if err != nil {
			return fmt.Errorf("demo step %d failed: %w", index+1, err)
		}
	}
	fmt.Fprintln(s.output, "\nAudit passed. To keep a cluster running: escrowdb dev --data-dir DIRECTORY")
	return nil
}

func (s *scenario) printLine(format string, arguments ...any) {
	fmt.Fprintf(s.output, "   "+format+"\n", arguments...)
}

func (s *scenario) startCluster(ctx context.Context) (err error) {
	startTime := time.Now()
	if s.cluster, err = devcluster.Start(ctx, devcluster.Options{DataDirectory: s.directory, BasePort: new(0)}); err != nil {
		return err
	}
	endpoints, err := s.cluster.WaitUntilReady(ctx)
	if err != nil {
		return err
	}
	s.printLine("every shard has a leader after %.1f s", time.Since(startTime).Seconds())
	s.clients, err = devcluster.NewClients(endpoints, client.Options{})
	return err
}

func (s *scenario) openAccounts(ctx context.Context) error {
	s.balances = map[string]int64{alice: 1000_00, bob: 500_00, chen: 2000_00, shop: 0}
	for _, id := range []string{alice, bob, chen, shop} {
		homeRegion, _ := ids.Split(id)
		if _, err := s.clients[homeRegion].CreateAccount(ctx, id, "USD", s.balances[id]); err != nil {
			return fmt.Errorf("open %s: %w", id, err)
		}
		s.printLine("%-8s %8s", id, formatAmount(s.balances[id]))
	}
	_, err := s.clients.WaitForConvergence(ctx)
	return err
}

func (s *scenario) clearLocalPayments(ctx context.Context) error {
	latencies := make([]time.Duration, localPaymentCount)
	for index := range latencies {
		var err error
		if latencies[index], err = s.sendPayment(ctx, payment{region: "us", payer: alice, payee: shop, amount: localAmount}); err != nil {
			return err
		}
	}
	slices.Sort(latencies)
	s.printLine("in us: %s pays %s %s, %d times: median %s, maximum %s", alice, shop, formatAmount(localAmount),
		localPaymentCount, formatLatency(latencies[len(latencies)/2]), formatLatency(slices.Max(latencies)))
	s.printLine("each was synced on a majority of the region's replicas before it was confirmed")
	return nil
}

func (s *scenario) spendAwayFromHome(ctx context.Context) error {
	s.printLine("sa holds only part of the rights to %s's balance, so it borrows the rest", bob)
	return s.showPayments(ctx,
		payment{region: "sa", payer: bob, payee: shop, amount: s.balances[bob]},
		payment{region: "eu", payer: bob, payee: shop, amount: 1, expectedReason: pb.Reason_insufficient_funds},
	)
}

func (s *scenario) payDuringPartition(ctx context.Context) error {
	if err := s.cluster.ApplyFault("isolate", "ap"); err != nil {
		return err
	}
	return s.showPayments(ctx,
		payment{region: "ap", payee: chen, amount: 50_00},
		payment{region: "ap", payer: chen, payee: shop, amount: 25_00},
		payment{region: "ap", payer: alice, payee: chen, amount: 800_00, expectedReason: pb.Reason_rights_unavailable},
		payment{region: "us", payer: alice, payee: chen, amount: 10_00},
	)
}

func (s *scenario) healLinks(ctx context.Context) error {
	if err := s.cluster.ApplyFault("heal"); err != nil {
		return err
	}
	startTime := time.Now()
	if _, err := s.clients.WaitForConvergence(ctx); err != nil {
		return err
	}
	s.printLine("all regions agree after %.1f s", time.Since(startTime).Seconds())
	return nil
}

func (s *scenario) auditRegions(ctx context.Context) error {
	audit, err := s.clients.WaitForConvergence(ctx)
	if err != nil {
		return err
	}
	if audit.GetPaymentCount() != s.paymentCount || audit.GetAccountCount() != uint64(len(s.balances)) {
		return fmt.Errorf("the audit has payment_count %d and account_count %d, expected %d and %d",
			audit.GetPaymentCount(), audit.GetAccountCount(), s.paymentCount, len(s.balances))
	}
	if err := s.clients.CheckBalances(ctx, s.balances); err != nil {
		return err
	}
	for _, id := range []string{alice, bob, chen, shop} {
		s.printLine("%-8s %8s in all %d regions", id, formatAmount(s.balances[id]), len(s.clients))
	}
	s.printLine("balances sum to the net inflow; %d payments and digest %s everywhere", s.paymentCount, audit.GetDigest())
	return nil
}

func (s *scenario) showPayments(ctx context.Context, payments ...payment) error {
	for _, next := range payments {
		latency, err := s.sendPayment(ctx, next)
		if err != nil {
			return err
		}
		outcome := "confirmed"
		if next.expectedReason != pb.Reason_none {
			outcome = fmt.Sprintf("refused (%s)", next.expectedReason)
		}
		s.printLine("%s: %s in %s", next, outcome, formatLatency(latency))
	}
	return nil
}

// sendPayment returns an error unless the payment has its expected outcome.
func (s *scenario) sendPayment(ctx context.Context, next payment) (latency time.Duration, err error) {
	var response *pb.WriteResponse
	startTime := time.Now()
	if next.payer == "" {
		response, err = s.clients[next.region].Deposit(ctx, next.payee, next.amount)
	} else {
		response, err = s.clients[next.region].Transfer(ctx, next.payer, next.payee, next.amount)
	}
	latency = time.Since(startTime)
	if err == nil || errors.Is(err, client.ErrRefused) {
		err = checkOutcome(response, next.expectedReason)
	}
	if err != nil {
		return 0, fmt.Errorf("%s: %w", next, err)
	}
	if response.GetStatus() == client.Confirmed {
		s.paymentCount++
		s.balances[next.payee] += next.amount
		if next.payer != "" {
			s.balances[next.payer] -= next.amount
		}
	}
	return latency, nil
}

func checkOutcome(response *pb.WriteResponse, expectedReason pb.Reason) error {
	expectedStatus := client.Refused
	if expectedReason == pb.Reason_none {
		expectedStatus = client.Confirmed
	}
	if response.GetStatus() != expectedStatus || response.GetReason() != expectedReason {
		return fmt.Errorf("status is %s with reason %s, expected %s with reason %s",
			response.GetStatus(), response.GetReason(), expectedStatus, expectedReason)
	}
	return nil
}

func (p payment) String() string {
	if p.payer == "" {
		return fmt.Sprintf("in %s: %s deposits %s", p.region, p.payee, formatAmount(p.amount))
	}
	return fmt.Sprintf("in %s: %s pays %s %s", p.region, p.payer, p.payee, formatAmount(p.amount))
}

func formatAmount(cents int64) string { return "$" + money.NewSum(cents).FormatMajorUnits("USD") }

func formatLatency(latency time.Duration) string {
	return fmt.Sprintf("%.1f ms", latency.Seconds()*1e3)
}
