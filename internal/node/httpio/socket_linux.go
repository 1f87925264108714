package httpio

import (
	"time"

	"golang.org/x/sys/unix"

	"woodhaven.example/escrowdb/internal/base/rawio"
)

// readTCPInfo returns the state of a socket, which is TCP_CLOSE after Close.
func readTCPInfo(control rawio.ControlFunc) *unix.TCPInfo {
	result := &unix.TCPInfo{State: unix.BPF_TCP_CLOSE}
	_ = control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			result = info
		}
	})
	return result
}

// inspectSocket returns the time since the kernel last received data, and whether the client has closed its side.
func inspectSocket(control rawio.ControlFunc) (timeSinceReceive time.Duration, isHungUp bool) {
	info := readTCPInfo(control)
	return time.Duration(info.Last_data_recv) * time.Millisecond, info.State != unix.BPF_TCP_ESTABLISHED
}

// inspectSentData returns whether the client has acknowledged all data that has been written, and whether it has reset the connection.
func inspectSentData(control rawio.ControlFunc) (isAcknowledged, isReset bool) {
	info := readTCPInfo(control)
	return info.Unacked == 0 && info.Notsent_bytes == 0, info.State == unix.BPF_TCP_CLOSE
}

// getAcceptQueueLength returns the number of connections that the kernel holds for a listener.
func getAcceptQueueLength(control rawio.ControlFunc) int {
	return int(readTCPInfo(control).Unacked)
}

// getAcknowledgedSize returns the number of bytes that the client has acknowledged.
func getAcknowledgedSize(control rawio.ControlFunc) uint64 { return readTCPInfo(control).Bytes_acked }
