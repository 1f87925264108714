package bench

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

const _ shardIndex = config.MaxRegions*config.MaxShardCount - 1

func TestReportNamesTheSlowShardAndItsLeader(t *testing.T) {
	dispatch := newTestDispatcher(t, &recordingSender{})
	dispatch.shardCount, dispatch.epoch = 3, time.Now().Add(-time.Minute)
	slowShard := ids.GetShard(dispatch.workload.GetAccountID(7), 3)
	executeOperation(t, dispatch, workload.Operation{Kind: workload.Deposit, Account: 7, Amount: 1, Region: 1, Owner: 1})
	executeOperation(t, dispatch, workload.Operation{Kind: workload.Deposit, Account: 7, Amount: 1, At: 59 * time.Second})

	monitor := newStatusMonitor(nil, clock{})
	monitor.loadEnd = time.Minute
	for second := range uint64(4) {
		leaders := make([]string, 3)
		leaders[slowShard] = []string{"eu-1", "eu-2", "eu-2", "eu-1"}[second]
		for index, name := range []string{"eu-1", "eu-2"} {
			status := &pb.NodeStatus{Name: name, Region: "eu", ShardLeaders: leaders, Counters: map[string]uint64{}}
			for counter, rate := range map[string]uint64{
				cpuCounter: 100_000, "machine_cpu_microseconds": 200_000, "machine_stolen_microseconds": 50_000, "machine_packets_sent": 700,
				"machine_packets_received": 800, "machine_context_switches": 900, "syncs": 30, "entries_proposed": 20,
				"stage_commit_microseconds": 25_000, "stage_commit_count": 10, "stage_unused_microseconds": 0, "stage_unused_count": 0,
			} {
				uptime := 1000 + second
				if second >= 2 && !strings.HasPrefix(counter, machinePrefix) { // The process restarted, and the machine did not.
					uptime = second - 1
				}
				status.Counters[counter] = rate * uptime * uint64(index+1)
			}
			monitor.addSample(name, status, int(second), time.Duration(second)*time.Second)
		}
	}
	report := dispatch.buildReport([]*loadMetrics{dispatch.metrics}, &checker.Report{})
	report.addCosts(monitor.counters, monitor)
	report.addNodeUsage(monitor, dispatch.Duration)

	require.Len(t, report.PerShard, 2)
	shard, node := report.PerShard[0], report.PerNode[0]
	require.Equal(t, []any{"eu", slowShard, "eu-2", 1}, []any{shard.Region, shard.Shard, shard.Leader, shard.PaymentCount})
	require.Equal(t, NodeRates{
		CPUShare: 0.2, MachineCPUShare: 0.4, StolenCPUShare: 0.1, PacketsSentPerSecond: 1400, PacketsReceivedPerSecond: 1600,
		ContextSwitchesPerSecond: 1800, SyncsPerSecond: 60, RoundsPerSecond: 40, StageMeanMs: map[string]float64{"commit": 2.5},
	}, shard.NodeRates)
	require.Equal(t, []int{slowShard}, node.LedShards)
	require.Equal(t, shard.Summary, node.Summary)

	var table strings.Builder
	require.NoError(t, report.WriteTable(&table))
	require.Regexp(t, `(?m)^eu/\d +eu-2 .* commit 2.50$`, table.String())
	require.Regexp(t, `(?m)^eu-2 +\d .* 20% +40% +10.0% +1400 +1600 +1800 +60 +40$`, table.String())
	require.Regexp(t, `(?m)^median follower .* 700 +800 `, table.String())
	encoded, err := json.Marshal(node)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"cpu_share":0.2,`)
}

func TestSummariesCoverAllWindows(t *testing.T) {
	dispatch := newTestDispatcher(t, &recordingSender{})
	for _, second := range []time.Duration{1, 2, 7, 30, 31} {
		item := dispatch.buildRequest(workload.Operation{Kind: workload.Deposit, Amount: 1, At: second * time.Second}, 0)
		item.writeIndex = dispatch.checker.RecordWrite(item.write, item.schedule.At)
		item.record, item.attempt.AnsweredAt = dispatch.metrics.addPayment(item, item.schedule.At), item.schedule.At+second*time.Millisecond
		dispatch.checker.RecordAnswer(item.writeIndex, item.attempt, checker.Confirmed)
		dispatch.metrics.addAnswer(item, checker.Confirmed)
	}
	report := dispatch.buildReport([]*loadMetrics{dispatch.metrics}, &checker.Report{})
	require.Equal(t, 0.8, report.OnTimeShare)
	require.InDelta(t, 31, report.WorstWindowLocalP99Ms, 0.1)
	require.InDelta(t, 7, report.PerSecond[7].MaxMs, 0.1)
	expected := ShardTimeline{LongestGapMs: 23_023, LongestGapStartSeconds: 7.007, WindowOnTimeShares: []float64{1, 1, 0, 0, 0, 0, 0.5}}
	require.Equal(t, expected, report.PerShard[0].ShardTimeline)
}

func TestReportOfOnlyGatewaysListsNoWorstNodes(t *testing.T) {
	require.Empty(t, (&Report{PerNode: []NodeUsage{{isGateway: true}}}).formatWorstNodes())
}
