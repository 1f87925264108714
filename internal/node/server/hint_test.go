package server

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestPlacementHintRoute(t *testing.T) {
	backend := &fixedBackend{response: new(wire.Response)}
	f := startFixture(t, backend, nil)
	const route = "POST /v1/accounts/us.alice/placement-hints"

	httpStatus, body := f.sendHTTP(t, route, `{"region": "eu", "amount": 5000, "duration_seconds": 60}`)
	require.Equal(t, http.StatusOK, httpStatus, body)
	requireProtoEqual(t, &wire.Hint{Region: 1, Amount: 5000, DurationSeconds: 60}, backend.getLastRequest().Hint)

	_, body = f.sendHTTP(t, route, `{}`)
	require.JSONEq(t, `{"account_id": "us.alice", "region": "us", "amount": "0", "duration_seconds": 86400}`, body)

	for field, invalidBody := range map[string]string{
		"region": `{"region": "mars"}`, "amount": `{"amount": -1}`, "duration_seconds": `{"duration_seconds": 2592001}`,
	} {
		httpStatus, body = f.sendHTTP(t, route, invalidBody)
		require.Equal(t, http.StatusBadRequest, httpStatus)
		require.Contains(t, body, field)
	}
	httpStatus, _ = f.sendHTTP(t, route, `{}`, authorizationHeader, f.readHeader)
	require.Equal(t, http.StatusForbidden, httpStatus)
}
