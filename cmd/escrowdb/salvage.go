package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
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
		Use:     "salvage --config FILE DATA_DIRECTORY BACKUP",
		Short:   "Copy the history on a stopped node's disk into the directory BACKUP, for restore",
		Example: "  escrowdb salvage --config /etc/escrowdb/cluster.json /var/lib/escrowdb/us-3 salvaged-us-3",
		Args:    requireArgumentCount(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := config.LoadAccepted(configPath, time.Now())
			if err != nil {
				return err
			}
			s.keys.setDefaultDirectory(configPath)
			s.logger = log.New(command.OutOrStdout(), "", 0)
			// The salvage reports a directory that cannot be read.
			quarantineNames, _ := node.ListQuarantinedDisks(arguments[0])
			for _, name := range quarantineNames {
				s.logger.Printf("Salvage %s too: it may have the only copy of confirmed writes.", filepath.Join(arguments[0], name))
			}
			size, err := s.salvageDisk(command.Context(), cluster, nodeName, arguments[0], arguments[1])
			switch {
			case errors.Is(err, replica.ErrNodeUnknown):
				return fmt.Errorf("%w; pass --name", err)
			case isAvoidableLoss(err):
				return fmt.Errorf("%w\nnothing is copied: fix that cause, and repeat the salvage", err)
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
	command.Flags().StringVar(&configPath, "config", "", "the node's own cluster.json `file`, whose revocations BACKUP keeps")
	command.Flags().StringVar(&nodeName, "name", "", "the node's name; needed only if the disk has lost its write-ahead log")
	command.Flags().BoolVar(&s.copiesAll, "full-history", false, "also copy the history that a restore point in the object store has")
	s.keys.registerEncryptionFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

// salvageInPlace is salvageDisk for archives that stay beside the disk of the named node, and so are not encrypted. Each quarantined disk in
// dataDirectory gets its own. It returns those that are not empty. warnings say what is lost.
func (s *salvageCommand) salvageInPlace(ctx context.Context, cluster *config.Cluster, name, dataDirectory, archiveDirectory string,
) (archives []*backup.Archive, warnings []string, _ error) {
	quarantineNames, err := node.ListQuarantinedDisks(dataDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, []string{fmt.Sprintf("%s has no disk at %s", name, dataDirectory)}, nil
	} else if err != nil {
		return nil, nil, fmt.Errorf("%w; to restore without that disk, pass another --data-dir", err)
	}
	s.keys.isUnencrypted = true
	var archivePaths []string
	for _, subdirectory := range append([]string{""}, quarantineNames...) {
		diskPath, archivePath := filepath.Join(dataDirectory, subdirectory), archiveDirectory+subdirectory
		size, err := s.salvageDisk(ctx, cluster, name, diskPath, archivePath)
		if isAvoidableLoss(err) {
			return nil, nil, fmt.Errorf("salvage the disk of %s: %w; fix that, or rename the directory to restore without it", name, err)
		} else if err != nil {
			warnings = append(warnings, fmt.Sprintf("Salvaged %d bytes from the disk of %s, but not the rest: %v", size, name, err))
		}
		if size > 0 {
			archivePaths = append(archivePaths, archivePath)
		}
	}
	archives, err = s.keys.openSources(cluster, archivePaths)
	return archives, warnings, err
}

// isAvoidableLoss reports whether a salvage has failed for a cause that an operator can fix, and that must not cost the disk's writes.
func isAvoidableLoss(err error) bool {
	causes := []error{
		syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, fs.ErrPermission, version.ErrUnsupported,
		backup.ErrOutputFailed, node.ErrCopyFailed,
	}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) }) ||
		errors.Is(err, replica.ErrWrongDisk) && !errors.Is(err, replica.ErrFencedDisk)
}

// salvageDisk returns the number of bytes that it copied, also after an error. It deletes them if isAvoidableLoss accepts that.
func (s *salvageCommand) salvageDisk(ctx context.Context, cluster *config.Cluster, name, dataDirectory, archiveDirectory string,
) (size uint64, err error) {
	err = node.UseStoppedDisk(dataDirectory, filepath.Dir(filepath.Clean(archiveDirectory)), func(disk storage.FS) error {
		archive, err := backup.Open(archiveDirectory, cluster, true)
		if err != nil {
			return backup.NewOutputError(err)
		}
		defer archive.Close()
		if err := s.keys.encryptArchive(archive, cluster, false, s.logger); err != nil {
			return backup.NewOutputError(err)
		}
		initialSize := archive.GetSize()
		err = errors.Join(backup.NewOutputError(storeArchiveConfiguration(archive, cluster)),
			archive.Salvage(disk, cluster, name, s.keys.newObjectReader(ctx, cluster), s.copiesAll))
		if isAvoidableLoss(err) && initialSize == 0 {
			return errors.Join(err, archive.DeleteFiles())
		}
		size = archive.GetSize() - initialSize
		return err
	})
	return size, err
}
