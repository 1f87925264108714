package client

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// delayAcknowledgements lets the acknowledgement of the next response wait for a request. After each pause of 40 ms, Linux would
// return to sending it at once, in a packet of its own (journal/sparse-streams.md).
func delayAcknowledgements(raw syscall.RawConn) {
	// An error costs only that packet.
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
}
