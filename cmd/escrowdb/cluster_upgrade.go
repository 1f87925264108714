package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/operator/admin"
)

func newUpgradeCommand() *cobra.Command {
	var acceptUnreplayed bool
	command := newAdminCommand(&cobra.Command{
		Use:   "upgrade",
		Short: "Enable this release's commands and formats, once every node runs it",
		Long: "Raises the cluster version to that of this binary. Every node must be running and support it.\n" +
			"Afterwards no node can return to a release that lacks that version.",
		Args: cobra.NoArgs,
	}, func(ctx context.Context, s *adminSession, _ []string) error {
		if err := s.RaiseClusterVersion(ctx, version.Latest, acceptUnreplayed); errors.Is(err, admin.ErrUnreplayed) {
			return fmt.Errorf("%w, where a retry of one can pay twice. After the upgrade, those shards reject every new ID without the suffix that their "+
				"error names, until all are replayed. First run the previous release's `escrowdb replay` with the records of all clients, or pass "+
				"--accept-unreplayed; see \"Summarized periods\" in docs/backup.md", err)
		} else if err != nil {
			return err
		}
		s.logger.Printf("The cluster version is %d.", s.Cluster.GetClusterVersion())
		return nil
	})
	command.Flags().BoolVar(&acceptUnreplayed, "accept-unreplayed", false,
		"upgrade although an open region has unreplayed payments: their shards then accept only payments whose IDs are provably new")
	return command
}
