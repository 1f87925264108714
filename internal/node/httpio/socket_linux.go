package httpio

import (
	"time"

	"golang.org/x/sys/unix"

	"woodhaven.example/escrowdb/internal/base/rawio"
)

// inspectSocket returns the time since the kernel last received data, and whether the client has closed its side.
func inspectSocket(control rawio.ControlFunc) (timeSinceReceive time.Duration, isHungUp bool) {
	// These calls fail only if the connection is closed.
	_ = control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			timeSinceReceive, isHungUp = time.Duration(info.Last_data_recv)*time.Millisecond, info.State != unix.BPF_TCP_ESTABLISHED
		}
	})
	return timeSinceReceive, isHungUp
}

// inspectSentData returns whether the client has acknowledged all data that has been written, and whether it has reset the connection.
func inspectSentData(control rawio.ControlFunc) (isAcknowledged, isReset bool) {
	isReset = true
	// These calls fail only if the connection is closed.
	_ = control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			isAcknowledged, isReset = info.Unacked == 0 && info.Notsent_bytes == 0, info.State == unix.BPF_TCP_CLOSE
		}
	})
	return isAcknowledged, isReset
}
