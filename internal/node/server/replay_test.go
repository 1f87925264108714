package server

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestReplayRoute(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{ReplayOutcome: pb.ReplayOutcome_applied}}
	f := startFixture(t, backend, nil)
	adminHeader, _ := f.addAdminToken()
	const route, deposit = "POST /v1/writes:replay", `{"deposit": {"account_id": "us.a", "id": "eu.k", "amount": 5}}`
	replayWrite := func(request, answer string) (int, string) {
		return f.sendHTTP(t, route, fmt.Sprintf(`{"writes": [{"request": %s, "answer": %s}]}`, request, answer), authorizationHeader, adminHeader)
	}

	for answer, expected := range map[string]*wire.Replay{
		`{"status": "confirmed", "reason": "", "timestamp": "8"}`:                                    {Timestamp: 8},
		`{"status": "confirmed", "timestamp": "7"}`:                                                  {Timestamp: 7},
		`{"status": "refused", "reason": "account_frozen"}`:                                          {Reason: pb.Reason_account_frozen},
		fmt.Sprintf(`{"status": "confirmed", "consistency_token": %q}`, token.Vector{3, 9}.String()): {Timestamp: 9, IsUpperBound: true},
	} {
		_, body := replayWrite(deposit, answer)
		require.JSONEq(t, `{"results": [{"outcome": "applied", "message": ""}]}`, body)
		requireProtoEqual(t, expected, backend.getLastRequest().Replay)
	}
	for answer, field := range map[string]string{
		`{}`: "answer.status", `{"status": "confirmed"}`: "answer.timestamp", `{"status": "refused"}`: "answer.reason",
		`{"status": "confirmed", "timestamp": 7, "id": "eu.other"}`: "answer.id",
	} {
		_, body := replayWrite(deposit, answer)
		require.Contains(t, body, "invalid "+field)
	}
	httpStatus, _ := f.sendHTTP(t, route, `{}`, authorizationHeader, adminHeader)
	require.Equal(t, http.StatusBadRequest, httpStatus)
	const confirmation = `{"status": "confirmed", "timestamp": 7}`
	_, body := replayWrite(`{"get_account": {"id": "us.a"}}`, confirmation)
	require.Contains(t, body, "expected a write")

	backend.setResponse(wire.NewFailure(wire.Code_UNAVAILABLE, "no leader"))
	httpStatus, _ = replayWrite(deposit, confirmation)
	require.Equal(t, http.StatusServiceUnavailable, httpStatus)
	httpStatus, _ = f.sendHTTP(t, route, `{}`)
	require.Equal(t, http.StatusForbidden, httpStatus)
}

func TestReplayOrderLetsOnlyCreditsOverlap(t *testing.T) {
	order, indexes := NewReplayOrder[chan struct{}](), map[chan struct{}]int{}
	for index, step := range []struct {
		request  *wire.Request
		expected []int
	}{
		{&wire.Request{Operation: wire.Operation_OPEN, Account: "us.shop"}, nil},
		{&wire.Request{Operation: wire.Operation_DEPOSIT, Account: "us.shop"}, []int{0}},
		{&wire.Request{Operation: wire.Operation_TRANSFER, Account: "us.a", Payees: []*pb.Payee{{To: "us.shop"}}}, []int{0}},
		{&wire.Request{Operation: wire.Operation_WITHDRAW, Account: "us.shop"}, []int{0, 1, 2}},
		{&wire.Request{Operation: wire.Operation_REFUND, Account: "us.shop", Payees: []*pb.Payee{{To: "us.a"}}}, []int{2, 3}},
		{&wire.Request{Operation: wire.Operation_WITHDRAW, Account: "us.a"}, []int{2, 4}},
		{&wire.Request{Operation: wire.Operation_CAPTURE, Account: "us.b"}, nil},
		{&wire.Request{Operation: wire.Operation_CAPTURE, Account: "us.c"}, nil},
		{&wire.Request{Operation: wire.Operation_HOLD, Account: "us.d"}, []int{6, 7}},
	} {
		finished := make(chan struct{})
		indexes[finished] = index
		var predecessors []int
		for _, predecessor := range order.AddWrite(step.request, finished) {
			if predecessor != nil {
				predecessors = append(predecessors, indexes[predecessor])
			}
		}
		require.ElementsMatch(t, step.expected, predecessors, "write %d", index)
	}
}

func TestLookupOfAnUnansweredWriteReturnsItsTimestampWithoutTheTokenShift(t *testing.T) {
	result := RenderReplay(&wire.Response{ReplayOutcome: pb.ReplayOutcome_unanswered, WriteTimestamp: 7, Timestamp: 1<<56 + 7})
	require.EqualValues(t, 7, result.Answer.Timestamp)
}
