package server

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyNodeDeductsTheWaitToBeReadFromTheTimeout(t *testing.T) {
	backend := make(manualBackend, 1)
	f := startFixture(t, backend, nil)
	f.makeListenerBusy(t)
	connection, err := net.Dial("tcp", f.httpAddress)
	require.NoError(t, err)
	defer connection.Close()
	// A pipelined request is not read until the preceding one is answered.
	var requests []byte
	for _, timeout := range []string{"60s", "60s"} {
		requests = fmt.Appendf(requests, "%s HTTP/1.1\r\nHost: node\r\nAuthorization: %s\r\nRequest-Timeout: %s\r\nContent-Length: %d\r\n\r\n%s",
			depositRoute, f.writeHeader, timeout, len(depositBody), depositBody)
	}
	_, err = connection.Write(requests)
	require.NoError(t, err)
	first := <-backend
	time.Sleep(200 * time.Millisecond) // The kernel's clock cannot be simulated.
	first.confirmAll()
	second := <-backend
	require.Greater(t, time.Since(second.receiveTime), 100*time.Millisecond)
	second.confirmAll()
}
