package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// payeeFixture has the regions us and eu, each with two shards on separate nodes, and a payer on shard 0.
type payeeFixture struct {
	restoreRun
	paymentCount int
}

func startPayeeFixture(t *testing.T, adjustments ...func(*scenario)) *payeeFixture {
	api := startAPIFixture(t, "us", "eu", func(s *scenario) {
		s.cluster = newCluster(s.topology.Regions, 2, func() int { return 2 * config.ReplicaCount })
		s.cluster.ClusterVersion = version.Latest
		for _, adjust := range adjustments {
			adjust(s)
		}
	})
	f := &payeeFixture{restoreRun: restoreRun{api.simulation, t}}
	for region, name := range f.scenario.topology.Regions {
		f.openAccount(region, getIDOnShard(name+".payer", 0), 1000)
	}
	return f
}

func getIDOnShard(prefix string, shard int) string {
	for suffix := 0; ; suffix++ {
		if id := fmt.Sprintf("%s-%d", prefix, suffix); ids.GetShard(id, 2) == shard {
			return id
		}
	}
}

func (f *payeeFixture) openAccount(region int, accountID string, balance int64) {
	response := f.callUntilAnswered(region, &wire.Request{Operation: wire.Operation_OPEN, Account: accountID, Currency: "USD", Amount: balance})
	require.Equal(f.t, wire.Code_OK, response.GetCode(), response.GetMessage())
}

// transferTo reports whether a transfer of 1 from the payer of region is confirmed.
func (f *payeeFixture) transferTo(region int, accountID string) bool {
	name := f.scenario.topology.Regions[region]
	f.paymentCount++
	response := f.callUntilAnswered(region, &wire.Request{
		Operation: wire.Operation_TRANSFER, Account: getIDOnShard(name+".payer", 0), PaymentId: fmt.Sprintf("%s.p%d", name, f.paymentCount),
		Amount: 1, Payees: []*pb.Payee{{To: accountID, Amount: 1}},
	})
	require.Equal(f.t, wire.Code_OK, response.GetCode(), response.GetMessage())
	return response.GetReason() == 0
}

func (f *payeeFixture) countLookups() (count uint64) {
	for _, target := range f.nodes {
		count += target.process.host.GetCounter("payee_lookups")
	}
	return count
}

func (f *payeeFixture) requireEntryCount(region, expected int) {
	f.runFor(time.Second)
	for _, id := range f.regions[region].placement[0] {
		require.EqualValues(f.t, expected, f.regions[region].nodes[id.Index()].process.host.GetCounter("payee_table_entries"))
	}
}

func TestPayeeTableReplacesLookups(t *testing.T) {
	t.Parallel()
	f := startPayeeFixture(t)
	payees := []string{getIDOnShard("us.payee", 1), getIDOnShard("eu.payee", 1)}
	for region, payee := range payees {
		f.openAccount(region, payee, 0)
	}
	f.requireEntryCount(0, len(payees))
	for _, id := range f.regions[0].placement[0] {
		f.regions[0].nodes[id.Index()].killProcess()
		f.regions[0].nodes[id.Index()].startProcess()
		f.waitUntilRecovered()
		f.requireEntryCount(0, len(payees))
		for _, payee := range payees {
			require.True(t, f.transferTo(0, payee))
		}
		require.Zero(t, f.countLookups())
	}
}

// The restored region assigns the keys of its lost accounts again, while the network repeats the pages that listed those.
func TestNoPayeeEntryOutlivesALostOpening(t *testing.T) {
	t.Parallel()
	f := startPayeeFixture(t)
	survivor, lost, successor := getIDOnShard("us.survivor", 1), getIDOnShard("us.lost", 1), getIDOnShard("us.successor", 1)
	f.openAccount(0, survivor, 0)
	require.True(t, f.transferTo(1, survivor))
	f.requireEntryCount(1, 1)

	loss := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation}}
	loss.changeIsolation(1)
	var oldPages []message
	f.network.observe = func(sent message) {
		envelope := new(wire.Envelope)
		require.NoError(t, envelope.UnmarshalVT(sent.payload))
		if slices.ContainsFunc(envelope.PayeePages, func(page *wire.PayeePage) bool { return len(page.Accounts) > 0 }) {
			sent.payload = wire.Marshal(&wire.Envelope{PayeePages: envelope.PayeePages, RestoreVersion: envelope.RestoreVersion})
			oldPages = append(oldPages, sent)
		}
	}
	lookupCount := f.countLookups()
	f.openAccount(0, lost, 0)
	require.True(t, f.transferTo(0, lost))
	require.Greater(t, f.countLookups(), lookupCount, "the cache must have the account too")
	f.requireEntryCount(0, 2)
	require.NotEmpty(t, oldPages)
	f.network.observe = nil

	f.loseRegion()
	loss.changeIsolation(-1)
	f.restoreRegion(nil)
	f.waitUntilRecovered()
	for range 2000 {
		for _, sent := range oldPages {
			for _, id := range f.regions[0].placement[0] {
				running := f.regions[0].nodes[id.Index()].process
				running.enqueueInput(func() { running.host.Receive(sent.from.id, slices.Clone(sent.payload)) })
			}
		}
		f.runFor(time.Millisecond)
	}
	f.openAccount(0, successor, 0)
	for region := range f.regions {
		f.requireEntryCount(region, 2)
		require.False(t, f.transferTo(region, lost))
	}
	f.openAccount(0, lost, 0)
	for region := range f.regions {
		f.requireEntryCount(region, 3)
		require.True(t, f.transferTo(region, lost))
		require.True(t, f.transferTo(region, survivor))
	}
	f.runFor(time.Second)
	for accountID, expected := range map[string]string{survivor: "3", lost: "2", successor: "0"} {
		read := f.callUntilAnswered(0, &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: accountID})
		require.Equal(t, expected, read.GetAccounts()[0].GetBalance(), accountID)
	}
}
