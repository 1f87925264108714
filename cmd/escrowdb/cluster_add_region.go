package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/operator/provision"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

// newRegionFlags describes the region of `cluster add-region`.
type newRegionFlags struct {
	name, hostsPath, configPath, archiveURL string
	hostFlags                               []string
	roundTrip                               time.Duration
	aborts, skipsCommit                     bool
}

func newAddRegionCommand() *cobra.Command {
	var f newRegionFlags
	command := newAdminCommand(&cobra.Command{
		Use: "add-region NAME (--hosts FILE | --host NAME,ADDRESS...) --config FILE", Short: "Add a region, or resume or abort doing so", Args: requireArgumentCount(1),
		Long: "Issues the certificates of the region's hosts, which are listed as for `escrowdb init`, waits for its nodes to copy the accounts, and opens it.\n" +
			"Payments continue. To resume or abort, NAME is enough. A dev cluster takes no hosts.",
		Example: "  escrowdb cluster add-region ap --endpoints cluster/endpoints.json --config cluster/cluster.json --hosts ap.txt --archive s3://ledger-ap",
	}, func(ctx context.Context, s *adminSession, arguments []string) error {
		if f.name = arguments[0]; s.region != "" {
			return fmt.Errorf("--region is %q, expected none: the argument names the region", s.region)
		}
		if f.aborts {
			return f.abortAddition(ctx, s)
		}
		return f.addRegion(ctx, s)
	})
	flags := command.Flags()
	flags.StringVar(&f.hostsPath, "hosts", "", "`file` with one host per line")
	flags.StringArrayVar(&f.hostFlags, "host", nil, "one host, as `NAME,ADDRESS[,OPTION...]`; repeatable")
	flags.StringVar(&f.configPath, "config", "", "the `cluster.json` that init wrote, beside credentials/")
	flags.StringVar(&f.archiveURL, "archive", "", "`URL` of the region's object store; needed if the cluster has an archive")
	flags.DurationVar(&f.roundTrip, "round-trip", 150*time.Millisecond, "on a dev cluster, the round trip to each other region")
	flags.BoolVar(&f.skipsCommit, "prepare-only", false, "stop before the commit, once the region has caught up")
	flags.BoolVar(&f.aborts, "abort", false, "abort an addition that is not committed")
	command.MarkFlagsMutuallyExclusive("hosts", "host", "abort")
	command.MarkFlagsMutuallyExclusive("abort", "prepare-only")
	cobra.CheckErr(flags.MarkHidden("region"))
	return command
}

func (f *newRegionFlags) addRegion(ctx context.Context, s *adminSession) error {
	index, found := s.Cluster.FindRegion(f.name)
	found = found && s.Cluster.Regions[index].Lifecycle.State != config.RegionAborted
	if state := s.Cluster.Regions[index].Lifecycle.State; found && (index < s.Cluster.GetInitialRegionCount() || !state.IsBeforeOpening() && !state.IsOpen()) {
		return fmt.Errorf("the cluster has a region %s already, and a name cannot be used again", f.name)
	}
	publish := f.publishRegion
	if s.dataDirectory != "" {
		publish = f.publishDevRegion
	}
	if err := publish(ctx, s, found); err != nil {
		return err
	}
	if err := s.FinishAddition(ctx, f.name, f.skipsCommit); err != nil {
		return err
	}
	index, _ = s.Cluster.FindRegion(f.name)
	if s.Cluster.Regions[index].Lifecycle.State.IsBeforeOpening() {
		s.logger.Printf("Region %s has caught up. Repeat the command without --prepare-only to open it, or with --abort.", f.name)
		return nil
	}
	if err := f.updateFiles(ctx, s, &s.Cluster.Regions[index]); err != nil {
		return err
	}
	if s.Cluster.IsClosed(index) {
		s.logger.Printf("Region %s is added, but closed after a restore: run `escrowdb replay`, and then `escrowdb open %[1]s`.", f.name)
		return nil
	}
	s.logger.Printf("Region %s is open. It fetches the earlier history in the background, which `escrowdb status` shows.", f.name)
	return nil
}

// publishRegion issues the certificates, and adds the region to the running configuration, unless isRepeated is set.
func (f *newRegionFlags) publishRegion(ctx context.Context, s *adminSession, isRepeated bool) error {
	hasHosts := f.hostsPath != "" || len(f.hostFlags) > 0
	switch {
	case !hasHosts && !isRepeated:
		return fmt.Errorf("--hosts or --host is missing, expected the hosts of region %s", f.name)
	case !hasHosts && f.configPath == "":
		return nil
	}
	if err := checkLocalConfiguration(s.Cluster, f.configPath); err != nil {
		return err
	}
	if hasHosts {
		region, err := f.readRegion(s.Cluster)
		if err == nil && isRepeated {
			err = compareWithRegion(s.Cluster, region)
		} else if err == nil {
			err = f.startAddition(ctx, s, region)
		}
		if err != nil {
			return err
		}
	}
	if _, isUncommitted := s.Cluster.FindUncommittedRegion(); !isUncommitted {
		return nil
	}
	if err := s.Cluster.Save(f.configPath); err != nil {
		return err
	}
	s.logger.Printf("Unless you have done so, copy %s and credentials/{ca.pem,archive.key,nodes/NODE.pem} to each host of %s, and run there:\n"+
		"  escrowdb node --config cluster.json --name NODE --data-dir D --format   # once, on an empty D\n"+
		"  escrowdb node --config cluster.json --name NODE --data-dir D", f.configPath, f.name)
	return nil
}

func (f *newRegionFlags) readRegion(running *config.Cluster) (*config.Region, error) {
	hosts, err := readHosts(f.hostsPath, f.hostFlags)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(hosts, func(host provision.Host) bool { return host.Region != f.name }); index >= 0 {
		return nil, fmt.Errorf("host %s has the region %q, expected %q", hosts[index].Address, hosts[index].Region, f.name)
	}
	described, err := provision.NewCluster(hosts, running.ShardCount)
	if err != nil {
		return nil, err
	}
	return &described.Regions[0], provision.CheckReachable(running.GetNode(0), described.GetNode(0))
}

// compareWithRegion returns an error unless the running region of that name has the nodes of described.
func compareWithRegion(running *config.Cluster, described *config.Region) error {
	index, _ := running.FindRegion(described.Name)
	region := &running.Regions[index]
	for _, node := range described.Nodes {
		if position, found := region.IndexNodesByName()[node.Name]; !found || region.Nodes[position].PeerAddress != node.PeerAddress {
			return fmt.Errorf("region %s is %s, and has no node %s at %s; omit the hosts to resume, or pass --abort first to start again",
				region.Name, region.Lifecycle.State, node.Name, node.PeerAddress)
		}
	}
	return nil
}

func (f *newRegionFlags) startAddition(ctx context.Context, s *adminSession, region *config.Region) error {
	if s.Cluster.Archive != nil && f.archiveURL == "" {
		return fmt.Errorf("--archive is missing, expected the URL of the object store of region %s, since the cluster has an archive", f.name)
	}
	next := s.Cluster.NewSuccessor()
	_, err := next.AppendRegion(*region, f.archiveURL)
	if err == nil {
		err = s.RequireMembers(ctx)
	}
	for index := 0; index < len(region.Nodes) && err == nil; index++ {
		_, err = credentials.Issue(credentials.GetDirectory(f.configPath), &region.Nodes[index])
	}
	if err != nil {
		return err
	}
	return s.ApplyDecision(ctx, next)
}

func (f *newRegionFlags) publishDevRegion(ctx context.Context, s *adminSession, isRepeated bool) error {
	if f.hostsPath+f.configPath+f.archiveURL != "" || len(f.hostFlags) > 0 {
		return errors.New("a dev cluster takes no --hosts, --host, --config or --archive")
	}
	if !isRepeated {
		if err := cmp.Or(s.Cluster.CheckNewRegion(f.name), s.RequireMembers(ctx)); err != nil {
			return err
		}
		next, err := devcluster.PrepareRegion(ctx, s.dataDirectory, f.name, f.roundTrip)
		if err == nil {
			err = s.ApplyDecision(ctx, s.Cluster.NewSuccessor().MergeSettings(next))
		}
		if err != nil {
			return err
		}
	}
	return devcluster.SendFault(ctx, s.dataDirectory, devcluster.ActionReload)
}

// updateFiles follows the opening, before which no application should fail over to the region.
func (f *newRegionFlags) updateFiles(ctx context.Context, s *adminSession, region *config.Region) error {
	if s.dataDirectory != "" {
		return devcluster.SendFault(ctx, s.dataDirectory, devcluster.ActionReload)
	}
	s.editEndpointsFiles("regions", func(endpoints *client.Endpoints) bool { return addMissingRegion(endpoints, region) })
	if f.configPath == "" {
		return nil
	}
	return s.Cluster.Save(f.configPath)
}

func (f *newRegionFlags) abortAddition(ctx context.Context, s *adminSession) error {
	err := s.AbortAddition(ctx, f.name)
	if err == nil && s.dataDirectory != "" {
		err = devcluster.SendFault(ctx, s.dataDirectory, devcluster.ActionReload)
	}
	if err == nil {
		s.logger.Printf("The addition of region %s is aborted. Stop its nodes, and erase their data directories and its archive.", f.name)
	}
	return err
}
