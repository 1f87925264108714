package replay

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/wire"
)

var testCluster = configtest.NewCluster(1, 3, 3, "us", "eu", "sa")

func formatLine(kind, id string, amount int, answer string) string {
	return fmt.Sprintf(`{"request":{%q:{"account_id":"us.a","id":%q,"amount":"%d"}},"answer":%s}`, kind, id, amount, answer)
}

func formatConfirmation(timestamp int) string {
	return fmt.Sprintf(`{"status":"confirmed","reason":"","timestamp":"%d"}`, timestamp)
}

func parseLines(t *testing.T, lines ...string) []*Write {
	writes, err := Parse(testCluster, "record", strings.NewReader(strings.Join(lines, "\n")))
	require.NoError(t, err)
	return writes
}

func TestParseAcceptsWhatClientsLog(t *testing.T) {
	answer, err := server.MarshalJSON(&pb.WriteResponse{Id: "us.d1", Status: pb.Status_confirmed, Timestamp: 1<<60 + 1})
	require.NoError(t, err)
	writes := parseLines(t,
		byteOrderMark+formatLine("deposit", "us.d1", 1, strings.TrimSpace(string(answer)))+"\r", "\r", "  ",
		byteOrderMark+formatLine("deposit", "eu.d2", 1, fmt.Sprintf(`{"status":"confirmed","consistencyToken":%q}`, token.Vector{7, 8}.String())),
		formatLine("withdraw", "us.w1", 1, `{"status":"refused","reason":"insufficient_funds","timestamp":9}`),
		formatLine("deposit", "us.rejected", -1, `{"code":3,"message":"invalid amount"}`),
		formatLine("deposit", "us.d3", 1, `{"code":14,"message":"unavailable"}`),
		`{"request":{"create_account":{"id":"sa.b","currency":"USD"}}}`)
	var summaries []string
	for _, write := range dropRejectedAttempts(writes) {
		summaries = append(summaries, fmt.Sprintf("%d %s %d %d %t", write.Line, write.ID, write.region, write.timestamp, write.message.Answer != nil))
	}
	require.Equal(t, []string{
		"1 us.d1 0 1152921504606846977 true", "4 eu.d2 1 8 true", "5 us.w1 0 9 true", "7 us.d3 0 0 false", "8 sa.b 2 0 false",
	}, summaries)
}

var badLines = map[string]string{
	`{"request":{"deposit":{"account_id":"us.a"`:    "expected {",
	`{"request":{"deposit":{}},"anwser":null}`:      "anwser",
	formatLine("deposit", "us.d", 1, "null") + "{}": "unexpected data",
	`{"answer":null}`: "request is missing",
	`{"request":{"get_account":{"id":"us.a"}}}`:                            "expected a write",
	formatLine("deposit", "us.d", 0, formatConfirmation(1)):                "amount",
	"{\"request\":\"\xff\"}":                                               "UTF-8",
	formatLine("payout", "us.d", 1, formatConfirmation(1)):                 "payout",
	formatLine("deposit", "xx.d", 1, formatConfirmation(1)):                "xx.d",
	formatLine("deposit", "us.d", 1, `"ok"`):                               "answer",
	formatLine("deposit", "us.d", 1, `{}`):                                 "answer.status",
	formatLine("deposit", "us.d", 1, `{"status":"confirmed"}`):             "answer.timestamp",
	formatLine("deposit", "us.d", 1, `{"id":"us.e","status":"confirmed"}`): "answer.id",
	formatLine("deposit", "us.d", 1, `{"status":"refused","reason":"x"}`):  "answer.reason",
}

func TestParseNamesEachBadLine(t *testing.T) {
	valid := formatLine("deposit", "us.d", 1, formatConfirmation(1))
	for line, expected := range badLines {
		writes, err := Parse(testCluster, "record", strings.NewReader(strings.Join([]string{valid, "", line, line}, "\n")))
		require.Nil(t, writes)
		for _, part := range []string{"record:3: ", "record:4: ", expected} {
			require.ErrorContains(t, err, part, line)
		}
	}
	_, err := Parse(testCluster, "record", strings.NewReader(valid+"\n"+strings.Repeat("x", maxLineSize+1)))
	require.ErrorContains(t, err, "record:2: the line exceeds")
}

func FuzzParse(f *testing.F) {
	f.Add(formatLine("deposit", "us.d", 1, formatConfirmation(1)) + "\r\n" + formatLine("withdraw", "eu.w", 1, `{"code":14}`))
	for line := range badLines {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, content string) {
		writes, err := Parse(testCluster, "record", strings.NewReader(content))
		if err != nil {
			require.Regexp(t, `^record:\d+: `, err.Error())
		}
		for _, write := range writes {
			if write.message == nil {
				require.NotEmpty(t, write.attempt.defect)
				continue
			}
			require.True(t, strings.HasPrefix(write.ID, testCluster.Regions[write.region].Name+"."))
			require.True(t, write.message.Answer.GetStatus() != pb.Status_confirmed || write.timestamp > 0)
		}
	})
}

// fakeLedger has one account.
type fakeLedger struct {
	balance    int64
	appliedIDs []string
	batchSizes []int
}

func (l *fakeLedger) send(_ context.Context, _ int, writes []*pb.AnsweredWrite) (results []*pb.ReplayResult, _ error) {
	l.batchSizes = append(l.batchSizes, len(writes))
	for _, write := range writes {
		if write.GetListsPeriodDigests() {
			results = append(results, &pb.ReplayResult{Outcome: pb.ReplayOutcome_unanswered})
			continue
		}
		deposit, withdrawal := write.GetRequest().GetDeposit(), write.GetRequest().GetWithdraw()
		result := &pb.ReplayResult{Outcome: pb.ReplayOutcome_unfunded}
		if balance := l.balance + deposit.GetAmount() - withdrawal.GetAmount(); balance >= 0 {
			l.balance, l.appliedIDs, result.Outcome = balance, append(l.appliedIDs, deposit.GetId()+withdrawal.GetId()), pb.ReplayOutcome_applied
		}
		results = append(results, result)
	}
	return results, nil
}

func TestRunOrdersByTimestampAndRetriesWhileItProgresses(t *testing.T) {
	var ledger fakeLedger
	report, err := Run(t.Context(), testCluster, []int{0, 1}, parseLines(t,
		formatLine("withdraw", "us.unfunded", 99, formatConfirmation(5)),
		formatLine("withdraw", "us.w1", 5, "null"),
		formatLine("withdraw", "us.w2", 7, formatConfirmation(4)),
		formatLine("withdraw", "us.w1", 5, formatConfirmation(2)),
		formatLine("deposit", "us.d1", 5, formatConfirmation(1)),
		formatLine("deposit", "eu.d2", 7, formatConfirmation(3)),
		formatLine("deposit", "sa.d3", 1, formatConfirmation(1)),
		formatLine("deposit", "us.unanswered", 1, "null"),
		formatLine("deposit", "us.unanswered", 1, `{"code":4}`),
	), ledger.send)
	require.NoError(t, err)
	require.Equal(t, []string{"us.d1", "us.w1", "eu.d2", "us.w2"}, ledger.appliedIDs)
	require.Equal(t, map[string]int{"applied": 4, "unfunded": 1, Unanswered: 1, OtherRegion: 1}, report.Counts)
	require.Len(t, report.Problems, 2)
	require.Equal(t, []string{"us.unfunded", "us.unanswered"}, []string{report.Problems[0].ID, report.Problems[1].ID})
}

func TestRunDropsOnlyAttemptsThatWereNotExecuted(t *testing.T) {
	const invalid, unauthenticated = `{"code":3}`, `{"code":16}`
	var ledger fakeLedger
	report, err := Run(t.Context(), testCluster, []int{0}, parseLines(t,
		formatLine("deposit", "us.confirmed", 5, formatConfirmation(1)),
		formatLine("deposit", "us.invalid", 0, "null"), formatLine("deposit", "us.invalid", 0, "null"), formatLine("deposit", "us.invalid", 0, invalid),
		`{"request": {"deposit": {"amount": "1", "id": "us.rejected", "account_id": "us.a"}}}`, formatLine("deposit", "us.rejected", 1, unauthenticated),
		formatLine("deposit", "us.crashed", 1, "null"), formatLine("deposit", "us.crashed", 1, "null"), formatLine("deposit", "us.crashed", 1, unauthenticated),
		formatLine("deposit", "us.timeout", 1, `{"code":4}`), formatLine("deposit", "us.timeout", 1, unauthenticated),
		`{"request":{"deposit":{"account_id":"us.a","id":"us.malformed","amount":1e3}}}`,
	), ledger.send)
	require.NoError(t, err)
	require.Equal(t, []string{"us.confirmed"}, ledger.appliedIDs)
	var problems []string
	for _, problem := range report.Problems {
		problems = append(problems, fmt.Sprint(problem.Line, " ", problem.Outcome))
	}
	require.Equal(t, []string{"8 unanswered", "10 unanswered", "12 invalid"}, problems)
	require.Contains(t, report.Problems[2].Message, "amount")
}

func TestRunSplitsBatches(t *testing.T) {
	var ledger fakeLedger
	var lines []string
	for index := range server.MaxReplayWrites + 1 {
		lines = append(lines, formatLine("deposit", fmt.Sprint("us.d", index), 1, formatConfirmation(1+index)))
	}
	_, err := Run(t.Context(), testCluster, []int{0}, parseLines(t, lines...), ledger.send)
	require.NoError(t, err)
	require.Equal(t, []int{server.MaxReplayWrites, 1}, ledger.batchSizes)
}

func TestRunLimitsTheDebitsOfOneAccountInABatch(t *testing.T) {
	ledger := fakeLedger{balance: 1000}
	var lines []string
	for index := range 2*maxDebitChain + 1 {
		line := formatLine("withdraw", fmt.Sprint("us.w", index), 1, formatConfirmation(1+index))
		lines = append(lines, line, strings.Replace(line, `"us.a"`, fmt.Sprintf(`"us.other-%d"`, index), 1))
	}
	_, err := Run(t.Context(), testCluster, []int{0}, parseLines(t, lines...), ledger.send)
	require.NoError(t, err)
	require.Equal(t, []int{2 * maxDebitChain, 2 * maxDebitChain, 2}, ledger.batchSizes)
}

func TestRunKeepsBatchesWithinTheRequestLimit(t *testing.T) {
	line := strings.Replace(formatLine("deposit", "us.d", 1, formatConfirmation(1)), `"amount"`,
		`"metadata":{"note":"`+strings.Repeat("x", 1020)+`"},"amount"`, 1)
	var ledger fakeLedger
	_, err := Run(t.Context(), testCluster, []int{0}, parseLines(t, slices.Repeat([]string{line}, server.MaxReplayWrites)...),
		func(ctx context.Context, region int, writes []*pb.AnsweredWrite) ([]*pb.ReplayResult, error) {
			require.LessOrEqual(t, proto.Size(&pb.ReplayWritesRequest{Writes: writes}), 1<<20)
			return ledger.send(ctx, region, writes)
		})
	require.NoError(t, err)
	require.Len(t, ledger.appliedIDs, server.MaxReplayWrites)
}

func TestRunExpiresDueHoldsBeforeItPassesAnUnfundedWrite(t *testing.T) {
	formatHold := func(account, id, timeout string) string {
		return fmt.Sprintf(`{"request":{"create_hold":{"account_id":%q,"id":%q,"to":"us.z","amount":1,"timeout":%q}},"answer":%s}`,
			account, id, timeout, formatConfirmation(1))
	}
	var effects []string
	send := func(_ context.Context, _ int, writes []*pb.AnsweredWrite) (results []*pb.ReplayResult, _ error) {
		for _, write := range writes {
			require.NoError(t, server.NewConverter(testCluster, 0).ConvertReplay(write, new(wire.Request)))
			result := &pb.ReplayResult{Outcome: pb.ReplayOutcome_applied}
			switch withdrawal := write.Request.GetWithdraw(); {
			case write.Answer.Reason == pb.Reason_hold_expired:
				effects, result.Outcome = append(effects, write.Request.GetVoidHold().GetHoldId()), pb.ReplayOutcome_recorded
			case withdrawal.GetAmount() > 9, withdrawal.GetAmount() > 1 && !slices.Contains(effects, "us.due"):
				result.Outcome = pb.ReplayOutcome_unfunded
			case slices.Contains(effects, withdrawal.GetId()):
				result.Outcome = pb.ReplayOutcome_skipped
			case withdrawal != nil:
				effects = append(effects, withdrawal.Id)
			}
			results = append(results, result)
		}
		return results, nil
	}
	report, err := Run(t.Context(), testCluster, []int{0}, parseLines(t,
		formatHold("us.a", "us.due", "1s"), formatHold("us.a", "us.not-due", "3s"), formatHold("us.b", "us.other-account", "1s"),
		formatHold("us.a", "us.voided", "1s"),
		`{"request":{"void_hold":{"account_id":"us.a","hold_id":"us.voided","id":"us.v"}},"answer":`+formatConfirmation(2)+`}`,
		formatLine("withdraw", "us.funded", 1, formatConfirmation(2e9)), formatLine("withdraw", "us.funded", 1, formatConfirmation(2e9)),
		formatLine("withdraw", "us.blocked", 2, formatConfirmation(2e9+1)),
		formatLine("withdraw", "us.later", 1, formatConfirmation(2e9+2)), formatLine("withdraw", "us.unfunded", 99, formatConfirmation(2e9+3)),
	), send)
	require.NoError(t, err)
	require.Equal(t, []string{"us.funded", "us.due", "us.blocked", "us.later"}, effects)
	require.Equal(t, map[string]int{"applied": 8, "skipped": 1, "unfunded": 1}, report.Counts)
}

func TestRunReconcilesEachConfirmedHold(t *testing.T) {
	const agreedAnswer = `{"status":"confirmed","timestamp":"1","hold_deadline":"1000000001"}`
	formatHold := func(id, answer string) string {
		return fmt.Sprintf(`{"request":{"create_hold":{"account_id":"us.a","id":%q,"to":"us.z","amount":9,"timeout":"1s"}},"answer":%s}`, id, answer)
	}
	formatCapture := func(holdID string, keepOpen bool, answer string) string {
		return fmt.Sprintf(`{"request":{"capture_hold":{"account_id":"us.a","hold_id":%q,"id":"%[1]s-c","amount":2,"keep_open":%t}},"answer":%s}`,
			holdID, keepOpen, answer)
	}
	remainingAmounts := map[string]int64{}
	_, err := Run(t.Context(), testCluster, []int{0}, parseLines(t,
		formatHold("us.open", agreedAnswer), formatHold("us.open", agreedAnswer),
		formatCapture("us.open", true, formatConfirmation(2)), formatCapture("us.open", true, formatConfirmation(2)),
		formatHold("us.final", agreedAnswer), formatCapture("us.final", false, formatConfirmation(2)),
		formatHold("us.unanswered", agreedAnswer), formatCapture("us.unanswered", true, "null"),
		formatHold("us.expired", agreedAnswer), formatCapture("us.expired", true, `{"status":"refused","reason":"hold_expired","timestamp":2e9}`),
		formatHold("us.lagging-due", formatConfirmation(1)), formatHold("us.lagging", formatConfirmation(2e9)),
	), func(_ context.Context, _ int, writes []*pb.AnsweredWrite) ([]*pb.ReplayResult, error) {
		for _, write := range writes {
			if holdID := write.Request.GetCreateHold().GetId(); write.HoldRemaining != nil {
				require.NotContains(t, remainingAmounts, holdID)
				remainingAmounts[holdID] = *write.HoldRemaining
			}
		}
		return slices.Repeat([]*pb.ReplayResult{{Outcome: pb.ReplayOutcome_recorded}}, len(writes)), nil
	})
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"us.open": 7, "us.final": 0, "us.unanswered": 9, "us.expired": 0, "us.lagging-due": 0, "us.lagging": 9}, remainingAmounts)
}

func TestSplitByRegionKeepsIndependentWritesTogether(t *testing.T) {
	onOtherAccount := func(line string) string { return strings.Replace(line, `"us.a"`, `"us.b"`, 1) }
	var queueIDs []string
	for _, queue := range splitByRegion(parseLines(t,
		formatLine("deposit", "us.1", 1, "null"), formatLine("deposit", "eu.2", 1, "null"), onOtherAccount(formatLine("withdraw", "us.3", 1, "null")),
		formatLine("withdraw", "us.4", 1, "null"), formatLine("withdraw", "us.5", 1, "null"), formatLine("withdraw", "eu.6", 1, "null"),
	)) {
		var writeIDs []string
		for _, write := range queue {
			writeIDs = append(writeIDs, write.ID)
		}
		queueIDs = append(queueIDs, strings.Join(writeIDs, " "))
	}
	require.Equal(t, []string{"us.1 us.3", "eu.2", "us.4 us.5", "eu.6"}, queueIDs)
}

// The API's encoding also emits the fields that are not set.
func TestJSONFormOfAnAnsweredWriteIsALine(t *testing.T) {
	line, err := server.MarshalJSON(&pb.AnsweredWrite{Request: newDeposit("us.a", "d", 1), Answer: &pb.WriteResponse{Status: pb.Status_confirmed, Timestamp: 1}})
	require.NoError(t, err)
	require.Len(t, parseLines(t, string(line)), 1)
}
