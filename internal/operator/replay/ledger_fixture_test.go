package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/wire"
)

// ledgerFixture runs the API's operations and replays on the ledgers of us, in place of their leaders, and keeps the clients' record.
type ledgerFixture struct {
	*ledgertest.Cluster
	record []string
	// lostPeriods are those of the configuration that the command gets.
	lostPeriods []config.LostPeriod
}

func newLedgerFixture(t *testing.T) *ledgerFixture {
	return &ledgerFixture{Cluster: ledgertest.NewCluster(t)}
}

func buildLedgerWrite(request *wire.Request) ledger.Write {
	name, terms := strings.TrimPrefix(request.PaymentId, "us."), request.Terms
	relatedName, timeout := strings.TrimPrefix(terms.GetRelatedId(), "us."), time.Duration(terms.GetHoldTimeout())
	var options postings.HoldOptions
	for option, isSet := range map[postings.HoldOptions]bool{
		postings.KeepOpen: terms.GetKeepOpen(), postings.AllowExcess: terms.GetAllowExcess(), postings.AllowMissing: terms.GetAllowMissing(),
	} {
		if isSet {
			options |= option
		}
	}
	newWrite := func(kind postings.Kind, detail []byte) ledger.Write {
		return ledgertest.NewWrite(kind, request.Account, name, request.Amount, detail)
	}
	switch request.Operation {
	case wire.Operation_OPEN:
		return ledgertest.NewOpening(request.Account, request.Amount)
	case wire.Operation_DEPOSIT:
		return newWrite(postings.KindDeposit, nil)
	case wire.Operation_WITHDRAW:
		return newWrite(postings.KindWithdrawal, nil)
	case wire.Operation_HOLD:
		return newWrite(postings.KindHold, postings.AppendHoldDetail(nil, timeout, request.Payees))
	case wire.Operation_ADJUST_HOLD:
		return newWrite(postings.KindAdjustment, postings.AppendAdjustmentDetail(nil, relatedName, timeout))
	case wire.Operation_CAPTURE:
		return newWrite(postings.KindCapture, postings.AppendCaptureDetail(nil, relatedName, options, request.Payees))
	case wire.Operation_VOID:
		return newWrite(postings.KindVoid, postings.AppendVoidDetail(nil, relatedName, options))
	default:
		return newWrite(postings.KindDebit, postings.AppendPayeeList(nil, request.Payees))
	}
}

func renderAnswer(reason pb.Reason, timestamp, holdDeadline uint64) *pb.WriteResponse {
	return server.RenderReplay(&wire.Response{
		ReplayOutcome: pb.ReplayOutcome_unanswered, Reason: reason, Timestamp: timestamp, HoldDeadline: holdDeadline,
	}).Answer
}

// executeOperation returns the answer to operation, without a line in the record.
func (f *ledgerFixture) executeOperation(operation *pb.Operation) *pb.WriteResponse {
	f.T.Helper()
	request := new(wire.Request)
	require.NoError(f.T, server.NewConverter(testCluster, 0).ConvertOperation(operation, request))
	result := f.ApplyWrites(ledgertest.US, buildLedgerWrite(request))[0]
	require.Equal(f.T, ledger.Decided, result.Outcome, "outcome of %v", operation)
	return renderAnswer(result.Refusal, result.Timestamp, result.HoldDeadline)
}

func (f *ledgerFixture) addLine(operation *pb.Operation, answer *pb.WriteResponse) {
	line, err := protojson.Marshal(&pb.AnsweredWrite{Request: operation, Answer: answer})
	require.NoError(f.T, err)
	f.record = append(f.record, string(line))
}

// recordOperations executes operations, and logs them as docs/backup.md prescribes.
func (f *ledgerFixture) recordOperations(operations ...*pb.Operation) (answer *pb.WriteResponse) {
	f.T.Helper()
	for _, operation := range operations {
		f.addLine(operation, nil)
		answer = f.executeOperation(operation)
		f.addLine(operation, answer)
	}
	return answer
}

func (f *ledgerFixture) advanceTime(duration time.Duration) {
	f.Now += cut.Timestamp(duration)
	f.ExpireHolds(ledgertest.US, 10)
}

func (f *ledgerFixture) replayWrite(message *pb.AnsweredWrite) *pb.ReplayResult {
	request := new(wire.Request)
	require.NoError(f.T, server.NewConverter(testCluster, 0).ConvertReplay(message, request))
	write, replay, adjusted := buildLedgerWrite(request), request.Replay, request.Replay.AdjustedHold
	if replay.ListsPeriodDigests {
		return &pb.ReplayResult{Outcome: pb.ReplayOutcome_unanswered, PeriodDigests: f.GetReplica(ledgertest.US, request.Account).Restores.ListPeriodDigests()}
	}
	if replay.ClosedAccountQuery != nil {
		return &pb.ReplayResult{Outcome: pb.ReplayOutcome_unanswered, ClosedAccountPage: new(pb.ClosedAccountPage)}
	}
	if replay.ReplayedRegions != nil {
		advances := f.GetReplica(ledgertest.US, request.Account).ListUnpaidAdvances(0, replay.ReplayedRegions.AccountIds)
		return &pb.ReplayResult{Outcome: pb.ReplayOutcome_unanswered, UnpaidAdvances: advances}
	}
	if replay.IsUnanswered {
		accountKey := f.GetReplica(ledgertest.US, request.Account).FindDigestAccountKey(write.AccountID)
		var record postings.Record
		found, err := f.GetReplica(ledgertest.US, request.Account).Index.FindNamedPayment(write.AccountID, ledgertest.US, &write.PaymentName, &record)
		if require.NoError(f.T, err); !found || record.IsTombstone() {
			checksum := f.GetReplica(ledgertest.US, request.Account).ComputePaymentChecksum(&write.Posting)
			return &pb.ReplayResult{Outcome: pb.ReplayOutcome_unanswered, PaymentChecksum: checksum, AccountKey: accountKey}
		}
		answer, index := renderAnswer(record.Refusal, record.Timestamp, record.GetAgreedDeadline()), &f.GetReplica(ledgertest.US, request.Account).Index
		var hold lookup.Hold
		found, err = index.FindHold(write.AccountID, ledgertest.US, write.GetRelatedName(), &hold)
		require.NoError(f.T, err)
		return &pb.ReplayResult{Outcome: pb.ReplayOutcome_unanswered, Answer: answer, IsHoldReleased: new(found && index.IsReleased(&hold)), AccountKey: accountKey}
	}
	write.Answer = &ledger.Answer{
		Refusal: replay.Reason, Timestamp: replay.Timestamp, HoldDeadline: replay.HoldDeadline, ReturningAmount: replay.ReturningAmount,
		ReconcilesHold: replay.HoldRemaining != nil, HoldRemaining: replay.GetHoldRemaining(), Settlement: ledger.NewSettlement(replay.HoldSettlement, adjusted, getName),
		HoldAmount: cmp.Or(adjusted.GetAmount(), request.Amount), HoldStart: cmp.Or(adjusted.GetTimestamp(), replay.Timestamp),
		HoldTimeout: uint64(cmp.Or(int64(adjusted.GetTimeout().AsDuration()), request.Terms.GetHoldTimeout())),
	}
	if !replay.IsSummarized && slices.ContainsFunc(f.lostPeriods[:max(0, len(f.lostPeriods)-1)], func(period config.LostPeriod) bool {
		return period.After < replay.Timestamp && replay.Timestamp <= period.Until
	}) {
		write.Answer.Bound = ledger.BoundLower
	}
	if write.Answer.Settlement != nil && write.Answer.Settlement.UnlistedCount > 0 {
		if result := f.ApplyWrites(ledgertest.US, write)[0]; result.Outcome == ledger.NotReplayed {
			return &pb.ReplayResult{Outcome: result.Replay, SurvivingTimestamp: &result.Timestamp}
		}
	}
	return &pb.ReplayResult{Outcome: f.ReplayWrite(write)}
}

// replayRecord runs the command on the record, and returns the outcome and the ID of each listed write.
func (f *ledgerFixture) replayRecord() (problems []string) {
	cluster := testCluster.Clone()
	cluster.ShardCount, cluster.Regions[ledgertest.US].Restore.LostPeriods = ledgertest.ShardCount, f.lostPeriods
	cluster.Regions[ledgertest.US].Restore.Count, cluster.Regions[ledgertest.US].Restore.State = 1, config.RestoreClosed
	writes, err := Parse(cluster, "record", strings.NewReader(strings.Join(f.record, "\n")))
	require.NoError(f.T, err)
	report, err := Run(f.T.Context(), cluster, []int{ledgertest.US}, writes,
		func(_ context.Context, _ int, batch []*pb.AnsweredWrite) (results []*pb.ReplayResult, _ error) {
			for _, message := range batch {
				results = append(results, f.replayWrite(message))
			}
			return results, nil
		})
	require.NoError(f.T, err)
	for _, problem := range report.Problems {
		problems = append(problems, problem.Outcome+" "+cmp.Or(problem.ID, problem.Account))
	}
	return problems
}

func (f *ledgerFixture) findHold(region int) (hold lookup.Hold) {
	f.T.Helper()
	found, err := f.GetReplica(region, ledgertest.Payer).Index.FindHold([]byte(ledgertest.Payer), ledgertest.US, []byte("hold"), &hold)
	require.NoError(f.T, err)
	require.True(f.T, found, "region %d lacks the hold", region)
	return hold
}

// describeHold returns what both regions show of the hold and its accounts. The deadline is in whole seconds.
func (f *ledgerFixture) describeHold() (states []string) {
	f.T.Helper()
	states = f.DescribeAccounts(ledgertest.Payer, ledgertest.FarPayee, ledgertest.NearPayee)
	for region := range ledgertest.RegionCount {
		hold := f.findHold(region)
		last := hold.Last.GetProgress()
		states = append(states, fmt.Sprintf("%v (unknown: %t): amount %d, captured %d, excess %d, released %d, remaining %d, deadline %v",
			hold.GetState(), f.GetReplica(region, ledgertest.Payer).Index.IsHoldStateUnknown(&hold), hold.GetAmount(), hold.GetCaptured(),
			last.Totals.Excess, last.Released+last.Totals.EarlierReleased, last.Remaining, time.Duration(last.Hold.Deadline).Truncate(time.Second)))
	}
	return append(states, fmt.Sprint(f.GetReplica(ledgertest.US, ledgertest.Payer).Holds.CountOpenHolds(), " open holds"))
}

func getName(id string) string {
	_, name := ids.Split(id)
	return name
}
