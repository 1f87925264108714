package main

import (
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/operator/provision"
)

func newInitCommand() *cobra.Command {
	var (
		hostsPath, outputDirectory string
		hostFlags, loadBalancers   []string
		shardCount                 int
		archive                    archiveFlags
	)
	command := &cobra.Command{
		Use:   "init (--hosts FILE | --host REGION,ADDRESS...) [--output-dir D]",
		Short: "Write the configuration and credentials of a new cluster",
		Long: fmt.Sprintf(`Write cluster.json, credentials/ and two endpoints files for a list of hosts.
endpoints.json has the admin token, for operators. application-endpoints.json has the write token, for applications.

A host is "REGION ADDRESS [OPTION...]", separated by spaces or commas. The options are zone=NAME (default: the
address), name=NAME, peer_port=%d, http_port=%d, grpc_port=%d, tls, gateway and witness. A region needs three hosts in
different zones. A region of exactly three also gets a witness-only node on its third host, at port %d.
A gateway has no replicas, and counts for none of that. It batches the requests of many clients.`,
			provision.DefaultPeerPort, provision.DefaultHTTPPort, provision.DefaultGRPCPort, provision.DefaultWitnessPort),
		Example: "  escrowdb init --host us,10.0.1.1,zone=a --host us,10.0.2.1,zone=b --host us,10.0.3.1,zone=c",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			hosts, err := readHosts(hostsPath, hostFlags)
			if err != nil {
				return err
			}
			cluster, err := provision.NewCluster(hosts, shardCount)
			if err != nil {
				return err
			}
			if err := archive.editCluster(cluster); err != nil {
				return err
			}
			if err := writeClusterFiles(outputDirectory, cluster, loadBalancers); err != nil {
				return err
			}
			return printInitSummary(command.OutOrStdout(), outputDirectory, cluster)
		},
	}
	flags := command.Flags()
	flags.StringVar(&hostsPath, "hosts", "", "file with one host per line")
	flags.StringArrayVar(&hostFlags, "host", nil, "one host, as REGION,ADDRESS[,OPTION...]; repeatable")
	flags.StringVar(&outputDirectory, "output-dir", "cluster", "directory to write to")
	flags.IntVar(&shardCount, "shards", 0,
		"shards per region, which 'cluster split-shards' can double later (default: a third of the nodes in the largest region without its gateways, at least 4)")
	registerLoadBalancerFlag(command, &loadBalancers)
	archive.registerFlags(command)
	command.MarkFlagsOneRequired("hosts", "host")
	command.MarkFlagsMutuallyExclusive("hosts", "host")
	return command
}

func registerLoadBalancerFlag(command *cobra.Command, hosts *[]string) {
	command.Flags().StringSliceVar(hosts, "load-balancer", nil,
		"DNS name or IP address of a TCP load balancer, which this and all later node certificates then name; repeatable")
}

func readHosts(path string, hostFlags []string) ([]provision.Host, error) {
	if path != "" {
		content, err := os.ReadFile(path)
		if err == nil {
			content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
		}
		if err != nil {
			return nil, fmt.Errorf("--hosts: %w", err)
		}
		hosts, err := provision.ParseHosts(string(content))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		return hosts, nil
	}
	hosts := make([]provision.Host, len(hostFlags))
	for index, text := range hostFlags {
		var err error
		if hosts[index], err = provision.ParseHost(text); err != nil {
			return nil, fmt.Errorf("--host %s: %w", text, err)
		}
	}
	return hosts, nil
}

func writeClusterFiles(directory string, cluster *config.Cluster, loadBalancers []string) error {
	if err := provision.CheckAbsent(provision.GetConfigPath(directory), provision.GetEndpointsPath(directory),
		provision.GetApplicationEndpointsPath(directory)); err != nil {
		return fmt.Errorf("%w; use another --output-dir", err)
	}
	token, err := provision.Write(directory, cluster, loadBalancers...)
	if err != nil {
		return err
	}
	return writeEndpointsFiles(directory, cluster, token)
}

// writeEndpointsFiles reads the authority from the credentials in directory.
func writeEndpointsFiles(directory string, cluster *config.Cluster, token string) error {
	certificate, err := credentials.ReadCACertificate(credentials.GetDirectory(provision.GetConfigPath(directory)))
	if err != nil {
		return err
	}
	endpoints := client.Endpoints{Token: token, CACertificate: string(certificate), Regions: map[string]client.RegionEndpoints{}}
	endpoints.RevokedCertificates, endpoints.Successors = cluster.RevokedCertificates, cluster.GetSuccessorNames()
	for _, region := range cluster.ListMemberRegions() {
		addMissingRegion(&endpoints, &cluster.Regions[region])
	}
	return provision.WriteEndpoints(directory, &endpoints)
}

func printInitSummary(output io.Writer, directory string, cluster *config.Cluster) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Wrote cluster.json, credentials/, endpoints.json and application-endpoints.json to %s (%d shards).\n"+
		"Give applications only application-endpoints.json, since endpoints.json has the admin token.\n\n", directory, cluster.ShardCount)
	fmt.Fprintln(table, "NODE\tZONE\tPEER ADDRESS")
	for _, node := range cluster.IterateNodes() {
		fmt.Fprintf(table, "%s\t%s\t%s\n", node.Name, node.Zone, node.PeerAddress)
	}
	fmt.Fprint(table, `
Back up credentials/archive.key: archived history is unreadable without it.
Copy cluster.json and credentials/{ca.pem,archive.key,nodes/NODE.pem} to each node's host, then run there:
  escrowdb node --config cluster.json --name NODE --data-dir D --format   # once, for this new cluster only
  escrowdb node --config cluster.json --name NODE --data-dir D
`)
	return table.Flush()
}
