package server

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// A restore of its region fences any other node, whose remaining answers therefore precede it.
func TestOnlyAGatewayIssuesTokensOfALaterRestoreOfItsRegion(t *testing.T) {
	issueTokens := func(converter *Converter) []string {
		request := &wire.Request{Account: "us.a"}
		return []string{
			converter.formatWriteToken(request, &wire.Response{Timestamp: 9}),
			converter.formatReadToken(request, &wire.Position{LatestTimestamp: 9}),
			converter.RenderEntries(request, &wire.Response{NextPageStart: 5}).GetNextPageToken(),
		}
	}
	for _, isGateway := range []bool{false, true} {
		initial := newTestCluster()
		initial.Regions[0].Nodes[0].Gateway = isGateway
		var listeners [2]net.Listener
		for index := range listeners {
			var err error
			listeners[index], err = net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
		}
		server, err := Start(Options{Cluster: initial, Backend: new(fixedBackend)}, listeners[0], listeners[1])
		require.NoError(t, err)
		defer server.Stop(t.Context())

		restored := initial.Clone()
		restored.Regions[0].Restore = config.Restore{Count: 1, LostPeriods: []config.LostPeriod{{After: 1, Until: 2}}}
		server.SetCluster(restored)
		expected := initial
		if isGateway {
			expected = restored
		}
		expectedTokens := issueTokens(NewConverter(expected, 0))
		require.Equal(t, expectedTokens, issueTokens(server.service.converter), "isGateway %t", isGateway)
		require.NoError(t, server.service.converter.ConvertListEntries(&pb.ListEntriesRequest{AccountId: "us.a", PageToken: expectedTokens[2]}, new(wire.Request)))
	}
}
