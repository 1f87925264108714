package bench

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

func newTestOptions(t *testing.T, ledger *fakeLedger, workloadName string) Options {
	t.Helper()
	spec, err := workload.Load(workloadName)
	require.NoError(t, err)
	return Options{
		Endpoints: startFakeCluster(t, ledger), Spec: spec, Interface: InterfaceSDK, Seed: 1, AccountCount: 40, Rate: 2000,
		Duration: 300 * time.Millisecond, Concurrency: 10, SettleTimeout: 20 * time.Second, AuditInterval: 50 * time.Millisecond,
	}
}

func TestEveryInterfaceResolvesLostAnswers(t *testing.T) {
	for _, name := range []Interface{InterfaceSDK, InterfaceGRPC, InterfaceJSON} {
		t.Run(string(name), func(t *testing.T) {
			t.Parallel()
			ledger := &fakeLedger{lostAnswerInterval: 13}
			options := newTestOptions(t, ledger, "peak")
			options.Interface, options.Exclusive, options.AssumeHealthy = name, true, true
			report, err := Run(t.Context(), options)
			require.NoError(t, err)
			require.Empty(t, report.Violations)
			require.InDelta(t, 600, report.PaymentCount, 100)
			require.Equal(t, report.PaymentCount, report.ConfirmedCount+report.JustifiedRefusalCount)
			require.NotNil(t, report.ConvergenceSeconds)
			require.Positive(t, report.ConvergenceAuditSeconds)
			require.LessOrEqual(t, report.ConvergenceAuditSeconds, *report.ConvergenceSeconds)
			require.Positive(t, report.ReadCount)
			require.InDelta(t, 0.93, report.LocalShare, 0.05)
			require.GreaterOrEqual(t, report.CPUMicrosecondsPerPayment, 7.0)
			require.Zero(t, ledger.redundantTokenCount)
			classPaymentCount := 0
			for _, summary := range report.PerClass {
				classPaymentCount += summary.PaymentCount
			}
			require.Equal(t, report.PaymentCount, classPaymentCount)
			require.Equal(t, report.PaymentCount, report.PerSecond[0].PaymentCount)
		})
	}
}

func TestClosedLoopRunsTwiceOnOneCluster(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{}
	options := newTestOptions(t, ledger, "bulk")
	options.Duration = 100 * time.Millisecond
	for range 2 {
		report, err := Run(t.Context(), options)
		require.NoError(t, err)
		require.Empty(t, report.Violations)
		require.True(t, report.Valid)
		require.Equal(t, report.PaymentCount, report.ConfirmedCount)

		var table strings.Builder
		require.NoError(t, report.WriteTable(&table))
		require.Regexp(t, `(?m)^violations +0$`, table.String())
		encoded, err := json.Marshal(report)
		require.NoError(t, err)
		for _, field := range strings.Fields(`confirmed_per_second on_time_share local_p50_ms local_p99_ms local_p999_ms p99_ms p999_ms
			false_refusal_share unknown_count cpu_us_per_payment wan_bytes_per_payment rights_messages_per_second
			convergence_seconds violation_count seed valid per_second per_class`) {
			require.Contains(t, string(encoded), `"`+field+`":`)
		}
	}
	require.Len(t, ledger.accounts, 2*options.AccountCount)
	options.Exclusive = true
	_, err := Run(t.Context(), options)
	require.ErrorContains(t, err, "already has 80 accounts")
}

func TestLoadWaitsForThePayeeTables(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{payeeTableSize: 4}
	_, err := Run(t.Context(), newTestOptions(t, ledger, "retail"))
	require.NoError(t, err)
	require.Zero(t, ledger.payeeLookupCount)
}

func TestDuplicateExecutionIsAViolation(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t, &fakeLedger{skipDeduplication: true}, "circular")
	options.Spec.Classes[0].Retries.Share = 0.2
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Positive(t, report.ViolationCount)
}

func TestHistoryOfTheHottestAccountIsChecked(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t, &fakeLedger{maxListedEntryCount: 20_000}, "hot")
	options.AccountCount, options.Rate, options.Duration = 1000, 22_000, time.Second
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Positive(t, report.ViolationCountByRule[checker.RuleHistory], report.Violations)
}

func TestFalseRefusalsAreMisses(t *testing.T) {
	t.Parallel()
	options := newTestOptions(t, &fakeLedger{refusingRegion: "west"}, "bulk")
	options.Spec.ClosedLoop = false
	report, err := Run(t.Context(), options)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Positive(t, report.FalseRefusalCount)
	require.Equal(t, report.PaymentCount, report.ConfirmedCount+report.FalseRefusalCount)
	require.LessOrEqual(t, report.OnTimeShare, 1-report.FalseRefusalShare+1e-9)

	options.AssumeHealthy = true
	report, err = Run(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, report.FalseRefusalCount, report.ViolationCount)
}

// recordingSender confirms every write at once and keeps the last token.
type recordingSender struct{ lastToken string }

func (s *recordingSender) sendOperations(_ int, operations []*pb.Operation, consistencyToken string, done func(int, *pb.Result)) {
	s.lastToken = consistencyToken
	for index := range operations {
		done(index, &pb.Result{Response: &pb.Result_Write{Write: &pb.WriteResponse{Status: pb.Status_confirmed, ConsistencyToken: "token"}}})
	}
}

// newTestDispatcher returns a dispatcher whose load began a second ago.
func newTestDispatcher(t *testing.T, sender sender) *dispatcher {
	t.Helper()
	spec, err := workload.Load("retail")
	require.NoError(t, err)
	r := &run{Options: Options{Spec: spec, Duration: time.Minute}, clock: clock{time.Now().Add(-time.Second)}, regions: []string{"us", "eu"}}
	r.workload, err = workload.New(spec, workload.Options{Regions: r.regions})
	require.NoError(t, err)
	r.checker, r.shardCount = r.newChecker(), 1
	dispatch := r.newDispatcher(sender)
	dispatch.metrics = newLoadMetrics(0, r.Duration)
	return dispatch
}

func executeOperation(t *testing.T, dispatch *dispatcher, operation workload.Operation) {
	t.Helper()
	dispatch.startRequest(dispatch.buildRequest(operation, 0))
	require.NoError(t, dispatch.processEvents(t.Context(), 0))
}

func TestOnlyTheCustomersReadInAnotherRegionCarriesAToken(t *testing.T) {
	sender := &recordingSender{}
	dispatch := newTestDispatcher(t, sender)
	executeOperation(t, dispatch, workload.Operation{Kind: workload.Deposit, Account: 5, Amount: 1})
	for _, test := range []struct {
		account, region int
		expected        string
	}{{5, 1, "token"}, {5, 0, ""}, {6, 1, ""}, {5 + tokenSlotCount, 1, ""}} {
		executeOperation(t, dispatch, workload.Operation{Kind: workload.Read, Account: test.account, Region: test.region})
		require.Equal(t, test.expected, sender.lastToken, "%+v", test)
	}
}

func TestLateGeneratorHandlesAnswersAsFastAsItSends(t *testing.T) {
	dispatch := newTestDispatcher(t, &recordingSender{})
	for range 2 * extraAnswersPerStep {
		dispatch.startRequest(dispatch.buildRequest(workload.Operation{Kind: workload.Deposit, Amount: 1}, 0))
		dispatch.flushAttempts()
	}
	require.NoError(t, dispatch.processEvents(t.Context(), 0))
	require.Zero(t, dispatch.getOutstandingCount())
}

func TestLagCountsAsLatencyAndInvalidatesTheRun(t *testing.T) {
	dispatch := newTestDispatcher(t, &recordingSender{})
	executeOperation(t, dispatch, workload.Operation{Kind: workload.Deposit, Amount: 1})
	report := dispatch.buildReport([]*loadMetrics{dispatch.metrics}, &checker.Report{})
	require.False(t, report.Valid)
	require.Equal(t, 1, report.ConfirmedCount)
	require.Zero(t, report.OnTimeShare)
	require.GreaterOrEqual(t, report.LocalP50Ms, 1000.0)
}

func TestMonitorSurvivesRestartsAndFindsTheHeal(t *testing.T) {
	monitor := newStatusMonitor(nil, clock{})
	newStatus := func(cpu uint64, link string, lagSeconds float64) *pb.NodeStatus {
		return &pb.NodeStatus{
			Name: "us-1", ShardLeaders: []string{"us-1"},
			Counters: map[string]uint64{cpuCounter: cpu, "grants": cpu / 10, heapGauge: cpu},
			Peers:    []*pb.PeerRegionStatus{{Link: link, LagSeconds: lagSeconds}},
		}
	}
	for second, status := range []*pb.NodeStatus{
		newStatus(1000, "direct", 0), newStatus(1100, "unreachable", 1), nil, newStatus(30, "unreachable", 3),
		newStatus(50, "direct", 4), newStatus(60, "direct", 3), newStatus(70, "direct", 0.1), newStatus(70, "direct", 0.1),
	} {
		if second == 6 {
			status.Peers[0].HistoryBacklogBytes = 1000
		}
		monitor.addSample("us-1", status, second, time.Duration(second)*time.Second)
	}
	require.Equal(t, map[string]uint64{cpuCounter: 170, "grants": 17}, monitor.counters)
	require.EqualValues(t, 30, monitor.countersBySecond[3][cpuCounter])
	require.Equal(t, 4*time.Second, monitor.recovery.getLastHeal(time.Hour))
	require.Equal(t, Recovery{HealSeconds: new(4.0), CatchUpSeconds: new(2.0), HistoryCatchUpSeconds: new(3.0)}, monitor.buildRecovery(0))
}

func TestInvalidOptionsAndCancellationAreErrors(t *testing.T) {
	valid := newTestOptions(t, &fakeLedger{}, "retail")
	for expected, change := range map[string]func(*Options){
		`interface is "rest"`:     func(o *Options) { o.Interface = "rest" },
		"duration is 0s":          func(o *Options) { o.Duration = 0 },
		"clients is 10001":        func(o *Options) { o.ClientCount = 10_001 },
		`http is "3"`:             func(o *Options) { o.HTTPVersion = "3" },
		"pool-size is 4":          func(o *Options) { o.PoolSize = 4 },
		"nodes-per-client is set": func(o *Options) { o.NodesPerClient = 2 },
		"rate is -1":              func(o *Options) { o.Rate = -1 },
		"accounts is -5":          func(o *Options) { o.AccountCount = -5 },
		"exceeds the limit":       func(o *Options) { o.Rate, o.Duration = 1e6, time.Hour },
	} {
		options := valid
		change(&options)
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Run(ctx, valid)
	require.ErrorIs(t, err, context.Canceled)
}

func TestJSONStatusesMapToOutcomes(t *testing.T) {
	refusal := []byte(`{"status": "refused", "reason": "insufficient_funds"}`)
	for statusCode, expected := range map[int]checker.Outcome{
		402: checker.InsufficientFunds, 409: checker.Conflict, 429: checker.Unknown, 503: checker.Unknown, 504: checker.Unknown,
		400: checker.Invalid, 500: checker.Invalid,
	} {
		require.Equal(t, expected, checker.ParseResult(parseJSONResponse(statusCode, refusal, false)), statusCode)
	}
	require.Equal(t, checker.Invalid, checker.ParseResult(parseJSONResponse(200, []byte("{"), false)))
}
