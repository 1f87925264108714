package server

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestPlacementHintRoute(t *testing.T) {
	backend := &fixedBackend{response: new(wire.Response)}
	f := startFixture(t, backend, nil)
	const route = "POST /v1/accounts/us.alice/placement-hints"

	httpStatus, body := f.sendHTTP(t, route, `{"region": "eu", "amount": 5000, "duration_seconds": 60}`)
	require.Equal(t, http.StatusOK, httpStatus, body)
	requireProtoEqual(t, &wire.Hint{Region: 1, Amount: 5000, DurationSeconds: 60, Fence: new(uint64)}, backend.getLastRequest().Hint)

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

func TestHintIsRepeatedWithItsFenceOnlyWhileItsCallLasts(t *testing.T) {
	for _, expected := range []codes.Code{codes.OK, codes.Canceled, codes.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			s, backend := newFixedService(t.Context(), wire.Code_OK), make(manualBackend)
			s.backend = backend
			ctx, cancel := context.WithCancel(context.WithValue(t.Context(), callOptionsKey{}, &callOptions{scope: config.ScopeWrite}))
			defer cancel()
			result := make(chan error)
			go func() {
				_, err := s.SetPlacementHint(ctx, &pb.PlacementHint{AccountId: "us.a"})
				result <- err
			}()
			first := <-backend
			require.Equal(t, new(uint64), first.requests[0].Hint.Fence)
			switch expected {
			case codes.Canceled:
				cancel()
			case codes.DeadlineExceeded:
				time.Sleep(DefaultTimeout)
			}
			first.done(0, &wire.Response{HintFence: 7})
			if expected == codes.OK {
				second := <-backend
				require.EqualValues(t, 7, second.requests[0].Hint.GetFence())
				second.confirmAll()
			}
			require.Equal(t, expected, status.Code(<-result))
		})
	}
}

func TestClientWithTheFenceHeaderRepeatsItsHintItself(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{HintFence: 7}}
	f := startFixture(t, backend, nil)
	var trailer metadata.MD
	sendHint := func(fence string) error {
		ctx := metadata.AppendToOutgoingContext(withAuthorization(t.Context(), f.writeHeader), hintFenceHeader, fence)
		_, err := f.client.SetPlacementHint(ctx, &pb.PlacementHint{AccountId: "us.a"}, grpc.Trailer(&trailer))
		return err
	}
	require.NoError(t, sendHint("5"))
	require.EqualValues(t, 5, backend.getLastRequest().Hint.GetFence())
	require.Equal(t, []string{"7"}, trailer.Get(hintFenceHeader))
	require.ErrorContains(t, sendHint("-1"), hintFenceHeader)
}
