package node

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

// scriptedBackend answers every request with its current response.
type scriptedBackend struct{ response atomic.Pointer[wire.Response] }

func (b *scriptedBackend) Submit(_ []*wire.Request, _ time.Time, done func(int, *wire.Response)) {
	done(0, b.response.Load())
}

func TestAuditorRaisesAndClearsTheConservationAlarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			auditor auditor
			backend scriptedBackend
		)
		go auditor.auditContinuously(t.Context(), &backend, slog.New(slog.DiscardHandler))
		// An empty balanceSum means that the audit times out.
		runRound := func(role, balanceSum string) *pb.NodeStatus {
			response := &wire.Response{Status: &pb.NodeStatus{Replicas: []*pb.ReplicaStatus{
				{Group: "shard-0", Role: "leader"}, {Group: "coordinator", Role: role},
			}}}
			if balanceSum != "" {
				response.Audit = &pb.Audit{Totals: []*pb.CurrencyTotal{
					{Currency: "EUR", BalanceSum: "7", NetInflow: "7"}, {Currency: "USD", BalanceSum: balanceSum, NetInflow: "100"},
				}}
			}
			backend.response.Store(response)
			time.Sleep(minAuditInterval)
			synctest.Wait()
			status := &pb.NodeStatus{Counters: map[string]uint64{}}
			auditor.describeAudits(status)
			return status
		}
		require.Zero(t, runRound("follower", "101").Counters["audits_completed"])
		require.Empty(t, runRound("leader", "100").Alarms)
		expected := []string{"conservation failed: the USD balances sum to 101, and the net inflow is 100"}
		require.Equal(t, expected, runRound("leader", "101").Alarms)
		require.Equal(t, map[string]uint64{"audits_completed": 2, "audits_incomplete": 1, "conservation_failed": 1},
			runRound("leader", "").Counters)
		require.Equal(t, expected, runRound("follower", "101").Alarms)
		require.Empty(t, runRound("follower", "100").Alarms)
	})
}
