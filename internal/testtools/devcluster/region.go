package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/operator/provision"
)

// actionAddRegion takes a name and a round trip. See PrepareRegion.
const actionAddRegion = "add-region"

// PrepareRegion makes the cluster that runs in directory assign addresses, certificates and formatted disks to the nodes of a new region.
// It returns the configuration that adds it, which the caller must apply before it sends ActionReload.
func PrepareRegion(ctx context.Context, directory, name string, roundTrip time.Duration) (*config.Cluster, error) {
	if err := SendFault(ctx, directory, actionAddRegion, name, roundTrip.String()); err != nil {
		return nil, err
	}
	return config.Load(GetNodeConfigPath(directory, name+"-1"))
}

func (c *Cluster) addRegion(arguments []string) error {
	name := arguments[0]
	roundTrip, err := time.ParseDuration(arguments[1])
	if err != nil {
		return err
	}
	if err := c.reloadConfiguration(nil); err != nil {
		return err
	}
	if index, found := c.configuration.FindRegion(name); found && c.configuration.Regions[index].Lifecycle.State == config.RegionPreparing {
		return nil // A concurrent command has applied the configuration.
	}
	if prepared := c.preparedAddition; prepared != nil && canStillApply(prepared, c.configuration) {
		if preparedName := prepared.Regions[len(prepared.Regions)-1].Name; preparedName != name {
			return fmt.Errorf("another command is preparing region %s; if it has ended, repeat it, and then finish or abort that addition", preparedName)
		}
		return nil // An interrupted command has prepared the region, and has not applied the configuration.
	}
	next, region, layout := c.configuration.NewSuccessor(), c.layout.newRegion(name), *c.layout
	index := len(next.ListCommittedRegions())
	if err := next.CheckNewRegion(name); err != nil {
		return err
	}
	layout.Topology = layout.Topology.ReplaceLastRegion(index, name, roundTrip)
	if err := layout.Topology.Validate(); err != nil {
		return err
	}
	if getPortOffset(c.peerPortCount+len(region.Nodes)-1) >= c.ports.stride {
		return fmt.Errorf("the cluster has used %d ports of its range, which leaves too few for %d nodes", c.peerPortCount, len(region.Nodes))
	}
	c.network.SetLastRegion(layout.Topology)
	if err := c.connectRegion(next, index, &region); err != nil {
		return err
	}
	if _, err := next.AppendRegion(region, c.getArchiveURL()); err != nil {
		return err
	}
	if err := layout.save(c.directory); err != nil {
		return err
	}
	c.layout = &layout
	if err := c.formatRegion(next, &next.Regions[index]); err != nil {
		return err
	}
	c.preparedAddition = next
	return nil
}

// canStillApply reports whether running lacks the addition in prepared, and has no later decision, split or restore.
func canStillApply(prepared, running *config.Cluster) bool {
	return !hasAddition(running, prepared) && prepared.GetDecision().Version == running.GetDecision().Version &&
		prepared.ShardCount == running.ShardCount && prepared.CountRestores() == running.CountRestores()
}

// connectRegion gives the nodes of region their addresses, and the other nodes of next a proxy for it.
func (c *Cluster) connectRegion(next *config.Cluster, index int, region *config.Region) error {
	for position := range region.Nodes {
		if err := c.assignNodeAddresses(next.ListCommittedRegions(), index, &region.Nodes[position]); err != nil {
			return err
		}
	}
	for id, node := range next.IterateNodes() {
		if id.Region() == index {
			continue
		}
		address, err := c.network.AddProxy(index, id.Region(), node.PeerAddress)
		if err != nil {
			return err
		}
		if index < len(next.Regions) {
			delete(node.PeerAddressFrom, next.Regions[index].Name)
		}
		if node.PeerAddressFrom == nil {
			node.PeerAddressFrom = map[string]string{}
		}
		node.PeerAddressFrom[region.Name] = address
	}
	return nil
}

// formatRegion leaves the nodes stopped.
func (c *Cluster) formatRegion(next *config.Cluster, region *config.Region) error {
	for _, node := range region.Nodes {
		if err := c.removeNodeFiles(node.Name); err != nil {
			return err
		}
		if _, err := credentials.Issue(credentials.GetDirectory(provision.GetConfigPath(c.directory)), &node); err != nil {
			return err
		}
		if err := SaveNodeConfiguration(c.directory, node.Name, next); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(context.Background())
	for _, node := range region.Nodes {
		group.Go(func() error { return c.newProcess(node.Name).formatDisk(ctx) })
	}
	return errors.Join(group.Wait(), createArchivePrefixes(c.directory, next))
}

// removeNodeFiles deletes the data and the configuration of a node of an aborted region, which must not run.
func (c *Cluster) removeNodeFiles(name string) error {
	return errors.Join(os.RemoveAll(filepath.Join(c.directory, name)), os.RemoveAll(filepath.Dir(GetNodeConfigPath(c.directory, name))))
}
