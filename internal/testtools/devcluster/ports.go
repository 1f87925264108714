package devcluster

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"time"
)

type portKind int

const (
	httpPort portKind = iota
	grpcPort
	peerPort
	portKindCount
)

const (
	portBlockSize = 100
	// Free ranges lie below the ephemeral ports of Linux (32768) and macOS (49152). An ephemeral port could be given
	// to an outgoing connection while its node is down.
	minFreePort          = 10000
	maxFreePort          = 32700
	freeRangeMaxAttempts = 200
	portTimeout          = time.Second
)

// portRange is a cluster's ports: one stride of whole blocks for each kind, with one port per node.
//
// The cluster listens on the unused first port of each block of 100 for as long as it runs. That claims the block
// against other clusters, also before the nodes have bound their ports and while a node is down.
type portRange struct {
	base, stride int
	claims       []net.Listener
}

// reservePorts reserves the range at basePort. If basePort is zero, it reserves the range at preferredBasePort
// if that is free, and otherwise a random one.
func reservePorts(ctx context.Context, basePort, preferredBasePort, nodeCount int) (*portRange, error) {
	ports := &portRange{base: basePort, stride: (getPortOffset(nodeCount-1)/portBlockSize + 1) * portBlockSize}
	size := int(portKindCount) * ports.stride
	if basePort < 0 || basePort > math.MaxUint16-size {
		return nil, fmt.Errorf("--base-port is %d, expected 0 to %d", basePort, math.MaxUint16-size)
	}
	claimRange := func() error { return ports.claimPorts(nodeCount) }
	if basePort != 0 {
		if err := retryUntilTimeout(ctx, portTimeout, claimRange); err != nil {
			return nil, fmt.Errorf("--base-port is %d: %w; use --base-port 0 to select free ports", basePort, err)
		}
		return ports, nil
	}
	if ports.base = preferredBasePort; ports.base != 0 && retryUntilTimeout(ctx, portTimeout, claimRange) == nil {
		return ports, nil
	}
	var err error
	for range freeRangeMaxAttempts {
		ports.base = minFreePort + portBlockSize*rand.IntN((maxFreePort-size-minFreePort)/portBlockSize)
		if err = claimRange(); err == nil {
			return ports, nil
		}
	}
	return nil, fmt.Errorf("found no %d free ports between %d and %d: %w", size, minFreePort, maxFreePort, err)
}

// claimPorts claims every block first, so that it never probes the port of another cluster's node.
func (r *portRange) claimPorts(nodeCount int) (err error) {
	defer func() {
		if err != nil {
			r.releasePorts()
		}
	}()
	for offset := 0; offset < int(portKindCount)*r.stride; offset += portBlockSize {
		listener, err := net.Listen("tcp", formatLoopbackAddress(r.base+offset))
		if err != nil {
			return err
		}
		r.claims = append(r.claims, listener)
	}
	for kind := range portKindCount {
		for index := range nodeCount {
			listener, err := net.Listen("tcp", r.getAddress(kind, index))
			if err != nil {
				return err
			}
			_ = listener.Close()
		}
	}
	return nil
}

func (r *portRange) releasePorts() {
	for _, listener := range r.claims {
		_ = listener.Close()
	}
	r.claims = nil
}

// getAddress skips the claimed first port of each block.
func (r *portRange) getAddress(kind portKind, nodeIndex int) string {
	return formatLoopbackAddress(r.base + int(kind)*r.stride + getPortOffset(nodeIndex))
}

func getPortOffset(nodeIndex int) int { return 1 + nodeIndex + nodeIndex/(portBlockSize-1) }

func formatLoopbackAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
