package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/shard/payeetable"
	"woodhaven.example/escrowdb/internal/wire"
)

// storeEveryPayee makes each new entry of a payee table worth a write.
func storeEveryPayee(s *scenario) { s.tuning.ImageArrivals = 16 }

func (f *payeeFixture) listPayerNodes() (nodes []*node) {
	for _, id := range f.regions[0].placement[0] {
		nodes = append(nodes, f.regions[0].nodes[id.Index()])
	}
	return nodes
}

func TestRestartedRegionFetchesNoStoredPayee(t *testing.T) {
	t.Parallel()
	f := startPayeeFixture(t, storeEveryPayee)
	payees := []string{getIDOnShard("us.payee", 1), getIDOnShard("eu.payee", 1)}
	for region, payee := range payees {
		f.openAccount(region, payee, 0)
	}
	f.runFor(time.Second)
	f.requireEntryCount(0, len(payees))
	f.network.observe = func(sent message) {
		envelope := new(wire.Envelope)
		require.NoError(t, envelope.UnmarshalVT(sent.payload))
		require.False(t, slices.ContainsFunc(envelope.PayeePages, func(page *wire.PayeePage) bool { return len(page.Accounts) > 0 }))
	}
	for _, target := range f.regions[0].nodes {
		target.cutPower()
		target.startProcess()
	}
	f.waitUntilRecovered()
	for _, payee := range payees {
		require.True(t, f.transferTo(0, payee))
	}
	require.Zero(t, f.countLookups())
}

// An operator copies the restored files over the old data directories, in which the stored tables remain.
func TestNoStoredPayeeOutlivesALostOpening(t *testing.T) {
	t.Parallel()
	f := startPayeeFixture(t, storeEveryPayee)
	lost, successor := getIDOnShard("us.lost", 1), getIDOnShard("us.successor", 1)
	f.runFor(time.Second)
	loss := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation}}
	loss.changeIsolation(1)
	f.openAccount(0, lost, 0)
	f.requireEntryCount(0, 1)
	content := slices.Clone(f.listPayerNodes()[0].disk.GetContent(payeetable.FileName))
	require.NotEmpty(t, content)

	f.loseRegion()
	loss.changeIsolation(-1)
	f.restoreRegion(nil)
	f.waitUntilRecovered()
	for _, target := range f.listPayerNodes() {
		target.killProcess()
		file, err := target.disk.Create(payeetable.FileName)
		require.NoError(t, err)
		_, err = file.WriteAt(content, 0)
		require.NoError(t, err)
		target.startProcess()
	}
	f.waitUntilRecovered()
	f.openAccount(0, successor, 0)
	f.requireEntryCount(0, 1)
	require.False(t, f.transferTo(0, lost))
	require.True(t, f.transferTo(0, successor))
}
