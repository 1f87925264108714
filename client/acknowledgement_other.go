//go:build !linux

package client

import "syscall"

func delayAcknowledgements(syscall.RawConn) {}
