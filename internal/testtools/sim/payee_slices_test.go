package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

// copyNoPayee leaves a node no memory for a slice, so that a leader delegates every payee that is not in its cache.
func copyNoPayee(s *scenario) { s.tuning.MemorySize = 1 }

func (f *payeeFixture) sumCounter(name string) (count uint64) {
	for _, target := range f.nodes {
		if target.process != nil {
			count += target.process.host.GetCounter(name)
		}
	}
	return count
}

// observeAnswers calls observe with each message that has a PayeeAnswer.
func (f *payeeFixture) observeAnswers(observe func(sent message, envelope *wire.Envelope)) {
	f.network.observe = func(sent message) {
		envelope := new(wire.Envelope)
		if require.NoError(f.t, envelope.UnmarshalVT(sent.payload)); len(envelope.PayeeAnswers) > 0 {
			observe(sent, envelope)
		}
	}
}

func TestOnlyThePayeesLeaderDeniesAnAccount(t *testing.T) {
	t.Parallel()
	f := startPayeeFixture(t, copyNoPayee)
	payees := make([]string, 8)
	for index := range payees {
		payees[index] = getIDOnShard(fmt.Sprintf("us.payee%d", index), 1)
		f.openAccount(0, payees[index], 0)
	}
	f.runFor(time.Second)
	for _, payee := range slices.Concat(payees, payees) {
		require.True(t, f.transferTo(0, payee))
	}
	require.EqualValues(t, len(payees), f.sumCounter("payee_delegations"), "the second transfer must find the payee in the cache")
	require.Zero(t, f.countLookups())

	// The delegate reports an account as missing that another region has opened, and this one has not yet applied.
	remote := getIDOnShard("eu.payee", 1)
	missingCount := 0
	f.observeAnswers(func(_ message, envelope *wire.Envelope) { missingCount += len(envelope.PayeeAnswers[0].MissingIds) })
	f.openAccount(1, remote, 0)
	require.True(t, f.transferTo(0, remote))
	require.Positive(t, missingCount)
	require.False(t, f.transferTo(0, getIDOnShard("us.nobody", 1)))
	require.EqualValues(t, 2, f.countLookups())
}

// The restored region assigns the key of its lost account again, while the network repeats the answers that had it.
func TestNoPayeeAnswerOutlivesALostOpening(t *testing.T) {
	t.Parallel()
	f := startPayeeFixture(t, copyNoPayee)
	lost, successor := getIDOnShard("us.lost", 1), getIDOnShard("us.successor", 1)
	f.runFor(time.Second)
	loss := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation}}
	loss.changeIsolation(1)
	var oldAnswers []message
	f.observeAnswers(func(sent message, envelope *wire.Envelope) {
		if len(envelope.PayeeAnswers[0].AccountIds) > 0 {
			sent.payload = wire.Marshal(&wire.Envelope{PayeeAnswers: envelope.PayeeAnswers, RestoreVersion: envelope.RestoreVersion})
			oldAnswers = append(oldAnswers, sent)
		}
	})
	f.openAccount(0, lost, 0)
	f.runFor(time.Second)
	require.True(t, f.transferTo(0, lost))
	require.NotEmpty(t, oldAnswers)
	f.network.observe = nil

	f.loseRegion()
	loss.changeIsolation(-1)
	f.restoreRegion(nil)
	f.waitUntilRecovered()
	f.openAccount(0, successor, 0)
	for _, sent := range oldAnswers {
		for _, target := range f.regions[0].nodes {
			running := target.process
			running.enqueueInput(func() { running.host.Receive(sent.from.id, slices.Clone(sent.payload)) })
		}
	}
	f.runFor(time.Second)
	require.False(t, f.transferTo(0, lost))
	require.True(t, f.transferTo(0, successor))
}
