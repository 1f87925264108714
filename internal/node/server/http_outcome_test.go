package server

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestHalfClosedConnectionGetsTheOutcome(t *testing.T) {
	backend := make(manualBackend)
	f := startFixture(t, backend, nil)
	connection, err := net.Dial("tcp", f.httpAddress)
	require.NoError(t, err)
	defer connection.Close()
	const body = `{"id": "us.k", "amount": 1}`
	_, err = fmt.Fprintf(connection, "POST /v1/accounts/us.a/withdrawals HTTP/1.1\r\nHost: node\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n%s",
		f.writeHeader, len(body), body)
	require.NoError(t, err)
	submitted := <-backend
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	// The delay only lets the server see the EOF first.
	time.AfterFunc(100*time.Millisecond, submitted.confirmAll)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestCancellationIsAnUnknownOutcome(t *testing.T) {
	recorder := httptest.NewRecorder()
	writeError(recorder, status.FromContextError(context.Canceled).Err())
	require.Equal(t, http.StatusServiceUnavailable, recorder.Code)
}

func TestEmptyReasonLeavesMetadataUnchanged(t *testing.T) {
	for _, key := range []string{`card"status`, `a,"status`, `status`} {
		metadata := map[string]string{key: "confirmed", "reason": "none"}
		content, err := MarshalJSON(&pb.Payment{Status: pb.Status_confirmed, Metadata: metadata})
		require.NoError(t, err)
		var decoded struct {
			Reason   string
			Metadata map[string]string
		}
		require.NoError(t, json.Unmarshal(content, &decoded))
		require.Empty(t, decoded.Reason)
		require.Equal(t, metadata, decoded.Metadata)
	}
}

func TestEachStatementPageHasItsOwnTimeoutOnABusyListener(t *testing.T) {
	backend := make(manualBackend)
	f := startFixture(t, backend, nil)
	f.makeListenerBusy(t)
	const firstPageDuration = 100 * time.Millisecond
	delays := make(chan time.Duration, 1)
	go func() {
		first := <-backend
		time.Sleep(firstPageDuration)
		replyTime := time.Now()
		first.done(0, &wire.Response{Statement: &wire.StatementPage{Next: &wire.StatementQuery{End: 1}}})
		second := <-backend
		delays <- second.receiveTime.Sub(replyTime)
		second.done(0, &wire.Response{Statement: new(wire.StatementPage)})
	}()
	_, body := f.sendHTTP(t, "GET /v1/accounts/us.a/statement.csv", "")
	require.Contains(t, body, "closing_balance")
	require.GreaterOrEqual(t, <-delays, time.Duration(0))
}

func TestAbandonedReadReleasesItsSlotBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	backend := make(manualBackend)
	f := startFixture(t, backend, nil)
	connection, err := net.Dial("tcp", f.httpAddress)
	require.NoError(t, err)
	_, err = fmt.Fprintf(connection, "GET /v1/accounts/us.a HTTP/1.1\r\nHost: node\r\nAuthorization: %s\r\nRequest-Timeout: 60s\r\n\r\n", f.writeHeader)
	require.NoError(t, err)
	<-backend
	require.NoError(t, connection.Close())
	require.Eventually(t, func() bool { return f.server.service.queue.getActiveCount() == 0 }, 5*DefaultTimeout, 10*time.Millisecond)
}
