package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

// Two debits of the whole balance wait in eu for the rights of us. The successor's own router repeats the younger one first.
func TestOlderDebitKeepsItsPriorityAfterAHandover(t *testing.T) {
	r := startClockRun(t, 2)
	home := r.regions[regionEU]
	leader := home.nodes[home.servers[0].process.host.Leaders[ids.GetShard("us.payer", r.cluster.ShardCount)].Node.Index()]
	reasons := map[*node]pb.Reason{}
	sendDebit := func(target *node) {
		request := &wire.Request{Operation: wire.Operation_WITHDRAW, Account: "us.payer", PaymentId: r.newID(regionEU), Amount: 1000}
		r.sendRequest(target, request, server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
			require.Equal(t, wire.Code_OK, response.Code)
			reasons[target] = response.Reason
		})
		r.runFor(20 * time.Millisecond)
	}
	leader.process.enqueueInput(leader.process.host.BeginShutdown)
	r.runFor(time.Second)
	successor := leader
	leader = home.nodes[successor.process.host.Leaders[ids.GetShard("us.payer", r.cluster.ShardCount)].Node.Index()]
	successor.killProcess()
	successor.startProcess()
	r.runFor(500 * time.Millisecond)

	// successor is the preferred leader, and so is chosen.
	sendDebit(leader)
	sendDebit(successor)
	leader.process.enqueueInput(leader.process.host.BeginShutdown)
	r.runUntil(time.Second, successor.process.host.IsLeading)
	require.Empty(t, reasons)
	r.client.waitForCalls()
	require.Equal(t, pb.Reason_none, reasons[leader])
	require.Equal(t, pb.Reason_insufficient_funds, reasons[successor])
}
