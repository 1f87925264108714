// Package admin runs the operator's procedures against a live cluster: membership changes, rolling restarts, backup
// and restore. A procedure keeps its state in the cluster's configuration, so an interrupted one can be run again.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
)

const (
	callTimeout      = 2 * time.Second
	pollInterval     = 200 * time.Millisecond
	progressInterval = 3 * time.Second
	// maxTransferTimeout replaces callTimeout for a node that has begun to send its configuration. All nodes share the operator's link.
	maxTransferTimeout = 2 * time.Minute
	// minUploadRate is the rate of that link, in bytes per second, for which an upload of the configuration has time.
	minUploadRate = 128 << 10
)

// Operator is an administrative session. It is not safe for concurrent use.
type Operator struct {
	endpoints *client.Endpoints
	logger    *log.Logger
	// Cluster is the merge of all configurations that the session has seen.
	Cluster *config.Cluster
	// UnconfirmedNodes lists the serving nodes that did not answer during the last Apply.
	UnconfirmedNodes []string
	// silentNodes did not answer the last fetchConfigurations.
	silentNodes []string
	// addresses maps the names of the serving nodes to their gRPC addresses.
	addresses map[string]string
	// excludedRegions are being restored, so their nodes are not called.
	excludedRegions []string
	// preferredNodeIndex selects the node through which streams are read. It moves on after a failure.
	preferredNodeIndex atomic.Int64
	splitLockTimeout   time.Duration
	// splitLockOwner is the version of the session's last decision to lock or unlock a split. No command can commit with a lock up to it.
	splitLockOwner uint64
	// splitPlacementVersion identifies the split that the session continues, or is 0. See getSplitPlacementVersion.
	splitPlacementVersion uint64
}

// Connect fetches the configuration from the nodes of endpoints, whose token needs the admin scope.
func Connect(ctx context.Context, endpoints *client.Endpoints, logger *log.Logger) (*Operator, error) {
	return ConnectToPeers(ctx, endpoints, nil, logger)
}

func newOperator(endpoints *client.Endpoints, excludedRegions []string, logger *log.Logger) *Operator {
	o := &Operator{endpoints: endpoints, logger: logger, addresses: map[string]string{}, excludedRegions: excludedRegions, splitLockTimeout: defaultSplitLockTimeout}
	for name, region := range endpoints.Regions {
		for _, node := range region.Nodes {
			if !slices.Contains(excludedRegions, name) {
				o.addresses[node.Name] = node.GRPC
			}
		}
	}
	return o
}

// ConnectToPeers is Connect for a session that never calls the nodes of excludedRegions.
func ConnectToPeers(ctx context.Context, endpoints *client.Endpoints, excludedRegions []string, logger *log.Logger) (*Operator, error) {
	o := newOperator(endpoints, excludedRegions, logger)
	if len(o.addresses) == 0 {
		return nil, errors.New("the endpoints list no node of another region; to restore every region, pass the configuration file")
	}
	return o, o.fetchConfigurations(ctx)
}

// answer is one node's result of a call.
type answer[Result any] struct {
	result Result
	err    error
}

// callNodes calls the named nodes concurrently.
func callNodes[Result any](ctx context.Context, o *Operator, names []string,
	call func(context.Context, pb.LedgerClient) (Result, error),
) map[string]*answer[Result] {
	return callNodesWithin(ctx, o, names, callTimeout, call)
}

func callNodesWithin[Result any](ctx context.Context, o *Operator, names []string, timeout time.Duration,
	call func(context.Context, pb.LedgerClient) (Result, error),
) map[string]*answer[Result] {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := map[string]*answer[Result]{}
	var calls sync.WaitGroup
	for _, name := range names {
		current := new(answer[Result])
		answers[name] = current
		calls.Go(func() {
			current.err = client.CallNode(ctx, o.endpoints, o.addresses[name], func(ctx context.Context, node pb.LedgerClient) (err error) {
				current.result, err = call(ctx, node)
				return err
			})
		})
	}
	calls.Wait()
	return answers
}

func (o *Operator) listNodeNames() []string { return slices.Sorted(maps.Keys(o.addresses)) }

// fetchConfigurations merges the nodes' configurations into o.Cluster.
func (o *Operator) fetchConfigurations(ctx context.Context) error {
	names := o.listNodeNames()
	answers := callNodesWithin(ctx, o, names, maxTransferTimeout, fetchConfiguration)
	merged, answerCount := o.Cluster, 0
	o.silentNodes = nil
	for _, name := range names {
		if answers[name].err != nil {
			o.silentNodes = append(o.silentNodes, name)
			continue
		}
		merged = cmp.Or(merged, answers[name].result)
		if err := merged.CheckSameCluster(answers[name].result); err != nil {
			return fmt.Errorf("%s belongs to another cluster: %w", name, err)
		}
		merged = merged.Merge(answers[name].result)
		answerCount++
	}
	if answerCount == 0 {
		return fmt.Errorf("no node returned its configuration; %s: %w", names[0], answers[names[0]].err)
	}
	o.adoptCluster(merged)
	return nil
}

// adoptCluster keeps the addresses of the endpoints, which may differ from the configuration's behind a proxy.
func (o *Operator) adoptCluster(cluster *config.Cluster) {
	addresses := map[string]string{}
	for id, node := range cluster.IterateRunningRegionNodes() {
		if known, found := o.addresses[node.Name]; found {
			addresses[node.Name] = known
		} else if node.IsServing() && !slices.Contains(o.excludedRegions, cluster.Regions[id.Region()].Name) {
			addresses[node.Name] = node.GRPCAddress
		}
	}
	o.Cluster, o.addresses = cluster, addresses
}

// waitUntil polls until findUnmetCondition returns "", and logs the unmet condition periodically.
func (o *Operator) waitUntil(ctx context.Context, findUnmetCondition func() (string, error)) error {
	for logTime := time.Now().Add(progressInterval); ; {
		unmetCondition, err := findUnmetCondition()
		if err != nil || unmetCondition == "" {
			return err
		}
		if time.Now().After(logTime) {
			logTime = time.Now().Add(progressInterval)
			o.logger.Printf("Waiting: %s", unmetCondition)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", unmetCondition, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
}

// FindRegion returns the index of the named region.
func (o *Operator) FindRegion(name string) (int, error) {
	region, found := o.Cluster.FindRegion(name)
	if !found {
		return 0, fmt.Errorf("region is %q, expected one of %v", name, o.endpoints.ListRegions())
	}
	if o.Cluster.Regions[region].Lifecycle.State == config.RegionAborted {
		return 0, fmt.Errorf("the addition of region %s was aborted", name)
	}
	if o.Cluster.IsRetired(region) {
		return 0, fmt.Errorf("region %s is retired, and its successor is %s", name, o.Cluster.GetSuccessorNames()[name])
	}
	return region, nil
}

// FindNode returns the ID of the named node.
func (o *Operator) FindNode(name string) (config.NodeID, error) {
	id, found := o.Cluster.FindNode(name)
	if !found {
		return 0, fmt.Errorf("node is %q, expected one of %v or a witness", name, o.listNodeNames())
	}
	return id, nil
}
