package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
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
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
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
			require.True(r.t, r.callNode(target, &wire.Request{Operation: wire.Operation_STATUS}).GetStatus().GetClosed())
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

func TestClosedRegionDeniesNoLostWrite(t *testing.T) {
	t.Parallel()
	const peer = 1
	f := startAPIFixture(t, "us", "sa")
	f.confirmWrites(peer, `create_account {id: "sa.a" currency: "USD" opening_balance: 100}`)
	f.runFor(time.Second)
	loss := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionUS}}
	loss.changeIsolation(1)
	f.confirmWrites(regionUS, `create_account {id: "us.lost" currency: "USD" opening_balance: 1000}`, `deposit {account_id: "sa.a" id: "us.d" amount: 500}`)
	for _, lost := range f.regions[regionUS].nodes {
		lost.cutPower()
	}
	loss.changeIsolation(-1)
	f.restoreRegion(regionUS, nil)
	f.waitUntilRecovered()
	f.runFor(2 * time.Second)

	reads := []*wire.Request{
		{Operation: wire.Operation_GET_ACCOUNT, Account: "us.lost"},
		{Operation: wire.Operation_GET_PAYMENT, Account: "sa.a", PaymentId: "us.d"},
	}
	for _, request := range append(reads,
		&wire.Request{Operation: wire.Operation_WITHDRAW, Account: "us.lost", PaymentId: "sa.w", Amount: 400},
		&wire.Request{Operation: wire.Operation_TRANSFER, Account: "sa.a", PaymentId: "sa.t", Amount: 1, Payees: []*pb.Payee{{To: "us.lost", Amount: 1}}},
	) {
		for region := range f.regions {
			require.Contains(t, f.callNode(f.drawServer(region), request).GetMessage(), "region us is closed", request)
		}
	}
	withdrawal := &wire.Request{Operation: wire.Operation_WITHDRAW, Account: "sa.a", PaymentId: "sa.deposited", Amount: 600}
	require.Equal(t, pb.Reason_rights_unavailable, f.callNode(f.drawServer(peer), withdrawal).GetReason())

	f.openRegion(regionUS)
	f.runFor(time.Second)
	for _, request := range reads {
		require.Equal(t, wire.Code_NOT_FOUND, f.callNode(f.drawServer(peer), request).GetCode(), request)
	}
}

func TestReadThatWaitsForALostWriteFailsAtTheRestore(t *testing.T) {
	t.Parallel()
	const peer = 1
	f := startAPIFixture(t, "us", "sa")
	f.confirmWrites(peer, `create_account {id: "sa.a" currency: "USD"}`)
	f.runFor(time.Second)
	loss := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionUS}}
	loss.changeIsolation(1)
	deposit := f.callNode(f.drawServer(regionUS), &wire.Request{Operation: wire.Operation_DEPOSIT, Account: "sa.a", PaymentId: "us.d", Amount: 5})
	reads := []*wire.Request{
		{Operation: wire.Operation_GET_ACCOUNT, Account: "sa.a"},
		{Operation: wire.Operation_GET_SNAPSHOT, Accounts: []string{"sa.a"}},
		{Operation: wire.Operation_AUDIT},
	}
	var codes []wire.Code
	for _, read := range reads {
		read.ConsistencyToken = f.regions[regionUS].converter.RenderWrite(&wire.Request{Account: "sa.a"}, deposit).GetConsistencyToken()
		f.sendRequest(f.drawServer(peer), read, time.Minute, func(_ checker.Attempt, response *wire.Response) { codes = append(codes, response.GetCode()) })
	}
	for _, lost := range f.regions[regionUS].nodes {
		lost.cutPower()
	}
	f.runFor(time.Second)
	loss.changeIsolation(-1)
	f.restoreRegion(regionUS, nil)
	f.runFor(5 * time.Second)
	require.Equal(t, []wire.Code{wire.Code_UNAVAILABLE, wire.Code_UNAVAILABLE, wire.Code_UNAVAILABLE}, codes)
	for _, read := range reads {
		require.Equal(t, wire.Code_RESTORED, f.callNode(f.drawServer(peer), read).GetCode(), read)
	}
}

func TestRestoredDiskRejectsTheConfigurationFromBeforeTheRestore(t *testing.T) {
	t.Parallel()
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

// The survivors restart without a majority, so their timestamps lag by their downtime.
func TestTokenOfALostWriteFailsWhenTheSurvivorsLag(t *testing.T) {
	t.Parallel()
	forEachRestoreSeed(t, func(r restoreRun) {
		r.client.isLoading = false
		r.client.waitForCalls()
		loss := &regionLoss{restoreWorkload: restoreWorkload{s: r.simulation, budgets: map[string]int64{}}, balances: map[string]int64{}}
		kept, lost, later := loss.newOpening(0), loss.newOpening(0), loss.newOpening(0)
		loss.runRound([]*replayedWrite{kept})
		r.runFor(3 * time.Second)
		survivors := r.nodes[len(r.regions[0].nodes):]
		for _, survivor := range survivors {
			survivor.cutPower()
		}
		r.runFor(time.Minute)
		loss.runRound([]*replayedWrite{lost})
		for _, target := range r.regions[0].nodes {
			target.cutPower()
		}
		changeIsolations := func(change int) {
			for region := 1; region < len(r.regions); region++ {
				for _, path := range r.listRegionLinks(region) {
					path.blocked += change
				}
			}
		}
		changeIsolations(1)
		for _, survivor := range survivors {
			survivor.startProcess()
		}
		r.runFor(3 * time.Second)
		r.restoreRegion(nil)
		changeIsolations(-1)
		r.waitUntilRecovered()
		r.runFor(3 * time.Second)
		loss.runRound([]*replayedWrite{later})
		for region := range r.regions {
			failure := loss.readAccount(region, kept.id, lost.answer.GetConsistencyToken())
			require.Equal(r.t, wire.Code_RESTORED, failure.GetCode())
			for _, text := range []string{
				kept.answer.GetConsistencyToken(), later.answer.GetConsistencyToken(), failure.GetDetails().GetReplacementToken(),
			} {
				require.Equal(r.t, wire.Code_OK, loss.readAccount(region, kept.id, text).GetCode())
			}
		}
	})
}
