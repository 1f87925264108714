package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// recordConfirmation records a deposit that was scheduled at 0, sent after lag and confirmed at latency.
func recordConfirmation(dispatch *dispatcher, metrics *loadMetrics, region int, lag, latency time.Duration, result *pb.Result) {
	item := dispatch.buildRequest(workload.Operation{Kind: workload.Deposit, Amount: 1, Region: region, Owner: region}, 0)
	item.writeIndex, item.result = dispatch.checker.RecordWrite(item.write, lag), result
	item.record, item.attempt = metrics.addPayment(item, lag), checker.Attempt{Region: region, SentAt: lag, AnsweredAt: latency}
	dispatch.checker.RecordAnswer(item.writeIndex, item.attempt, checker.Confirmed)
	metrics.addAnswer(item, checker.Confirmed)
}

func TestReportNamesTheStageAndTheGatewayOfLatePayments(t *testing.T) {
	const ms = time.Millisecond
	dispatch := newTestDispatcher(t, &recordingSender{})
	dispatch.shardCount = 1
	for range 3 { // replication is the longest stage of every payment, but not the one that varies.
		recordConfirmation(dispatch, dispatch.metrics, 0, ms, 25*ms, &pb.Result{Timing: &pb.Timing{Node: "us-3", ClientUs: 500, GatewayUs: 1000, ReplicationUs: 20_000}})
	}
	recordConfirmation(dispatch, dispatch.metrics, 0, ms, 39*ms, &pb.Result{Timing: &pb.Timing{Node: "us-4", ClientUs: 500, GatewayUs: 15_000, ReplicationUs: 20_000}})
	borrowed := &pb.Result_Write{Write: &pb.WriteResponse{CrossRegion: true}}
	recordConfirmation(dispatch, dispatch.metrics, 0, ms, 200*ms, &pb.Result{Response: borrowed, Timing: &pb.Timing{Node: "us-3", RoundUs: 190_000}})

	monitor := newStatusMonitor(nil, clock{})
	monitor.loadEnd = time.Minute
	for second := range uint64(2) {
		for index, name := range []string{"us-1", "us-2", "us-3", "us-4", "us-5"} {
			status := &pb.NodeStatus{Name: name, Region: dispatch.regions[0], ShardLeaders: []string{"us-1"}, Gateway: index == 2 || index == 3}
			status.Replicas = []*pb.ReplicaStatus{{Group: []string{"shard-0", "shard-0", "", "", "coordinator"}[index]}}
			status.Counters = map[string]uint64{
				"machine_cpus": 2, cpuCounter: second * 600_000, "cpu_system_microseconds": second * 200_000, "machine_cpu_microseconds": second * 900_000,
				"machine_disk_wait_microseconds": second * 100_000, "machine_stolen_microseconds": second * 200_000 * uint64(index),
				"machine_packets_sent": second * 100, "machine_packets_received": second * 200,
			}
			monitor.addSample(name, status, int(second), time.Duration(second)*time.Second)
		}
	}
	report := dispatch.buildReport([]*loadMetrics{dispatch.metrics}, &checker.Report{})
	report.addNodeUsage(monitor, dispatch.Duration)

	require.Equal(t, []float64{0.6, 0.75}, []float64{report.OnTimeShare, report.LocalOnTimeShare})
	require.Equal(t, Lateness{4, 0.25, map[string]float64{"gateway": 1}}, report.PerShard[0].Lateness)
	var table strings.Builder
	require.NoError(t, report.WriteTable(&table))
	for _, row := range []string{
		`client +1.5 / 1.5 +1.5 / 1.5 `, `network +2.5 / 2.5 `, `gateway +1.0 / 15.0 +15.0 / 15.0 +100% `, `total +25.0 / 39.0 +39.0 / 39.0 `,
		`% OF CORES.* LEADER \(1\) +FOLLOWER \(1\) +GATEWAY \(2\) +OTHER \(1\)`, `process +20 / 20 / 20 `, `its system calls +10 / `,
		`rest of the machine +15 / `, `waiting for the disk +5 / `, `taken by the host .* 20 / 30 / 30 +40 / `, `idle +50 / `, `packets/s +300 / `,
		`\w+/0 +25.0% +gateway 100% .* us-1 45% \+ 0% +us-2 45% \+ 10%`, `us-4 45% \+ 30% +100.0% +gateway 100% +1 +300\nus-3 .* 0.0% `,
	} {
		require.Regexp(t, "(?m)^"+row, table.String())
	}
}

func TestLaggingGeneratorInvalidatesOnlyItsRegion(t *testing.T) {
	dispatch := newTestDispatcher(t, &recordingSender{})
	dispatch.shardCount = 1
	var parts []*loadMetrics
	for region, name := range dispatch.regions {
		part := newLoadMetrics(0, dispatch.Duration)
		part.partIndex, part.region = region+1, name
		lag := time.Duration(region%2) * time.Second
		recordConfirmation(dispatch, part, region, lag, lag, &pb.Result{})
		parts = append(parts, part)
	}
	report := dispatch.buildReport(append(parts, dispatch.metrics), &checker.Report{})
	require.False(t, report.Valid)
	require.Len(t, report.Generators, len(parts))
	punctual, lagging := report.PerRegion[dispatch.regions[0]], report.PerRegion[dispatch.regions[1]]
	require.Equal(t, []any{true, 1.0, false, 0.0}, []any{punctual.Valid, punctual.OnTimeShare, lagging.Valid, lagging.OnTimeShare})
	require.Regexp(t, `lagged\tpart 2 \(`+dispatch.regions[1]+`\).*\n  valid regions\t`+dispatch.regions[0], report.formatValidity())

	parts[1].region = ""
	require.Contains(t, dispatch.buildReport(parts, &checker.Report{}).formatValidity(), "valid regions\tnone")
}
