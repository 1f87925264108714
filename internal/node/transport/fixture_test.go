package transport

import (
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/credentials"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

var (
	usNode = config.NewNodeID(0, 0)
	euNode = config.NewNodeID(1, 0)
)

type message struct {
	from    config.NodeID
	payload []byte
}

// fixture is a two-region cluster in which every node's address is a listener of the test.
type fixture struct {
	t         testing.TB
	cluster   *config.Cluster
	directory string
	listeners map[config.NodeID]net.Listener
}

// listenOnLoopback skips a port that another process uses for UDP, since a node needs it for its probes.
func listenOnLoopback(t testing.TB) net.Listener {
	t.Helper()
	for {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		socket, err := net.ListenPacket("udp", listener.Addr().String())
		if !errors.Is(err, syscall.EADDRINUSE) {
			require.NoError(t, err)
			require.NoError(t, socket.Close())
			return listener
		}
	}
}

func newFixture(t testing.TB) *fixture {
	t.Helper()
	return newSizedFixture(t, 3)
}

func newSizedFixture(t testing.TB, nodesPerRegion int) *fixture {
	t.Helper()
	f := &fixture{t, configtest.NewCluster(1, nodesPerRegion, 3, "us", "eu"), t.TempDir(), map[config.NodeID]net.Listener{}}
	for id, node := range f.cluster.IterateNodes() {
		f.listeners[id] = listenOnLoopback(t)
		node.PeerAddress = f.listeners[id].Addr().String()
	}
	require.NoError(t, credentials.Generate(f.directory, f.cluster))
	return f
}

func (f *fixture) newOptions(node config.NodeID, receive func(config.NodeID, []byte)) Options {
	identity, err := credentials.Load(f.directory, f.cluster, node)
	require.NoError(f.t, err)
	return Options{Cluster: f.cluster, Node: node, Identity: identity, Receive: receive, Logger: slog.New(slog.DiscardHandler)}
}

func (f *fixture) startWithOptions(options Options) *Transport {
	transport := Start(options, f.listeners[options.Node])
	f.t.Cleanup(transport.Close)
	return transport
}

func (f *fixture) startNode(node config.NodeID) (*Transport, chan message) {
	inbox := make(chan message, 1<<16)
	return f.startWithOptions(f.newOptions(node, func(from config.NodeID, payload []byte) { inbox <- message{from, payload} })), inbox
}

func receiveMessage(t testing.TB, inbox chan message) message {
	t.Helper()
	select {
	case received := <-inbox:
		return received
	case <-time.After(testTimeout):
		require.FailNow(t, "no message before the timeout")
		return message{}
	}
}

// proxy forwards TCP connections. A connection that carries data during a partition stays silent forever.
type proxy struct {
	partitioned   atomic.Bool
	acceptedCount atomic.Int64
}

// addProxy routes the connections that us nodes dial to euNode through a new proxy.
func (f *fixture) addProxy() *proxy {
	listener, node, result := listenOnLoopback(f.t), f.cluster.GetNode(euNode), &proxy{}
	node.PeerAddressFrom = map[string]string{"us": listener.Addr().String()}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			result.acceptedCount.Add(1)
			server, err := net.Dial("tcp", node.PeerAddress)
			if err != nil {
				_ = client.Close()
				continue
			}
			go result.forward(client, server)
			go result.forward(server, client)
		}
	}()
	return result
}

func (p *proxy) forward(source, destination net.Conn) {
	defer source.Close()
	buffer, silent := make([]byte, 1<<16), false
	for {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		if silent = silent || p.partitioned.Load(); !silent {
			_, _ = destination.Write(buffer[:count])
		}
	}
}
