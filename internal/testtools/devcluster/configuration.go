package devcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/operator/provision"
)

// configDirectorySuffix follows a node's name in that of its configuration directory. No node's name has a dot.
const configDirectorySuffix = ".config"

// GetNodeConfigPath returns the path of a node's own configuration file.
func GetNodeConfigPath(directory, name string) string {
	return provision.GetConfigPath(filepath.Join(directory, name+configDirectorySuffix))
}

// LoadConfiguration returns the merge of the cluster.json in directory and those of its nodes. It omits an addition that only the files of
// the added region have, since its command has not applied it, and may have lost its decision.
func LoadConfiguration(directory string) (*config.Cluster, error) {
	merged, err := config.Load(provision.GetConfigPath(directory))
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var additions []*config.Cluster
	for _, entry := range entries {
		name, isConfigDirectory := strings.CutSuffix(entry.Name(), configDirectorySuffix)
		if !isConfigDirectory || !entry.IsDir() {
			continue
		}
		stored, err := config.LoadAccepted(GetNodeConfigPath(directory, name), time.Now())
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		if err := merged.CheckSameCluster(stored); err != nil {
			return nil, fmt.Errorf("%s: %w", GetNodeConfigPath(directory, name), err)
		}
		if id, found := stored.FindNode(name); found && stored.Regions[id.Region()].Lifecycle.State == config.RegionPreparing {
			additions = append(additions, stored)
		} else {
			merged = merged.Merge(stored)
		}
	}
	for _, stored := range additions {
		if hasAddition(merged, stored) {
			merged = merged.Merge(stored)
		}
	}
	return merged, nil
}

// hasAddition reports whether cluster has the addition of the last region of prepared, in any state.
func hasAddition(cluster, prepared *config.Cluster) bool {
	added := &prepared.Regions[len(prepared.Regions)-1]
	index, found := cluster.FindRegion(added.Name)
	return found && cluster.Regions[index].Restore.Version == added.Restore.Version
}

// SaveNodeConfiguration writes the configuration file of a node that is not running, and links the credentials beside it.
func SaveNodeConfiguration(directory, name string, cluster *config.Cluster) error {
	path := GetNodeConfigPath(directory, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	link := credentials.GetDirectory(path)
	if err := os.Symlink(filepath.Join("..", filepath.Base(link)), link); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return cluster.Save(path)
}

func (c *Cluster) saveConfigurations() error {
	for _, node := range c.configuration.IterateNodes() {
		if err := SaveNodeConfiguration(c.directory, node.Name, c.configuration); err != nil {
			return err
		}
	}
	return c.configuration.Save(provision.GetConfigPath(c.directory))
}
