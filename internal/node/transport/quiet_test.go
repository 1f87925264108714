package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestOnlyAQuietConnectionToleratesALongerSilence(t *testing.T) {
	announcement := wire.Marshal(&wire.Envelope{Disk: &wire.DiskPosition{Sequence: 1}, CanLead: true, ClusterVersion: version.V6})
	message := wire.Marshal(&wire.Envelope{CanLead: true, Calls: []*wire.Call{{Id: 1}}})
	for name, test := range map[string]struct {
		wireVersion       version.Number
		payload           []byte
		expectedTickCount int
	}{
		"announcements":                     {version.V6, announcement, silenceTickCount + quietExtraTickCount},
		"messages":                          {version.V6, message, silenceTickCount},
		"announcements to the last release": {version.V5, announcement, silenceTickCount},
	} {
		t.Run(name, func(t *testing.T) {
			us, _ := newFixture(t).startNode(usNode)
			stream, err := dialSocket(t.Context(), listenOnLoopback(t).Addr().String(), 1)
			require.NoError(t, err)
			silent := &connection{link: us.getLink(usNode+1, liveClass), socket: stream, wireVersion: test.wireVersion}
			for range quietSendTickCount {
				silent.observePayload(announcement)
				stream.received.Store(true)
				silent.checkLiveness(false)
			}
			tickCount := 0
			for ; !silent.isClosed.Load(); tickCount++ {
				silent.observePayload(test.payload)
				silent.checkLiveness(false)
			}
			require.Equal(t, test.expectedTickCount, tickCount)
		})
	}
}
