// Package admin runs the operator's procedures against a live cluster: membership changes, rolling restarts, backup
// and restore. A procedure keeps its state in the cluster's configuration, so an interrupted one can be run again.
package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"slices"
	"sync"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/config"
)

const (
	callTimeout      = 2 * time.Second
	pollInterval     = 200 * time.Millisecond
	progressInterval = 3 * time.Second
)

// Operator is an administrative session. It is not safe for concurrent use.
type Operator struct {
	endpoints *client.Endpoints
	logger    *log.Logger
	// Cluster is the newest configuration that the session has seen.
	Cluster *config.Cluster
	// addresses maps the names of the serving nodes to their gRPC addresses.
	addresses map[string]string
	// excludedRegions are being restored, so their nodes are not called.
	excludedRegions []string
	// preferredNodeIndex selects the node through which streams are read. It moves on after a failure.
	preferredNodeIndex int
}

// Connect fetches the configuration from the nodes of endpoints, whose token needs the admin scope.
func Connect(ctx context.Context, endpoints *client.Endpoints, logger *log.Logger) (*Operator, error) {
	return ConnectToPeers(ctx, endpoints, nil, logger)
}

// ConnectToPeers is Connect for a session that never calls the nodes of excludedRegions.
func ConnectToPeers(ctx context.Context, endpoints *client.Endpoints, excludedRegions []string, logger *log.Logger) (*Operator, error) {
	o := &Operator{endpoints: endpoints, logger: logger, addresses: map[string]string{}, excludedRegions: excludedRegions}
	for name, region := range endpoints.Regions {
		for _, node := range region.Nodes {
			if !slices.Contains(excludedRegions, name) {
				o.addresses[node.Name] = node.GRPC
			}
		}
	}
	if len(o.addresses) == 0 {
		return nil, errors.New("the endpoints list no node of another region; to restore every region, pass the configuration file")
	}
	_, err := o.fetchConfigurations(ctx)
	return o, err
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
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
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

// fetchConfigurations adopts the newest configuration, and returns that of each node.
func (o *Operator) fetchConfigurations(ctx context.Context) (map[string]*answer[*config.Cluster], error) {
	names := o.listNodeNames()
	answers := callNodes(ctx, o, names, func(ctx context.Context, node pb.LedgerClient) (*config.Cluster, error) {
		response, err := node.GetConfiguration(ctx, &pb.GetConfigurationRequest{})
		if err != nil {
			return nil, err
		}
		return config.Parse([]byte(response.GetContent()))
	})
	newestName := ""
	for _, name := range names {
		if answers[name].err == nil && (newestName == "" || answers[name].result.Version > answers[newestName].result.Version) {
			newestName = name
		}
	}
	if newestName == "" {
		return nil, fmt.Errorf("no node returned its configuration; %s: %w", names[0], answers[names[0]].err)
	}
	newest := answers[newestName].result
	for _, name := range names {
		if other := answers[name].result; other != nil && other.Version == newest.Version && !bytes.Equal(other.Encode(), newest.Encode()) {
			return nil, fmt.Errorf("%s and %s run different configurations of version %d; raise the version in the correct file",
				newestName, name, newest.Version)
		}
	}
	if o.Cluster == nil || newest.Version >= o.Cluster.Version {
		o.adoptCluster(newest)
	}
	return answers, nil
}

// adoptCluster keeps the addresses of the endpoints, which may differ from the configuration's behind a proxy.
func (o *Operator) adoptCluster(cluster *config.Cluster) {
	addresses := map[string]string{}
	for id, node := range cluster.IterateNodes() {
		if known, found := o.addresses[node.Name]; found {
			addresses[node.Name] = known
		} else if node.IsServing() && !slices.Contains(o.excludedRegions, cluster.Regions[id.Region()].Name) {
			addresses[node.Name] = node.GRPCAddress
		}
	}
	o.Cluster, o.addresses = cluster, addresses
}

// Apply makes next, the successor of o.Cluster, the configuration of every node that answers. Other nodes receive it
// from their peers when they return. It always goes to the first node that answers, which rejects a concurrent change.
func (o *Operator) Apply(ctx context.Context, next *config.Cluster) error {
	if err := errors.Join(next.Validate(), o.Cluster.CheckSuccessor(next)); err != nil {
		return err
	}
	answers, err := o.waitForVersion(ctx)
	if err != nil {
		return err
	}
	names := slices.DeleteFunc(o.listNodeNames(), func(name string) bool {
		_, isKept := next.FindNode(name)
		return !isKept || answers[name] == nil || answers[name].err != nil
	})
	if len(names) == 0 {
		return errors.New("no node that stays in the cluster answers")
	}
	if err := o.sendConfiguration(ctx, names[0], next); err != nil {
		return fmt.Errorf("apply configuration version %d on %s: %w", next.Version, names[0], err)
	}
	// A removed node no longer hears from its peers. It exits when it receives next, and may be down already.
	for _, name := range o.listNodeNames() {
		if _, isKept := next.FindNode(name); !isKept {
			_ = o.sendConfiguration(ctx, name, next)
		}
	}
	o.adoptCluster(next)
	_, err = o.waitForVersion(ctx)
	return err
}

func (o *Operator) sendConfiguration(ctx context.Context, name string, cluster *config.Cluster) error {
	return callNodes(ctx, o, []string{name}, func(ctx context.Context, node pb.LedgerClient) (*pb.ApplyConfigurationResponse, error) {
		return node.ApplyConfiguration(ctx, &pb.Configuration{Content: string(cluster.Encode())})
	})[name].err
}

// waitForVersion waits until every node that answers runs the newest configuration.
func (o *Operator) waitForVersion(ctx context.Context) (answers map[string]*answer[*config.Cluster], err error) {
	err = o.waitUntil(ctx, func() (obstacle string, err error) {
		if answers, err = o.fetchConfigurations(ctx); err != nil {
			return "", err
		}
		for _, name := range o.listNodeNames() {
			if current := answers[name]; current != nil && current.err == nil && current.result.Version < o.Cluster.Version {
				return fmt.Sprintf("%s runs configuration version %d, not %d", name, current.result.Version, o.Cluster.Version), nil
			}
		}
		return "", nil
	})
	return answers, err
}

// waitUntil polls until findObstacle returns "", and logs the obstacle periodically.
func (o *Operator) waitUntil(ctx context.Context, findObstacle func() (string, error)) error {
	for logTime := time.Now().Add(progressInterval); ; {
		obstacle, err := findObstacle()
		if err != nil || obstacle == "" {
			return err
		}
		if time.Now().After(logTime) {
			logTime = time.Now().Add(progressInterval)
			o.logger.Printf("Waiting: %s", obstacle)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", obstacle, ctx.Err())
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
