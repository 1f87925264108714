package devcluster

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"woodhaven.example/escrowdb/internal/base/config"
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

func (c *Cluster) getArchiveURL() string {
	return (&url.URL{Scheme: "file", Path: GetArchiveDirectory(c.directory)}).String()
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
	for _, region := range c.configuration.Regions {
		if stored := archive.URLs[region.Name]; stored == "" || strings.HasPrefix(stored, "file:") && filepath.Base(stored) == archiveDirectoryName {
			archive.URLs[region.Name] = c.getArchiveURL()
		}
	}
	if isFormatted && archive.KeySHA256 == "" {
		key, err := credentials.EnsureArchiveKey(credentials.GetDirectory(provision.GetConfigPath(c.directory)))
		if err != nil {
			return err
		}
		archive.KeySHA256 = key.ComputeSHA256()
	}
	return os.MkdirAll(GetArchiveDirectory(c.directory), 0o700)
}

// createArchivePrefixes creates each region's directory and markers in the default archive. A restore needs those, and the nodes create them only
// some time after their start.
func createArchivePrefixes(directory string, configuration *config.Cluster) error {
	if configuration.Archive == nil {
		return nil
	}
	for _, region := range configuration.Regions {
		for _, node := range region.Nodes {
			path := filepath.Join(GetArchiveDirectory(directory), configuration.ID, region.Name, objectstore.NodeMarkerPrefix+node.Name)
			if err := os.MkdirAll(path, 0o700); err != nil {
				return err
			}
		}
	}
	return nil
}
