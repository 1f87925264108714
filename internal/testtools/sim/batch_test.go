package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/testtools/workload"
	"woodhaven.example/escrowdb/internal/wire"
)

// payroll is a client in us that keeps a fixed number of transfers outstanding, from one employer per shard.
type payroll struct {
	*scriptedRun
	// selectNode returns the node that gets the transfers of a shard.
	selectNode     func(shard int) *node
	employerIDs    []string
	confirmedCount int
	// hasSecondPayer makes each transfer a transaction, in which the payee pays the amount back.
	hasSecondPayer bool
}

func (p *payroll) openEmployers() {
	p.employerIDs = make([]string, p.cluster.ShardCount)
	for number := range 20 * len(p.employerIDs) {
		accountID := fmt.Sprint("us.employer", number)
		p.employerIDs[ids.GetShard(accountID, len(p.employerIDs))] = accountID
	}
	for _, accountID := range p.employerIDs {
		opening := &wire.Request{Operation: wire.Operation_OPEN, Account: accountID, Currency: "USD", Amount: 1 << 40}
		require.NoError(p.t, server.ConvertError(p.callNode(p.drawServer(regionUS), opening)))
	}
}

func (p *payroll) sendTransfer(shard int) {
	payees := []*pb.Payee{{To: p.employerIDs[(shard+1)%len(p.employerIDs)], Amount: 1}}
	request := &wire.Request{
		Operation: wire.Operation_TRANSFER, Account: p.employerIDs[shard], PaymentId: p.mintOrderedID(regionUS), Amount: 1, Payees: payees,
		TimeoutMs: uint32(server.DefaultTimeout.Milliseconds()),
	}
	if payerID, payeeID := request.Account, payees[0].To; p.hasSecondPayer {
		request.Operation, request.Amount, request.Payees = wire.Operation_TRANSACTION, 0, nil
		request.Terms = &wire.Terms{Transaction: &pb.Transaction{Legs: []*pb.LegOutcome{
			{From: payerID, To: payeeID, RequestedAmount: 1}, {From: payeeID, To: payerID, RequestedAmount: 1},
		}}}
	}
	p.selectNode(shard).process.sendAsClient(p.options.ClientCount, request, func(response *wire.Response) {
		// As in the SDK, a rejection lowers the number of outstanding requests.
		if response.Code == wire.Code_OK && p.client.isLoading {
			p.confirmedCount++
			p.sendTransfer(shard)
		}
	})
}

const payrollWarmUp = 400 * time.Millisecond

// startPayroll runs the other clients for payrollWarmUp, and then sends the payroll's first transfers.
func startPayroll(t *testing.T, seed uint64, route string, outstandingCount int, hasSecondPayer bool, modifiers ...func(*scenario)) *payroll {
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	options := Options{
		Seed: seed, Workload: spec, AccountCount: 1000, Rate: 1000, RegionCount: 2, NodeCount: 6, ShardCount: 2, IsSingleCore: true,
		ChargesCPU: true, ClientCount: 2, RouteToLeaders: route != "gateway",
	}
	if route == "gateway" {
		options.GatewayCount = 2
	}
	p := &payroll{hasSecondPayer: hasSecondPayer, scriptedRun: startScriptedRun(t, options, func(s *scenario) {
		for _, modifyScenario := range modifiers {
			modifyScenario(s)
		}
	})}
	home := p.regions[regionUS]
	p.selectNode = map[string]func(shard int) *node{
		"leader":   func(shard int) *node { return p.selectServer(regionUS, p.employerIDs[shard]) },
		"follower": func(shard int) *node { return home.nodes[home.placement[shard][1].Index()] },
		"gateway":  func(shard int) *node { return home.gateways[shard] },
	}[route]
	p.openEmployers()
	p.loadStart = p.now
	p.setProcessors(true)
	p.runLoad(payrollWarmUp)
	for index := range outstandingCount {
		p.sendTransfer(index % len(p.employerIDs))
	}
	return p
}

// measureRate calls run for payrollWarmUp, and then for duration, in which it counts the payroll's confirmations. It ends the run.
func (p *payroll) measureRate(run func(time.Duration), duration time.Duration) (transfersPerSecond float64) {
	run(payrollWarmUp)
	p.confirmedCount = 0
	run(duration)
	p.client.isLoading, transfersPerSecond = false, float64(p.confirmedCount)/duration.Seconds()
	p.finishRun()
	return transfersPerSecond
}

// measureBesideLoad returns the share on time of the other clients' local payments, in all regions, and the payroll's rate.
func (p *payroll) measureBesideLoad(duration time.Duration) (onTimeShare, transfersPerSecond float64) {
	transfersPerSecond = p.measureRate(p.runLoad, duration)
	onTimeShare = p.getOnTimeShare(func(sample *paymentSample) bool { return sample.sentAt >= 2*payrollWarmUp && !sample.isCrossRegion })
	p.t.Logf("%.3f on time, beside %.0f transfers/s", onTimeShare, transfersPerSecond)
	return onTimeShare, transfersPerSecond
}

func runPayroll(t *testing.T, route string, outstandingCount int, hasSecondPayer bool) (onTimeShare, transfersPerSecond float64) {
	return startPayroll(t, 1, route, outstandingCount, hasSecondPayer).measureBesideLoad(600 * time.Millisecond)
}

// TestMeasurePayroll reports the rates of journal/fair-admission.md, beside other clients and alone. A larger batch would be rejected, after
// which this client, unlike the SDK, never sends more again.
func TestMeasurePayroll(t *testing.T) {
	skipWithoutHardCaseSeed(t)
	const outstandingCount, duration = 8000, 2 * time.Second
	for _, route := range []string{"leader", "gateway"} {
		t.Run(route, func(t *testing.T) {
			startPayroll(t, *hardCaseSeed, route, outstandingCount, false).measureBesideLoad(duration)
			alone := startPayroll(t, *hardCaseSeed, route, outstandingCount, false)
			t.Logf("alone: %.0f transfers/s", alone.measureRate(alone.runFor, duration))
		})
	}
}

func TestPayrollDelaysOnlyItself(t *testing.T) {
	t.Parallel()
	for _, route := range []string{"leader", "follower", "gateway"} {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			onTimeShare, transfersPerSecond := runPayroll(t, route, 8000, false)
			require.Greater(t, onTimeShare, 0.99)
			require.Greater(t, transfersPerSecond, 20_000.0)
		})
	}
}

func TestBatchOfTransactionsDelaysOnlyItself(t *testing.T) {
	t.Parallel()
	onTimeShare, transactionsPerSecond := runPayroll(t, "gateway", 8000, true)
	require.Greater(t, onTimeShare, 0.97)
	require.Greater(t, transactionsPerSecond, 3000.0)
}

func TestPayrollDelaysOnlyItselfOnSlowDisks(t *testing.T) {
	t.Parallel()
	measureShare := func(outstandingCount int) float64 {
		p := startPayroll(t, 1, "leader", outstandingCount, false, func(s *scenario) { s.diskDelay = 10 * time.Millisecond })
		onTimeShare, _ := p.measureBesideLoad(600 * time.Millisecond)
		return onTimeShare
	}
	aloneShare, besideShare := measureShare(0), measureShare(8000)
	require.Greater(t, aloneShare, 0.95)
	knownbugs.ExpectFailure(t, "batch-delays-other-payments", func(t require.TestingT) { require.Greater(t, besideShare, aloneShare-0.03) })
}
