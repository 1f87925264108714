package httpio

import (
	"slices"
	"time"

	"golang.org/x/net/http2"
)

// bandwidthPings are the payloads with which grpc-go and grpc-java estimate the bandwidth-delay product. Their keepalives have others.
var bandwidthPings = [][8]byte{{2, 4, 16, 16, 9, 14, 7, 7}, {6: 1234 >> 8, 7: 1234 & 0xff}}

const (
	// maxPingDelay lets the answer share the packet of a response, unless the connection becomes idle.
	maxPingDelay = 10 * time.Second
	// maxDeferredSize is less than the two thirds of its window from which a client enlarges that.
	maxDeferredSize = 32 << 10
	// A connection that sends maxDeferredSize within bulkPeriod may need a larger window, so its pings are answered at once for as long.
	bulkPeriod = 100 * time.Millisecond
)

// deferredPing withholds the answer to a bandwidth ping.
//
// By default, a gRPC client sends such a ping after each response unless one is unanswered, which doubles the packets of a call.
// The estimate matters only once the responses fill the client's window, and no timeout waits for it.
type deferredPing struct {
	isPending bool
	payload   [8]byte
	// receiveTime is the server's uptime.
	receiveTime time.Duration
	// sentSize counts the bytes of DATA frames since countStart. isBulk means that the previous maxDeferredSize took less than bulkPeriod.
	sentSize   int
	countStart time.Time
	isBulk     bool
}

func (h *http2Connection) receivePingLocked(payload [8]byte) {
	// Some clients match the answers by their order.
	h.sendDeferredPingLocked()
	ping := &h.ping
	ping.isPending, ping.payload, ping.receiveTime = true, payload, h.server.getUptime()
	if !slices.Contains(bandwidthPings, payload) || ping.isBulk && time.Since(ping.countStart) < bulkPeriod {
		h.sendDeferredPingLocked()
	}
}

func (h *http2Connection) observeSentDataLocked(size int) {
	ping := &h.ping
	if ping.sentSize += size; ping.sentSize >= maxDeferredSize {
		ping.sentSize, ping.countStart, ping.isBulk = 0, time.Now(), time.Since(ping.countStart) < bulkPeriod
		h.sendDeferredPingLocked()
	}
}

func (h *http2Connection) sendDeferredPingLocked() {
	if h.ping.isPending {
		h.ping.isPending = false
		h.sendFrameLocked(http2.FramePing, http2.FlagPingAck, 0, h.ping.payload[:])
	}
}
