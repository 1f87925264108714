package transport

import (
	"errors"
	"syscall"
)

const receiveBufferSize = 4 << 20

// growReceiveBuffer skips the autotuning from 128 KiB, during which the kernel drops large packets and limits the window
// (journal/transport.md). Raising SO_RCVLOWAT grows the buffer within tcp_rmem, and lowering it again keeps the size.
// SO_RCVBUF would be capped by rmem_max, which is often 208 KiB, and would turn autotuning off.
func growReceiveBuffer(raw syscall.RawConn) error {
	var optionError error
	err := raw.Control(func(descriptor uintptr) {
		if syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, receiveBufferSize) == nil {
			optionError = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, 1)
		}
	})
	return errors.Join(err, optionError)
}
