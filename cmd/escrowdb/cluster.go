package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/operator/admin"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
)

const adminTimeout = 12 * time.Hour

// adminSession is the state of one administrative command.
type adminSession struct {
	apiFlags
	*admin.Operator
	logger    *log.Logger
	moveLimit int
}

// newAdminCommand completes command with the connection flags, and with a RunE that connects and calls run.
func newAdminCommand(command *cobra.Command, run func(ctx context.Context, session *adminSession, arguments []string) error) *cobra.Command {
	session := new(adminSession)
	session.registerConnectionFlags(command, adminTimeout, "the `region`")
	command.Flags().Lookup("timeout").Usage = "time limit of the whole command"
	cobra.CheckErr(command.Flags().MarkHidden("json"))
	command.Flags().IntVar(&session.moveLimit, "moves", 1, "`number` of replicas that move at the same time")
	command.Flags().Lookup("moves").Hidden = command.Annotations[movesReplicas] == ""
	command.RunE = func(command *cobra.Command, arguments []string) error {
		endpoints, err := session.loadEndpoints()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), session.timeout)
		defer cancel()
		session.logger = log.New(command.OutOrStdout(), "", 0)
		if session.Operator, err = admin.Connect(ctx, endpoints, session.logger); err != nil {
			return err
		}
		return run(ctx, session, arguments)
	}
	return command
}

// movesReplicas is the annotation of the commands that take --moves.
const movesReplicas = "moves_replicas"

var movingAnnotations = map[string]string{movesReplicas: "true"}

// forEachRegion calls run for --region or, by default, for every region.
func (s *adminSession) forEachRegion(run func(region int) error) error {
	if s.region != "" {
		region, err := s.FindRegion(s.region)
		if err != nil {
			return err
		}
		return run(region)
	}
	for region := range s.Cluster.Regions {
		if !s.Cluster.HasRunningNodes(region) {
			continue
		}
		if err := run(region); err != nil {
			return err
		}
	}
	return nil
}

// reportHealthy passes on err, the result of a procedure that ends with a healthy region.
func (s *adminSession) reportHealthy(region int, err error) error {
	if err == nil {
		s.logger.Printf("Region %s is healthy: it is safe to stop any one of its nodes.", s.Cluster.Regions[region].Name)
	}
	return err
}

func newClusterCommand() *cobra.Command {
	command := newParentCommand("cluster", "Change a running cluster's nodes, shards, regions and version")
	command.Long = "Changes a running cluster, with a token of the admin scope. An interrupted command can be run again."
	command.AddCommand(
		newAdminCommand(&cobra.Command{Use: "show", Short: "List the nodes and their replicas", Args: cobra.NoArgs}, showCluster),
		newAdminCommand(&cobra.Command{Use: "export", Short: "Print the running configuration", Args: cobra.NoArgs},
			func(_ context.Context, s *adminSession, _ []string) error {
				_, err := s.logger.Writer().Write(s.Cluster.Encode())
				return err
			}),
		newAdminCommand(&cobra.Command{
			Use: "apply FILE", Short: "Distribute an edited export, whose version is one higher", Args: requireArgumentCount(1),
		}, applyConfiguration),
		newAdminCommand(&cobra.Command{Use: "wait", Short: "Wait until it is safe to stop one node", Args: cobra.NoArgs},
			func(ctx context.Context, s *adminSession, _ []string) error {
				s.RelayMemberships(ctx)
				return s.forEachRegion(func(region int) error { return s.reportHealthy(region, s.WaitUntilHealthy(ctx, region)) })
			}),
		newAdminCommand(&cobra.Command{
			Use: "rebalance", Short: "Even out replicas and leaders, or resume doing so", Args: cobra.NoArgs, Annotations: movingAnnotations,
		}, func(ctx context.Context, s *adminSession, _ []string) error {
			return s.forEachRegion(func(region int) error { return s.reportHealthy(region, s.Rebalance(ctx, region, s.moveLimit)) })
		}),
		newAddCommand(), newReplaceCommand(), newDrainCommand(), newRemoveCommand(), newRestartCommand(), newUpgradeCommand(),
		newArchiveCommand(), newClusterHistoryCommand(), newSplitShardsCommand(), newAddRegionCommand(), newRetireRegionCommand(),
	)
	return command
}

func showCluster(ctx context.Context, s *adminSession, _ []string) error {
	table := tabwriter.NewWriter(s.logger.Writer(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tZONE\tSTATE\tVERSION\tGROUPS (* = leader)")
	err := s.forEachRegion(func(region int) error {
		statuses := s.FetchStatuses(ctx, region)
		for _, node := range s.Cluster.Regions[region].Nodes {
			state, version, groups := "active", "-", []string(nil)
			if status := statuses[node.Name]; status != nil {
				version = fmt.Sprint(status.GetConfigurationVersion())
			} else if node.IsServing() {
				version = "no answer"
			}
			if node.State != "" {
				state = string(node.State)
			} else if node.Witness {
				state = "witness"
			}
			if node.Gateway {
				state = strings.TrimSuffix("gateway, "+state, ", active")
			}
			for _, replica := range statuses[node.Name].GetReplicas() {
				suffix, found := map[string]string{"leader": "*", "follower": ""}[replica.GetRole()]
				if !found {
					suffix = "(" + replica.GetRole() + ")"
				}
				groups = append(groups, replica.GetGroup()+suffix)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", node.Name, node.Zone, state, version, strings.Join(groups, " "))
		}
		return nil
	})
	return errors.Join(err, table.Flush())
}

func applyConfiguration(ctx context.Context, s *adminSession, arguments []string) error {
	next, err := config.Load(arguments[0])
	if err != nil {
		return err
	}
	// A repetition only asks the nodes to confirm. It cannot tell what the first run has changed.
	isRepeated := next.ReplaceHistory(s.Cluster.History).ComputeDigest() == s.Cluster.ComputeDigest()
	if isRepeated {
		next = s.Cluster
	} else if err := cmp.Or(s.Cluster.CheckEdit(next), s.Cluster.CheckTokenNames(next), s.checkOwnToken(next)); err != nil {
		return err
	}
	previous := s.Cluster
	if err := s.ApplyDurably(ctx, next); err != nil {
		return err
	}
	s.logger.Printf("Every node that answers runs configuration version %d. The others receive it when they return.", next.Version)
	if len(s.UnconfirmedNodes) > 0 && (isRepeated || previous.IsRestrictedBy(next)) {
		return fmt.Errorf("%v may still accept credentials that the file revokes or limits; repeat this command once they answer", s.UnconfirmedNodes)
	}
	return s.checkArchiveMove(previous, next)
}

func newRestartCommand() *cobra.Command {
	var script string
	command := newAdminCommand(&cobra.Command{
		Use:   "restart --command COMMAND",
		Short: "Restart the nodes one at a time",
		Long: "Runs COMMAND with sh for each node, with its name in $NODE, each time once the region is healthy.\n" +
			"COMMAND must return after the old process has exited. A dev cluster needs no COMMAND.",
		Example: `  escrowdb cluster restart --region us --command 'ssh "$NODE" sudo systemctl restart "escrowdb@$NODE"'`,
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, s *adminSession, _ []string) error {
		if script == "" && s.dataDirectory == "" {
			return errors.New("--command is missing, expected a shell command that restarts the node $NODE")
		}
		restart := func(name string) error {
			if script == "" {
				return errors.Join(devcluster.SendFault(ctx, s.dataDirectory, "stop", name),
					devcluster.SendFault(ctx, s.dataDirectory, "start", name))
			}
			shell := exec.CommandContext(ctx, "sh", "-c", script)
			shell.Env, shell.Stdout, shell.Stderr = slices.Concat(os.Environ(), []string{"NODE=" + name}), s.logger.Writer(), os.Stderr
			return shell.Run()
		}
		return s.forEachRegion(func(region int) error { return s.reportHealthy(region, s.RestartNodes(ctx, region, restart)) })
	})
	command.Flags().StringVar(&script, "command", "", "shell `command` that restarts the node $NODE")
	return command
}
