package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/backup"
)

func newBackupCommand() *cobra.Command {
	return newAdminCommand(&cobra.Command{
		Use:   "backup --region REGION ARCHIVE",
		Short: "Copy a running region into the directory ARCHIVE, or bring that up to date",
		Long:  "Copies everything that a region has, including the other regions' postings, and verifies the copy.\nThe token needs the admin scope.",
		Args:  requireArgumentCount(1),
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
		if err := s.Backup(ctx, archive, region); err != nil {
			return err
		}
		if err := errors.Join(archive.Verify(), storeArchiveConfiguration(archive, s.Cluster)); err != nil {
			return err
		}
		s.logger.Printf("%s has %d bytes, and every write of %s until %s.", arguments[0], archive.GetSize(), s.region,
			time.Unix(0, int64(archive.Cut.Vector[region])).UTC().Format(time.RFC3339Nano))
		return nil
	})
}
