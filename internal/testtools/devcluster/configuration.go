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

// LoadConfiguration returns the merge of the cluster.json in directory and those of its nodes.
func LoadConfiguration(directory string) (*config.Cluster, error) {
	merged, err := config.Load(provision.GetConfigPath(directory))
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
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
		merged = merged.Merge(stored)
	}
	return merged, nil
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
