package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/operator/provision"
)

// The control actions with which `escrowdb cluster` manages the processes of a dev cluster.
const (
	// ActionAddNode takes a name, a region, a zone, and "true" for a gateway. See PrepareNode.
	ActionAddNode = "add-node"
	// ActionReload starts the nodes that have been added, stops those that have been removed, and rewrites the endpoints file.
	ActionReload = "reload"
)

// PrepareNode makes the cluster that runs in directory assign addresses and issue a certificate to a new node. It returns
// the node's entry, which the caller must add to the running configuration before it sends ActionReload.
func PrepareNode(ctx context.Context, directory, name, region, zone string, isGateway bool) (*config.Node, error) {
	if err := SendFault(ctx, directory, ActionAddNode, name, region, zone, strconv.FormatBool(isGateway)); err != nil {
		return nil, err
	}
	path, node := getPreparedNodePath(directory, name), new(config.Node)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return node, errors.Join(config.DecodeJSON(content, node), os.Remove(path))
}

func getPreparedNodePath(directory, name string) string {
	return filepath.Join(directory, name+".prepared.json")
}

func (c *Cluster) addNode(arguments []string) error {
	regions, err := c.findRegions(arguments[1:2])
	if err != nil {
		return err
	}
	if getPortOffset(c.peerPortCount) >= c.ports.stride {
		return fmt.Errorf("the cluster has used all %d ports of its range; restart it to reserve more", c.peerPortCount)
	}
	stored, err := LoadConfiguration(c.directory)
	if err != nil {
		return err
	}
	next, node := stored.NewRegionSuccessor(regions[0]), config.Node{Name: arguments[0], Zone: arguments[2], Gateway: arguments[3] == "true"}
	if err := c.assignNodeAddresses(stored.Regions, regions[0], &node); err != nil {
		return err
	}
	next.Regions[regions[0]].Nodes = append(next.Regions[regions[0]].Nodes, node)
	if err := next.Validate(); err != nil {
		return err
	}
	if _, err := credentials.Issue(credentials.GetDirectory(provision.GetConfigPath(c.directory)), &node); err != nil {
		return err
	}
	content, err := json.Marshal(node)
	if err != nil {
		return err
	}
	return config.WriteFile(getPreparedNodePath(c.directory, node.Name), content)
}

// startAddedNode gives a node the file of a node of its region, so that it brings no change across a partition.
func (c *Cluster) startAddedNode(id config.NodeID) error {
	name, source := c.configuration.GetNode(id).Name, c.configuration
	for _, peer := range c.configuration.Regions[id.Region()].Nodes {
		if stored, err := config.Load(GetNodeConfigPath(c.directory, peer.Name)); err == nil && stored.GetNode(id) != nil {
			source = stored
		}
	}
	if err := SaveNodeConfiguration(c.directory, name, source); err != nil {
		return err
	}
	c.processes[name] = c.newProcess(name)
	return c.processes[name].start()
}

func (c *Cluster) reloadConfiguration([]string) error {
	stored, err := LoadConfiguration(c.directory)
	if err == nil {
		err = stored.Save(provision.GetConfigPath(c.directory))
	}
	if err != nil {
		return err
	}
	c.configuration = stored
	for id, node := range stored.IterateRunningRegionNodes() {
		if c.processes[node.Name] == nil {
			if err := c.startAddedNode(id); err != nil {
				return err
			}
		}
	}
	for name, process := range c.processes {
		if id, found := stored.FindNode(name); !found || stored.Regions[id.Region()].Lifecycle.State == config.RegionAborted {
			process.terminate()
			delete(c.processes, name)
		} else if stored.IsRetired(id.Region()) {
			process.terminate() // A restore of an earlier backup would start it again.
		}
	}
	endpoints, err := c.buildEndpoints()
	if err != nil {
		return err
	}
	return provision.WriteEndpoints(c.directory, endpoints)
}
