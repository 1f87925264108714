package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// The second payer's shard elects a leader while the first payer's money is reserved, and the first payer is frozen meanwhile.
func TestBalanceOfAFrozenPayerStaysDuringATransaction(t *testing.T) {
	r := newClockRun(t, 1, func(s *scenario) { s.cluster = newCluster(s.topology.Regions, 2, func() int { return 6 }) })
	r.openAccounts()
	payerIDs := [2]string{findAccountOnShard(0, 2), findAccountOnShard(1, 2)}
	for _, accountID := range payerIDs {
		r.requireWrite(regionUS, pb.Reason_none, `{"create_account": {"id": %q, "currency": "USD", "opening_balance": 100}}`, accountID)
	}
	formatTransaction := func() string {
		return fmt.Sprintf(`{"create_transaction": {"id": %q, "legs": [{"from": %q, "to": "us.shop", "amount": 10}, {"from": %q, "to": "us.shop", "amount": 10}]}}`,
			r.newID(regionUS), payerIDs[0], payerIDs[1])
	}
	readBalance := func() string {
		return r.executeOperation(regionUS, `{"get_account": {"id": %q, "consistency": "session"}}`, payerIDs[0]).GetAccount().GetBalance()
	}
	require.Equal(t, "none", r.getOutcome(regionUS, formatTransaction())) // The decider caches the accounts.
	r.runFor(5 * time.Second)

	home := r.regions[regionUS]
	home.nodes[home.placement[1][0].Index()].killProcess()
	home.servers = []*node{home.nodes[home.placement[0][0].Index()]}
	var outcome string
	r.startOperation(regionUS, formatTransaction(), func(answered string) { outcome = answered })
	r.runFor(50 * time.Millisecond)
	frozen := r.executeOperation(regionUS, `{"freeze_account": {"account_id": %q, "id": "us.freeze"}}`, payerIDs[0])
	require.Equal(t, []string{"us"}, frozen.GetWrite().GetRegions().GetApplied())
	frozenBalance := readBalance()
	r.runFor(3 * time.Second)
	require.Contains(t, []string{"none", "account_frozen"}, outcome)
	finalBalance := readBalance()
	require.Equal(t, frozenBalance, finalBalance)
}

// The second payer borrows from a distant region, while a near one freezes the first.
func TestRemoteFreezeWaitsForAReservation(t *testing.T) {
	r := newClockRun(t, 4)
	r.openAccounts()
	r.requireWrite(regionUS, pb.Reason_none, `{"create_account": {"id": "us.far", "currency": "USD", "opening_balance": 100, "rights_regions": ["ap"]}}`)
	r.runFor(2 * time.Second)
	var outcome string
	r.startOperation(regionUS, `{"create_transaction": {"id": "us.t", "legs": [{"from": "us.payer", "to": "us.shop", "amount": 10}, {"from": "us.far", "to": "us.shop", "amount": 10}]}}`,
		func(answered string) { outcome = answered })
	freezeText := `{"freeze_account": {"account_id": "us.payer", "id": "eu.freeze"}}`
	operation := new(pb.Operation)
	require.NoError(t, protojson.Unmarshal([]byte(freezeText), operation))
	var regions *pb.RegionProgress
	r.sendOperation(regionEU, operation, "", 310*time.Millisecond, func(_ checker.Attempt, result *pb.Result) { regions = result.GetWrite().GetRegions() })
	r.runUntil(time.Second, func() bool { return regions != nil })
	require.Empty(t, outcome)
	require.Contains(t, regions.GetPending(), "us")

	require.Contains(t, r.executeOperation(regionEU, "%s", freezeText).GetWrite().GetRegions().GetApplied(), "us")
	require.Equal(t, "990", r.executeOperation(regionUS, `{"get_account": {"id": "us.payer"}}`).GetAccount().GetBalance())
}

// An empty payer is restricted while the payer of its remainder borrows from a distant region.
func TestRestrictionOfAnEmptyPayerWaitsForItsTransaction(t *testing.T) {
	r := startClockRun(t, 4)
	for _, restriction := range []string{`{"freeze_account": {"account_id": %q, "id": "us.stop"}}`, `{"close_account": {"account_id": %q, "id": "us.stop", "successor": "us.payer"}}`} {
		for _, isFirst := range []bool{true, false} {
			emptyID, farID, transactionID := r.openPlacedAccount(regionUS, 0), r.openPlacedAccount(regionAP, 100), r.newID(regionUS)
			r.runFor(time.Second)
			firstLegs, emptyIndex := "", 0
			if !isFirst {
				firstLegs, emptyIndex = `{"from": "us.payer", "to": "us.shop", "amount": 1}, `, 1
			}
			transaction := r.sendText(regionUS, 5*time.Second, `{"create_transaction": {"id": %q, "legs": [%s{"from": %q, "to": "us.shop", "amount": 100, "up_to": true}, `+
				`{"from": %q, "to": "us.shop", "remainder_of": %d}]}}`, transactionID, firstLegs, emptyID, farID, emptyIndex)
			borrowCount := r.sumHostCounters("borrow_requests")
			r.runUntil(time.Second, func() bool { return r.sumHostCounters("borrow_requests") > borrowCount })
			regions := r.awaitWrite(r.sendText(regionUS, 200*time.Millisecond, restriction, emptyID)).Regions
			require.Nil(t, transaction.Result)
			require.Contains(t, regions.Pending, "us", "%s, first payer: %v", restriction, isFirst)

			require.Equal(t, "none", r.awaitWrite(transaction).Reason.String())
			require.Contains(t, r.awaitWrite(r.sendText(regionUS, 200*time.Millisecond, restriction, emptyID)).Regions.Applied, "us")
		}
	}
}
