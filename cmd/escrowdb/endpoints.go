package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/provision"
)

func newNodeEndpoint(node *config.Node) client.NodeEndpoint {
	scheme := "http://"
	if node.UsesAPITLS() {
		scheme = "https://"
	}
	return client.NodeEndpoint{Name: node.Name, HTTP: scheme + node.HTTPAddress, GRPC: node.GRPCAddress, Gateway: node.Gateway}
}

func newRegionEndpoints(region *config.Region) (endpoints client.RegionEndpoints) {
	for _, node := range region.Nodes {
		if node.IsServing() {
			endpoints.Nodes = append(endpoints.Nodes, newNodeEndpoint(&node))
		}
	}
	return endpoints
}

// addMissingRegion lists region in endpoints, and reports whether they lacked it.
func addMissingRegion(endpoints *client.Endpoints, region *config.Region) bool {
	_, isListed := endpoints.Regions[region.Name]
	if !isListed {
		endpoints.Regions[region.Name] = newRegionEndpoints(region)
	}
	return !isListed
}

// updateEndpointsFile makes the endpoints files list the region's current nodes.
func (s *adminSession) updateEndpointsFile(regionIndex int) {
	region := &s.Cluster.Regions[regionIndex]
	if region.Lifecycle.State.IsBeforeOpening() {
		return
	}
	s.editEndpointsFiles("nodes of "+region.Name, func(endpoints *client.Endpoints) bool {
		listed := endpoints.Regions[region.Name].Nodes
		current := listCurrentEndpoints(listed, region)
		endpoints.Regions[region.Name] = client.RegionEndpoints{Nodes: current}
		return !slices.Equal(listed, current)
	})
}

// editEndpointsFiles edits the session's endpoints file, and the applications' file beside it. edit reports whether it has changed
// one. A dev cluster maintains its own files. A failure is only logged, since the cluster has changed already.
func (s *adminSession) editEndpointsFiles(subject string, edit func(endpoints *client.Endpoints) bool) {
	if s.dataDirectory != "" {
		return
	}
	paths := []string{s.getEndpointsPath()}
	applicationPath := provision.GetApplicationEndpointsPath(filepath.Dir(paths[0]))
	if _, err := os.Stat(applicationPath); !errors.Is(err, fs.ErrNotExist) {
		paths = append(paths, applicationPath)
	}
	for _, path := range paths {
		endpoints, err := client.LoadEndpoints(path)
		if err == nil && !edit(endpoints) {
			continue
		}
		if err == nil {
			err = endpoints.Save(path)
		}
		if err != nil {
			s.logger.Printf("Warning: the %s in %s are out of date: %v", subject, path, err)
		} else {
			s.logger.Printf("Updated the %s in %s.", subject, path)
		}
	}
}

// listCurrentEndpoints returns listed without the removed nodes of region, and with its other serving nodes. It does
// not change a list that selects a single node, or that has an address other than the configured one, such as a proxy's.
func listCurrentEndpoints(listed []client.NodeEndpoint, region *config.Region) []client.NodeEndpoint {
	var current []client.NodeEndpoint
	matchCount := 0
	for _, node := range region.Nodes {
		index := slices.IndexFunc(listed, func(endpoint client.NodeEndpoint) bool {
			return endpoint.Name == node.Name && endpoint.GRPC == node.GRPCAddress
		})
		endpoint := newNodeEndpoint(&node)
		if index >= 0 {
			endpoint = listed[index]
			matchCount++
		}
		if node.IsServing() {
			current = append(current, endpoint)
		}
	}
	if len(listed) < 2 || matchCount < len(listed) {
		return listed
	}
	return current
}
