package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/checker"
)

func TestUnusedAccountsAreOpenedButNotRecorded(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{}
	options := newTestOptions(t, ledger, "retail")
	options.AccountCount, options.balanceCount, options.AccountPrefix, options.AccountSeed, options.Exclusive = 20_000, 50, "sparse", 7, true
	r := &run{Options: options, regions: options.Endpoints.ListRegions()}
	require.NoError(t, r.acceptAssignment(assignment{Seed: options.Seed}))
	recorded, err := r.selectRecordedAccounts(t.Context())
	require.NoError(t, err)
	require.Greater(t, recorded.countOmitted(), options.AccountCount/2)

	for range 2 {
		report, errs := runParts(t, options, PartOptions{}, PartOptions{})
		require.Equal(t, []error{nil, nil}, errs)
		require.Empty(t, report.Violations)
		require.Len(t, ledger.accounts, options.AccountCount)
		options.Seed, options.ReuseAccounts, options.Exclusive = options.Seed+1, true, false
	}

	// The audit must count the unrecorded accounts too.
	ledger.mutex.Lock()
	for index := range options.AccountCount {
		if !recorded.hasAccount(index) {
			require.NoError(t, r.acceptAssignment(assignment{Seed: r.Seed, AccountSeed: options.AccountSeed, AccountPrefix: options.AccountPrefix}))
			delete(ledger.accounts, r.workload.GetAccountID(index))
			break
		}
	}
	ledger.mutex.Unlock()
	options.Seed = r.Seed
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Positive(t, report.ViolationCountByRule[checker.RuleAuditCount])
}
