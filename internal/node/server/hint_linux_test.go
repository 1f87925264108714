package server

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHintThatOutwaitedItsTimeoutInTheSocketIsNotExecuted(t *testing.T) {
	for timeout, expected := range map[string]int{"20ms": http.StatusGatewayTimeout, "60s": http.StatusOK} {
		backend := make(manualBackend)
		f := startFixture(t, backend, nil)
		connection, err := net.Dial("tcp", f.httpAddress)
		require.NoError(t, err)
		// A pipelined request is not read until the preceding one is answered.
		const format = "POST /v1/accounts/us.a/placement-hints HTTP/1.1\r\nAuthorization: %s\r\nRequest-Timeout: %s\r\nContent-Length: 2\r\n\r\n{}"
		_, err = fmt.Fprintf(connection, format+format, f.writeHeader, "60s", f.writeHeader, timeout)
		require.NoError(t, err)
		first := <-backend
		time.Sleep(100 * time.Millisecond) // The kernel's clock cannot be simulated.
		if first.confirmAll(); expected == http.StatusOK {
			(<-backend).confirmAll()
		}
		reader := bufio.NewReader(connection)
		for _, expectedStatus := range []int{http.StatusOK, expected} {
			response, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expectedStatus, response.StatusCode)
		}
		require.NoError(t, connection.Close())
	}
}
