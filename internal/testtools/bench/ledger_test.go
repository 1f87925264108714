package bench

import (
	"context"
	"hash/crc32"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/token"
)

var fakeRegions = []string{"east", "north", "west"}

func formatToken(region, accountID string) string {
	return token.Vector{uint64(crc32.ChecksumIEEE([]byte(region + accountID)))}.String()
}

// fakeLedger is one in-memory ledger that the nodes of all regions share.
type fakeLedger struct {
	// lostAnswerInterval makes the first attempt of every nth payment commit and then return a retryable error.
	lostAnswerInterval int
	// skipDeduplication is a bug: it executes a repeated ID again.
	skipDeduplication bool
	// refusingRegion refuses every transfer with rights_unavailable.
	refusingRegion string
	// hasEmptyStatements is a bug: every closing_balance is 0.
	hasEmptyStatements bool
	// maxListedEntryCount, unless it is 0, is a bug: a listing omits the later entries.
	maxListedEntryCount int
	// payeeTableSize is the limit of each node's payee table, which grows by one entry per status.
	payeeTableSize uint64

	connectionCount atomic.Int64

	mutex               sync.Mutex
	accounts            map[string]*fakeAccount
	outcomes            map[[2]string]*pb.WriteResponse
	paymentCount        uint64
	inflow              int64
	redundantTokenCount int
	// payeeLookupCount counts the payments that met an incomplete payee table.
	payeeLookupCount int
}

type countingListener struct {
	net.Listener
	ledger *fakeLedger
}

func (l countingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.ledger.connectionCount.Add(1)
	}
	return connection, err
}

type fakeAccount struct {
	balance int64
	entries []*pb.Entry
}

// fakeNode serves a fakeLedger in one region.
type fakeNode struct {
	pb.UnimplementedLedgerServer
	*fakeLedger
	region                     string
	executionCount, payeeCount uint64
}

func startFakeCluster(t testing.TB, ledger *fakeLedger) *client.Endpoints {
	t.Helper()
	ledger.accounts, ledger.outcomes = map[string]*fakeAccount{}, map[[2]string]*pb.WriteResponse{}
	endpoints := &client.Endpoints{Token: "secret", Regions: map[string]client.RegionEndpoints{}}
	for _, region := range fakeRegions {
		node := &fakeNode{fakeLedger: ledger, region: region}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := grpc.NewServer()
		pb.RegisterLedgerServer(server, node)
		go func() { _ = server.Serve(countingListener{listener, ledger}) }()
		t.Cleanup(server.Stop)
		mux := runtime.NewServeMux(runtime.WithIncomingHeaderMatcher(func(name string) (string, bool) { return name, true }))
		require.NoError(t, pb.RegisterLedgerHandlerServer(t.Context(), mux, node))
		httpServer := httptest.NewUnstartedServer(mux)
		httpServer.Listener, httpServer.Config.Protocols = countingListener{httpServer.Listener, ledger}, new(http.Protocols)
		httpServer.Config.Protocols.SetHTTP1(true)
		httpServer.Config.Protocols.SetUnencryptedHTTP2(true)
		httpServer.Start()
		t.Cleanup(httpServer.Close)
		endpoints.Regions[region] = client.RegionEndpoints{
			Nodes: []client.NodeEndpoint{{Name: region + "-1", GRPC: listener.Addr().String(), HTTP: httpServer.URL}},
		}
	}
	return endpoints
}

// executeWrite adds amount to an account and, for a transfer, subtracts it from the payee.
func (n *fakeNode) executeWrite(kind pb.PaymentKind, accountID, id, payeeID string, amount int64) (*pb.WriteResponse, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	key := [2]string{accountID, id}
	if response, found := n.outcomes[key]; found && !n.skipDeduplication {
		return response, nil
	}
	if kind == pb.PaymentKind_opening {
		n.accounts[accountID] = &fakeAccount{}
	} else {
		n.executionCount++
		if n.payeeCount < n.payeeTableSize {
			n.payeeLookupCount++
		}
	}
	account := n.accounts[accountID]
	response := &pb.WriteResponse{Id: id, Status: pb.Status_refused, CrossRegion: !strings.HasPrefix(accountID, n.region)}
	n.outcomes[key] = response
	switch {
	case account.balance+amount < 0:
		response.Reason = pb.Reason_insufficient_funds
	case kind == pb.PaymentKind_transfer && n.region == n.refusingRegion:
		response.Reason = pb.Reason_rights_unavailable
	default:
		response.Status, response.ConsistencyToken = pb.Status_confirmed, formatToken(n.region, accountID)
		account.addEntry(&pb.Entry{PaymentId: id, Counterparty: payeeID, Amount: amount, Kind: kind})
		if kind == pb.PaymentKind_transfer {
			n.accounts[payeeID].addEntry(&pb.Entry{PaymentId: id, Counterparty: accountID, Amount: -amount, Kind: kind})
		} else {
			n.inflow += amount
		}
		if kind != pb.PaymentKind_opening {
			n.paymentCount++
		}
	}
	if n.lostAnswerInterval > 0 && len(n.outcomes)%n.lostAnswerInterval == 0 {
		return nil, status.Error(codes.Unavailable, "leader lost")
	}
	return response, nil
}

func (a *fakeAccount) addEntry(entry *pb.Entry) {
	a.balance += entry.GetAmount()
	a.entries = append(a.entries, entry)
}

func (n *fakeNode) Deposit(_ context.Context, request *pb.DepositRequest) (*pb.WriteResponse, error) {
	return n.executeWrite(pb.PaymentKind_deposit, request.GetAccountId(), request.GetId(), "", request.GetAmount())
}

func (n *fakeNode) Withdraw(_ context.Context, request *pb.WithdrawRequest) (*pb.WriteResponse, error) {
	return n.executeWrite(pb.PaymentKind_withdrawal, request.GetAccountId(), request.GetId(), "", -request.GetAmount())
}

func (n *fakeNode) Transfer(_ context.Context, request *pb.TransferRequest) (*pb.WriteResponse, error) {
	return n.executeWrite(pb.PaymentKind_transfer, request.GetAccountId(), request.GetId(), request.GetTo(), -request.GetAmount())
}

func (n *fakeNode) hasAccount(id string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.accounts[id] != nil
}

func (n *fakeNode) readAccounts(consistencyToken string, ids ...string) (accounts []*pb.Account) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if consistencyToken != "" && !slices.ContainsFunc(fakeRegions, func(region string) bool {
		return region != n.region && consistencyToken == formatToken(region, ids[0])
	}) {
		n.redundantTokenCount++
	}
	for _, id := range ids {
		accounts = append(accounts, newFakeAccountState(id, n.region, n.accounts[id].balance))
	}
	return accounts
}

// newFakeAccountState returns an account whose rights are all in region.
func newFakeAccountState(id, region string, balance int64) *pb.Account {
	text := strconv.FormatInt(balance, 10)
	return &pb.Account{Id: id, Balance: text, Held: "0", Available: text, Rights: map[string]string{region: text}}
}

func (n *fakeNode) GetAccount(ctx context.Context, request *pb.GetAccountRequest) (*pb.Account, error) {
	return n.readAccounts(strings.Join(metadata.ValueFromIncomingContext(ctx, "consistency-token"), ""), request.GetId())[0], nil
}

func (n *fakeNode) BatchGetAccounts(_ context.Context, request *pb.BatchGetAccountsRequest) (*pb.BatchGetAccountsResponse, error) {
	return &pb.BatchGetAccountsResponse{Accounts: n.readAccounts("", request.GetIds()...)}, nil
}

func (n *fakeNode) ListEntries(_ context.Context, request *pb.ListEntriesRequest) (*pb.ListEntriesResponse, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	entries := n.accounts[request.GetAccountId()].entries
	if n.maxListedEntryCount > 0 {
		entries = entries[:min(len(entries), n.maxListedEntryCount)]
	}
	return &pb.ListEntriesResponse{Entries: entries}, nil
}

func (n *fakeNode) GetAudit(context.Context, *pb.GetAuditRequest) (*pb.Audit, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var sum int64
	for _, account := range n.accounts {
		sum += account.balance
	}
	total := &pb.CurrencyTotal{Currency: "USD", BalanceSum: strconv.FormatInt(sum, 10), NetInflow: strconv.FormatInt(n.inflow, 10)}
	return &pb.Audit{Totals: []*pb.CurrencyTotal{total}, AccountCount: uint64(len(n.accounts)), PaymentCount: n.paymentCount}, nil
}

func (n *fakeNode) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.NodeStatus, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.payeeCount = min(n.payeeCount+1, n.payeeTableSize)
	counters := map[string]uint64{cpuCounter: 1000 + 7*n.executionCount, payeeTableGauge: n.payeeCount}
	return &pb.NodeStatus{Ready: true, ShardCount: 2, Counters: counters}, nil
}

func (n *fakeNode) Execute(stream pb.Ledger_ExecuteServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		results := &pb.ResultBatch{}
		for _, operation := range batch.GetOperations() {
			result := n.executeOperation(stream.Context(), operation, batch.GetConsistencyToken())
			result.Tag = operation.GetTag()
			results.Results = append(results.Results, result)
		}
		if err := stream.Send(results); err != nil {
			return err
		}
	}
}

func (n *fakeNode) executeOperation(ctx context.Context, operation *pb.Operation, consistencyToken string) *pb.Result {
	var write *pb.WriteResponse
	var err error
	switch request := operation.GetRequest().(type) {
	case *pb.Operation_CreateAccount:
		id := request.CreateAccount.GetId()
		write, err = n.executeWrite(pb.PaymentKind_opening, id, id, "", request.CreateAccount.GetOpeningBalance())
	case *pb.Operation_Deposit:
		write, err = n.Deposit(ctx, request.Deposit)
	case *pb.Operation_Withdraw:
		write, err = n.Withdraw(ctx, request.Withdraw)
	case *pb.Operation_Transfer:
		write, err = n.Transfer(ctx, request.Transfer)
	default:
		if !n.hasAccount(operation.GetGetAccount().GetId()) {
			return newErrorResult(codes.NotFound, client.ErrNotFound)
		}
		return &pb.Result{Response: &pb.Result_Account{Account: n.readAccounts(consistencyToken, operation.GetGetAccount().GetId())[0]}}
	}
	if err != nil {
		return newErrorResult(status.Code(err), err)
	}
	return &pb.Result{Response: &pb.Result_Write{Write: write}}
}
