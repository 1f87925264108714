package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/operator/backup"
)

func newBackupCommand() *cobra.Command {
	var keys keyFlags
	var verifiesAll bool
	command := newAdminCommand(&cobra.Command{
		Use:   "backup --region REGION BACKUP",
		Short: "Copy a running region into the directory BACKUP, or bring that up to date",
		Long: "Copies everything that a region has, including the other regions' postings, encrypts it with credentials/archive.key,\n" +
			"and verifies what it has added. The token needs the admin scope.",
		Args: requireArgumentCount(1),
	}, func(ctx context.Context, s *adminSession, arguments []string) error {
		region, err := s.FindRegion(s.region)
		if err != nil {
			return err
		}
		archive, err := backup.Open(arguments[0], s.Cluster, true)
		if err != nil {
			return err
		}
		defer archive.Close()
		keys.setDefaultDirectory(s.getClusterFilePath())
		if err := keys.encryptArchive(archive, s.Cluster, true, s.logger); err != nil {
			return err
		}
		if err := copyLoadBalancers(keys.credentialsDirectory, archive.Directory); err != nil {
			return err
		}
		verified := archive.CopySummaries()
		if verifiesAll {
			verified = nil
		}
		if err := s.Backup(ctx, archive, region, func() error { return storeArchiveConfiguration(archive, s.Cluster) }); err != nil {
			return err
		}
		if err := archive.VerifyAfter(verified); err != nil {
			return err
		}
		s.logger.Printf("%s has %d bytes, and every write of %s until %s.", arguments[0], archive.GetSize(), s.region,
			time.Unix(0, int64(archive.Cut.Vector[region])).UTC().Format(time.RFC3339Nano))
		return nil
	})
	keys.registerEncryptionFlags(command)
	command.Flags().BoolVar(&verifiesAll, "verify", false, "also read and verify what earlier runs have copied")
	return command
}
