package server

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// measureTimeSinceReceive returns the time since the kernel last received data on connection, or 0 if that is unknown.
func measureTimeSinceReceive(connection net.Conn) (elapsed time.Duration) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return 0
	}
	// These calls fail only if the connection is closed.
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				elapsed = time.Duration(info.Last_data_recv) * time.Millisecond
			}
		})
	}
	return elapsed
}
