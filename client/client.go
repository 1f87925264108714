// Package client is the Go SDK of EscrowDB.
//
// A [Client] talks to the nodes of one region at a time. It batches concurrent calls, and retries them with the same ID on other
// nodes until their deadline. A blocking write returns a nil error only if it is confirmed. A [RefusedError] is final for
// the write's ID. After an [UnknownOutcomeError], repeat the write with its ID.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/timing"
)

// Defaults of [Options].
const (
	DefaultTimeout              = 10 * time.Second
	DefaultAttemptTimeout       = 2 * time.Second
	DefaultSilenceTimeout       = 200 * time.Millisecond
	DefaultFailoverTimeout      = time.Second
	DefaultMaxPendingOperations = 1 << 20
	DefaultBatchInterval        = time.Millisecond
)

// MaxBatchInterval is the limit of 20 ms on [Options.BatchInterval], which keeps it well below the silence timeout.
const MaxBatchInterval = timing.MaxBatchInterval

// Options configures a [Client]. The zero value of a field selects its default.
type Options struct {
	// Region is the region whose nodes the client calls, and the prefix of the IDs that it mints. It may be empty if
	// the endpoints list one region.
	Region string
	// FailoverRegions get the calls, in this order of preference, while Region is unreachable or closed. New IDs then have their
	// prefix, and a write that has an ID keeps it. A read there shows the writes of its token, but may lack other clients' writes
	// in Region. See docs/clients.md.
	FailoverRegions []string
	// FailoverTimeout is how long a region may be unavailable before the client changes to another.
	FailoverTimeout time.Duration
	// Record, if set, gets the lines that `escrowdb replay` reads: a write's request before it is sent, and its answer before the
	// caller gets that. Each Write has whole lines, and none is concurrent with another. Calls wait for it even past their deadline.
	// A file that is opened with os.O_APPEND|os.O_SYNC also survives a loss of power.
	Record io.Writer
	// Timeout limits a call, retries included, whose context has no deadline.
	Timeout time.Duration
	// AttemptTimeout limits the time that one node works on one attempt.
	AttemptTimeout time.Duration
	// SilenceTimeout is how long a node with pending operations may send nothing, not even the answer to a probe,
	// before those operations move to other nodes. Twice the measured round trip is added to it.
	SilenceTimeout time.Duration
	// MaxPendingOperations limits the operations that are submitted and not complete. More fail with [ErrQueueFull].
	MaxPendingOperations int
	// BatchInterval is the minimum time between two messages to one node, and between its messages of results. An
	// operation waits only if a message left less than that long ago. A longer interval saves CPU on both sides and adds
	// up to twice its length to a call's latency. The limit is [MaxBatchInterval]; time.Nanosecond sends at once.
	// By default each node chooses it from its load, it is at least [DefaultBatchInterval], and a gateway gets short bursts without it.
	// See journal/sdk-batching.md and journal/client-pace.md.
	BatchInterval time.Duration
	// DisableLeaderRouting sends operations to a gateway if the endpoints list any, and otherwise spreads them over all nodes,
	// instead of sending each to its shard's leader. That costs
	// a hop inside the region and saves polling a node's status, so it suits short-lived processes. The client then
	// also does not learn of nodes that join the region.
	DisableLeaderRouting bool
	// DisableConsistencyToken stops the client from keeping and sending a token of its own. Reads still see the writes
	// that were confirmed in this region.
	DisableConsistencyToken bool
}

func (o *Options) applyDefaults(endpoints *Endpoints) error {
	regions := endpoints.ListRegions()
	if o.Region == "" && len(regions) == 1 {
		o.Region = regions[0]
	}
	if successor, isRetired := endpoints.Successors[o.Region]; isRetired {
		return fmt.Errorf("region %s is retired, expected another, such as its successor %s", o.Region, successor)
	}
	if _, found := endpoints.Regions[o.Region]; !found {
		return fmt.Errorf("region is %q, expected one of %s", o.Region, strings.Join(regions, ", "))
	}
	for name, duration := range map[string]time.Duration{
		"Timeout": o.Timeout, "AttemptTimeout": o.AttemptTimeout, "SilenceTimeout": o.SilenceTimeout, "BatchInterval": o.BatchInterval,
		"FailoverTimeout": o.FailoverTimeout,
	} {
		if duration < 0 {
			return fmt.Errorf("option %s is %s, expected 0 or more", name, duration)
		}
	}
	if o.MaxPendingOperations < 0 {
		return fmt.Errorf("option MaxPendingOperations is %d, expected 0 or more", o.MaxPendingOperations)
	}
	if o.BatchInterval > MaxBatchInterval {
		return fmt.Errorf("option BatchInterval is %s, the limit is %s", o.BatchInterval, MaxBatchInterval)
	}
	o.BatchInterval = cmp.Or(o.BatchInterval, DefaultBatchInterval)
	o.Timeout = cmp.Or(o.Timeout, DefaultTimeout)
	o.AttemptTimeout = cmp.Or(o.AttemptTimeout, DefaultAttemptTimeout)
	o.SilenceTimeout = cmp.Or(o.SilenceTimeout, DefaultSilenceTimeout)
	o.MaxPendingOperations = cmp.Or(o.MaxPendingOperations, DefaultMaxPendingOperations)
	o.FailoverTimeout = cmp.Or(o.FailoverTimeout, DefaultFailoverTimeout)
	return o.validateFailoverRegions(endpoints)
}

// Client is a connection to the nodes of one region. It is safe for concurrent use; share one per region and process.
type Client struct {
	options           Options
	endpoints         *Endpoints
	revoked           *revocationSet
	nodes             atomic.Pointer[[]*node]
	token             *tokenStore
	retries           retryQueue
	route             gatewayRoute
	monitor           monitor
	versionCheck      versionCheck
	secondRegionCheck secondRegionCheck
	// failover and recorder are nil without their options.
	failover *failover
	recorder *recorder
	// isDraining is the result of the last check of the region. It belongs to failover.run.
	isDraining bool
	// acceptsPace means that a node may raise options.BatchInterval for its stream.
	acceptsPace bool

	pendingCount atomic.Int64
	// rotation spreads the operations that have no preferred node.
	rotation atomic.Uint32
	// leaders is indexed by shard. An element is nil while the leader is unknown.
	leaders      atomic.Pointer[[]*node]
	staleLeaders signal
	// leaderSource is the last node that has reported a new leader since the last refresh, or nil.
	leaderSource atomic.Pointer[node]

	// discoveryMutex orders changes of nodes with Close. configurationVersion is that of the last list of nodes.
	discoveryMutex       sync.Mutex
	configurationVersion uint64

	// failureCallbackCount is the number of running callbacks that report an error.
	failureCallbackCount atomic.Int64

	// lifetime ends at Close.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	closeOnce  sync.Once
}

// New returns a client of options.Region. It connects in the background, so it succeeds while nodes are down.
func New(endpoints *Endpoints, options Options) (*Client, error) {
	if endpoints == nil {
		return nil, errors.New("endpoints is nil")
	}
	if err := endpoints.validate(); err != nil {
		return nil, fmt.Errorf("endpoints: %w", err)
	}
	acceptsPace := options.BatchInterval == 0
	if err := options.applyDefaults(endpoints); err != nil {
		return nil, err
	}
	c := &Client{options: options, acceptsPace: acceptsPace, token: new(tokenStore), revoked: newRevocationSet(endpoints.RevokedCertificates)}
	if options.Record != nil {
		c.recorder = &recorder{writer: options.Record}
	}
	if len(options.FailoverRegions) > 0 {
		c.failover = newFailover(c)
	}
	if err := c.start(context.Background(), endpoints); err != nil {
		return nil, err
	}
	if c.failover != nil {
		go c.failover.run()
	}
	return c, nil
}

// start connects to the nodes of options.Region.
func (c *Client) start(parent context.Context, endpoints *Endpoints) error {
	options := c.options
	c.staleLeaders, c.retries.nodeRecovered, c.versionCheck.requested = newSignal(), newSignal(), newSignal()
	c.secondRegionCheck.requested = newSignal()
	c.lifetime, c.cancel = context.WithCancel(parent)
	c.rotation.Store(rand.Uint32())
	c.endpoints = &Endpoints{Token: endpoints.Token, CACertificate: endpoints.CACertificate, Regions: maps.Clone(endpoints.Regions)}
	c.endpoints.RevokedCertificates = slices.Clone(endpoints.RevokedCertificates)
	c.nodes.Store(new([]*node))
	c.revoked.clients.Store(c, nil)
	for _, endpoint := range endpoints.Regions[options.Region].Nodes {
		if _, err := c.addNode(endpoint.Name, endpoint.GRPC, endpoint.Gateway); err != nil {
			return errors.Join(fmt.Errorf("node %s: %w", endpoint.Name, err), c.closeRegion())
		}
	}
	c.route.start(c, rand.Uint64(), time.Now())
	c.monitor.ticker = time.NewTicker(tickInterval)
	for _, node := range c.getNodes() {
		c.goroutines.Go(node.maintainStream)
	}
	c.goroutines.Go(c.runMonitor)
	if !options.DisableLeaderRouting && len(c.getNodes()) > 1 {
		c.goroutines.Go(c.trackLeaders)
	}
	c.goroutines.Go(c.route.trackRoutes)
	c.goroutines.Go(c.runVersionChecks)
	c.goroutines.Go(c.runSecondRegionChecks)
	return nil
}

// Close fails the pending calls with [ErrClosed] and releases the connections. It must not be called from a callback
// of [Client.Submit].
func (c *Client) Close() error {
	err := c.closeRegion()
	if c.failover != nil {
		<-c.failover.stopped
	}
	if c.recorder != nil {
		c.recorder.closeRecord()
	}
	return err
}

func (c *Client) closeRegion() (err error) {
	c.closeOnce.Do(func() {
		c.cancel()
		c.discoveryMutex.Lock()
		for _, node := range c.getNodes() {
			if !node.isRemoved.Load() {
				err = errors.Join(err, node.connection.close())
			}
		}
		c.discoveryMutex.Unlock()
		c.goroutines.Wait()
		for _, operation := range c.retries.close() {
			c.abandonOperation(operation, ErrClosed)
		}
	})
	return err
}

// GetRegion returns the client's home region.
func (c *Client) GetRegion() string { return c.options.Region }

// MintID returns a new payment ID that the client's current region owns. Store it before the write to be able to retry
// after a crash.
func (c *Client) MintID() string {
	return ids.MintOrdered(c.GetCurrentRegion(), time.Now(), rand.Uint64)
}

// MintFollowUpID returns a new ID for a capture or void of the hold relatedID, or for a refund of the payment relatedID.
func MintFollowUpID(relatedID string) string {
	owner, _ := ids.Split(relatedID)
	return ids.MintOrdered(owner, time.Now(), rand.Uint64)
}

// signal wakes one goroutine. Notifications that arrive before it wakes count as one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
