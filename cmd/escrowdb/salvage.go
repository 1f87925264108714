package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/node"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/storage"
)

type salvageCommand struct {
	keys      keyFlags
	copiesAll bool
	logger    *log.Logger
}

func newSalvageCommand() *cobra.Command {
	var configPath, nodeName string
	var s salvageCommand
	command := &cobra.Command{
		Use:     "salvage --config FILE DATA_DIRECTORY ARCHIVE",
		Short:   "Copy the history on a stopped node's disk into the directory ARCHIVE, for restore",
		Example: "  escrowdb salvage --config /etc/escrowdb/cluster.json /var/lib/escrowdb/us-3 salvaged-us-3",
		Args:    requireArgumentCount(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := config.Load(configPath)
			if err != nil {
				return err
			}
			s.keys.setDefaultDirectory(configPath)
			s.logger = log.New(command.OutOrStdout(), "", 0)
			size, err := s.salvageDisk(command.Context(), cluster, nodeName, arguments[0], arguments[1])
			switch {
			case errors.Is(err, replica.ErrNodeUnknown):
				return fmt.Errorf("%w; pass --name", err)
			case err != nil && size > 0:
				return fmt.Errorf("%w\nthe %d intact bytes are copied: pass --from %s to escrowdb restore", err, size, arguments[1])
			case errors.Is(err, fs.ErrNotExist):
				return fmt.Errorf("%w; expected the node's --data-dir as DATA_DIRECTORY", err)
			case err != nil:
				return err
			case size == 0:
				return fmt.Errorf("%s has no history, expected the disk of a node with shard replicas", arguments[0])
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Copied %d bytes of history. Pass --from %s to escrowdb restore.\n", size, arguments[1])
			return err
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the node's own cluster.json `file`, whose revocations the archive keeps")
	command.Flags().StringVar(&nodeName, "name", "", "the node's name; needed only if the disk has lost its write-ahead log")
	command.Flags().BoolVar(&s.copiesAll, "full-history", false, "also copy the history that a restore point in the object store has")
	s.keys.registerEncryptionFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

// salvageInPlace is salvageDisk for an archive that stays beside the disk of the named node, and so is not encrypted. It returns the archive
// unless that is empty. warning says what is lost.
func (s *salvageCommand) salvageInPlace(ctx context.Context, cluster *config.Cluster, name, dataDirectory, archiveDirectory string,
) (archives []*backup.Archive, warning string, _ error) {
	if _, err := os.Stat(dataDirectory); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Sprintf("%s has no disk at %s", name, dataDirectory), nil
	}
	s.keys.isUnencrypted = true
	size, err := s.salvageDisk(ctx, cluster, name, dataDirectory, archiveDirectory)
	if err != nil {
		warning = fmt.Sprintf("Salvaged %d bytes from the disk of %s, but not the rest: %v", size, name, err)
	}
	// These causes can be fixed, and must not cost the disk's writes.
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, fs.ErrPermission) {
		return nil, "", err
	} else if size == 0 {
		return nil, warning, nil
	}
	archives, err = s.keys.openSources(cluster, []string{archiveDirectory})
	return archives, warning, err
}

// salvageDisk returns the number of bytes that it copied, also after an error.
func (s *salvageCommand) salvageDisk(ctx context.Context, cluster *config.Cluster, name, dataDirectory, archiveDirectory string,
) (size uint64, err error) {
	err = node.UseStoppedDisk(dataDirectory, func(disk storage.FS) error {
		archive, err := backup.Open(archiveDirectory, cluster, true)
		if err != nil {
			return err
		}
		defer archive.Close()
		if err := s.keys.encryptArchive(archive, cluster, false, s.logger); err != nil {
			return err
		}
		initialSize := archive.GetSize()
		err = errors.Join(storeArchiveConfiguration(archive, cluster), archive.Salvage(disk, cluster, name, s.keys.newObjectReader(ctx, cluster), s.copiesAll))
		size = archive.GetSize() - initialSize
		return err
	})
	return size, err
}
