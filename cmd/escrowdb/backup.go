package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/backup"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/node"
	"woodhaven.example/escrowdb/internal/storage"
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
		if err := errors.Join(archive.Verify(), s.Cluster.Save(archive.GetConfigPath())); err != nil {
			return err
		}
		s.logger.Printf("%s has %d bytes, and every write of %s until %s.", arguments[0], archive.GetSize(), s.region,
			time.Unix(0, int64(archive.Cut.Vector[region])).UTC().Format(time.RFC3339Nano))
		return nil
	})
}

func newSalvageCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "salvage --config FILE DATA_DIRECTORY ARCHIVE",
		Short: "Copy the history on a stopped node's disk into the directory ARCHIVE, for restore",
		Args:  requireArgumentCount(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := config.Load(configPath)
			if err == nil {
				err = salvageDisk(cluster, arguments[0], arguments[1])
			}
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "Pass --from %s to escrowdb restore.\n", arguments[1])
			}
			return err
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the cluster.json `file`")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

func salvageDisk(cluster *config.Cluster, dataDirectory, archiveDirectory string) error {
	return node.UseStoppedDisk(dataDirectory, func(disk storage.FS) error {
		archive, err := backup.Open(archiveDirectory, cluster, true)
		if err != nil {
			return err
		}
		return errors.Join(archive.Salvage(disk, cluster), archive.Close())
	})
}
