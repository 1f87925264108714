package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
)

// A client asks statusSampleSize nodes for their status, up to statusRoundCount times per failover timeout.
const statusSampleSize, statusRoundCount = 3, 4

// failover selects the region that gets a client's calls (journal/clients.md).
//
// Each failover region has a Client of its own, which starts at its first use, and shares the token, the revocations and the recorder of the
// home client. An operation keeps its encoded body when it moves to another, so its ID cannot change.
type failover struct {
	// regions has the home region, and then Options.FailoverRegions. An element of clients is nil until its first use.
	regions []string
	clients []*Client
	current atomic.Pointer[Client]
	// isInDoubt means that the current region has yet to report that it is available.
	isInDoubt atomic.Bool
	// usesDrainingRegion means that no region is available, and that the current one still takes payments while it drains.
	usesDrainingRegion atomic.Bool
	// hasFailure means that an attempt has failed since the last check of the current region.
	hasFailure atomic.Bool
	stopped    chan struct{}
}

func (o *Options) validateFailoverRegions(endpoints *Endpoints) error {
	for index, region := range o.FailoverRegions {
		if _, isListed := endpoints.Regions[region]; !isListed {
			return fmt.Errorf("option FailoverRegions has %q, expected one of %s", region, strings.Join(endpoints.ListRegions(), ", "))
		}
		if region == o.Region || slices.Contains(o.FailoverRegions[:index], region) {
			return fmt.Errorf("option FailoverRegions repeats %q, expected each region once, and not the home region %q", region, o.Region)
		}
	}
	return nil
}

func newFailover(home *Client) *failover {
	f := &failover{regions: append([]string{home.options.Region}, home.options.FailoverRegions...), stopped: make(chan struct{})}
	f.clients = make([]*Client, len(f.regions))
	f.clients[0] = home
	f.current.Store(home)
	f.isInDoubt.Store(true)
	return f
}

// GetCurrentRegion returns the region that gets the client's calls, and whose prefix its new IDs have. That is [Options.Region],
// except after a failover.
func (c *Client) GetCurrentRegion() string { return c.getCurrent().options.Region }

func (c *Client) getCurrent() *Client {
	if c.failover == nil {
		return c
	}
	return c.failover.current.Load()
}

// canMoveWork reports whether any node, of this region or of the current one, can take the work of a failed node.
func (c *Client) canMoveWork() bool { return c.hasResponsiveNode() || c.getCurrent() != c }

func (c *Client) hasUsableNode() bool { return slices.ContainsFunc(c.getNodes(), (*node).isUsable) }

func (f *failover) reportFailure() {
	if f != nil {
		f.hasFailure.Store(true)
	}
}

// moveOperations hands operations to the client of another region.
func (c *Client) moveOperations(operations []*operation, target *Client, now time.Time) {
	for _, pending := range operations {
		pending.lastNode = nil
	}
	target.pendingCount.Add(int64(len(operations)))
	c.pendingCount.Add(-int64(len(operations)))
	target.monitor.wake()
	target.dispatchOperations(operations, now)
}

// waitForRegion delays a write that has no ID while the current region may be lost, since its prefix would bind it to that region. It
// returns the options for the rest of the call.
func (c *Client) waitForRegion(ctx context.Context, options SubmitOptions) SubmitOptions {
	isSelected := func() bool {
		current := c.getCurrent()
		return (!c.failover.isInDoubt.Load() || c.failover.usesDrainingRegion.Load()) && current.hasUsableNode() || current.findRejection() != nil
	}
	if c.failover == nil || isSelected() {
		return options
	}
	waiting, _ := c.newCall(ctx, options, time.Now()) // Submit reports an invalid token.
	for !isSelected() && waiting.checkExpiry(time.Now()) == nil && c.lifetime.Err() == nil {
		timing.WaitFor(ctx, tickInterval)
	}
	options.Timeout = max(time.Until(waiting.deadline), time.Nanosecond)
	return options
}

// run changes the current region until the home client is closed, and then closes the others.
func (f *failover) run() {
	defer close(f.stopped)
	home := f.clients[0]
	timeout := home.options.FailoverTimeout
	for checkTime := (time.Time{}); ; {
		current := f.current.Load()
		if now := time.Now(); f.isInDoubt.Load() || now.Sub(checkTime) >= timeout && (f.hasFailure.Load() || !current.hasUsableNode()) {
			f.hasFailure.Store(false)
			doubt := time.AfterFunc(timeout/statusRoundCount, func() { f.isInDoubt.Store(true) })
			isAvailable := current.waitUntilAvailable(statusRoundCount)
			doubt.Stop()
			f.isInDoubt.Store(!isAvailable)
			if checkTime = now; !isAvailable {
				f.usesDrainingRegion.CompareAndSwap(true, current.isDraining)
				isAvailable = f.selectRegion(len(f.regions), statusRoundCount)
			}
			f.usesDrainingRegion.Store(!isAvailable && f.selectDrainingRegion())
		} else if current != home {
			f.selectRegion(slices.Index(f.clients, current), 1)
		}
		if !timing.WaitFor(home.lifetime, timeout/statusRoundCount) {
			break
		}
	}
	for _, other := range f.clients[1:] {
		if other != nil {
			_ = other.closeRegion() // It fails only for a channel that is closed already.
		}
	}
}

// selectRegion changes to the first available one of the first regionCount regions, other than the current one, and reports whether there is one.
func (f *failover) selectRegion(regionCount, roundCount int) bool {
	home := f.clients[0]
	for index, region := range f.regions[:regionCount] {
		if f.clients[index] == nil {
			options := home.options
			options.Region = region
			other := &Client{options: options, acceptsPace: home.acceptsPace, token: home.token, revoked: home.revoked, recorder: home.recorder, failover: f}
			if other.start(home.lifetime, home.endpoints) != nil {
				continue // The same endpoints have started the home client.
			}
			f.clients[index] = other
		}
		if candidate := f.clients[index]; candidate != f.current.Load() && candidate.waitUntilAvailable(roundCount) {
			f.current.Swap(candidate).retries.nodeRecovered.notify()
			f.isInDoubt.Store(false)
			return true
		}
	}
	return false
}

// selectDrainingRegion changes to the first region that was draining at its last check, and reports whether there is one.
func (f *failover) selectDrainingRegion() bool {
	index := slices.IndexFunc(f.clients, func(candidate *Client) bool { return candidate != nil && candidate.isDraining })
	if index >= 0 {
		f.current.Swap(f.clients[index]).retries.nodeRecovered.notify()
	}
	return index >= 0
}

// waitUntilAvailable reports whether a node of the client's region reports within the failover timeout that the region takes
// writes. It asks up to roundCount samples of the nodes, and sets c.isDraining.
func (c *Client) waitUntilAvailable(roundCount int) bool {
	timeout := c.options.FailoverTimeout
	ctx, cancel := context.WithTimeout(c.lifetime, timeout)
	defer cancel()
	var isAvailable, isDraining atomic.Bool
	for round := 0; ctx.Err() == nil; round++ {
		for _, target := range c.sampleNodes(round == 0) {
			go func() {
				status, err := target.connection.GetStatus(ctx, new(pb.GetStatusRequest))
				isServing, state := (status.GetReady() || status.GetServing()) && !status.GetClosed(), status.GetRegionStates()[status.GetRegion()]
				if isServing && state == config.RegionDraining.String() {
					isDraining.Store(true)
				}
				// Another region would reject the same bearer token.
				if isServing && state == "" || errors.Is(newAttemptError(target.name, err), ErrUnauthorized) {
					isAvailable.Store(true)
					cancel()
				}
			}()
		}
		timing.WaitFor(ctx, timeout/time.Duration(roundCount))
	}
	c.isDraining = isDraining.Load()
	return isAvailable.Load()
}

// sampleNodes returns up to statusSampleSize random nodes, and prefers those that ask for operations. If there are any, the first
// round has no others, whose connections would cost handshakes.
func (c *Client) sampleNodes(isFirstRound bool) []*node {
	var usable, others []*node
	nodes := c.listCurrentNodes()
	for _, index := range rand.Perm(len(nodes)) {
		if nodes[index].isUsable() {
			usable = append(usable, nodes[index])
		} else {
			others = append(others, nodes[index])
		}
	}
	if !isFirstRound || len(usable) == 0 {
		usable = append(usable, others...)
	}
	return usable[:min(len(usable), statusSampleSize)]
}

// regionPin keeps the pages of one list in the region of the first, since a page token is valid nowhere else.
type regionPin struct{ client *Client }

// pinRegion returns options for all pages of one list.
func pinRegion(options []CallOption) []CallOption {
	pin := new(regionPin)
	return append(slices.Clip(options), func(o *callOptions) { o.pin = pin })
}

// selectRegionClient returns the client for the next attempt of a unary call.
func (c *Client) selectRegionClient(request any, pin *regionPin) *Client {
	switch request.(type) {
	case *pb.BatchGetAccountsRequest, *pb.GetHoldRequest, *pb.GetBalanceRequest,
		*pb.ListEntriesRequest, *pb.ListHoldsRequest, *pb.ListRefundsRequest, *pb.GetStatementRequest:
		return cmp.Or(pin.client, c.getCurrent())
	default:
		return c
	}
}
