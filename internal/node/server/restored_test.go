package server

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestSummarizedWriteHasAnUnknownOutcome(t *testing.T) {
	const route, deposit = "POST /v1/accounts/us.a/deposits", `{"id": "us.d", "amount": 5}`
	backend := &fixedBackend{response: wire.NewFailure(wire.Code_RESTORED, "summarized")}
	f := startFixture(t, backend, nil)
	httpStatus, body := f.sendHTTP(t, route, deposit)
	require.Equal(t, http.StatusServiceUnavailable, httpStatus)
	require.Contains(t, body, `"cause":"awaiting_replay"`)
	httpStatus, _ = f.sendHTTP(t, "GET /v1/accounts/us.a/payments/us.d", "")
	require.Equal(t, http.StatusBadRequest, httpStatus)

	var slot resultSlot
	new(resultRenderer).renderResult(&completion{request: backend.getLastRequest(), response: backend.response}, &slot)
	require.EqualValues(t, codes.FailedPrecondition, slot.result.GetError().GetCode())
	new(resultRenderer).renderResult(&completion{request: &wire.Request{Operation: wire.Operation_DEPOSIT, PaymentId: "us.d"}, response: backend.response}, &slot)
	require.EqualValues(t, codes.Unavailable, slot.result.GetError().GetCode())
	require.Equal(t, pb.ErrorCause_awaiting_replay, slot.result.GetError().GetDetails().GetCause())
}

func TestJSONReplayAcceptsAnEmptyReasonBesideHoldRemaining(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{ReplayOutcome: pb.ReplayOutcome_applied}}
	f := startFixture(t, backend, nil)
	adminHeader, _ := f.addAdminToken()
	httpStatus, body := f.sendHTTP(t, "POST /v1/writes:replay", `{"writes": [{
		"request": {"create_hold": {"account_id": "us.a", "id": "us.h", "to": "us.b", "amount": "500", "timeout": "60s"}},
		"answer": {"status": "confirmed", "reason": "", "timestamp": "8"}, "hold_remaining": "500"}]}`, authorizationHeader, adminHeader)
	require.Equal(t, http.StatusOK, httpStatus, body)
	require.EqualValues(t, 500, backend.getLastRequest().Replay.GetHoldRemaining())
}
