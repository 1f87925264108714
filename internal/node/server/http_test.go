package server

import (
	"bufio"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	depositRoute  = "POST /v1/accounts/us.a/deposits"
	transferRoute = "POST /v1/accounts/us.a/transfers"
	depositBody   = `{"id":"us.k","amount":"5"}`
)

func TestJSONRoutesConvertRequestsAndResponses(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{
		Origin: 1, Timestamp: 9,
		Accounts: []*wire.AccountState{{
			Id: "us.a.b", Currency: "USD", Balance: "7", Held: "0", Available: "7", Shares: []string{"7", "0"},
		}},
		Payment: &pb.Payment{Id: "eu.k.1", Status: pb.Status_confirmed, Kind: pb.PaymentKind_deposit, Amount: 5},
		Audit:   &pb.Audit{Digest: "d"},
	}}
	f := startFixture(t, backend, nil)
	tokenText := formatTestToken(1, 9)
	formatWrite := func(id string) string {
		return fmt.Sprintf(`{"id":%q,"status":"confirmed","reason":"","consistency_token":%q,"cross_region":false,
			"timestamp":"9","lifted_freeze_ids":[],"replicated_regions":[]}`, id, tokenText)
	}
	account := `{"id":"us.a.b","currency":"USD","balance":"7","held":"0","available":"7","rights":{"us":"7","eu":"0"},` +
		`"frozen":false,"freezes":[],"rights_regions":[],"placement_hints":[],"reference":"","metadata":{}}`
	for _, test := range []struct {
		route, body      string
		expectedRequest  *wire.Request
		expectedResponse string
	}{
		{"POST /v1/accounts", `{"id":"us.a.b","currency":"USD"}`,
			&wire.Request{Operation: wire.Operation_OPEN, Account: "us.a.b", Currency: "USD", Terms: &wire.Terms{TokenName: "writer"}}, formatWrite("us.a.b")},
		{depositRoute, `{"id":"eu.k","amount":9223372036854775807}`,
			&wire.Request{Operation: wire.Operation_DEPOSIT, Account: "us.a", PaymentId: "eu.k", Amount: math.MaxInt64, Terms: &wire.Terms{TokenName: "writer"}},
			formatWrite("eu.k")},
		{"POST /v1/accounts/us.../withdrawals", `{"account_id":"us...","id":"eu.k","amount":"9007199254740993","local_only":true}`,
			&wire.Request{Operation: wire.Operation_WITHDRAW, Account: "us...", PaymentId: "eu.k", Amount: 1<<53 + 1, LocalOnly: true},
			formatWrite("eu.k")},
		{transferRoute, `{"id":"eu.k","to":"eu.b","amount":3}`,
			&wire.Request{Operation: wire.Operation_TRANSFER, Account: "us.a", PaymentId: "eu.k", Amount: 3,
				Payees: []*pb.Payee{{To: "eu.b", Amount: 3}}}, formatWrite("eu.k")},
		{transferRoute, `{"id":"eu.k","payees":[{"to":"eu.b","amount":3},{"to":"us.c","amount":"4"}]}`,
			&wire.Request{Operation: wire.Operation_TRANSFER, Account: "us.a", PaymentId: "eu.k", Amount: 7,
				Payees: []*pb.Payee{{To: "eu.b", Amount: 3}, {To: "us.c", Amount: 4}}}, formatWrite("eu.k")},
		{"GET /v1/accounts/us.a.b", "", &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: "us.a.b"}, account},
		{"POST /v1/accounts:batchGet", `{"ids":["us.a.b"]}`,
			&wire.Request{Operation: wire.Operation_GET_SNAPSHOT, Accounts: []string{"us.a.b"}}, `{"accounts":[` + account + `]}`},
		{"GET /v1/accounts/us.a/payments/eu.k.1", "",
			&wire.Request{Operation: wire.Operation_GET_PAYMENT, Account: "us.a", PaymentId: "eu.k.1"},
			`{"id":"eu.k.1","status":"confirmed","reason":"","consistency_token":"` + tokenText +
				`","account_id":"","kind":"deposit","amount":"5","payees":[],"time":null,` +
				`"related_id":"","change_id":"","released":"0","lifted_freeze_ids":[],"rights_regions":[],"currency":"","reference":"","metadata":{}}`},
		{"GET /v1/accounts/us.a/entries?page_size=&page_token=", "",
			&wire.Request{Operation: wire.Operation_LIST_ENTRIES, Account: "us.a", PageSize: DefaultPageSize},
			`{"entries":[],"next_page_token":""}`},
		{"GET /v1/audit", "", &wire.Request{Operation: wire.Operation_AUDIT},
			`{"totals":[],"account_count":"0","payment_count":"0","digest":"d"}`},
	} {
		httpStatus, body := f.sendHTTP(t, test.route, test.body)
		require.Equal(t, http.StatusOK, httpStatus, "%s: %s", test.route, body)
		require.JSONEq(t, test.expectedResponse, body)
		test.expectedRequest.TimeoutMs = 2000
		test.expectedRequest.Client = backend.getLastRequest().Client
		requireProtoEqual(t, test.expectedRequest, backend.getLastRequest())
	}
	require.Empty(t, backend.response.Payment.ConsistencyToken, "the backend's response must not be modified")
}

func TestJSONStatusCodes(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{Reason: pb.Reason_insufficient_funds}}
	f := startFixture(t, backend, nil)
	httpStatus, body := f.sendHTTP(t, depositRoute, depositBody)
	require.Equal(t, http.StatusPaymentRequired, httpStatus)
	require.JSONEq(t,
		`{"id":"us.k","status":"refused","reason":"insufficient_funds","consistency_token":"","cross_region":false,
		"timestamp":"0","lifted_freeze_ids":[],"replicated_regions":[]}`, body)

	for code, expectedStatus := range map[wire.Code]int{
		wire.Code_INVALID: 400, wire.Code_NOT_FOUND: 404, wire.Code_CONFLICT: 409, wire.Code_OVERLOADED: 429,
		wire.Code_UNAVAILABLE: 503, wire.Code_NOT_LEADER: 503, wire.Code_TIMEOUT: 504,
	} {
		backend.setResponse(&wire.Response{Code: code, Message: "detail"})
		httpStatus, body = f.sendHTTP(t, depositRoute, depositBody)
		require.Equal(t, expectedStatus, httpStatus, code)
		require.Contains(t, body, `"message":"detail"`)
	}
}

func TestInvalidRequestsAreNotExecuted(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{}}
	f := startFixture(t, backend, nil)
	requireRejected := func(expectedStatus int, expectedMessage, route, body string, headers ...string) {
		t.Helper()
		httpStatus, responseBody := f.sendHTTP(t, route, body, headers...)
		require.Equal(t, expectedStatus, httpStatus, responseBody)
		var decoded struct{ Message string }
		require.NoError(t, json.Unmarshal([]byte(responseBody), &decoded))
		require.Contains(t, decoded.Message, expectedMessage)
		if submitted := backend.getLastRequest(); submitted != nil {
			requireProtoEqual(t, f.server.service.newLeaderProbe(submitted.TimeoutMs), submitted)
		}
	}
	for amount, expectedMessage := range map[string]string{
		`0`: "amount 0", `"-1"`: "amount -1", `null`: "amount 0", `1.5`: `amount 1.5:`, `"100.00"`: `amount "100.00"`,
		`100.0`: `amount 100.0:`, `1e3`: `amount 1e3:`, `"1E3"`: `amount "1E3"`, `""`: `amount ""`, `true`: `amount true:`,
		`9223372036854775808`: `amount 9223372036854775808:`, `[1]`: "amount", `"+1"`: "amount", `1,"amount":2`: "duplicate",
	} {
		requireRejected(400, expectedMessage, depositRoute, `{"id":"us.k","amount":`+amount+`}`)
	}
	const payee = `{"to":"us.b","amount":1}`
	for fields, expectedMessage := range map[string]string{
		`"to":"us.a","amount":1`:                                              `to "us.a": the payee must differ`,
		`"amount":1`:                                                          `to ""`,
		`"to":"us.b","payees":[` + payee + `]`:                                `to "us.b": set either`,
		`"amount":1,"payees":[` + payee + `]`:                                 `amount 1: set either`,
		`"payees":[` + payee + `,` + payee + `]`:                              `payees[1]: invalid to "us.b": duplicates payees[0]`,
		`"payees":[{"to":"us.b","amount":1e3}]`:                               `payees[0].amount 1e3:`,
		`"payees":[{"to":"us.b"}]`:                                            `payees[0]: invalid amount 0`,
		`"payees":[{"too":"us.b"}]`:                                           `unknown field "payees[0].too"`,
		`"payees":[` + strings.Repeat(`{},`, MaxPayees) + `{}]`:               `payees length 33`,
		`"account_id":"us.c","to":"us.b","amount":1`:                          `account_id "us.c"`,
		`"payees":[` + payee + `,{"to":"us.c","amount":9223372036854775807}]`: `the sum over payees`,
	} {
		requireRejected(400, expectedMessage, transferRoute, `{"id":"us.k",`+fields+`}`)
	}
	for body, expectedMessage := range map[string]string{
		``: "JSON object", `[]`: "JSON object", `{"id":`: "JSON object", `{"id":"us.a","currency":"USD"} {}`: "request body",
		`{"id":"alice"}`: `id "alice"`, `{"id":"xx.a"}`: "expected one of us, eu", `{"id":"us.a b"}`: `id "us.a b"`,
		`{"id":"us.` + strings.Repeat("a", 65) + `"}`:         "the limit is 64",
		`{"id":"us.a","currency":"UsD"}`:                      `currency "UsD"`,
		`{"id":"us.a","currency":"USDT"}`:                     `currency "USDT"`,
		`{"id":"us.a","currency":"USD","opening_balance":-1}`: "opening_balance -1",
		`{"id":"us.a","currency":"USD","openingBalance":1.0}`: `openingBalance 1.0:`,
	} {
		requireRejected(400, expectedMessage, "POST /v1/accounts", body)
	}
	requireRejected(400, `timeout "10m": expected a string of seconds`, "POST /v1/accounts/us.a/holds", `{"timeout":"10m"}`)
	requireRejected(400, `localOnly "yes": expected true or false`, transferRoute, `{"localOnly":"yes"}`)
	const batchGetRoute = "POST /v1/accounts:batchGet"
	requireRejected(400, "ids length 0", batchGetRoute, `{}`)
	requireRejected(400, "ids length 1001", batchGetRoute, `{"ids":[`+strings.Repeat(`"us.a",`, MaxBatchGetIDs)+`"us.a"]}`)
	requireRejected(400, `ids[1] "b"`, batchGetRoute, `{"ids":["us.a","b"]}`)
	requireRejected(400, `id "us.\xff"`, "GET /v1/accounts/us.%ff", "")
	requireRejected(400, `payment_id "k"`, "GET /v1/accounts/us.a/payments/k", "")
	requireRejected(400, "page_size 1001", "GET /v1/accounts/us.a/entries?page_size=1001", "")
	requireRejected(400, `page_token "x"`, "GET /v1/accounts/us.a/entries?page_token=x", "")
	for _, timeout := range []string{"5", "0s", "-1s", "61s"} {
		requireRejected(400, `Request-Timeout "`+timeout, depositRoute, depositBody, timeoutHeader, timeout)
	}
	requireRejected(400, `Consistency-Token "é"`, "GET /v1/audit", "", tokenHeader, "é")
	requireRejected(400, "another cluster", "GET /v1/audit", "", tokenHeader, token.Vector{0, 0, 1}.String())
	requireRejected(401, "unknown token", "GET /v1/status", "", authorizationHeader, "Bearer wrong")
	requireRejected(401, "Bearer TOKEN", depositRoute, "{", authorizationHeader, "")
	requireRejected(403, "requires scope funding", depositRoute, depositBody, authorizationHeader, f.readHeader)
	requireRejected(404, "no route", "GET /v1/missing", "")
	requireRejected(405, "no route", "POST /v1/audit", "")
	requireRejected(413, "262144 bytes", depositRoute, strings.Repeat(" ", MaxBodySize+1))
}

func TestClientThatSendsOversizedBodyBeforeReadingSeesStatus(t *testing.T) {
	f := startFixture(t, &fixedBackend{response: &wire.Response{}}, nil)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+f.httpAddress+"/v1/accounts",
		strings.NewReader(strings.Repeat(" ", 16<<20)))
	require.NoError(t, err)
	request.Header.Set(authorizationHeader, f.writeHeader)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.httpAddress)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, request.Write(connection))
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode)
}

func TestHeadersReachBackendAndResponseToken(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{Origin: 1, Timestamp: 9}}
	f := startFixture(t, backend, nil)
	vectorText := token.Vector{4}.String()
	for sent, expected := range map[string]string{
		formatTestToken(0, 4): token.Join(formatTestToken(1, 9), formatTestToken(0, 4)),
		formatTestToken(1, 4) + ", " + formatTestToken(1, 12): formatTestToken(1, 12),
		vectorText: token.Join(formatTestToken(1, 9), vectorText),
	} {
		_, body := f.sendHTTP(t, depositRoute, depositBody, tokenHeader, sent, timeoutHeader, "1.5s")
		require.Contains(t, body, `"`+expected+`"`)
		require.Equal(t, sent, backend.getLastRequest().ConsistencyToken)
		require.EqualValues(t, 1500, backend.getLastRequest().TimeoutMs)
	}
}

func TestOperationalEndpointsNeedNoToken(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{Status: &pb.NodeStatus{
		Ready:   true,
		Serving: true,
		Slow:    true, LateShare: 0.25,
		Counters: map[string]uint64{"grants": 3, "cpu_microseconds": 1_500_000, "apply_nanoseconds": 250_000_000},
		Replicas: []*pb.ReplicaStatus{{Group: "shard-0", Role: "leader"}, {Group: "coordinator", Term: 4}},
		Peers:    []*pb.PeerRegionStatus{{Region: "eu", Link: "unreachable"}},
	}}}
	f := startFixture(t, backend, nil)
	requireResponse := func(path string, expectedStatus int, expectedParts ...string) {
		t.Helper()
		httpStatus, body := f.sendHTTP(t, "GET "+path, "", authorizationHeader, "")
		require.Equal(t, expectedStatus, httpStatus)
		for _, part := range expectedParts {
			require.Contains(t, body, part)
		}
	}
	requireResponse("/readyz", 200)
	requireResponse("/openapi.json", 200, `"402"`, `"opening_balance"`, `"bearer"`, tokenHeader)
	requireResponse("/metrics", 200, "go_goroutines", "escrowdb_ready 1", "escrowdb_grants_total 3", "escrowdb_cpu_seconds_total 1.5",
		"escrowdb_apply_seconds_total 0.25", "escrowdb_slow 1", "escrowdb_late_ratio 0.25",
		`escrowdb_replica_is_leader{group="shard-0"} 1`, `escrowdb_replica_term{group="coordinator"} 4`,
		`escrowdb_peer_reachable{peer_region="eu"} 0`)
	backend.setResponse(&wire.Response{Status: &pb.NodeStatus{Serving: true}}) // One shard has no leader.
	requireResponse("/readyz", 200)
	for _, response := range []*wire.Response{{Status: &pb.NodeStatus{}}, {Code: wire.Code_UNAVAILABLE}} {
		backend.setResponse(response)
		requireResponse("/healthz", 200)
		requireResponse("/readyz", 503, "not ready")
		requireResponse("/metrics", 200, "escrowdb_ready 0")
	}
}
