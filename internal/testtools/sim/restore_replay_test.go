package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/prototext"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// replayFixture is an apiFixture whose region us can be lost.
type replayFixture struct {
	apiFixture
	loss *regionLoss
}

// startReplayFixture opens us.a and us.b, runs setup, and cuts us off.
func startReplayFixture(t *testing.T, setup ...string) replayFixture {
	return startReplayFixtureAt(t, version.Latest, setup...)
}

func startReplayFixtureAt(t *testing.T, clusterVersion version.Number, setup ...string) replayFixture {
	f := startAPIFixture(t, "us", "eu", func(s *scenario) {
		s.tuning.NetChangeThreshold, s.tuning.NetChangeAge, s.cluster.ClusterVersion = 64, time.Nanosecond, clusterVersion
	})
	f.checker = checker.New(checker.Options{Regions: f.scenario.topology.Regions})
	f.confirmWrites(regionUS, `create_account {id: "us.a" currency: "USD" opening_balance: 9000}`, `create_account {id: "us.b" currency: "USD"}`)
	f.confirmWrites(regionUS, setup...)
	f.runFor(time.Second)
	loss := &regionLoss{restoreWorkload: restoreWorkload{s: f.simulation, region: regionUS}}
	loss.changeIsolation(1)
	return replayFixture{f, loss}
}

func (f replayFixture) executeWrite(text string) (*replayedWrite, *pb.Result) {
	operation := new(pb.Operation)
	require.NoError(f.t, prototext.Unmarshal([]byte(text), operation))
	result := blockingCluster{f.simulation}.Execute(regionUS, []*pb.Operation{operation})[0]
	return &replayedWrite{operation: operation, answer: result.GetWrite()}, result
}

func (f replayFixture) confirmWrite(text string) *replayedWrite {
	write, result := f.executeWrite(text)
	require.Equal(f.t, pb.Status_confirmed, write.answer.GetStatus(), "%s: %v", text, result)
	return write
}

func (f replayFixture) loseAndRestore() {
	for _, lost := range f.regions[regionUS].nodes {
		lost.cutPower()
	}
	f.loss.changeIsolation(-1)
	f.restoreRegion(regionUS, nil)
	f.waitUntilRecovered()
	f.runFor(time.Second)
}

func (f replayFixture) requireReplay(expected pb.ReplayOutcome, writes ...*replayedWrite) {
	for _, write := range writes {
		result := f.loss.replayBatch([]*pb.AnsweredWrite{write.getAnsweredWrite()})[0]
		require.Equal(f.t, expected.String(), result.Outcome.String(), "%v: %s", write.operation, result.Message)
	}
}

func (f replayFixture) readAccount(accountID string) *pb.Account {
	return executeRead(f.apiFixture, regionUS, &pb.GetAccountRequest{Id: accountID},
		(*server.Converter).ConvertGetAccount, (*server.Converter).RenderAccount)
}

func TestReplayGivesLostWritesTheirConfirmedEffect(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t, `create_hold {account_id: "us.a" id: "us.h" to: "us.b" amount: 60 timeout {seconds: 3}}`,
		`freeze_account {account_id: "us.b" id: "us.review"}`)
	capture := f.confirmWrite(`capture_hold {account_id: "us.a" hold_id: "us.h" id: "us.c" amount: 40}`)
	f.confirmWrites(regionEU, `freeze_account {account_id: "us.b" id: "eu.sanctions"}`)
	unfreeze := f.confirmWrite(`unfreeze_account {account_id: "us.b" id: "us.u"}`)
	deposit := f.confirmWrite(`deposit {account_id: "us.b" id: "us.d" amount: 500}`)
	withdrawal := f.confirmWrite(`withdraw {account_id: "us.b" id: "us.w" amount: 530 local_only: true}`)
	f.runFor(5 * time.Second)
	f.loseAndRestore()
	require.Equal(t, "0", f.readAccount("us.a").Held)

	f.requireReplay(pb.ReplayOutcome_applied, capture, unfreeze)
	f.requireReplay(pb.ReplayOutcome_unfunded, withdrawal)
	f.requireReplay(pb.ReplayOutcome_applied, deposit)
	_, result := f.executeWrite(`withdraw {account_id: "us.b" id: "us.new" amount: 500}`)
	require.Equal(t, codes.Unavailable, codes.Code(result.GetError().GetCode()), "%v", result)
	f.requireReplay(pb.ReplayOutcome_applied, withdrawal)
	payee := f.readAccount("us.b")
	require.Equal(t, [2]string{"8960", "10"}, [2]string{f.readAccount("us.a").Available, payee.Balance})
	require.Len(t, payee.Freezes, 1)
	require.Equal(t, "eu.sanctions", payee.Freezes[0].Id)
	f.checkFeedsAfterRestore(regionUS)
}

func TestRefundFailsUntilSummarizedPaymentsAreReplayed(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t, `transfer {account_id: "us.a" id: "us.sale" to: "us.b" amount: 100}`, `deposit {account_id: "us.b" id: "us.d" amount: 500}`)
	refund := f.confirmWrite(`refund {account_id: "us.b" id: "us.r1" payer: "us.a" payment_id: "us.sale" amount: 100}`)
	f.runFor(5 * time.Second)
	f.loss.changeIsolation(-1)
	f.waitForCounterIncrease("nets_applied")
	f.loss.changeIsolation(1)
	f.loseAndRestore()
	f.openRegion(regionUS)

	const secondRefund = `refund {account_id: "us.b" id: "us.r2" payer: "us.a" payment_id: "us.sale" amount: 100}`
	_, result := f.executeWrite(secondRefund)
	require.Equal(t, codes.FailedPrecondition, codes.Code(result.GetError().GetCode()), "%v", result)
	f.requireReplay(pb.ReplayOutcome_recorded, refund)
	_, result = f.executeWrite(secondRefund)
	require.Equal(t, pb.Reason_amount_exceeds_payment, result.GetWrite().GetReason(), "%v", result)
	require.Equal(t, "500", f.readAccount("us.b").Balance)
}
