package client

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
)

func TestEndpointsRoundTrip(t *testing.T) {
	path := filepath.Join(t.TempDir(), "endpoints.json")
	expected := &Endpoints{Token: "secret", Regions: map[string]RegionEndpoints{
		"us": {Nodes: []NodeEndpoint{{Name: "us-1", HTTP: "http://127.0.0.1:7101", GRPC: "127.0.0.1:7201", DataDir: "data/us-1"}}},
	}}
	require.NoError(t, expected.Save(path))
	actual, err := LoadEndpoints(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
}

func TestParseEndpointsNamesTheField(t *testing.T) {
	for content, expected := range map[string]string{
		`{}`:       "regions is empty",
		"\uFEFF{}": "regions is empty",
		`{"token": "secret\n", "regions": {"us": {}}}`:       "token has a line break",
		`{"regions": {"us": {}}}`:                            "regions.us.nodes is empty",
		`{"regions": {"us": {"nodes": [{"grpc": "host"}]}}}`: `regions.us.nodes[0].grpc is "host"`,
	} {
		_, err := parseEndpoints([]byte(content))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseEndpoints(f *testing.F) {
	f.Add([]byte(`{"token": "t", "regions": {"us": {"nodes": [{"name": "us-1", "grpc": "127.0.0.1:1"}]}}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if endpoints, err := parseEndpoints(content); err == nil {
			require.NotEmpty(t, endpoints.Regions[endpoints.ListRegions()[0]].Nodes)
		}
	})
}

// The credentials are only constructed; nothing is dialed.
func TestOnlyLoopbackAddressesSkipTLS(t *testing.T) {
	for address, expected := range map[string]string{
		"127.0.0.1:1": "insecure", "[::1]:1": "insecure", "localhost:1": "insecure",
		"192.0.2.1:1": "tls", "localhost.example:1": "tls", "127.0.0.1.example:1": "tls",
	} {
		transport, err := new(connection).newTransportCredentials(address, new(Endpoints), nil)
		require.NoError(t, err)
		require.Equal(t, expected, transport.Info().SecurityProtocol, address)
	}
	_, err := (&Endpoints{CACertificate: "not PEM"}).NewTLSConfig()
	require.ErrorContains(t, err, "ca_certificate")
}

func TestBackoff(t *testing.T) {
	require.Zero(t, computeBackoff(1, codes.Unavailable))
	require.GreaterOrEqual(t, computeBackoff(1, codes.ResourceExhausted), initialBackoff)
	require.InDelta(t, 750*time.Millisecond, computeBackoff(1000, codes.ResourceExhausted), float64(250*time.Millisecond))
	require.LessOrEqual(t, computeBackoff(1000, codes.Unavailable), maxBackoff)
}

func TestLateResultDoesNotMatchAReusedSlot(t *testing.T) {
	var table attemptTable
	first, second := &operation{call: new(call)}, &operation{call: new(call)}
	abandoned := table.add(first)
	require.Same(t, first, table.remove(abandoned.tag))
	current := table.add(second)
	require.Nil(t, table.remove(abandoned.tag))
	require.Nil(t, table.remove(current.tag+1))
	require.Same(t, second, table.remove(current.tag))
	require.True(t, table.isEmpty())
}
