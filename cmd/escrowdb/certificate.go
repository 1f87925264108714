package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
)

func newCertificateCommand() *cobra.Command {
	command := newParentCommand("certificate", "List, reissue and revoke the nodes' certificates")
	command.AddCommand(
		newLocalCertificateCommand(&cobra.Command{Use: "list", Short: "List the certificates in credentials/", Args: cobra.NoArgs},
			listCertificates),
		newReissueCommand(),
		newCredentialCommand(&cobra.Command{
			Use:   "revoke SERIAL_NUMBER",
			Short: "Make every node, and each client with an updated endpoints file, refuse a certificate",
			Long:  "First stop the node that uses the certificate, or restart it with a reissued one.",
			Args:  requireArgumentCount(1),
		}, revokeCertificate),
	)
	return command
}

func newReissueCommand() *cobra.Command {
	var loadBalancers []string
	command := &cobra.Command{
		Use: "reissue NODE", Short: "Write a new key and certificate for a node, with credentials/ca-key.pem", Args: requireArgumentCount(1),
	}
	registerLoadBalancerFlag(command, &loadBalancers)
	return newLocalCertificateCommand(command, func(_ *cobra.Command, cluster *config.Cluster, directory string, arguments []string) error {
		return reissueCertificate(command.OutOrStdout(), cluster, directory, arguments[0], loadBalancers)
	})
}

// newLocalCertificateCommand completes a command that works on the files that init wrote.
func newLocalCertificateCommand(command *cobra.Command,
	run func(command *cobra.Command, cluster *config.Cluster, directory string, arguments []string) error,
) *cobra.Command {
	configPath := command.Flags().String("config", "", "the `cluster.json` that init wrote, beside credentials/")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		cluster, err := config.Load(*configPath)
		if err != nil {
			return err
		}
		return run(command, cluster, credentials.GetDirectory(*configPath), arguments)
	}
	return command
}

func listCertificates(command *cobra.Command, cluster *config.Cluster, directory string, _ []string) error {
	table := outputTable{{"NODE", "SERIAL NUMBER", "EXPIRES"}}
	for _, node := range cluster.IterateNodes() {
		if certificate, err := credentials.ReadCertificate(directory, node.Name); err != nil {
			table.addRow(node.Name, "", err)
		} else {
			table.addRow(node.Name, credentials.FormatSerialNumber(certificate), certificate.NotAfter.Format(time.DateOnly))
		}
	}
	return new(apiFlags).printOutput(command.OutOrStdout(), nil, table)
}

func reissueCertificate(output io.Writer, cluster *config.Cluster, directory, name string, loadBalancers []string) error {
	id, found := cluster.FindNode(name)
	if !found {
		return fmt.Errorf("NODE is %q, expected a node of the configuration, such as %q", name, cluster.GetNode(0).Name)
	}
	if err := credentials.AddLoadBalancers(directory, loadBalancers); err != nil {
		return err
	}
	previous, previousErr := credentials.ReadCertificate(directory, name)
	path, err := credentials.Issue(directory, cluster.GetNode(id))
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Wrote %s. Copy it to the host of %s, and restart that node.\n", path, name)
	if previousErr == nil {
		fmt.Fprintf(output, "Then revoke the old certificate:\n  escrowdb certificate revoke %s\n", credentials.FormatSerialNumber(previous))
	}
	return nil
}

func revokeCertificate(ctx context.Context, s *adminSession, arguments []string) error {
	serialNumber, next := strings.ToLower(arguments[0]), s.Cluster.NewSuccessor()
	if !slices.Contains(next.RevokedCertificates, serialNumber) {
		next.RevokedCertificates = append(next.RevokedCertificates, serialNumber)
	}
	if err := s.ApplyDurably(ctx, next); err != nil {
		return err
	}
	s.editEndpointsFiles("revoked certificates", func(endpoints *client.Endpoints) bool {
		previous := endpoints.RevokedCertificates
		endpoints.RevokedCertificates = slices.Compact(slices.Sorted(slices.Values(slices.Concat(previous, s.Cluster.RevokedCertificates))))
		return !slices.Equal(previous, endpoints.RevokedCertificates)
	})
	s.logger.Printf("Add it to revoked_certificates in every other endpoints file, so that a client refuses it from its first connection.")
	return s.reportRevocation(next, "certificate "+serialNumber)
}
