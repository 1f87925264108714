package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

func startBooksFixture(t *testing.T, modifiers ...func(*scenario)) apiFixture {
	t.Parallel()
	f := startAPIFixture(t, "us", "eu", modifiers...)
	f.confirmWrites(regionUS, `create_account {id: "us.a" currency: "USD" opening_balance: 1000}`,
		`create_account {id: "us.b" currency: "USD"}`, `create_account {id: "us.c" currency: "USD"}`)
	return f
}

func (f apiFixture) lookUpPayment(region int, accountID, paymentID string) *pb.Payment {
	request := &pb.GetPaymentRequest{AccountId: accountID, PaymentId: paymentID}
	return executeRead(f, region, request, (*server.Converter).ConvertGetPayment, (*server.Converter).RenderPayment)
}

// depositMany makes count deposits of 1 to us.a, in batches.
func (f apiFixture) depositMany(count int) {
	const batchSize = 500
	for range count / batchSize {
		operations := make([]*pb.Operation, batchSize)
		for index := range operations {
			operations[index] = &pb.Operation{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: "us.a", Id: f.mintOrderedID(regionUS), Amount: 1}}}
		}
		f.confirmOperations(regionUS, operations...)
		f.runFor(50 * time.Millisecond)
	}
}

func TestRefusalsKeepTheAmountThatTheyExceeded(t *testing.T) {
	f := startBooksFixture(t)
	f.confirmWrites(regionUS, `transfer {account_id: "us.a" id: "us.t" to: "us.b" amount: 100}`,
		`refund {account_id: "us.b" id: "us.r" payer: "us.a" payment_id: "us.t" amount: 30}`,
		`create_hold {account_id: "us.a" id: "us.h" to: "us.b" amount: 50}`)
	f.runFor(time.Second)
	account := executeRead(f, regionEU, &pb.GetAccountRequest{Id: "us.a"}, (*server.Converter).ConvertGetAccount, (*server.Converter).RenderAccount)
	for _, test := range []struct{ accountID, paymentID, write, expected string }{
		{"us.a", "eu.1", `withdraw {account_id: "us.a" id: "eu.1" amount: 880 local_only: true}`, "rights_unavailable " + account.GetRights()["eu"]},
		{"us.a", "us.2", `withdraw {account_id: "us.a" id: "us.2" amount: 881}`, "insufficient_funds 880"},
		{"us.c", "us.3", `withdraw {account_id: "us.c" id: "us.3" amount: 1}`, "insufficient_funds 0"},
		{"us.a", "us.4", `capture_hold {account_id: "us.a" hold_id: "us.h" id: "us.4" amount: 51}`, "amount_exceeds_hold 50"},
		{"us.a", "us.5", `capture_hold {account_id: "us.a" hold_id: "us.h" id: "us.5" amount: 931 allow_excess: true}`, "insufficient_funds 930"},
		{"us.b", "us.6", `refund {account_id: "us.b" id: "us.6" payer: "us.a" payment_id: "us.t" amount: 71}`, "amount_exceeds_payment 70"},
	} {
		operation := new(pb.Operation)
		require.NoError(t, prototext.Unmarshal([]byte(test.write), operation))
		blockingCluster{f.simulation}.Execute(regionUS, []*pb.Operation{operation})
		for region := range f.regions {
			payment := f.lookUpPayment(region, test.accountID, test.paymentID)
			require.NotNil(t, payment.AmountLimit, test.write)
			require.Equal(t, test.expected, fmt.Sprint(payment.GetReason(), " ", payment.GetAmountLimit()), test.write)
		}
	}
}

func TestPagesOfHoldsShowOneStateAndEndAtTheOldestOpenHold(t *testing.T) {
	f := startBooksFixture(t)
	f.depositMany(9000) // More than one page examines.
	f.confirmWrites(regionUS, `create_hold {account_id: "us.a" id: "us.h1" to: "us.b" amount: 10}`,
		`capture_hold {account_id: "us.a" hold_id: "us.h1" id: "us.c1" amount: 1 keep_open: true}`,
		`create_hold {account_id: "us.a" id: "eu.h2" to: "us.b" amount: 20}`,
		`create_hold {account_id: "us.a" id: "us.h3" to: "us.b" amount: 30}`, `void_hold {account_id: "us.a" hold_id: "us.h3" id: "us.v3"}`,
		`create_hold {account_id: "us.a" id: "us.h4" to: "us.b" amount: 40}`)
	request := &pb.ListHoldsRequest{AccountId: "us.a", PageSize: 1}
	readPage := func() (holds []string) {
		page := executeRead(f, regionUS, request, (*server.Converter).ConvertListHolds, (*server.Converter).RenderHolds)
		request.PageToken, request.PageSize = page.GetNextPageToken(), 0
		for _, hold := range page.GetHolds() {
			holds = append(holds, fmt.Sprint(hold.GetId(), " ", hold.GetRemaining()))
		}
		return holds
	}
	require.Equal(t, []string{"us.h4 40"}, readPage())
	f.confirmWrites(regionUS, `capture_hold {account_id: "us.a" hold_id: "us.h1" id: "us.c2" amount: 2 keep_open: true}`,
		`void_hold {account_id: "us.a" hold_id: "us.h1" id: "us.v1"}`, `adjust_hold {account_id: "us.a" hold_id: "eu.h2" id: "eu.a" amount: 25}`)
	require.Equal(t, []string{"eu.h2 20", "us.h1 9"}, readPage())
	require.Empty(t, request.GetPageToken())
	require.Equal(t, []string{"us.h4 40", "eu.h2 25"}, readPage())
	require.Empty(t, request.GetPageToken())
}

func TestRefundsOfASplitPaymentAreListedByPayee(t *testing.T) {
	f := startBooksFixture(t)
	f.confirmWrites(regionUS, `transfer {account_id: "us.a" id: "eu.t" payees {to: "us.b" amount: 10} payees {to: "us.c" amount: 10}}`,
		`transfer {account_id: "us.c" id: "eu.t" to: "us.b" amount: 5}`,
		`refund {account_id: "us.c" id: "eu.r1" payer: "us.a" payment_id: "eu.t" amount: 1}`,
		`refund {account_id: "us.b" id: "eu.r2" payer: "us.a" payment_id: "eu.t" amount: 2}`,
		`refund {account_id: "us.b" id: "eu.other-payer" payer: "us.c" payment_id: "eu.t" amount: 2}`,
		`refund {account_id: "us.b" id: "eu.r3" payer: "us.a" payment_id: "eu.t" amount: 3}`)
	for pageSize, expected := range map[int32]string{1: "[[eu.r2] [eu.r3] [eu.r1]]", 2: "[[eu.r2 eu.r3] [eu.r1]]", 3: "[[eu.r2 eu.r3 eu.r1]]"} {
		request := &pb.ListRefundsRequest{AccountId: "us.a", PaymentId: "eu.t", PageSize: pageSize}
		var pages [][]string
		for len(pages) == 0 || request.GetPageToken() != "" {
			page := executeRead(f, regionUS, request, (*server.Converter).ConvertListRefunds, (*server.Converter).RenderRefunds)
			var refundIDs []string
			for _, refund := range page.GetRefunds() {
				refundIDs = append(refundIDs, refund.GetId())
			}
			pages, request.PageToken = append(pages, refundIDs), page.GetNextPageToken()
		}
		require.Equal(t, expected, fmt.Sprint(pages))
	}
}

func TestFeedFromATimeSkipsTheEarlierHistory(t *testing.T) {
	f := startBooksFixture(t)
	f.depositMany(20000) // More than one page examines.
	f.confirmWrites(regionUS, `deposit {account_id: "us.b" id: "us.before" amount: 1}`, `deposit {account_id: "us.b" id: "us.first" amount: 1}`)
	f.runFor(time.Second)
	request := &pb.ListChangesRequest{StartTime: f.lookUpPayment(regionUS, "us.b", "us.first").GetTime()}
	for region := range f.regions {
		page := executeRead(f, region, request, (*server.Converter).ConvertListChanges, (*server.Converter).RenderChanges)
		require.Len(t, page.GetChanges(), 1)
		require.Equal(t, "us.first", page.GetChanges()[0].GetId())
		require.False(t, page.GetHasMore())
	}
}

func TestRetriesContinueAnAuditAtACutOff(t *testing.T) {
	// At this share, the scan of the later deposits takes longer than an attempt.
	f := startBooksFixture(t, func(s *scenario) { s.tuning.BackgroundShare = 0.03 })
	f.runFor(time.Second)
	query := &pb.GetAuditRequest{Time: timestamppb.New(epoch.Add(f.now))}
	f.runFor(convergenceLimit)
	expected := executeRead(f, regionEU, query, (*server.Converter).ConvertGetAudit, (*server.Converter).RenderAudit)
	require.True(t, expected.GetFinal())
	require.Equal(t, "1000", expected.GetTotals()[0].GetBalanceSum())
	f.confirmWrites(regionUS, `create_account {id: "us.late" currency: "EUR" opening_balance: 5}`)
	f.depositMany(60000)
	f.runFor(time.Second)

	converter, timeoutCount := f.regions[regionUS].converter, 0
	for ; timeoutCount < 100; timeoutCount++ {
		// An idle node would give the audit a larger share.
		f.confirmWrites(regionUS, fmt.Sprintf(`deposit {account_id: "us.b" id: "us.attempt-%d" amount: 1}`, timeoutCount))
		f.runFor(150 * time.Millisecond) // A cut covers the deposit by then.
		request, response := new(wire.Request), (*wire.Response)(nil)
		require.NoError(t, converter.ConvertGetAudit(query, request))
		f.sendRequest(f.drawServer(regionUS), request, 75*time.Millisecond, func(_ checker.Attempt, answer *wire.Response) { response = answer })
		if f.client.waitForCalls(); response.GetCode() == wire.Code_OK {
			require.True(t, proto.Equal(expected, converter.RenderAudit(request, response)), "%v", response)
			require.Greater(t, timeoutCount, 1)
			return
		}
	}
	require.Fail(t, "no attempt was answered")
}
