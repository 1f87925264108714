package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/operator/admin"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/operator/provision"
	"woodhaven.example/escrowdb/internal/operator/replay"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

type restoreCommand struct {
	apiFlags
	admin.Restore
	keys            keyFlags
	configPath      string
	sourcePaths     []string
	recordPaths     []string
	downNames       []string
	skippedNames    []string
	runsOnNodes     bool
	acceptDataLoss  bool
	keepCredentials bool
	replaysAll      bool
}

func newRestoreCommand() *cobra.Command {
	var r restoreCommand
	command := &cobra.Command{
		Use:   "restore REGION... --accept-data-loss",
		Short: "Rebuild regions that lost two or more disks of a group, from the other regions and from backups",
		Long: `Fences the old disks of each REGION for good, and writes new data directories from the longest surviving copy of
the history: in their object stores, in the other regions, in backups, and in disks read by "escrowdb salvage".
Writes that are in none of them are lost. Stop the regions' nodes first: a healthy region is refused. A node that
lost only its own disk needs no restore. Naming every region returns the whole cluster to a backup, with new tokens and certificates.
A restored region accepts no writes until "escrowdb open"; run "escrowdb replay" before that.

Every other region must be up, or be named with --fence. With --on-nodes, each shard is rebuilt on its own nodes, which must run
"escrowdb restore-node". Otherwise this machine rebuilds all shards, and writes every node's data directory into --output.

On a dev cluster it also stops the nodes, salvages their disks, installs the new ones and starts the nodes.`,
		Args: requireArguments(func(count int) bool { return count > 0 }),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), r.timeout)
			defer cancel()
			r.Logger = log.New(command.OutOrStdout(), "", 0)
			return r.restoreRegions(ctx, arguments)
		},
	}
	r.registerConnectionFlags(command, adminTimeout, "")
	flags := command.Flags()
	flags.Lookup("timeout").Usage = "time limit of the whole command"
	cobra.CheckErr(errors.Join(flags.MarkHidden("json"), flags.MarkHidden("region")))
	flags.StringVar(&r.configPath, "config", "", "the newest cluster.json `file`; needed if every region is restored, or if no disk of the region survives")
	flags.StringArrayVar(&r.sourcePaths, "from", nil, "`directory` that backup or salvage has written; may be repeated")
	flags.StringArrayVar(&r.recordPaths, "record", nil, "`file` for \"escrowdb replay\", which shows the writes of a salvaged disk that were never committed; may be repeated")
	flags.StringVar(&r.OutputDirectory, "output", "", "new `directory` for the data directories, cluster.json and report.json")
	flags.BoolVar(&r.runsOnNodes, "on-nodes", false, "rebuild on the regions' nodes, which run \"escrowdb restore-node\"")
	flags.StringSliceVar(&r.skippedNames, "skip-node", nil, "with --on-nodes, a `node` whose host is gone; may be repeated")
	flags.StringSliceVar(&r.downNames, "fence", nil,
		"a further `region` that is down: it loses the writes that reached no other, and needs a restore of its own; may be repeated")
	r.keys.registerDirectoryFlag(command)
	flags.BoolVar(&r.acceptDataLoss, "accept-data-loss", false, "confirm that writes which survive nowhere are lost")
	flags.BoolVar(&r.Planner.AcceptsFailedChecks, "accept-failed-checks", false,
		"continue although the rebuilt balances differ from the net inflow, or held amounts from the open holds, or a summary may hide an advance")
	flags.BoolVar(&r.replaysAll, "full-history", false,
		"replay all history, instead of starting from the restore points in the regions' object stores; loses the writes that only any of those has")
	flags.BoolVar(&r.keepCredentials, "keep-credentials", false,
		"when every region is restored, keep the tokens and certificates of --config, even those that were revoked since")
	return command
}

func (r *restoreCommand) restoreRegions(ctx context.Context, regionNames []string) (err error) {
	isDev := r.dataDirectory != ""
	switch {
	case !r.acceptDataLoss:
		return errors.New("a restore fences the regions' disks for good, and loses the writes that survive nowhere; pass --accept-data-loss")
	case r.OutputDirectory == "" && !isDev:
		return errors.New("--output is missing, expected a directory that does not exist")
	case r.runsOnNodes && (isDev || len(r.sourcePaths) > 0):
		return errors.New("--on-nodes excludes --data-dir and --from: pass --endpoints, and give each backup to one `escrowdb restore-node --from`")
	case !r.runsOnNodes && len(r.skippedNames) > 0:
		return errors.New("--skip-node needs --on-nodes")
	case isDev:
		r.configPath = provision.GetConfigPath(r.dataDirectory)
	}
	r.keys.setDefaultDirectory(r.configPath, r.getClusterFilePath())
	if err := r.connectToPeers(ctx, regionNames); err != nil {
		return err
	}
	writes, err := readRecords(r.Cluster, r.recordPaths)
	if err != nil {
		return fmt.Errorf("--record: %w", err)
	}
	r.Planner.Record = replay.ListRecordedWrites(writes)
	if r.Sources, err = r.keys.openSources(r.Cluster, r.sourcePaths); err != nil {
		return err
	}
	r.Warnings = append(r.Warnings, backup.ListPartialSalvages(r.Sources)...)
	if !r.replaysAll {
		r.ReadObject = r.keys.newObjectReader(ctx, r.Cluster)
	}
	if isDev {
		err = r.salvageDevNodes(ctx)
	} else if r.runsOnNodes {
		err = r.startWorkers(ctx)
	}
	if err != nil {
		return err
	}
	if err := r.applyRevocations(); err != nil {
		return err
	}
	report, err := r.Run(ctx)
	if err == nil {
		err = r.writeNewCredentials()
	}
	if err != nil {
		return err
	}
	r.printReport(report)
	if isDev {
		return r.installDevNodes(ctx)
	}
	if r.runsOnNodes {
		if err = r.InstallDisks(); err == nil {
			r.Logger.Printf("The nodes have installed their disks and cluster.json. Start them, without --format.")
		}
		return err
	}
	r.Logger.Printf("Give each node its directory in %s as its data directory, and that cluster.json. Then start them, without --format.",
		r.OutputDirectory)
	return nil
}

func (r *restoreCommand) startWorkers(ctx context.Context) error {
	if err := r.CheckPreconditions(ctx); err != nil {
		return err
	}
	if r.Endpoints.CACertificate == "" {
		authorityPEM, err := credentials.ReadCACertificate(r.keys.credentialsDirectory)
		if err != nil {
			return fmt.Errorf("the endpoints file has no ca_certificate: %w", err)
		}
		r.Endpoints.CACertificate = string(authorityPEM)
	}
	return r.StartWorkers(ctx, r.skippedNames)
}

// connectToPeers sets Cluster, Regions and DownRegions, and Peers unless every region is restored.
func (r *restoreCommand) connectToPeers(ctx context.Context, regionNames []string) (err error) {
	regionNames = slices.Compact(slices.Sorted(slices.Values(regionNames)))
	fencedNames := slices.Compact(slices.Sorted(slices.Values(slices.Concat(regionNames, r.downNames))))
	if len(fencedNames) < len(regionNames)+len(r.downNames) {
		return fmt.Errorf("--fence is %q, expected distinct regions other than REGION", r.downNames)
	}
	if r.configPath != "" {
		if r.Cluster, err = r.loadConfiguration(); err != nil {
			return err
		}
	}
	hasPeers := r.Cluster == nil
	for region := 0; !hasPeers && region < len(r.Cluster.Regions); region++ {
		name := r.Cluster.Regions[region].Name
		hasPeers = r.Cluster.Regions[region].Lifecycle.State.IsMember() && !slices.Contains(fencedNames, name)
		if hasPeers && r.dataDirectory == "" && r.getEndpointsPath() == "" {
			return fmt.Errorf("--config also has the region %s: name it too to restore every region, or pass --endpoints if it is running", name)
		}
	}
	if hasPeers || r.runsOnNodes || r.dataDirectory != "" || r.getEndpointsPath() != "" {
		if r.Endpoints, err = r.loadEndpoints(); err != nil {
			return err
		}
	}
	if stored := r.Cluster; hasPeers {
		if r.Peers, err = admin.ConnectToPeers(ctx, r.Endpoints, fencedNames, r.Logger); err != nil {
			return err
		}
		// Only the nodes of a region that was cut off know the nodes that it has added.
		if r.Cluster = r.Peers.Cluster; r.dataDirectory != "" && r.Cluster.CheckSameCluster(stored) == nil {
			r.Cluster = r.Cluster.MergeNodeConfiguration(stored)
		}
	}
	for _, name := range fencedNames {
		region, found := r.Cluster.FindRegion(name)
		if !found {
			return fmt.Errorf("REGION is %q, expected a region of the cluster, such as %q", name, r.Cluster.Regions[0].Name)
		}
		if !r.Cluster.Regions[region].Lifecycle.State.IsCommitted() {
			return fmt.Errorf("region %s has not been added, so it has nothing to restore; abort and repeat `escrowdb cluster add-region %[1]s` instead", name)
		}
		if slices.Contains(regionNames, name) {
			r.Regions = append(r.Regions, region)
		} else {
			r.DownRegions = append(r.DownRegions, region)
		}
	}
	return nil
}

func (r *restoreCommand) printReport(report *admin.RestoreReport) {
	for _, warning := range report.Warnings {
		r.Logger.Printf("Warning: %s", warning)
	}
	for _, region := range report.Regions {
		counts := map[rebuild.RepairKind]int{}
		for _, repair := range region.Repairs {
			counts[repair.Kind]++
		}
		r.Logger.Printf("%s has every write until %s. Later ones may be lost.", region.Region, region.CompleteUntil.Format(time.RFC3339Nano))
		if len(region.EarlierLostPeriods) > 0 {
			r.Logger.Printf("  Its history survives until %s, but lacks the writes that earlier restores lost, unless they were replayed before that.",
				region.HistoryUntil.Format(time.RFC3339Nano))
		}
		r.Logger.Printf("  Completed from their other half: %d credits, %d debits", counts[rebuild.RepairCredit], counts[rebuild.RepairDebit])
		r.Logger.Printf("  Settled once the lost writes are replayed: %d openings, %d holds, %d advances",
			counts[rebuild.RepairOpening], counts[rebuild.RepairHold], counts[rebuild.RepairAdvance])
		r.Logger.Printf("  Reserved again once their holds are replayed: %d voided holds, %d released amounts",
			counts[rebuild.RepairVoid], counts[rebuild.RepairRelease])
		for _, failure := range region.FailedChecks {
			r.Logger.Printf("  Warning: %s", failure)
		}
		for _, period := range region.SummarizedPeriods {
			r.Logger.Printf("  Shard %d has only summaries of the writes from %s to %s. Replay them, so that their IDs are known again.",
				period.Shard, period.After.Format(time.RFC3339Nano), period.Until.Format(time.RFC3339Nano))
		}
	}
	r.Logger.Printf("The details are in %s.", filepath.Join(r.OutputDirectory, "report.json"))
	for _, region := range r.DownRegions {
		r.Logger.Printf("%s is fenced: run `escrowdb restore %[1]s` once its hosts are back.", r.Cluster.Regions[region].Name)
	}
	for _, region := range r.Regions {
		if r.Cluster.IsClosed(region) {
			r.Logger.Printf("%s starts closed: run `escrowdb replay` with the clients' records, and then `escrowdb open %[1]s`.",
				r.Cluster.Regions[region].Name)
		}
	}
}

func (r *restoreCommand) listNodeNames() (names []string) {
	for id, node := range r.Cluster.IterateNodes() {
		if slices.Contains(r.Regions, id.Region()) && !node.Gateway {
			names = append(names, node.Name)
		}
	}
	return names
}

// salvageDevNodes stops the regions' nodes, and adds what their disks have to the sources.
func (r *restoreCommand) salvageDevNodes(ctx context.Context) error {
	if err := r.CheckPreconditions(ctx); err != nil {
		return err
	}
	workDirectory, err := os.MkdirTemp(r.dataDirectory, "restore-")
	if err != nil {
		return err
	}
	if r.OutputDirectory == "" {
		r.OutputDirectory = filepath.Join(workDirectory, "output")
	}
	for _, name := range r.listNodeNames() {
		if err := devcluster.SendFault(ctx, r.dataDirectory, "stop", name); err != nil {
			return err
		}
	}
	salvage := salvageCommand{keys: r.keys, copiesAll: r.replaysAll, logger: r.Logger}
	for _, name := range r.listNodeNames() {
		archives, warnings, err := salvage.salvageInPlace(ctx, r.Cluster, name, filepath.Join(r.dataDirectory, name), filepath.Join(workDirectory, name))
		if err != nil {
			return err
		}
		r.Sources, r.Warnings = append(r.Sources, archives...), append(r.Warnings, warnings...)
	}
	return nil
}

func (r *restoreCommand) installDevNodes(ctx context.Context) error {
	for _, name := range r.listNodeNames() {
		if err := devcluster.SaveNodeConfiguration(r.dataDirectory, name, r.Cluster); err != nil {
			return err
		}
		path, restoredPath := filepath.Join(r.dataDirectory, name), filepath.Join(r.OutputDirectory, name)
		if err := os.Rename(path, restoredPath+".fenced"); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := os.Rename(restoredPath, path); err != nil {
			return err
		}
	}
	for _, name := range r.listNodeNames() {
		if err := devcluster.SendFault(ctx, r.dataDirectory, "start", name); err != nil {
			return err
		}
	}
	// The endpoints lack a restored region that was retired.
	if slices.ContainsFunc(r.Regions, func(region int) bool { return r.Endpoints.Successors[r.Cluster.Regions[region].Name] != "" }) {
		if err := devcluster.SendFault(ctx, r.dataDirectory, devcluster.ActionReload); err != nil {
			return err
		}
	}
	r.Logger.Printf("Started the restored nodes. The fenced disks are in %s.", r.OutputDirectory)
	return nil
}
