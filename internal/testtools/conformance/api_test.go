//go:build conformance

package conformance

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

// apiTest is one language's view of a healthy cluster. Its clients have the admin token.
type apiTest struct {
	*testCluster
	language string
	us, eu   remoteClient
}

func TestHealthyCluster(t *testing.T) {
	cluster, drivers := startCluster(t), startDrivers(t)
	runForEachLanguage(t, "api", func(t *testing.T, language string) {
		path := devcluster.GetEndpointsPath(cluster.directory)
		a := &apiTest{testCluster: cluster, language: language}
		a.us, a.eu = drivers[language].openClient(t, Command{Endpoints: path, Region: "us"}), drivers[language].openClient(t, Command{Endpoints: path, Region: "eu"})
		for name, test := range map[string]func(*testing.T){
			"outcomes": a.testOutcomes, "values": a.testValues, "cards": a.testCards, "accounts": a.testAccounts, "pages": a.testPages, "balances": a.testBalances,
			"tokens": a.testTokens, "administration": a.testAdministration, "credentials": a.testCredentials, "tls": a.testTLS, "repeats": a.testRepeats,
			"feed": a.testFeed, "ignored partition": a.testIgnoredPartition, "local outcome": a.testLocalOutcome,
		} {
			t.Run(name, test)
		}
		methods := pb.File_api_escrowdb_v1_ledger_proto.Services().ByName("Ledger").Methods()
		for index := range methods.Len() {
			_, wasCalled := drivers[language].calledMethods.Load(string(methods.Get(index).Name()))
			require.True(t, wasCalled || methods.Get(index).IsStreamingClient(), "the suite has no successful call of %s", methods.Get(index).Name())
		}
	})
}

func (a *apiTest) openAccount(t *testing.T, name string, balance int64) string {
	id := fmt.Sprintf("us.%s-%s", a.language, name)
	a.us.requireConfirmation(t, "CreateAccount", &pb.CreateAccountRequest{Id: id, Currency: "USD", OpeningBalance: balance})
	return id
}

func (a *apiTest) testOutcomes(t *testing.T) {
	account := a.openAccount(t, "outcomes", 100)
	deposit := &pb.DepositRequest{AccountId: account, Amount: 5}
	earliest := ids.PackName([]byte(ids.MintOrdered("", time.Now().Add(-time.Second), func() uint64 { return 0 })[1:]))
	first, second := a.us.requireConfirmation(t, "Deposit", deposit), a.eu.requireConfirmation(t, "Deposit", deposit)
	for region, id := range map[string]string{"us": first.Id, "eu": second.Id} {
		owner, name := ids.Split(id)
		require.Equal(t, region, owner)
		require.InDelta(t, earliest.GetOrder(), ids.GetOrder([]byte(name)), float64(waitTimeout.Milliseconds()), "the time in %s", id)
	}
	deposit.Id = first.Id
	require.Equal(t, first.Timestamp, a.eu.requireConfirmation(t, "Deposit", deposit).Timestamp, "a repeat gets the first outcome")
	deposit.Amount++
	a.us.requireError(t, "conflict", "Deposit", deposit)

	refusal := a.us.requireError(t, "refused", "Withdraw", &pb.WithdrawRequest{AccountId: account, Amount: 1000})
	require.Equal(t, "insufficient_funds", refusal.Reason)
	payment := requireResponse[pb.Payment](t, a.us, "GetPayment", &pb.GetPaymentRequest{AccountId: account, PaymentId: refusal.ID})
	require.Equal(t, pb.Status_refused, payment.Status)
	a.us.requireConfirmation(t, "Withdraw", &pb.WithdrawRequest{AccountId: account, Amount: 10})
	a.us.requireError(t, "invalid", "Deposit", &pb.DepositRequest{AccountId: account, Amount: -1})
	a.us.requireError(t, "invalid", "Deposit", &pb.DepositRequest{AccountId: account, Amount: 1, Reference: strings.Repeat("x", 5<<20)})
	a.us.requireError(t, "invalid", "ListEntries", &pb.ListEntriesRequest{AccountId: account, PageToken: "no token"})
	a.us.requireError(t, "not_found", "GetAccount", &pb.GetAccountRequest{Id: "us.absent"})
	a.us.requireError(t, "not_found", "GetHold", &pb.GetHoldRequest{AccountId: account, HoldId: "us.absent"})

	durable := a.us.requireConfirmation(t, "Deposit", &pb.DepositRequest{AccountId: account, Amount: 1, Durability: pb.Durability_two_regions})
	require.Equal(t, []string{"us", "eu"}, durable.ReplicatedRegions)
	unrecorded := a.us.driver.openClient(t, Command{Endpoints: a.getApplicationEndpointsPath(), Region: "us", Record: "/dev/full"})
	unrecorded.requireError(t, "record", "Deposit", &pb.DepositRequest{AccountId: account, Amount: 1000})
	require.Equal(t, "101", unrecorded.withToken(second.ConsistencyToken).getBalance(t, account))
}

func (a *apiTest) testValues(t *testing.T) {
	const text = "Zürich \"💳\"\n\\ \u2028 \x00"
	account := a.openAccount(t, "values", math.MaxInt64)
	deposit := &pb.DepositRequest{AccountId: account, Amount: math.MaxInt64 - 2, Reference: text, Metadata: map[string]string{text: text, "constructor": ""}}
	response := a.us.requireConfirmation(t, "Deposit", deposit)
	require.Equal(t, "18446744073709551612", a.us.getBalance(t, account))
	payment := requireResponse[pb.Payment](t, a.us, "GetPayment", &pb.GetPaymentRequest{AccountId: account, PaymentId: response.Id})
	require.Equal(t, []any{deposit.Amount, text, deposit.Metadata}, []any{payment.Amount, payment.Reference, payment.Metadata})
	require.EqualValues(t, response.Timestamp, payment.Time.AsTime().UnixNano())
}

// testCards sends the follow-ups to another region than the hold's, whose prefix their IDs must have.
func (a *apiTest) testCards(t *testing.T) {
	payer, payee := a.openAccount(t, "guest", 1000), a.openAccount(t, "hotel", 0)
	hold := a.us.requireConfirmation(t, "CreateHold", &pb.CreateHoldRequest{AccountId: payer, To: payee, Amount: 100, Timeout: durationpb.New(time.Hour)})
	a.eu.requireConfirmation(t, "AdjustHold", &pb.AdjustHoldRequest{AccountId: payer, HoldId: hold.Id, Amount: 300})
	capture := a.eu.requireConfirmation(t, "CaptureHold", &pb.CaptureHoldRequest{AccountId: payer, HoldId: hold.Id, Amount: 120, KeepOpen: true})
	require.Len(t, requireResponse[pb.ListHoldsResponse](t, a.us, "ListHolds", &pb.ListHoldsRequest{AccountId: payer}).Holds, 1)
	require.EqualValues(t, 180, requireItems[pb.Hold](t, a.eu, "ListHolds", &pb.ListHoldsRequest{AccountId: payer})[0].Remaining)
	a.eu.requireConfirmation(t, "VoidHold", &pb.VoidHoldRequest{AccountId: payer, HoldId: hold.Id})
	require.Equal(t, pb.HoldState_voided, requireResponse[pb.Hold](t, a.eu, "GetHold", &pb.GetHoldRequest{AccountId: payer, HoldId: hold.Id}).State)
	for range 3 {
		a.eu.requireConfirmation(t, "Refund", &pb.RefundRequest{AccountId: payee, Payer: payer, PaymentId: capture.Id, Amount: 10})
	}
	refunds := &pb.ListRefundsRequest{AccountId: payer, PaymentId: capture.Id, PageSize: 2}
	require.NotEmpty(t, requireResponse[pb.ListRefundsResponse](t, a.eu, "ListRefunds", refunds).NextPageToken)
	require.Len(t, requireItems[pb.Payment](t, a.eu, "ListRefunds", refunds), 3)
	require.Equal(t, "910", a.eu.getBalance(t, payer))
}

// testRepeats sends a scheme's messages to both regions, each time with the local prefix.
func (a *apiTest) testRepeats(t *testing.T) {
	payer, payee := a.openAccount(t, "cardholder", 1000), a.openAccount(t, "merchant", 0)
	hold := &pb.CreateHoldRequest{AccountId: payer, Id: "us.auth", To: payee, Amount: 100, Timeout: durationpb.New(time.Hour), MatchAnyRegion: true}
	first := a.us.requireConfirmation(t, "CreateHold", hold)
	lookup := &pb.GetPaymentRequest{AccountId: payer, PaymentId: "eu.auth", MatchAnyRegion: true}
	require.Equal(t, "us.auth", requireResponse[pb.Payment](t, a.eu, "GetPayment", lookup).Id)
	hold.Id = "eu.auth"
	repeat := a.eu.requireConfirmation(t, "CreateHold", hold)
	require.Equal(t, []any{"us.auth", first.Timestamp}, []any{repeat.Id, repeat.Timestamp})
	capture := &pb.CaptureHoldRequest{AccountId: payer, HoldId: "eu.auth", Id: "eu.bill", Amount: 101, MatchAnyRegion: true}
	refusal := a.eu.requireError(t, "refused", "CaptureHold", capture)
	require.Equal(t, []string{"us.bill", "amount_exceeds_hold"}, []string{refusal.ID, refusal.Reason})
	void := a.eu.requireConfirmation(t, "VoidHold", &pb.VoidHoldRequest{AccountId: payer, HoldId: "eu.auth", MatchAnyRegion: true})
	require.Regexp(t, `^us\.`, void.Id)
	require.Equal(t, pb.HoldState_voided, requireResponse[pb.Hold](t, a.eu, "GetHold", &pb.GetHoldRequest{AccountId: payer, HoldId: "us.auth"}).State)
}

func (a *apiTest) testAccounts(t *testing.T) {
	first, second := a.openAccount(t, "first", 1000), a.openAccount(t, "second", 1000)
	a.us.requireConfirmation(t, "Transfer", &pb.TransferRequest{AccountId: first, To: second, Amount: 1})
	transaction := &pb.CreateTransactionRequest{Legs: []*pb.Leg{{From: first, To: second, Amount: 30}, {From: second, To: first, Amount: 10}}}
	require.Len(t, a.us.requireConfirmation(t, "CreateTransaction", transaction).Transaction.Legs, 2)
	freeze := a.us.requireConfirmation(t, "FreezeAccount", &pb.FreezeRequest{AccountId: first})
	require.Equal(t, "account_frozen", a.us.requireError(t, "refused", "CreateTransaction", transaction).Reason)
	require.Equal(t, []string{freeze.Id}, a.us.requireConfirmation(t, "UnfreezeAccount", &pb.UnfreezeRequest{AccountId: first, FreezeId: &freeze.Id}).LiftedFreezeIds)
	a.us.requireConfirmation(t, "SetRightsRegions", &pb.SetRightsRegionsRequest{AccountId: first, RightsRegions: []string{"eu", "us"}})
	require.Equal(t, "us", requireResponse[pb.PlacementHint](t, a.us, "SetPlacementHint", &pb.PlacementHint{AccountId: first, Amount: 7}).Region)

	accounts := requireResponse[pb.BatchGetAccountsResponse](t, a.us, "BatchGetAccounts", &pb.BatchGetAccountsRequest{Ids: []string{first, second}}).Accounts
	require.Equal(t, []string{"979", "1021"}, []string{accounts[0].Balance, accounts[1].Balance})
	require.Equal(t, []string{"eu", "us"}, accounts[0].RightsRegions)
	require.Len(t, accounts[0].PlacementHints, 1)
	require.Equal(t, "979", requireResponse[pb.Balance](t, a.us, "GetBalance", &pb.GetBalanceRequest{AccountId: first, Time: timestamppb.New(time.Now().Add(time.Minute))}).Balance)

	closure := a.us.requireConfirmation(t, "CloseAccount", &pb.CloseAccountRequest{AccountId: first, Successor: second})
	require.Equal(t, closure.Id, requireResponse[pb.Account](t, a.us, "GetAccount", &pb.GetAccountRequest{Id: first}).GetClosure().GetId())
	require.Equal(t, "account_closed", a.us.requireError(t, "refused", "Withdraw", &pb.WithdrawRequest{AccountId: first, Amount: 1}).Reason)
}

func (a *apiTest) testPages(t *testing.T) {
	const depositCount = 2*client.MaxPageSize + 100
	account := a.openAccount(t, "pages", 1)
	cursor := requireResponse[pb.ListChangesResponse](t, a.us, "ListChanges", &pb.ListChangesRequest{Cursor: client.LatestCursor}).NextCursor
	var deposits errgroup.Group
	for range depositCount {
		deposits.Go(func() error {
			if failure := a.us.sendRequest("call", "Deposit", &pb.DepositRequest{AccountId: account, Amount: 1}).Error; failure != nil {
				return fmt.Errorf("%+v", failure)
			}
			return nil
		})
	}
	require.NoError(t, deposits.Wait())
	require.Len(t, requireResponse[pb.ListEntriesResponse](t, a.us, "ListEntries", &pb.ListEntriesRequest{AccountId: account, PageSize: 7}).Entries, 7)
	require.Len(t, requireItems[pb.Entry](t, a.us, "ListEntries", &pb.ListEntriesRequest{AccountId: account}), depositCount+1)
	statement := &pb.GetStatementRequest{AccountId: account}
	require.Equal(t, fmt.Sprint(depositCount+1), requireResponse[pb.Statement](t, a.us, "GetStatement", statement).ClosingBalance)
	entries := requireItems[pb.Entry](t, a.us, "GetStatement", statement)
	require.Len(t, entries, depositCount+1)
	require.Equal(t, fmt.Sprint(depositCount+1), entries[depositCount].GetBalance())
	var changes []*pb.Payment
	waitUntil(t, "the feed has every deposit", func() bool {
		changes = slices.DeleteFunc(requireItems[pb.Payment](t, a.us, "ListChanges", &pb.ListChangesRequest{Cursor: cursor, PageSize: 500}), func(change *pb.Payment) bool {
			return change.AccountId != account || change.Kind != pb.PaymentKind_deposit
		})
		return len(changes) >= depositCount
	})
	require.Len(t, changes, depositCount)
	var counts []int
	for _, partition := range []string{"0/2", "1/2"} {
		part := requireItems[pb.Payment](t, a.us, "ListChanges", &pb.ListChangesRequest{Partition: partition, PageSize: 500})
		counts = append(counts, len(slices.DeleteFunc(part, func(change *pb.Payment) bool { return change.AccountId != account })))
	}
	require.ElementsMatch(t, []int{0, depositCount + 1}, counts, "the account's changes in each partition")
}

func (a *apiTest) testBalances(t *testing.T) {
	expected, listed := map[string]string{}, map[string]string{}
	for index := range 10 {
		expected[a.openAccount(t, fmt.Sprint("listed-", index), int64(index))] = fmt.Sprint(index)
	}
	first := requireResponse[pb.ListAccountsResponse](t, a.us, "ListAccounts", &pb.ListAccountsRequest{PageSize: 2})
	for _, partition := range []string{"0/2", "1/2"} {
		for _, account := range requireItems[pb.AccountBalance](t, a.us, "ListAccounts", &pb.ListAccountsRequest{Time: first.Time, Partition: partition, PageSize: 2}) {
			if expected[account.Id] != "" {
				listed[account.Id] += account.Balance
			}
		}
	}
	require.Equal(t, expected, listed)
}

func (a *apiTest) testTokens(t *testing.T) {
	account := a.openAccount(t, "tokens", 0)
	deposit, read := &pb.DepositRequest{AccountId: account, Amount: 1}, &pb.GetAccountRequest{Id: account, Consistency: pb.Consistency_session}
	a.us.requireConfirmation(t, "Deposit", deposit)
	a.eu.getState(t, a.us.getState(t, "").Token)
	require.Equal(t, "1", a.eu.getBalance(t, account), "a read with the merged token")
	written := a.us.requireConfirmation(t, "Deposit", deposit).ConsistencyToken
	session := requireResponse[pb.Account](t, a.eu.withToken(written), "GetAccount", read)
	require.Equal(t, "2", session.Balance, "a session read with the call's token")
	requireCoverage(t, session.GetConsistencyToken(), written)
	requireCoverage(t, a.eu.withToken(written).requireConfirmation(t, "Deposit", deposit).ConsistencyToken, written)
	require.Equal(t, "3", requireResponse[pb.Account](t, a.eu, "GetAccount", read).Balance)

	foreign := "v2.c00000001.r0.t18fae27693b40000"
	a.us.withToken(foreign).requireError(t, "invalid", "GetAccount", read)
	a.us.withToken(foreign).requireError(t, "invalid", "ListEntries", &pb.ListEntriesRequest{AccountId: account})
	a.us.withToken(foreign).requireConfirmation(t, "Deposit", deposit)
	require.NotContains(t, a.us.getState(t, "").Token, "c00000001", "a call's token must not enter the client's")
	a.us.withToken(written[:len(written)-1]).requireError(t, "invalid", "GetAccount", read)

	var tokens []string
	for index := range 300 {
		tokens = append(tokens, fmt.Sprintf("v2.c9f3a01bc.r%d.e%d.n32.s%d.p%d.t%016x", index%3, 1+index%2, index%32, (index%32+1+index/32)%32, 1<<60+index*7919%300))
	}
	merged := a.us.driver.runCommand(Command{Command: "merge_tokens", Tokens: tokens})
	require.Nil(t, merged.Error)
	requireCoverage(t, merged.Token, tokens...)
	require.Contains(t, strings.Split(merged.Token, "~")[0], fmt.Sprintf(".t%016x", 1<<60+299), "the newest element is first")

	// A node would reject each without rejected_token, so one in the client's token would fail all its reads.
	const origin, timestamp = "v2.c9f3a01bc.r0", ".t18fae27693b40000"
	for _, malformed := range []string{
		"v2.c1", "undefined", "null", "AQEAMKLYgkx5-Rhgn4l6", "AQEAMKLYgkx5-Rhgn4l5A", origin + ".e256" + timestamp, "v2.c9f3a01bc.r256" + timestamp,
		origin + ".h9999999999999999" + timestamp, origin + ".n4.s4" + timestamp, origin + ".n4.s0.p4" + timestamp, origin + ".n0.s0" + timestamp,
		origin + ".n65536.s0" + timestamp, origin + timestamp + ".a0000000000000001",
	} {
		require.Equal(t, "invalid", a.us.driver.runCommand(Command{Command: "merge_tokens", Tokens: []string{written, malformed}}).Error.GetKind(), malformed)
		require.Equal(t, "invalid", a.us.driver.runCommand(Command{Command: "state", Client: a.us.template.Client, MergeToken: malformed}).Error.GetKind(), malformed)
	}
	require.NotEmpty(t, a.us.getBalance(t, account), "a read after the rejected merges")
}

// requireCoverage also requires that a request may have the token merged.
func requireCoverage(t *testing.T, merged string, parts ...string) {
	t.Helper()
	whole, err := token.Parse(merged)
	require.NoError(t, err)
	for _, text := range parts {
		part, err := token.Parse(text)
		require.NoError(t, err)
		for _, position := range part.Positions {
			require.True(t, whole.Covers(position), "%s does not cover %s", merged, text)
		}
	}
}

func (a *apiTest) testAdministration(t *testing.T) {
	account := a.openAccount(t, "administration", 1)
	require.Equal(t, "eu", requireResponse[pb.NodeStatus](t, a.eu, "GetStatus", new(pb.GetStatusRequest)).Region)
	waitUntil(t, "there is a route for each shard", func() bool {
		routes := requireResponse[pb.GatewayRoutes](t, a.us, "GetGatewayRoutes", &pb.GetGatewayRoutesRequest{ClientId: math.MaxUint64})
		return len(routes.Gateways) == devcluster.DefaultShardCount
	})
	audit := requireResponse[pb.Audit](t, a.us, "GetAudit", new(pb.GetAuditRequest))
	require.Equal(t, audit.Totals[0].NetInflow, audit.Totals[0].BalanceSum)
	configuration := requireResponse[pb.Configuration](t, a.us, "GetConfiguration", new(pb.GetConfigurationRequest))
	require.Contains(t, configuration.Content, gateways[0])
	requireResponse[pb.ApplyConfigurationResponse](t, a.us, "ApplyConfiguration", configuration)
	requireResponse[pb.ListConfigurationChangesResponse](t, a.us, "ListConfigurationChanges", new(pb.ListConfigurationChangesRequest))
	stream := &pb.ReadStreamRequest{Shard: uint32(ids.GetShard(account, devcluster.DefaultShardCount))}
	require.NotZero(t, requireResponse[pb.ReadStreamResponse](t, a.us, "ReadStream", stream).EndOffset)
	lookup := &pb.AnsweredWrite{Request: &pb.Operation{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: account, Id: "us.absent", Amount: 1}}}}
	require.Len(t, requireResponse[pb.ReplayWritesResponse](t, a.us, "ReplayWrites", &pb.ReplayWritesRequest{Writes: []*pb.AnsweredWrite{lookup}}).Results, 1)
}

func (a *apiTest) testCredentials(t *testing.T) {
	account, d := a.openAccount(t, "credentials", 1), a.us.driver
	deposit := &pb.DepositRequest{AccountId: account, Amount: 1}
	path := a.saveEndpoints(t, func(endpoints *client.Endpoints) { endpoints.Token = "wrong" })
	stranger := d.openClient(t, Command{Endpoints: path, Region: "us", FailoverRegions: []string{"eu"}})
	stranger.requireError(t, "unauthorized", "Deposit", deposit)
	stranger.requireError(t, "unauthorized", "ListEntries", &pb.ListEntriesRequest{AccountId: account})
	stranger.closeClient(t)

	path = a.saveEndpoints(t, func(endpoints *client.Endpoints) { endpoints.Regions["us"] = endpoints.Regions["eu"] })
	misdirected := d.openClient(t, Command{Endpoints: path, Region: "us"})
	misdirected.withTimeout(time.Second).requireError(t, "unavailable", "GetAccount", &pb.GetAccountRequest{Id: account})
	misdirected.closeClient(t)
	for _, command := range []Command{{Region: "mars"}, {Region: "us", FailoverRegions: []string{"mars"}}} {
		command.Command, command.Client, command.Endpoints = "open", "invalid", path
		require.Contains(t, fmt.Sprint(d.runCommand(command).Error), "mars")
	}
}
