package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/provision"
)

const (
	// allReadyTimeout is how long WaitUntilReady requires every node. After it, a majority of each region suffices.
	allReadyTimeout  = 8 * time.Second
	probeTimeout     = time.Second
	progressInterval = 10 * time.Second
)

var errStopped = errors.New("the cluster has stopped")

// GetEndpointsPath returns the path of the endpoints file, which exists while the cluster in directory is usable.
func GetEndpointsPath(directory string) string { return provision.GetEndpointsPath(directory) }

// WaitUntilReady waits until every shard has a leader, then writes and returns the endpoints.
// It fails if so many nodes exit that a region has no majority.
func (c *Cluster) WaitUntilReady(ctx context.Context) (*client.Endpoints, error) {
	endpoints, err := c.buildEndpoints()
	if err != nil {
		return nil, err
	}
	httpClient := &http.Client{Transport: &http.Transport{}, Timeout: probeTimeout}
	defer httpClient.CloseIdleConnections()
	startTime := time.Now()
	lastProgressTime := startTime
	for {
		unreadyNames := listUnreadyNodes(ctx, httpClient, endpoints)
		isUnready := func(name string) bool { return slices.Contains(unreadyNames, name) }
		if len(unreadyNames) == 0 || time.Since(startTime) > allReadyTimeout && findLostMajority(endpoints, isUnready) == nil {
			if len(unreadyNames) > 0 {
				c.logger.Printf("Continuing without %s", strings.Join(unreadyNames, ", "))
			}
			return endpoints, c.publishEndpoints(endpoints)
		}
		hasFailed := func(name string) bool { return c.processes[name].getFailure() != nil }
		if failedNames := findLostMajority(endpoints, hasFailed); failedNames != nil && ctx.Err() == nil {
			return nil, errors.Join(
				fmt.Errorf("a region has no majority without %s", strings.Join(failedNames, ", ")),
				c.processes[failedNames[0]].getFailure())
		}
		if time.Since(lastProgressTime) > progressInterval {
			lastProgressTime = time.Now()
			c.logger.Printf("Waiting for %s; logs are in %s", strings.Join(unreadyNames, ", "), c.directory)
		}
		if !waitForNextPoll(ctx) {
			return nil, fmt.Errorf("wait for %s: %w", strings.Join(unreadyNames, ", "), ctx.Err())
		}
	}
}

func (c *Cluster) buildEndpoints() (*client.Endpoints, error) {
	token, err := provision.ReadToken(c.directory, config.ScopeAdmin)
	if err != nil {
		return nil, err
	}
	endpoints := &client.Endpoints{Token: token, Regions: map[string]client.RegionEndpoints{}, Successors: c.configuration.GetSuccessorNames()}
	for index, region := range c.configuration.Regions {
		if c.configuration.IsRetired(index) || region.Lifecycle.State.IsBeforeOpening() {
			continue
		}
		var nodes []client.NodeEndpoint
		for _, node := range region.Nodes {
			if node.IsServing() {
				nodes = append(nodes, client.NodeEndpoint{
					Name:    node.Name,
					HTTP:    "http://" + node.HTTPAddress,
					GRPC:    node.GRPCAddress,
					Gateway: node.Gateway,
					DataDir: c.processes[node.Name].dataDirectory,
				})
			}
		}
		endpoints.Regions[region.Name] = client.RegionEndpoints{Nodes: nodes}
	}
	return endpoints, nil
}

func (c *Cluster) publishEndpoints(endpoints *client.Endpoints) error {
	c.faultMutex.Lock()
	defer c.faultMutex.Unlock()
	if c.isStopped {
		return errStopped
	}
	return provision.WriteEndpoints(c.directory, endpoints)
}

// findLostMajority returns the down nodes of a region in which at least half of the nodes are down, or nil. It ignores gateways.
func findLostMajority(endpoints *client.Endpoints, isDown func(name string) bool) []string {
	for _, region := range endpoints.ListRegions() {
		nodes := slices.DeleteFunc(slices.Clone(endpoints.Regions[region].Nodes), func(node client.NodeEndpoint) bool { return node.Gateway })
		var downNames []string
		for _, node := range nodes {
			if isDown(node.Name) {
				downNames = append(downNames, node.Name)
			}
		}
		if 2*len(downNames) >= len(nodes) {
			return downNames
		}
	}
	return nil
}

func listUnreadyNodes(ctx context.Context, httpClient *http.Client, endpoints *client.Endpoints) []string {
	var (
		probes sync.WaitGroup
		mutex  sync.Mutex
		names  []string
	)
	for _, region := range endpoints.Regions {
		for _, node := range region.Nodes {
			probes.Go(func() {
				if !probeReadiness(ctx, httpClient, node.HTTP, endpoints.Token) {
					mutex.Lock()
					defer mutex.Unlock()
					names = append(names, node.Name)
				}
			})
		}
	}
	probes.Wait()
	slices.Sort(names)
	return names
}

// probeReadiness reports whether the node knows a leader of every group, which /readyz does not require.
func probeReadiness(ctx context.Context, httpClient *http.Client, baseURL, token string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/v1/status", nil)
	if err != nil {
		return false
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := httpClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var status struct {
		Ready bool `json:"ready"`
	}
	return json.NewDecoder(response.Body).Decode(&status) == nil && status.Ready
}
