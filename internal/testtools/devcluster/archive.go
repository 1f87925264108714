package devcluster

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/operator/provision"
	"woodhaven.example/escrowdb/internal/storage/objectstore"
)

// archiveDirectoryName has a dot, unlike any node's name.
const archiveDirectoryName = "archive.store"

// GetArchiveDirectory returns the default archive of the cluster in directory.
func GetArchiveDirectory(directory string) string {
	return filepath.Join(directory, archiveDirectoryName)
}

// configureArchive gives every region the default archive, unless it has another. The data directory may have moved since the
// last start. localHistory is 0 to keep the stored value.
func (c *Cluster) configureArchive(isFormatted bool, localHistory uint64) error {
	if !isFormatted {
		c.configuration.ClusterVersion = version.Latest
	}
	archive := c.configuration.EditArchive()
	if localHistory != 0 {
		archive.LocalHistory = localHistory
	}
	location := url.URL{Scheme: "file", Path: GetArchiveDirectory(c.directory)}
	for _, region := range c.configuration.Regions {
		if stored := archive.URLs[region.Name]; stored == "" || strings.HasPrefix(stored, "file:") && filepath.Base(stored) == archiveDirectoryName {
			archive.URLs[region.Name] = location.String()
		}
	}
	if isFormatted && archive.KeySHA256 == "" {
		key, err := credentials.EnsureArchiveKey(credentials.GetDirectory(provision.GetConfigPath(c.directory)))
		if err != nil {
			return err
		}
		archive.KeySHA256 = key.ComputeSHA256()
	}
	return os.MkdirAll(location.Path, 0o700)
}

// createArchivePrefixes creates each region's directory and markers in the default archive. A restore needs those, and the nodes create them only
// some time after their start.
func (c *Cluster) createArchivePrefixes() error {
	if c.configuration.Archive == nil {
		return nil
	}
	for _, region := range c.configuration.Regions {
		for _, node := range region.Nodes {
			path := filepath.Join(GetArchiveDirectory(c.directory), c.configuration.ID, region.Name, objectstore.NodeMarkerPrefix+node.Name)
			if err := os.MkdirAll(path, 0o700); err != nil {
				return err
			}
		}
	}
	return nil
}
