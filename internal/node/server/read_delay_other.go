//go:build !linux

package server

import (
	"net"
	"time"
)

// measureTimeSinceReceive returns 0, for unknown.
func measureTimeSinceReceive(net.Conn) time.Duration { return 0 }
