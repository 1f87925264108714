package transport

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/devcluster/wan"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

// remotePair is two nodes with an emulated link between them, and a standby for each class.
type remotePair struct {
	*fixture
	network *wan.Network
	us, eu  *Transport
	euInbox chan message
}

func newRemotePair(t *testing.T) *remotePair {
	regions := []string{"us", "eu"}
	p := &remotePair{
		fixture: newFixture(t),
		network: wan.NewNetwork(&topology.Topology{Regions: regions, Links: []topology.Link{{Between: regions, RoundTripMillis: 400}}}),
	}
	t.Cleanup(p.network.Close)
	for to, id := range []config.NodeID{usNode, euNode} {
		node := p.cluster.GetNode(id)
		address, err := p.network.AddProxy(1-to, to, node.PeerAddress)
		require.NoError(t, err)
		node.PeerAddressFrom = map[string]string{regions[1-to]: address}
	}
	p.us, _ = p.startNode(usNode)
	p.eu, p.euInbox = p.startNode(euNode)
	for classIndex := range classCount {
		p.deliverText(classIndex, "first")
	}
	p.waitForStandbys()
	return p
}

func (p *remotePair) waitForStandbys() (standbys [classCount]*connection) {
	for classIndex := range classCount {
		require.Eventually(p.t, func() bool {
			standbys[classIndex] = p.us.getLink(euNode, classIndex).standby.Load()
			return standbys[classIndex] != nil && p.eu.getLink(usNode, classIndex).standby.Load() != nil
		}, testTimeout, pollInterval)
	}
	return standbys
}

// deliverText sends text from us until eu receives it.
func (p *remotePair) deliverText(classIndex int, text string) {
	text += p.us.classes[classIndex].name
	require.Eventually(p.t, func() (isDelivered bool) {
		p.us.Send(euNode, classIndex == bulkClass, []byte(text))
		p.us.Flush()
		for len(p.euInbox) > 0 && !isDelivered {
			isDelivered = string((<-p.euInbox).payload) == text
		}
		return isDelivered
	}, testTimeout, pollInterval)
}

func (p *remotePair) waitForDisconnection() {
	require.Eventually(p.t, func() bool {
		sendNow(p.us, euNode, "status")
		return countConnectionsInUse(p.us)+countConnectionsInUse(p.eu) == 0
	}, testTimeout, pollInterval)
}

func TestStandbysSurvivePartitionsAndAreReplacedAfterUse(t *testing.T) {
	t.Parallel()
	for name, blockedSenders := range map[string][]int{"both directions": {0, 1}, "outbound": {0}, "inbound": {1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pair := newRemotePair(t)
			standbys := pair.waitForStandbys()
			for _, from := range blockedSenders {
				pair.network.BlockDirection(from, 1-from)
			}
			pair.waitForDisconnection()
			require.True(t, standbys[liveClass].isStandby() && standbys[bulkClass].isStandby())

			pair.network.HealLinks()
			for classIndex, standby := range standbys {
				pair.deliverText(classIndex, "healed")
				require.False(t, standby.isStandby() || standby.isClosed.Load(), "class %d", classIndex)
			}
			pair.waitForStandbys()
			require.Eventually(t, func() bool {
				standbys[bulkClass].link.mutex.Lock()
				defer standbys[bulkClass].link.mutex.Unlock()
				return standbys[bulkClass].unverified == nil
			}, testTimeout, pollInterval)
		})
	}
}

func TestPeerThatRestartedDuringAPartitionIsDialed(t *testing.T) {
	t.Parallel()
	pair := newRemotePair(t)
	pair.network.BlockDirection(0, 1)
	pair.network.BlockDirection(1, 0)
	// The duplicate keeps the port bound across the restart.
	duplicate, err := pair.listeners[euNode].(*net.TCPListener).File()
	require.NoError(t, err)
	defer duplicate.Close()
	pair.eu.Close()
	pair.listeners[euNode], err = net.FileListener(duplicate)
	require.NoError(t, err)
	pair.eu, pair.euInbox = pair.startNode(euNode)
	pair.waitForDisconnection()

	pair.network.HealLinks()
	for classIndex := range classCount {
		pair.deliverText(classIndex, "healed")
	}
	pair.waitForStandbys()
}

func TestPayloadsOnABulkStandbyThatThePeerLostAreSentAgain(t *testing.T) {
	t.Parallel()
	pair := newRemotePair(t)
	link := pair.us.getLink(euNode, bulkClass)
	pair.network.BlockDirection(1, 0)
	pair.eu.getLink(usNode, bulkClass).standby.Load().close(errClosed)
	link.activateStandby(link.standby.Load())
	expected := []string{"net change", "tail"}
	for _, text := range expected {
		pair.us.Send(euNode, true, []byte(text))
		pair.us.Flush()
	}
	pair.network.HealLinks()

	var received []string
	for len(received) < len(expected) {
		if text := string(receiveMessage(t, pair.euInbox).payload); slices.Contains(expected, text) {
			received = append(received, text)
		}
	}
	require.Equal(t, expected, received)
	require.Eventually(t, func() bool { return link.class.queuedSize.Load() == 0 }, testTimeout, pollInterval)
}

func TestUnverifiedPayloadsAreKeptUpToTheQueueLimit(t *testing.T) {
	const payloadCount, frameSize = 3, frameHeaderSize + 1
	bulk, standby := &link{class: &class{linkQueueLimit: payloadCount * frameSize}}, &connection{unverified: new(batch)}
	for index := range payloadCount + 1 {
		require.Len(t, standby.unverified.payloads, index)
		bulk.queue = batch{[][]byte{{1}}, frameSize}
		require.Len(t, bulk.takeQueueForWriteLocked(standby).payloads, 1)
	}
	require.Nil(t, standby.unverified)
}

func TestOnlyAProbeWithAKnownTokenIsEchoed(t *testing.T) {
	t.Parallel()
	pair := newRemotePair(t)
	require.Eventually(t, func() bool { return len(pair.eu.prober.listTargets()) > 0 }, testTimeout, pollInterval)
	token := pair.eu.prober.listTargets()[0].token
	client, err := net.Dial("udp", pair.cluster.GetNode(euNode).PeerAddress)
	require.NoError(t, err)
	defer client.Close()
	valid := append([]byte{probeRequest}, token[:]...)
	for _, probe := range [][]byte{{}, valid[:probeSize-1], append(valid, 0), append([]byte{probeRequest}, make([]byte, len(token))...), valid} {
		_, err = client.Write(probe)
		require.NoError(t, err)
	}
	reply := make([]byte, 2*probeSize)
	size, err := client.Read(reply)
	require.NoError(t, err)
	require.Equal(t, append([]byte{probeEcho}, token[:]...), reply[:size])
}

func TestSlowHandshakeIsNotOverlapped(t *testing.T) {
	t.Parallel()
	fixture := newFixture(t)
	proxy := fixture.addProxy()
	us, _ := fixture.startNode(usNode)
	startTime := time.Now()
	require.Eventually(t, func() bool {
		sendNow(us, euNode, "status")
		return proxy.acceptedCount.Load() > 1
	}, testTimeout, pollInterval)
	require.GreaterOrEqual(t, time.Since(startTime), handshakeInterval)
}
