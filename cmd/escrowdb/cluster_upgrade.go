package main

import (
	"context"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/version"
)

func newUpgradeCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:   "upgrade",
		Short: "Enable this release's commands and formats, once every node runs it",
		Long: "Raises the cluster version to that of this binary. Every node must be running and support it.\n" +
			"Afterwards no node can return to a release that lacks that version.",
		Args: cobra.NoArgs,
	}, func(ctx context.Context, s *adminSession, _ []string) error {
		if err := s.RaiseClusterVersion(ctx, version.Latest); err != nil {
			return err
		}
		s.logger.Printf("The cluster version is %d.", s.Cluster.GetClusterVersion())
		return nil
	})
}
