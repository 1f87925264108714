package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/node/server"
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

// runPayroll returns the share on time of the other clients' local payments, in all regions, and the payroll's rate.
func runPayroll(t *testing.T, route string, outstandingCount int, hasSecondPayer bool) (onTimeShare, transfersPerSecond float64) {
	const warmUp, duration = 400 * time.Millisecond, 600 * time.Millisecond
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	options := Options{
		Seed: 1, Workload: spec, AccountCount: 1000, Rate: 1000, RegionCount: 2, NodeCount: 6, ShardCount: 2, IsSingleCore: true,
		ChargesCPU: true, ClientCount: 2, RouteToLeaders: route != "gateway",
	}
	if route == "gateway" {
		options.GatewayCount = 2
	}
	p := &payroll{scriptedRun: startScriptedRun(t, options, func(*scenario) {}), hasSecondPayer: hasSecondPayer}
	home := p.regions[regionUS]
	p.selectNode = map[string]func(shard int) *node{
		"leader":   func(shard int) *node { return p.selectServer(regionUS, p.employerIDs[shard]) },
		"follower": func(shard int) *node { return home.nodes[home.placement[shard][1].Index()] },
		"gateway":  func(shard int) *node { return home.gateways[shard] },
	}[route]
	p.openEmployers()
	p.loadStart = p.now
	p.setProcessors(true)
	p.runLoad(warmUp)
	for index := range outstandingCount {
		p.sendTransfer(index % len(p.employerIDs))
	}
	p.runLoad(warmUp)
	p.confirmedCount = 0
	p.runLoad(duration)
	p.client.isLoading, transfersPerSecond = false, float64(p.confirmedCount)/duration.Seconds()
	p.finishRun()
	onTimeShare = p.getOnTimeShare(func(sample *paymentSample) bool { return sample.sentAt >= 2*warmUp && !sample.isCrossRegion })
	t.Logf("%d outstanding: %.3f on time, beside %.0f transfers/s", outstandingCount, onTimeShare, transfersPerSecond)
	return onTimeShare, transfersPerSecond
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
