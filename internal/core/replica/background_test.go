package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/turn"
)

// An unpaced ledger gives the same answers, so no other test notices that it flushes its index outside the budget.
func TestLedgersLeaveFileWorkToTheBackgroundBudget(t *testing.T) {
	host := &Host{Context: &turn.Context{Topology: turn.Topology{Cluster: new(config.Cluster)}}}
	require.True(t, host.getLedgerOptions(0).IsPaced)
}
