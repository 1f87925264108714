package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/operator/provision"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

// newNodeFlags describes a node to add.
type newNodeFlags struct {
	node       config.Node
	configPath string
}

func (f *newNodeFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.node.Zone, "zone", "", "the new node's `zone`")
	flags.StringVar(&f.node.PeerAddress, "peer-address", "", "the new node's `host:port` for other nodes")
	flags.StringVar(&f.node.HTTPAddress, "http-address", "", "the new node's `host:port` for the JSON API")
	flags.StringVar(&f.node.GRPCAddress, "grpc-address", "", "the new node's `host:port` for the gRPC API")
	flags.StringVar(&f.configPath, "config", "", "the `cluster.json` that init wrote, beside the authority's key; it is brought up to date")
}

// addNode does not change a region that has the node already, so that an interrupted command can be repeated.
func (f *newNodeFlags) addNode(ctx context.Context, s *adminSession, region int) error {
	id, found := s.Cluster.FindNode(f.node.Name)
	isRepeated := found && id.Region() == region
	if isRepeated {
		if err := f.compareWithNode(s.Cluster.GetNode(id)); err != nil {
			return err
		}
		s.logger.Printf("%s is in the configuration already.", f.node.Name)
	} else if err := s.Cluster.CheckNewNodeName(f.node.Name, region); err != nil {
		return err
	}
	switch {
	case s.dataDirectory != "":
		return f.addDevNode(ctx, s, region, isRepeated)
	case isRepeated && f.configPath == "":
		return nil
	}
	if err := checkLocalConfiguration(s.Cluster, f.configPath); err != nil {
		return err
	}
	if !isRepeated {
		if err := f.publishNode(ctx, s, region); err != nil {
			return err
		}
	}
	if err := s.Cluster.Save(f.configPath); err != nil {
		return err
	}
	s.updateEndpointsFile(region)
	sharedFiles := "credentials/ca.pem, any credentials/archive.key"
	if f.node.Gateway {
		sharedFiles = "credentials/ca.pem"
	}
	s.logger.Printf("Copy %s, %s and credentials/nodes/%s.pem to the host of %[3]s, "+
		"and start it on an empty data directory, without --format.", f.configPath, sharedFiles, f.node.Name)
	return nil
}

// checkLocalConfiguration returns an error unless configPath, the value of --config, belongs to the running cluster.
func checkLocalConfiguration(running *config.Cluster, configPath string) error {
	if configPath == "" {
		return errors.New("--config is missing, expected the cluster.json beside the credentials that init wrote")
	}
	local, err := config.Load(configPath)
	if err == nil && local.ID != running.ID {
		return fmt.Errorf("%s has id %q, expected the running cluster's %q", configPath, local.ID, running.ID)
	}
	return err
}

// compareWithNode returns an error if a flag that is set differs from the existing node of that name.
func (f *newNodeFlags) compareWithNode(existing *config.Node) error {
	if f.node.Gateway != existing.Gateway {
		return fmt.Errorf("--gateway is %t, but node %s exists with %t; add one with another name", f.node.Gateway, existing.Name, existing.Gateway)
	}
	for _, flag := range []struct{ name, value, expected string }{
		{"zone", f.node.Zone, existing.Zone},
		{"peer-address", f.node.PeerAddress, existing.PeerAddress},
		{"http-address", f.node.HTTPAddress, existing.HTTPAddress},
		{"grpc-address", f.node.GRPCAddress, existing.GRPCAddress},
	} {
		if flag.value != "" && flag.value != flag.expected {
			return fmt.Errorf("--%s is %q, but node %s exists with %q; remove that node, and add one with another name",
				flag.name, flag.value, existing.Name, flag.expected)
		}
	}
	return nil
}

func (f *newNodeFlags) addDevNode(ctx context.Context, s *adminSession, region int, isRepeated bool) error {
	node := f.node
	if node.Witness || node.PeerAddress+node.HTTPAddress+node.GRPCAddress+f.configPath != "" {
		return errors.New("a dev cluster takes no --witness, --config or addresses")
	}
	if !isRepeated {
		next := s.Cluster.NewRegionSuccessor(region)
		prepared, err := devcluster.PrepareNode(ctx, s.dataDirectory, node.Name, next.Regions[region].Name, node.Zone, node.Gateway)
		if err != nil {
			return err
		}
		next.Regions[region].Nodes = append(next.Regions[region].Nodes, *prepared)
		if err := s.Apply(ctx, next); err != nil {
			return err
		}
		s.logger.Printf("Starting %s.", node.Name)
	}
	return devcluster.SendFault(ctx, s.dataDirectory, devcluster.ActionReload)
}

// publishNode issues the node's certificate, and adds it to the running configuration with its region's api_tls.
func (f *newNodeFlags) publishNode(ctx context.Context, s *adminSession, region int) error {
	node, next := f.node, s.Cluster.NewRegionSuccessor(region)
	node.APITLS = node.IsServing() && slices.ContainsFunc(next.Regions[region].Nodes,
		func(peer config.Node) bool { return peer.IsServing() && peer.APITLS })
	next.Regions[region].Nodes = append(next.Regions[region].Nodes, node)
	if err := cmp.Or(next.Validate(), provision.CheckZones(&next.Regions[region], len(next.Regions[region].Nodes)-1)); err != nil {
		return err
	}
	if _, err := credentials.Issue(credentials.GetDirectory(f.configPath), &node); err != nil {
		return err
	}
	if err := s.Apply(ctx, next); err != nil {
		return err
	}
	s.logger.Printf("Added %s.", node.Name)
	return nil
}

// activateNode waits until an active node of region has its share of the replicas, or until a gateway is ready.
func activateNode(ctx context.Context, s *adminSession, region int, id config.NodeID) error {
	if !s.Cluster.IsGateway(id) {
		return s.reportHealthy(region, s.Rebalance(ctx, region, s.moveLimit))
	}
	err := s.WaitForGateway(ctx, id)
	if err == nil {
		s.logger.Printf("%s is ready.", s.Cluster.GetNode(id).Name)
	}
	return err
}

// reportDrained is reportHealthy after the drain or removal of a node. That of a gateway does not check the region.
func (s *adminSession) reportDrained(id config.NodeID, err error) error {
	if s.Cluster.IsGateway(id) {
		return err
	}
	return s.reportHealthy(id.Region(), err)
}

func newAddCommand() *cobra.Command {
	var added newNodeFlags
	var skipRebalance bool
	command := newAdminCommand(&cobra.Command{
		Use: "add NAME --region REGION (--zone ZONE | --gateway)", Short: "Add a node, wait for it to start, and move replicas to it",
		Args: requireArgumentCount(1), Annotations: movingAnnotations,
	}, func(ctx context.Context, s *adminSession, arguments []string) error {
		region, err := s.FindRegion(s.region)
		if err != nil {
			return err
		}
		if err := s.CheckNoPendingSplit(region); err != nil && !skipRebalance && !added.node.Gateway {
			return err
		}
		added.node.Name = arguments[0]
		if err := added.addNode(ctx, s, region); err != nil || skipRebalance {
			return err
		}
		id, _ := s.Cluster.FindNode(added.node.Name)
		return activateNode(ctx, s, region, id)
	})
	added.registerFlags(command)
	command.Flags().BoolVar(&added.node.Gateway, "gateway", false, "add a gateway, which has no replicas and batches the requests of many clients")
	command.Flags().BoolVar(&added.node.Witness, "witness", false, "add a witness, which has no replicas and no API")
	command.Flags().BoolVar(&skipRebalance, "no-rebalance", false, "only change the configuration, such as before adding more nodes")
	return command
}

func newReplaceCommand() *cobra.Command {
	var added newNodeFlags
	command := newAdminCommand(&cobra.Command{
		Use: "replace OLD NEW", Short: "Add node NEW, by default in the zone of OLD, and remove OLD, which may be down",
		Args: requireArgumentCount(2), Annotations: movingAnnotations,
	}, func(ctx context.Context, s *adminSession, arguments []string) error {
		id, err := s.findNodeToRemove(arguments[0])
		if err != nil {
			return err
		}
		if _, isAdded := s.Cluster.FindNode(arguments[1]); !isAdded && s.Cluster.GetNode(id).State == config.NodeRemoved {
			return fmt.Errorf("OLD is %q, which has been removed; to add %s, use cluster add", arguments[0], arguments[1])
		}
		if arguments[0] == arguments[1] {
			return fmt.Errorf("OLD and NEW are both %q; to replace only the disk, start the node on an empty data directory", arguments[0])
		}
		old := s.Cluster.GetNode(id)
		if err := s.CheckNoPendingSplit(id.Region()); err != nil && !old.Gateway {
			return err
		}
		added.node.Name, added.node.Zone, added.node.Witness = arguments[1], cmp.Or(added.node.Zone, old.Zone), old.Witness
		added.node.Gateway = old.Gateway
		if err := added.addNode(ctx, s, id.Region()); err != nil {
			return err
		}
		if err := s.WaitForNode(ctx, id.Region(), arguments[1]); err != nil {
			return err
		}
		return removeNode(ctx, s, arguments)
	})
	added.registerFlags(command)
	return command
}

func newDrainCommand() *cobra.Command {
	var undo bool
	command := newAdminCommand(&cobra.Command{
		Use: "drain NAME", Short: "Move all replicas off a node, or the clients off a gateway", Args: requireArgumentCount(1),
		Annotations: movingAnnotations,
	}, func(ctx context.Context, s *adminSession, arguments []string) error {
		id, err := s.findNodeInRegion(arguments[0])
		if err != nil {
			return err
		}
		if !undo {
			return s.reportDrained(id, s.DrainNode(ctx, id, s.moveLimit))
		}
		if err := s.SetNodeState(ctx, id, ""); err != nil {
			return err
		}
		return activateNode(ctx, s, id.Region(), id)
	})
	command.Flags().BoolVar(&undo, "undo", false, "make a drained node active again, and move replicas back to it")
	return command
}

func newRemoveCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use: "remove NAME", Short: "Drain a node and remove it permanently", Args: requireArgumentCount(1), Annotations: movingAnnotations,
	}, removeNode)
}

func removeNode(ctx context.Context, s *adminSession, arguments []string) error {
	id, err := s.findNodeToRemove(arguments[0])
	if err == nil {
		err = s.RemoveNode(ctx, id, s.moveLimit)
	}
	if err == nil && s.dataDirectory != "" {
		err = devcluster.SendFault(ctx, s.dataDirectory, devcluster.ActionReload)
	}
	if err == nil {
		s.updateEndpointsFile(id.Region())
		s.logger.Printf("Removed %s. Its process and its data directory are no longer needed.", arguments[0])
	}
	return s.reportDrained(id, err)
}

// findNodeToRemove is findNodeInRegion, which also finds a removed node, so that an interrupted command can be repeated.
func (s *adminSession) findNodeToRemove(name string) (config.NodeID, error) {
	for regionIndex, region := range s.Cluster.Regions {
		index := slices.IndexFunc(region.Nodes, func(node config.Node) bool { return node.Name == name && node.State == config.NodeRemoved })
		if index >= 0 && (region.Name == s.region || s.region == "" && s.Cluster.CountNodesNamed(name) == 1) {
			return config.NewNodeID(regionIndex, index), nil
		}
	}
	return s.findNodeInRegion(name)
}

// findNodeInRegion is FindNode, which also checks the node against --region if that is set.
func (s *adminSession) findNodeInRegion(name string) (config.NodeID, error) {
	for id, node := range s.Cluster.IterateNodes() {
		if node.Name == name && s.Cluster.Regions[id.Region()].Name == s.region {
			return id, nil
		}
	}
	if s.Cluster.CountNodesNamed(name) > 1 {
		return 0, fmt.Errorf("several regions have a node named %s; select one of them with --region", name)
	}
	id, err := s.FindNode(name)
	if err != nil {
		return 0, err
	}
	if region := s.Cluster.Regions[id.Region()].Name; s.region != "" && s.region != region {
		return 0, fmt.Errorf("--region is %q, but node %s is in region %s", s.region, name, region)
	}
	return id, nil
}
