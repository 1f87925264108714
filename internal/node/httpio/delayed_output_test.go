package httpio

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayedResponseJoinsTheNextOutput(t *testing.T) {
	f := startFixture(t, testLimits, false)
	client := f.dialHTTP2()
	var requests []*Request
	for range 6 {
		client.openStream("/manual", true)
		requests = append(requests, <-f.requests)
	}
	// sendResponse returns after the responder has written all output that is not delayed.
	sendResponse := func(maxDelay time.Duration) {
		require.NoError(t, requests[0].Send(&Response{Status: http.StatusOK, Body: []byte{1}, IsLast: true, MaxDelay: maxDelay}))
		for range 2 {
			hasRun := make(chan struct{})
			requests[0].Schedule(taskFunc(func() { close(hasRun) }))
			<-hasRun
		}
		requests = requests[1:]
	}
	countResponses := func() int {
		size, err := client.connection.Read(make([]byte, 4096))
		require.NoError(t, err)
		return size / (2 * (frameHeaderSize + 1))
	}
	isDelayed := func(c *connection) bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.isDelayed
	}
	connection := requests[0].connection

	sendResponse(time.Hour)
	sendResponse(time.Hour)
	require.True(t, isDelayed(connection))
	sendResponse(0)
	require.Equal(t, 3, countResponses())

	sendResponse(time.Millisecond)
	require.Equal(t, 1, countResponses(), "the timeout ends the delay")

	sendResponse(time.Hour)
	require.True(t, isDelayed(connection))
	sendResponse(time.Hour)
	require.Equal(t, 2, countResponses(), "the last open request has no response to wait for")
}
