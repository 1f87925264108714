package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestUnreplicatedWriteSurvivesItsRegionWithoutAReplay(t *testing.T) {
	t.Parallel()
	f := startSourceFixture(t)
	f.loss.changeIsolation(1)
	require.Equal(t, wire.Code_OK, f.callNode(f.drawServer(regionUS), newBillRequest()).GetCode())
	f.loseDisks(f.regions[regionUS].nodes...)
	f.loss.changeIsolation(-1)
	f.restoreRegion(regionUS, nil)
	f.waitUntilRecovered()
	balance := f.loss.requireAccount(regionUS, ledgertest.FarPayee).Balance
	knownbugs.ExpectFailure(t, "k04-unreplicated-writes-need-replay", func(t require.TestingT) { require.Equal(t, "300", balance) })
}

// The payee's shard survives. That of the payer loses a transfer from ledgertest.NearPayee, which funded the surviving credit.
func TestRestoreKeepsTheSumOfAccountsThatOnlyPayEachOther(t *testing.T) {
	t.Parallel()
	f := startSourceFixture(t)
	f.confirmWrites(regionUS, fmt.Sprintf(`create_account {id: %q currency: "USD" opening_balance: 500}`, ledgertest.NearPayee))
	f.runFor(time.Second)
	f.loss.changeIsolation(1)
	f.confirmWrites(regionUS, fmt.Sprintf(`transfer {account_id: %q id: "us.funding" to: %q amount: 500}`, ledgertest.NearPayee, ledgertest.Payer),
		fmt.Sprintf(`transfer {account_id: %q id: "us.bill" to: %q amount: 1500}`, ledgertest.Payer, ledgertest.FarPayee))
	f.runFor(time.Second)
	leader, followers := f.findReplicas(0)
	sources := f.loseDisks(append(followers, leader)...)
	f.loss.changeIsolation(-1)
	f.restoreRegion(regionUS, sources)
	f.waitUntilRecovered()
	f.requireBalances("0", "1500")
	balance := f.loss.requireAccount(regionEU, ledgertest.NearPayee).Balance
	knownbugs.ExpectFailure(t, "k05-advance-is-unfunded", func(t require.TestingT) { require.Equal(t, "0", balance) })
}

func TestWriteKeepsTheLostComponentOfItsToken(t *testing.T) {
	t.Parallel()
	f := startSourceFixture(t)
	sendWrite := func(request *wire.Request) string {
		response := f.callNode(f.drawServer(regionUS), request)
		require.Equal(t, wire.Code_OK, response.GetCode())
		return f.regions[regionUS].converter.RenderWrite(request, response).GetConsistencyToken()
	}
	f.loss.changeIsolation(1)
	lostToken := sendWrite(newBillRequest())
	f.loseDisks(f.regions[regionUS].nodes...)
	f.loss.changeIsolation(-1)
	f.restoreRegion(regionUS, nil)
	f.waitUntilRecovered()
	f.openRegion(regionUS)
	f.runFor(time.Second)
	require.Equal(t, wire.Code_RESTORED, f.loss.readAccount(regionUS, ledgertest.Payer, lostToken).GetCode())
	deposit := f.newRequest(lostToken)
	deposit.Operation, deposit.Account, deposit.PaymentId, deposit.Amount = wire.Operation_DEPOSIT, ledgertest.Payer, "us.later", 1
	laterToken := sendWrite(deposit)
	for _, region := range []int{regionUS, regionEU} {
		response := f.loss.readAccount(region, ledgertest.Payer, laterToken)
		require.Equal(t, wire.Code_RESTORED, response.GetCode())
		// The replacement covers the later write.
		replacement := response.GetDetails().GetReplacementToken()
		require.Equal(t, "1001", f.loss.readAccount(region, ledgertest.Payer, replacement).Accounts[0].GetBalance())
	}
}
