package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/checker"
)

func TestReusedAccountsAreChecked(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{}
	options := newTestOptions(t, ledger, "retail")
	options.AccountPrefix, options.AccountSeed, options.ReuseAccounts = "reused", 7, false
	options.Spec.Classes[0].Retries.Share = 0.2
	for range 3 {
		report, errs := runParts(t, options, PartOptions{}, PartOptions{})
		require.Equal(t, []error{nil, nil}, errs)
		require.Empty(t, report.Violations)
		require.Len(t, ledger.accounts, options.AccountCount)
		options.Seed, options.ReuseAccounts = 2, true
	}

	ledger.mutex.Lock()
	ledger.skipDeduplication = true
	ledger.mutex.Unlock()
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Positive(t, report.ViolationCountByRule[checker.RuleFinalBalance])
	require.Positive(t, report.ViolationCountByRule[checker.RuleHistory])

	options.AccountPrefix = "absent"
	_, err = Run(t.Context(), options)
	require.ErrorContains(t, err, "opened 0 of 40 accounts")
}
