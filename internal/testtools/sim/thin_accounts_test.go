package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
)

func TestThinAccountsWaitForLocalCredits(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	const seconds = 5
	run := startOneShard(t, 1, "{extends: circular, name: thin, accounts: 8}")
	run.runLoad(seconds * time.Second)
	require.LessOrEqual(t, run.getBusiestLinkCount(), seconds*20)
	require.Less(t, run.grantCount, len(run.samples)/3)
	run.runFor(5 * time.Second)
	run.finishRun()
	require.Zero(t, run.countClass(checker.ClassFalseRefusal))
	require.Greater(t, run.countClass(checker.ClassConfirmed), len(run.samples)*3/4)
}
