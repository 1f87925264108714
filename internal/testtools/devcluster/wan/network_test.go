package wan

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/testtools/topology"
)

const (
	testTimeout = 30 * time.Second
	// silenceDuration is how long a test reads from a blocked direction to conclude that nothing arrives.
	silenceDuration = 100 * time.Millisecond
)

// fixture is a two-region network with a proxy from region 0 to a listener in region 1.
type fixture struct {
	testing.TB
	network      *Network
	listener     *net.TCPListener
	proxyAddress string
}

func newFixture(t testing.TB, properties topology.Link) *fixture {
	properties.Between = []string{"a", "b"}
	network := NewNetwork(&topology.Topology{Regions: properties.Between, Links: []topology.Link{properties}})
	t.Cleanup(network.Close)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	address, err := network.AddProxy(0, 1, listener.Addr().String())
	require.NoError(t, err)
	return &fixture{TB: t, network: network, listener: listener, proxyAddress: address}
}

func (f *fixture) prepareSocket(socket net.Conn, err error) net.Conn {
	require.NoError(f, err)
	f.Cleanup(func() { _ = socket.Close() })
	require.NoError(f, socket.SetDeadline(time.Now().Add(testTimeout)))
	return socket
}

func (f *fixture) dialProxy() net.Conn { return f.prepareSocket(net.Dial("tcp", f.proxyAddress)) }

func (f *fixture) acceptConnection() net.Conn {
	require.NoError(f, f.listener.SetDeadline(time.Now().Add(testTimeout)))
	return f.prepareSocket(f.listener.Accept())
}

func (f *fixture) openConnection() (client, server net.Conn) {
	return f.dialProxy(), f.acceptConnection()
}

func (f *fixture) writeText(socket net.Conn, text string) {
	_, err := io.WriteString(socket, text)
	require.NoError(f, err)
}

func (f *fixture) requireText(socket net.Conn, expected string) {
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(socket, actual)
	require.NoError(f, err)
	require.Equal(f, expected, string(actual))
}

func (f *fixture) requireSilence(socket net.Conn) {
	require.NoError(f, socket.SetReadDeadline(time.Now().Add(silenceDuration)))
	_, err := socket.Read(make([]byte, 1))
	require.ErrorIs(f, err, os.ErrDeadlineExceeded)
	require.NoError(f, socket.SetReadDeadline(time.Now().Add(testTimeout)))
}

func (f *fixture) requireClose(socket net.Conn) {
	_, err := socket.Read(make([]byte, 1))
	require.ErrorIs(f, err, io.EOF)
}

func TestRoundTripIsNotShorterThanConfigured(t *testing.T) {
	f := newFixture(t, topology.Link{RoundTripMillis: 40})
	client, server := f.openConnection()
	startTime := time.Now()
	f.writeText(client, "request")
	f.requireText(server, "request")
	f.writeText(server, "response")
	f.requireText(client, "response")
	require.GreaterOrEqual(t, time.Since(startTime), 40*time.Millisecond)
}

func TestStreamIsIntactUnderJitterAndLoss(t *testing.T) {
	f := newFixture(t, topology.Link{RoundTripMillis: 4, JitterMillis: 3, LossPercent: 1})
	client, server := f.openConnection()
	expected := make([]byte, 2*windowSize)
	random := rand.NewChaCha8([32]byte{1})
	_, _ = random.Read(expected)
	go func() {
		defer client.Close()
		for rest := expected; len(rest) > 0; {
			byteCount, err := client.Write(rest[:min(len(rest), 1+int(random.Uint64()%20_000))])
			if err != nil {
				return
			}
			rest = rest[byteCount:]
		}
	}()
	actual, err := io.ReadAll(server)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestConnectionsShareBandwidthCap(t *testing.T) {
	f := newFixture(t, topology.Link{BandwidthMbits: 8})
	firstClient, firstServer := f.openConnection()
	secondClient, secondServer := f.openConnection()
	payload := string(make([]byte, 50_000))
	startTime := time.Now()
	f.writeText(firstClient, payload)
	f.writeText(secondClient, payload)
	f.requireText(firstServer, payload)
	f.requireText(secondServer, payload)
	require.GreaterOrEqual(t, time.Since(startTime), 99*time.Millisecond)
}

func TestBlockHoldsBytesAndCloseInOneDirection(t *testing.T) {
	f := newFixture(t, topology.Link{RoundTripMillis: 2})
	client, server := f.openConnection()
	f.network.BlockDirection(0, 1)
	f.writeText(client, "held")
	f.writeText(server, "passes")
	f.requireText(client, "passes")
	require.NoError(t, client.Close())
	f.writeText(server, "discarded")
	f.requireSilence(server)
	f.writeText(server, "not reset")

	f.network.HealLinks()
	f.requireText(server, "held")
	f.requireClose(server)
}

func TestTotalLossBlocksUntilHeal(t *testing.T) {
	f := newFixture(t, topology.Link{})
	client, server := f.openConnection()
	f.network.SetLoss(100)
	f.writeText(server, "held")
	f.requireSilence(client)
	f.network.HealLinks()
	f.requireText(client, "held")
}

func TestNewConnectionHangsWhileEitherDirectionIsBlocked(t *testing.T) {
	for from := range 2 {
		f := newFixture(t, topology.Link{RoundTripMillis: 2})
		f.network.BlockDirection(from, 1-from)
		client := f.dialProxy()
		f.writeText(client, "hello")
		f.requireSilence(client)
		require.NoError(t, f.listener.SetDeadline(time.Now().Add(silenceDuration)))
		_, err := f.listener.Accept()
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		f.network.HealLinks()
		f.requireText(f.acceptConnection(), "hello")
	}
}

func TestBlockedDirectionAppliesBackpressure(t *testing.T) {
	f := newFixture(t, topology.Link{})
	client, _ := f.openConnection()
	f.network.BlockDirection(0, 1)
	require.NoError(t, client.SetWriteDeadline(time.Now().Add(3*silenceDuration)))
	_, err := client.Write(make([]byte, 4*windowSize))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestClosedConnectionsAreReleasedDuringPartition(t *testing.T) {
	f := newFixture(t, topology.Link{RoundTripMillis: 2})
	initialCount := runtime.NumGoroutine()
	client, server := f.openConnection()
	f.network.BlockDirection(0, 1)
	f.network.BlockDirection(1, 0)
	require.NoError(t, client.Close())
	require.NoError(t, server.Close())
	for range 500 {
		redialed := f.dialProxy()
		f.writeText(redialed, "hello")
		require.NoError(t, redialed.Close())
	}
	// require.Eventually runs the condition in a goroutine of its own.
	require.Eventually(t, func() bool { return runtime.NumGoroutine() <= initialCount+1 }, testTimeout, time.Millisecond)
}

func TestConnectionClosedDuringHandshakeIsReleased(t *testing.T) {
	f := newFixture(t, topology.Link{RoundTripMillis: float64(4 * testTimeout.Milliseconds())})
	initialCount := runtime.NumGoroutine()
	client := f.dialProxy()
	// require.Eventually runs the condition in a goroutine of its own.
	require.Eventually(t, func() bool { return runtime.NumGoroutine() >= initialCount+3 }, testTimeout, time.Millisecond)
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool { return runtime.NumGoroutine() <= initialCount+1 }, testTimeout, time.Millisecond)
}

func TestSampleDelayModelsRetransmission(t *testing.T) {
	const sampleCount, delay = 100_000, 50 * time.Millisecond
	lossyLink := newLink(topology.Link{RoundTripMillis: 100, LossPercent: 10})
	for _, testCase := range []struct {
		byteCount           int
		idleDuration, stall time.Duration
		lossProbability     float64
	}{
		{100, time.Millisecond, 2 * delay, 0.1},
		{100, time.Second, 2*delay + minRetransmissionTimeout, 0.1},
		{2 * segmentSize, time.Second, 2 * delay, 0.19},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		shares := map[time.Duration]float64{}
		for range sampleCount {
			shares[lossyLink.sampleDelay(random, testCase.byteCount, testCase.idleDuration)] += 1.0 / sampleCount
		}
		require.InDelta(t, 1-testCase.lossProbability, shares[delay], 0.005)
		require.InDelta(t, 0.9*testCase.lossProbability, shares[delay+testCase.stall], 0.005)
	}
}
