// Package porttest finds loopback ports for tests that must configure an address before anything listens on it.
package porttest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
)

// The range lies below the ports that dev clusters select, and below the ephemeral ports, one of which an outgoing
// connection could take before the test binds it.
const firstPort, portCount = 2000, 8000

var (
	// firstOffset keeps concurrent test processes apart.
	firstOffset  = rand.Int64N(portCount)
	attemptCount atomic.Int64
)

// FindFreePort returns a port that is free on 127.0.0.1, and that this process has not returned before.
func FindFreePort(t testing.TB) int {
	t.Helper()
	for {
		attempt := attemptCount.Add(1)
		if attempt > portCount {
			t.Fatalf("found no free port from %d to %d", firstPort, firstPort+portCount-1)
		}
		port := int(firstPort + (firstOffset+attempt)%portCount)
		if listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil && listener.Close() == nil {
			return port
		}
	}
}

// ListFreePorts returns count free ports, as arguments for a format string.
func ListFreePorts(t testing.TB, count int) (ports []any) {
	t.Helper()
	for range count {
		ports = append(ports, FindFreePort(t))
	}
	return ports
}
