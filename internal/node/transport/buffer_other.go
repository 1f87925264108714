//go:build !linux

package transport

import "syscall"

func growReceiveBuffer(syscall.RawConn) error { return nil }
