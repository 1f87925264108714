// Package wan emulates the links between regions with TCP and UDP proxies on loopback.
package wan

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

const acceptRetryInterval = 50 * time.Millisecond

// Network holds the links of a topology and the proxies that use them. Regions are indexes into Topology.Regions.
type Network struct {
	links      [][]*link
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewNetwork returns a network with no faults and no proxies.
func NewNetwork(layout *topology.Topology) *Network {
	network := new(Network)
	network.ctx, network.cancel = context.WithCancel(context.Background())
	for region := range layout.Regions {
		network.setLinks(layout, region)
	}
	return network
}

// SetLastRegion adds or replaces the links of the last region of layout. Existing proxies keep their links.
func (n *Network) SetLastRegion(layout *topology.Topology) { n.setLinks(layout, len(layout.Regions)-1) }

// setLinks makes region the last one.
func (n *Network) setLinks(layout *topology.Topology, region int) {
	n.links = append(n.links[:region], nil)
	for other := range region {
		n.links[other] = append(n.links[other][:region], newLink(layout.GetLink(other, region)))
	}
	for other := range n.links {
		n.links[region] = append(n.links[region], newLink(layout.GetLink(region, other)))
	}
}

// AddProxy returns the address that region from must dial to reach target, an address in region to.
func (n *Network) AddProxy(from, to int, target string) (address string, err error) {
	listener, datagramSocket, err := listenOnLoopback()
	if err != nil {
		return "", fmt.Errorf("listen for a proxy to %s: %w", target, err)
	}
	context.AfterFunc(n.ctx, func() { _, _ = listener.Close(), datagramSocket.Close() })
	n.goroutines.Go(func() { n.proxyDatagrams(datagramSocket, target, n.links[from][to], n.links[to][from]) })
	n.goroutines.Go(func() {
		for {
			client, err := listener.AcceptTCP()
			switch {
			case err == nil:
				n.goroutines.Go(func() { proxyConnection(n.ctx, client, target, n.links[from][to], n.links[to][from]) })
			case errors.Is(err, net.ErrClosed):
				return
			default:
				sleepUntil(n.ctx, time.Now().Add(acceptRetryInterval))
			}
		}
	})
	return listener.Addr().String(), nil
}

// BlockDirection silently stops all traffic from one region to another until HealLinks.
func (n *Network) BlockDirection(from, to int) {
	n.links[from][to].updateFaults(func(faults *linkFaults) { faults.isPartitioned = true })
}

// SetLoss sets the packet loss that every link has on top of its topology's, until HealLinks.
func (n *Network) SetLoss(percent float64) {
	n.updateAllFaults(func(faults *linkFaults) { faults.lossPercent = percent })
}

// HealLinks removes every fault.
func (n *Network) HealLinks() {
	n.updateAllFaults(func(faults *linkFaults) { *faults = linkFaults{} })
}

func (n *Network) updateAllFaults(update func(*linkFaults)) {
	for _, row := range n.links {
		for _, link := range row {
			link.updateFaults(update)
		}
	}
}

// Close closes every proxy and connection, and waits for their goroutines.
func (n *Network) Close() {
	n.cancel()
	n.goroutines.Wait()
}

// sleepUntil returns false if ctx ends before deadline.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	if duration := time.Until(deadline); duration > 0 {
		timing.WaitFor(ctx, duration)
	}
	return ctx.Err() == nil
}
