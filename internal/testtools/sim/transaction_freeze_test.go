package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/knownbugs"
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
	knownbugs.ExpectFailure(t, "freeze-misses-reserved-transaction", func(t require.TestingT) { require.Equal(t, frozenBalance, finalBalance) })
}
