package node

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/rawio"
)

// ConfigCopy is the configuration file, in its data directory, of a node that may not write the installed one. A change of the installed file
// replaces the copy, and then counts as an edit that was made while the node ran. So neither a restart nor an outdated file undoes a revocation.
type ConfigCopy struct {
	InstalledPath, Path string
	// importedContent is that of the installed file when it last replaced the copy.
	importedContent []byte
}

func newConfigCopy(installedPath, dataDirectory string) *ConfigCopy {
	return &ConfigCopy{InstalledPath: installedPath, Path: filepath.Join(dataDirectory, "config-copy", "cluster.json")}
}

func (c *ConfigCopy) getImportedPath() string { return c.Path + ".imported" }

// getPreviousPath returns the file with the last copy of a cluster that an installed file has replaced. It outlasts the installation and the
// rollback of a file that the node cannot reject, such as one of another cluster or a later release.
func (c *ConfigCopy) getPreviousPath(clusterID string) string {
	return fmt.Sprintf("%s.previous-%x", c.Path, clusterID)
}

// OpenConfigCopy returns nil if the node keeps its configuration in installedPath. Once it has a copy, it always uses that, which may be newer.
func OpenConfigCopy(installedPath, dataDirectory string) (*ConfigCopy, error) {
	c := newConfigCopy(installedPath, dataDirectory)
	if _, err := os.Stat(c.Path); err == nil {
		c.importedContent, _ = os.ReadFile(c.getImportedPath()) // Without it, the installed file counts as changed.
	} else if isReplaceable(installedPath) {
		return nil, nil
	}
	if err := c.importInstalledFile(); err != nil {
		return nil, fmt.Errorf("copy the configuration to %s: %w", c.Path, err)
	}
	return c, nil
}

// isReplaceable is false in a read-only directory, and for a read-only mount of the file itself.
func isReplaceable(path string) bool {
	err := unix.Access(filepath.Dir(path), unix.W_OK)
	return !errors.Is(err, fs.ErrPermission) && !errors.Is(err, unix.EROFS) && !errors.Is(unix.Access(path, unix.W_OK), unix.EROFS)
}

// importInstalledFile does nothing unless that file has changed.
func (c *ConfigCopy) importInstalledFile() error {
	content, err := rawio.ReadFile(c.InstalledPath)
	if err != nil || c.importedContent != nil && bytes.Equal(content, c.importedContent) {
		return err
	}
	// The node continues from previous until it has accepted the edit.
	previous, loadErr := config.LoadAccepted(c.Path, time.Now())
	if loadErr == nil {
		if err := previous.Save(c.getPreviousPath(previous.ID)); err != nil {
			return err
		}
	}
	if installed, err := config.Parse(content); err == nil {
		previous, loadErr = config.Load(c.getPreviousPath(installed.ID))
	}
	if loadErr == nil {
		if err := previous.RecordRejection(c.Path, content); err != nil {
			return err
		}
	}
	return c.writeFiles(content, content)
}

func (c *ConfigCopy) writeFiles(content, importedContent []byte) error {
	directory := filepath.Dir(c.Path)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := errors.Join(config.WriteFile(c.Path, content), config.SyncDirectory(filepath.Dir(directory))); err != nil {
		return err
	}
	if err := config.WriteFile(c.getImportedPath(), importedContent); err != nil {
		return err
	}
	c.importedContent = importedContent
	return nil
}

// refreshFiles also writes running again if the data directory has been emptied.
func (c *ConfigCopy) refreshFiles(running *config.Cluster) error {
	if _, err := rawio.GetInfo(c.Path); errors.Is(err, fs.ErrNotExist) {
		return c.writeFiles(running.Encode(), c.importedContent)
	}
	return c.importInstalledFile()
}

// SaveTo makes cluster the copy in another data directory, which is to replace this one.
func (c *ConfigCopy) SaveTo(dataDirectory string, cluster *config.Cluster) error {
	return newConfigCopy(c.InstalledPath, dataDirectory).writeFiles(cluster.Encode(), c.importedContent)
}
