package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

// proxyThreadCount caps GOMAXPROCS once the nodes run and this process only proxies. With 32 threads, the same
// traffic costs about twice the CPU: see journal/fault-injection.md.
const proxyThreadCount = 4

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	command := &cobra.Command{
		Use:   "dev --data-dir DIRECTORY",
		Short: "Run a multi-region cluster on this machine",
		Long: "Runs one process per node on loopback, with delay between regions, until interrupted.\n" +
			"Started again on the same directory, it resumes with the stored values of the flags.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&options.DataDirectory, "data-dir", "", "directory for the configuration, disks and logs")
	nodeCount := flags.Int("nodes", devcluster.DefaultNodesPerRegion, "nodes per region")
	gatewayCount := flags.Int("gateways", 0, "gateways per region, in addition to --nodes")
	shardCount := flags.Int("shards", devcluster.DefaultShardCount, "shards per region")
	basePort := flags.Int("base-port", devcluster.DefaultBasePort, "start of the port range; 0 selects free ports")
	topologyPath := flags.String("topology", "", "JSON file of regions and links (default: five regions)")
	registerLocalHistoryFlag(command, &options.LocalHistory)
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if flags.Changed("nodes") {
			options.NodesPerRegion = nodeCount
		}
		if flags.Changed("gateways") {
			options.GatewaysPerRegion = gatewayCount
		}
		if flags.Changed("shards") {
			options.ShardCount = shardCount
		}
		if flags.Changed("base-port") {
			options.BasePort = basePort
		}
		if *topologyPath != "" {
			if options.Topology, err = topology.LoadFile(*topologyPath); err != nil {
				return err
			}
		}
		options.Log = command.OutOrStdout()
		return runDevCluster(command, options)
	}
	return command
}

// runDevCluster treats a signal as success, also during startup.
func runDevCluster(command *cobra.Command, options devcluster.Options) error {
	ctx := command.Context()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), proxyThreadCount))
	}
	endpoints, err := cluster.WaitUntilReady(ctx)
	if err == nil {
		printDevEndpoints(command.OutOrStdout(), endpoints, options.DataDirectory)
		printConsoleURL(command.OutOrStdout(), cluster)
		<-ctx.Done()
	}
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, cluster.Stop())
}

// printConsoleURL shows the console's secret only on a terminal, since any other output may be a log.
func printConsoleURL(output io.Writer, cluster *devcluster.Cluster) {
	address := cluster.GetConsoleFileURL()
	if file, isFile := output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		address = cluster.GetConsoleURL()
	}
	fmt.Fprintln(output, "Web console:", address)
}

func printDevEndpoints(output io.Writer, endpoints *client.Endpoints, directory string) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nNODE\tHTTP\tGRPC")
	for _, region := range endpoints.ListRegions() {
		for _, node := range endpoints.Regions[region].Nodes {
			fmt.Fprintf(table, "%s\t%s\t%s\n", node.Name, node.HTTP, node.GRPC)
		}
	}
	_ = table.Flush()
	fmt.Fprintf(output, "\nReady. The addresses and the API token are in %s. Press Ctrl-C to stop.\n",
		devcluster.GetEndpointsPath(directory))
}
