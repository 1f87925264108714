//go:build !linux

package server

import (
	"context"
	"net"
	"time"
)

// Only Linux reports when a socket last received data.

func exposeSockets(listener net.Listener) net.Listener { return listener }

func measureReadDelay(context.Context) time.Duration { return 0 }
