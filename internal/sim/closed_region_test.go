package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

// callUntilAnswered repeats a request until it gets another code than TIMEOUT.
func (r restoreRun) callUntilAnswered(region int, request *wire.Request) (response *wire.Response) {
	for range 5 {
		if response = r.callNode(r.drawServer(region), request); response.GetCode() != wire.Code_TIMEOUT {
			break
		}
	}
	return response
}

func TestRestoredRegionTakesNoWriteAndGrantsNothingUntilOpened(t *testing.T) {
	forEachRestoreSeed(t, func(r restoreRun) {
		home, peer := r.cluster.Regions[0].Name, r.cluster.Regions[1].Name
		account := home + ".closed"
		deposit := &wire.Request{Operation: wire.Operation_DEPOSIT, Account: account, PaymentId: home + ".deposit", Amount: 1}
		withdrawal := &wire.Request{Operation: wire.Operation_WITHDRAW, Account: account, PaymentId: peer + ".withdrawal", Amount: 1000}
		opening := &wire.Request{Operation: wire.Operation_OPEN, Account: account, Currency: "USD", Amount: 1000}
		require.Equal(r.t, wire.Code_OK, r.callUntilAnswered(0, opening).GetCode())
		r.runFor(2 * time.Second)
		r.loseRegion()
		r.simulation.restoreRegion(0, nil)
		r.waitUntilRecovered()
		r.runFor(2 * time.Second)
		for region := range 2 {
			response := r.callUntilAnswered(region, deposit)
			require.Equal(r.t, wire.Code_UNAVAILABLE, response.GetCode())
			require.Contains(r.t, response.GetMessage(), "is closed after a restore")
		}
		require.NotEqual(r.t, wire.Code_OK, r.callNode(r.drawServer(1), withdrawal).GetCode())
		read := r.callUntilAnswered(0, &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: account})
		require.Equal(r.t, "1000", read.GetAccounts()[0].GetBalance())
		for _, target := range r.regions[0].servers {
			require.Zero(r.t, target.process.host.GetCounters()["grants"])
		}

		r.openRegion(0)
		r.runFor(time.Second)
		for _, request := range []*wire.Request{deposit, withdrawal} {
			response := r.callUntilAnswered(1, request)
			require.Equal(r.t, wire.Code_OK, response.GetCode())
			require.Zero(r.t, response.GetReason())
		}
	})
}

func TestRestoredDiskRejectsTheConfigurationFromBeforeTheRestore(t *testing.T) {
	forEachRestoreSeed(t, func(r restoreRun) {
		r.loseRegion()
		target, oldCluster := r.drawServer(0), r.cluster
		r.restoreRegion(nil)
		r.waitUntilRecovered()
		target.killProcess()
		target.cluster = oldCluster
		require.ErrorContains(r.t, r.catchFailure(func() {
			target.startProcess()
			r.runFor(5 * time.Second)
		}), "install the restored cluster.json")
	})
}
