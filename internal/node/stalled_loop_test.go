package node

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/node/server"
)

func TestStalledBackendTimesOut(t *testing.T) {
	stalled, cluster := &backend{inbox: newInbox()}, configtest.NewCluster(1, 3, 3, "us")
	stalled.hasCurrentConfiguration.Store(true)
	go stalled.expireRequests(t.Context())
	bearerToken := cluster.AddToken("writer", config.ScopeWrite)
	httpListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	grpcListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	api, err := server.Start(server.Options{Cluster: cluster, Backend: stalled}, httpListener, grpcListener)
	require.NoError(t, err)
	t.Cleanup(func() { api.Stop(t.Context()) })

	url := "http://" + httpListener.Addr().String() + "/v1/accounts/us.a/deposits"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(`{"id":"us.k","amount":"5"}`))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+bearerToken)
	request.Header.Set("Request-Timeout", "1ms")
	response, err := (&http.Client{Timeout: testTimeout}).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
	require.Contains(t, string(body), "retry with the same ID")
}
