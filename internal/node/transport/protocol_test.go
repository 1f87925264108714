package transport

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
)

func (f *fixture) startWithVersions(node config.NodeID, versions version.Range) (*Transport, chan message) {
	inbox := make(chan message, 16)
	options := f.newOptions(node, func(from config.NodeID, payload []byte) { inbox <- message{from, payload} })
	options.Versions = versions
	return f.startWithOptions(options), inbox
}

func TestPeersNegotiateTheHighestCommonWireVersion(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		dialer, listener version.Range
		expected         version.Number
	}{
		{version.Range{Min: 3, Max: 4}, version.Range{Min: 3, Max: 3}, 3},
		{version.Range{Min: 3, Max: 3}, version.Range{Min: 3, Max: 4}, 3},
		{version.Range{Min: 3, Max: 5}, version.Range{Min: 4, Max: 6}, 5},
	} {
		fixture := newFixture(t)
		eu, inbox := fixture.startWithVersions(euNode, test.listener)
		us, _ := fixture.startWithVersions(usNode, test.dialer)
		us.Send(euNode, false, []byte("message"))
		us.Flush()
		require.Equal(t, "message", string(receiveMessage(t, inbox).payload))
		require.Equal(t, test.expected, us.GetWireVersion(euNode))
		require.Equal(t, test.expected, eu.GetWireVersion(usNode))
		require.Empty(t, us.ListIncompatiblePeers())
	}
}

func TestInitialReleaseIsRefusedInBothDirections(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	eu, _ := fixture.startWithVersions(euNode, version.Range{Min: version.Initial, Max: version.Initial})
	us, _ := fixture.startNode(usNode)
	require.Equal(t, "escrowdb/2/"+fixture.cluster.ID+"/live", eu.protocols[0].name)
	require.Error(t, us.getLink(euNode, liveClass).dialPeer(t.Context(), false))
	require.Error(t, eu.getLink(usNode, liveClass).dialPeer(t.Context(), false))
	require.Zero(t, us.GetWireVersion(euNode))
	require.Equal(t, []string{fixture.cluster.GetNode(euNode).Name}, us.ListIncompatiblePeers())
}

func TestIncompatiblePeerIsLoggedOnce(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	fixture.startWithVersions(euNode, version.Range{Min: version.Initial, Max: version.Initial})
	var output strings.Builder
	options := fixture.newOptions(usNode, func(config.NodeID, []byte) {})
	options.Logger = slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelError}))
	us := fixture.startWithOptions(options)
	for range 2 {
		require.Error(t, us.getLink(euNode, liveClass).dialPeer(t.Context(), false))
	}
	us.Close()
	require.Equal(t, 1, strings.Count(output.String(), `msg=alarm cause="incompatible peers`), output.String())
}
