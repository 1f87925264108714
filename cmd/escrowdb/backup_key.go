package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/operator/provision"
)

// keyFlags selects the key of backups, salvaged archives and the object store.
type keyFlags struct {
	credentialsDirectory string
	isUnencrypted        bool
}

func (f *keyFlags) registerDirectoryFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.credentialsDirectory, "credentials", "",
		"the `directory` with archive.key (default: credentials/ beside the configuration or endpoints file)")
}

func (f *keyFlags) registerEncryptionFlags(command *cobra.Command) {
	f.registerDirectoryFlag(command)
	command.Flags().BoolVar(&f.isUnencrypted, "unencrypted", false, "do not encrypt BACKUP")
}

// setDefaultDirectory selects, unless the flag is set, the first credentials/ that exists beside one of paths, or else the last.
func (f *keyFlags) setDefaultDirectory(paths ...string) {
	if f.credentialsDirectory != "" {
		return
	}
	for _, path := range paths {
		if path != "" {
			f.credentialsDirectory = credentials.GetDirectory(path)
			if _, err := os.Stat(f.credentialsDirectory); err == nil {
				return
			}
		}
	}
}

// getClusterFilePath returns a file beside the credentials/ of the selected cluster, or "".
func (f *apiFlags) getClusterFilePath() string {
	if f.dataDirectory != "" {
		return provision.GetConfigPath(f.dataDirectory)
	}
	return f.getEndpointsPath()
}

// readKey returns the key, which must be that of the cluster's object store if it has one.
func (f *keyFlags) readKey(cluster *config.Cluster) (credentials.ArchiveKey, error) {
	var expectedSHA256 string
	if cluster.Archive != nil {
		expectedSHA256 = cluster.Archive.KeySHA256
	}
	key, err := credentials.ReadArchiveKey(f.credentialsDirectory, expectedSHA256)
	if err != nil {
		return nil, fmt.Errorf("%w; pass the directory with the cluster's archive.key as --credentials", err)
	}
	return key, nil
}

// openSources opens archives for reading.
func (f *keyFlags) openSources(cluster *config.Cluster, paths []string) (sources []*backup.Archive, _ error) {
	for _, path := range paths {
		archive, err := backup.Open(path, cluster, false)
		if err != nil {
			return nil, err
		}
		if archive.KeySHA256 != "" {
			key, err := f.readKey(cluster)
			if err == nil {
				err = archive.SetKey(key)
			}
			if err != nil {
				return nil, fmt.Errorf("--from %s: %w", path, err)
			}
		}
		sources = append(sources, archive)
	}
	return sources, nil
}

// encryptArchive prepares archive for writing. With mayCreateKey, it generates the first key of a cluster from an earlier release.
func (f *keyFlags) encryptArchive(archive *backup.Archive, cluster *config.Cluster, mayCreateKey bool, logger *log.Logger) error {
	isEncrypted := archive.KeySHA256 != ""
	switch {
	case isEncrypted && f.isUnencrypted:
		return fmt.Errorf("%s is encrypted; omit --unencrypted, or use a new directory", archive.Directory)
	case f.isUnencrypted:
		return nil
	}
	key, err := f.readKey(cluster)
	if errors.Is(err, fs.ErrNotExist) && !isEncrypted {
		if _, directoryErr := os.Stat(f.credentialsDirectory); directoryErr != nil || !mayCreateKey || cluster.Archive != nil {
			return errors.New(err.Error() + ", or pass --unencrypted")
		}
		if key, err = credentials.EnsureArchiveKey(f.credentialsDirectory); err == nil {
			logger.Printf("Created the key %s. Keep a copy elsewhere: no backup can be restored without it.",
				credentials.GetArchiveKeyPath(f.credentialsDirectory))
		}
	}
	if err != nil {
		return err
	}
	return archive.Encrypt(key)
}
