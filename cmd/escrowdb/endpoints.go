package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/provision"
)

func newNodeEndpoint(node *config.Node) client.NodeEndpoint {
	scheme := "http://"
	if node.UsesAPITLS() {
		scheme = "https://"
	}
	return client.NodeEndpoint{Name: node.Name, HTTP: scheme + node.HTTPAddress, GRPC: node.GRPCAddress}
}

// updateEndpointsFile makes the session's endpoints file, and the applications' file beside it, list the region's
// current nodes. A dev cluster maintains its own files.
func (s *adminSession) updateEndpointsFile(regionIndex int) {
	if s.dataDirectory != "" {
		return
	}
	path, region := s.getEndpointsPath(), &s.Cluster.Regions[regionIndex]
	s.updateListedNodes(path, region)
	applicationPath := provision.GetApplicationEndpointsPath(filepath.Dir(path))
	if _, err := os.Stat(applicationPath); !errors.Is(err, fs.ErrNotExist) {
		s.updateListedNodes(applicationPath, region)
	}
}

// updateListedNodes only logs a failure, since the cluster has changed already.
func (s *adminSession) updateListedNodes(path string, region *config.Region) {
	endpoints, err := client.LoadEndpoints(path)
	if err == nil {
		listed := endpoints.Regions[region.Name].Nodes
		current := listCurrentEndpoints(listed, region)
		if slices.Equal(listed, current) {
			return
		}
		endpoints.Regions[region.Name] = client.RegionEndpoints{Nodes: current}
		err = endpoints.Save(path)
	}
	if err != nil {
		s.logger.Printf("Warning: the nodes of %s in %s are out of date: %v", region.Name, path, err)
		return
	}
	s.logger.Printf("Updated the nodes of %s in %s.", region.Name, path)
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
