package bench

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/progress"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

func (n *fakeNode) GetStatement(_ context.Context, request *pb.GetStatementRequest) (*pb.Statement, error) {
	if n.hasEmptyStatements {
		return &pb.Statement{ClosingBalance: "0"}, nil
	}
	return &pb.Statement{ClosingBalance: n.readAccounts("", request.GetAccountId())[0].GetBalance()}, nil
}

// reactToTransfers sends 100 operations of the payee workload, and waits for their reactions.
func reactToTransfers(t *testing.T, ledger *fakeLedger, configure func(*Options)) *Report {
	options := newTestOptions(t, ledger, "payee")
	options.Duration = time.Minute
	configure(&options)
	r := &run{Options: options, clock: clock{time.Now()}, regions: fakeRegions, progress: progress.NewDisplay(nil)}
	require.NoError(t, r.acceptAssignment(assignment{Seed: 1, AccountPrefix: "a", ShardCount: 1}))
	for _, cluster := range []**sdkCluster{&r.cluster, &r.payeeCluster} {
		dialed, err := dialCluster(t.Context(), &r.Options)
		require.NoError(t, err)
		defer dialed.closeConnections()
		*cluster = dialed
	}
	require.NoError(t, r.openAccounts(t.Context()))
	generator, err := r.workload.NewGenerator(workload.Part{})
	require.NoError(t, err)
	dispatch := r.newDispatcher(r.cluster)
	dispatch.metrics = newLoadMetrics(0, r.Duration)
	for range 100 {
		dispatch.startRequest(r.buildRequest(generator.GenerateOperation(), 0))
	}
	require.NoError(t, dispatch.drainRequests(t.Context()))
	return r.buildReport([]*loadMetrics{dispatch.metrics}, new(r.checker.Check()))
}

func TestEveryConfirmedCreditIsSpentOnce(t *testing.T) {
	t.Parallel()
	report := reactToTransfers(t, &fakeLedger{lostAnswerInterval: 13}, func(options *Options) { options.ClientCount = 4 })
	require.Empty(t, report.Violations)
	require.Positive(t, report.ReadCount)
	for _, class := range []string{"transfer", "local", "busy"} {
		require.Positive(t, report.PerClass[class].ConfirmedCount)
		require.Equal(t, report.PerClass[class].PaymentCount, report.PerClass[class+"/spend"].ConfirmedCount)
	}
}

func TestStatementWithoutTheCreditIsAViolation(t *testing.T) {
	t.Parallel()
	report := reactToTransfers(t, &fakeLedger{hasEmptyStatements: true}, func(options *Options) {
		options.Spec.Classes = options.Spec.Classes[:1]
		options.Spec.Classes[0].OnConfirmation = workload.OnConfirmation{Read: workload.PayeeReads{Statement: 1}}
	})
	require.Equal(t, map[checker.Rule]int{checker.RuleStatement: report.ConfirmedCount}, report.ViolationCountByRule)
}
