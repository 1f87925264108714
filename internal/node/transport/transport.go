// Package transport carries best-effort messages between nodes over mutual TLS on TCP. Messages may be lost, repeated
// or reordered, but are never corrupted or attributed to another sender.
package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/base/version"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	keepaliveTickCount  = 1 // one full interval without output, so a keepalive every 500 ms
	silenceTickCount    = 8
	// In a large region, and with a gateway, a connection sends no keepalives after dormantTickCount ticks without a payload.
	dormantTickCount = 2
	// A connection is quiet while it carries at most announcements. It then sends and expects keepalives quietExtraTickCount ticks
	// later, so the answers to the announcements replace them. Each end expects that before the other makes use of it.
	quietReceiveTickCount, quietSendTickCount, quietExtraTickCount = 2, 4, 4
	idleTickCount                                                  = int64(2 * time.Minute / maintenanceInterval)

	liveQueueLimit = 16 << 20
	bulkQueueLimit = 64 << 20
	// classQueueLimit bounds the sum of one class's queues over all peers.
	classQueueLimit = 256 << 20
)

const (
	liveClass = iota
	bulkClass
	classCount
)

// class is a kind of traffic with its own connections and queues.
type class struct {
	name           string
	linkQueueLimit int
	queuedSize     atomic.Int64
}

// Options configures a Transport. All fields but Versions are required.
type Options struct {
	Cluster  *config.Cluster
	Node     config.NodeID
	Identity *credentials.Identity
	// Receive is called concurrently, owns payload, and must not block.
	Receive func(from config.NodeID, payload []byte)
	Logger  *slog.Logger
	// Versions is the range of wire versions to negotiate. The default is that of this binary.
	Versions version.Range
}

// Statistics holds totals since Start.
type Statistics struct {
	// WANBytesSent and LANBytesSent count TLS records after the handshake, to other regions and to this region.
	WANBytesSent, LANBytesSent uint64
	// DroppedMessageCount counts messages discarded before they reached a socket.
	DroppedMessageCount uint64
}

// Transport is one node's endpoint. Its methods are safe for concurrent use.
//
// Send only queues, and Flush writes each queue with one non-blocking system call on the caller's goroutine. An event
// loop that flushes once per iteration thus pays one write per peer and no goroutine wake-up (journal/transport.md).
type Transport struct {
	options      Options
	listener     net.Listener
	context      context.Context
	cancel       context.CancelFunc
	classes      [classCount]class
	protocols    []protocol
	peers        atomic.Pointer[peerTable]
	assembler    socketAssembler
	prober       prober
	presence     presenceProber
	standbyDials errgroup.Group
	// receivers tracks the goroutines that call options.Receive.
	receivers sync.WaitGroup

	wanBytesSent, lanBytesSent, droppedCount atomic.Uint64

	mutex                sync.Mutex // acquired after a link's mutex
	pendingLinks         []*link
	connections          map[*connection]struct{}
	lastRejectionLogTime time.Time
}

// Start accepts peers on a TCP listener, which the Transport then owns, and UDP probes on the same address.
// Peers are dialed on first use.
func Start(options Options, listener net.Listener) *Transport {
	options.Versions = cmp.Or(options.Versions, version.GetSupported())
	t := &Transport{options: options, listener: listener, connections: map[*connection]struct{}{}}
	t.context, t.cancel = context.WithCancel(context.Background())
	t.classes = [classCount]class{
		liveClass: {name: "live", linkQueueLimit: liveQueueLimit},
		bulkClass: {name: "bulk", linkQueueLimit: bulkQueueLimit},
	}
	t.protocols = t.listProtocols()
	t.assembler.partial = map[socketID]*partialSocket{}
	t.SetCluster(options.Cluster)
	t.standbyDials.SetLimit(maxStandbyDialCount)
	t.startProber()
	go t.acceptConnections()
	go t.maintainConnections()
	return t
}

// Send queues payload for the next Flush and takes ownership of it. It never blocks: it drops the message if the
// queue is full. Bulk messages use separate connections, so they never delay live ones.
func (t *Transport) Send(to config.NodeID, bulk bool, payload []byte) {
	switch {
	case len(payload) == 0 || len(payload) > MaxPayloadSize || t.getCluster().GetNode(to) == nil:
		t.droppedCount.Add(1)
		t.options.Logger.Error("dropped a message with an invalid size or destination",
			"node_id", to, "size", len(payload), "size_limit", MaxPayloadSize)
	case t.getCluster().GetNode(to).State == config.NodeRemoved:
		t.droppedCount.Add(1)
	case to == t.options.Node:
		t.options.Receive(to, payload)
	case bulk:
		t.getLink(to, bulkClass).enqueuePayload(payload)
	default:
		t.getLink(to, liveClass).enqueuePayload(payload)
	}
}

// Flush starts sending every queued message. It never blocks.
func (t *Transport) Flush() {
	t.mutex.Lock()
	links := t.pendingLinks
	t.pendingLinks = nil
	t.mutex.Unlock()
	for _, link := range links {
		link.flush()
	}
}

func (t *Transport) addPendingLink(link *link) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pendingLinks = append(t.pendingLinks, link)
}

// GetStatistics returns the current totals.
func (t *Transport) GetStatistics() Statistics {
	return Statistics{
		WANBytesSent:        t.wanBytesSent.Load(),
		LANBytesSent:        t.lanBytesSent.Load(),
		DroppedMessageCount: t.droppedCount.Load(),
	}
}

// Close closes the listener and all connections. No peer's message is delivered after it returns.
func (t *Transport) Close() {
	t.cancel()
	_ = t.listener.Close()
	if t.prober.socket != nil {
		_ = t.prober.socket.Close()
	}
	for _, connection := range t.listConnections() {
		connection.close(errClosed)
	}
	t.receivers.Wait()
}

// registerConnection starts using a connection whose handshake is complete.
func (t *Transport) registerConnection(link *link, socket *socket, secure *tls.Conn, negotiated protocol) {
	if link.isRemote() {
		socket.startBuffering(&t.wanBytesSent)
	} else {
		socket.startBuffering(&t.lanBytesSent)
		_ = socket.streams[0].tcp.SetKeepAlivePeriod(localKeepaliveIdleTime) // A closed socket fails its first read.
	}
	// A gateway's calls wait for the next round anyway, so they need no wake-up of their own (journal/fixed-cost.md).
	if t.getCluster().IsGateway(link.peer) && len(socket.streams) == 1 && socket.streams[0].pollInTurns() != nil {
		return
	}
	connection := &connection{link: link, socket: socket, secure: secure, writer: bufio.NewWriterSize(secure, tlsRecordSize)}
	connection.peerState, connection.wireVersion = secure.ConnectionState(), negotiated.wireVersion
	link.refusalTime.Store(nil)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// SetCluster may have revoked the certificate since the handshake.
	if _, err := t.options.Identity.IdentifyPeer(connection.peerState); err != nil || t.context.Err() != nil {
		_ = socket.Close()
		return
	}
	t.connections[connection] = struct{}{}
	t.receivers.Go(func() {
		if negotiated.isStandby {
			link.setStandby(connection)
		} else {
			link.attachConnection(connection)
		}
		connection.readFrames()
	})
}

func (t *Transport) unregisterConnection(connection *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.connections, connection)
}

func (t *Transport) listConnections() []*connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.connections))
}

// maintainConnections replaces per-connection timers and read deadlines, which would cost CPU on every message.
func (t *Transport) maintainConnections() {
	region := t.options.Node.Region()
	tickCount := 0
	timing.RunPeriodically(t.context, maintenanceInterval, func() {
		cluster := t.getCluster()
		idleScale := cluster.Regions[region].GetIdleScale()
		for _, connection := range t.listConnections() {
			peer := connection.link.peer
			if peer.Region() != region && !connection.isStandby() && connection.socket.received.Load() {
				t.observeRegionTraffic(peer.Region())
			}
			if peer.Region() != region || (tickCount+peer.Index())%idleScale == 0 {
				connection.checkLiveness(peer.Region() == region && idleScale > 1 || cluster.IsGateway(peer) || cluster.IsGateway(t.options.Node))
			}
		}
		t.prober.startProbes(t.context)
		tickCount++
	})
}
