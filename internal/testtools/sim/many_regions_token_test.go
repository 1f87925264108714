package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/testtools/topology"
	"woodhaven.example/escrowdb/internal/wire"
)

func useMaxRegions(s *scenario) {
	for index := len(s.topology.Regions); index < config.MaxRegions; index++ {
		name := string([]rune{'r', 'a' + rune(index)})
		for _, other := range s.topology.Regions {
			s.topology.Links = append(s.topology.Links, topology.Link{Between: []string{other, name}, RoundTripMillis: 80})
		}
		s.topology.Regions = append(s.topology.Regions, name)
	}
	s.cluster = newCluster(s.topology.Regions, 1, func() int { return 3 })
}

func TestLostTokenIsReportedWithTheMostRegions(t *testing.T) {
	t.Parallel()
	api := startAPIFixture(t, "us", "eu", useMaxRegions)
	f := sourceFixture{api, &regionLoss{restoreWorkload: restoreWorkload{s: api.simulation, region: regionUS}}}
	f.confirmWrites(regionUS, fmt.Sprintf(`create_account {id: %q currency: "USD"}`, ledgertest.Payer))
	sendDeposit := func(id, sentToken string) string {
		request := f.newRequest(sentToken)
		request.Operation, request.Account, request.PaymentId, request.Amount = wire.Operation_DEPOSIT, ledgertest.Payer, id, 1
		response := f.callNode(f.drawServer(regionUS), request)
		require.Equal(t, wire.Code_OK, response.GetCode())
		return f.regions[regionUS].converter.RenderWrite(request, response).GetConsistencyToken()
	}
	readBalance := func(text string) string {
		startTime := f.now
		response := f.loss.readAccount(regionEU, ledgertest.Payer, text)
		require.Less(t, f.now-startTime, 500*time.Millisecond, "the read waits for no idle cut")
		require.Equal(t, wire.Code_OK, response.GetCode(), response.GetMessage())
		return response.Accounts[0].GetBalance()
	}
	keptToken := sendDeposit("us.kept", "")
	f.runFor(time.Second)
	archive, atBackup := f.takeBackup(), f.cluster
	f.restoreAllRegions(atBackup, archive)
	lostToken := sendDeposit("us.lost", "")
	f.restoreAllRegions(atBackup, archive)

	f.runFor(3 * time.Second)
	require.Equal(t, "1", readBalance(keptToken))
	require.Equal(t, wire.Code_RESTORED, f.loss.readAccount(regionEU, ledgertest.Payer, lostToken).GetCode())
	require.Equal(t, "2", readBalance(sendDeposit("us.valid", keptToken)))
	laterToken := sendDeposit("us.later", lostToken)
	response := f.loss.readAccount(regionEU, ledgertest.Payer, laterToken)
	require.Equal(t, wire.Code_RESTORED, response.GetCode())
	require.Equal(t, "3", readBalance(response.GetDetails().GetReplacementToken()))
}
