package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func TestGrantInANetChangeRepaysAnAdvance(t *testing.T) {
	origin, debtor, key := NewOrigin(t, 1), NewShard(t, 2), postings.NewAccountKey(0, 0)
	debtor.MustApply(ledger.AppendVersion(nil, version.V5))
	origin.OpenAccount(1000)
	origin.ApplyNextCut(origin.GetClock(), 0)
	debtor.ReceiveRecords(origin.Shard)
	debtor.ApplyNextCut(origin.History.GetCut().Vector[0], 0)
	for _, posting := range []postings.Posting{{Kind: postings.KindDeposit, Role: postings.RoleAdvance}, {Kind: postings.KindWithdrawal}} {
		posting.Timestamp, posting.Account, posting.Amount = debtor.GetClock(), key, 900
		require.NoError(t, debtor.AppendPosting(&posting))
	}
	require.NoError(t, debtor.RepayAdvances())
	require.EqualValues(t, 900, debtor.Restores.GetDebt(key))

	origin.MustApply(ledger.AppendGrant(nil, key, []int64{0, 0, 900}, 0))
	origin.ApplyNextCut(origin.GetClock(), 0)
	debtor.StageNetChange(origin.BuildNetChange(debtor.History.GetReceiveCursor(0).Offset), 1000)
	origin.ApplyNextCut(origin.GetClock(), 0)
	debtor.ReceiveRecords(origin.Shard)
	debtor.ApplyNextCut(origin.History.GetCut().Vector[0], 0)
	require.Equal(t, 1, debtor.History.CountAppliedNetChanges())
	require.Zero(t, debtor.Restores.GetDebt(key))
	require.Zero(t, debtor.Accounts.GetShare(key, 2))
}
