package config

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/base/version"
)

// While a node rejects its file, a hidden file beside it holds the running configuration, so that a restart does not adopt the edit.
// Its name has the hash of the rejected content, so it applies to no other file that the operator installs.

func getAcceptedPrefix(path string) string { return "." + filepath.Base(path) + ".accepted-" }

func getAcceptedPath(path string, rejectedContent []byte) string {
	return filepath.Join(filepath.Dir(path), fmt.Sprintf("%s%.8x", getAcceptedPrefix(path), sha256.Sum256(rejectedContent)))
}

func hasSameRestoreID(a, b Region) bool { return a.Restore.GetID() == b.Restore.GetID() }

// RecordRejection makes LoadAccepted return c for as long as path has rejectedContent. It does nothing for a file that needs a restart to
// take effect: one of a restore, another cluster or a later release.
func (c *Cluster) RecordRejection(path string, rejectedContent []byte) error {
	rejected, err := Parse(rejectedContent)
	if errors.Is(err, version.ErrUnsupported) || err == nil && (rejected.ID != c.ID ||
		len(rejected.Regions) == len(c.Regions) && !slices.EqualFunc(rejected.Regions, c.Regions, hasSameRestoreID)) {
		return nil
	}
	return c.Save(getAcceptedPath(path, rejectedContent))
}

// ClearRejections undoes every RecordRejection of path.
func ClearRejections(path string) error {
	entries, err := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), getAcceptedPrefix(path)) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(filepath.Dir(path), entry.Name())))
		}
	}
	return err
}

// LoadAccepted is Load for a node that starts at now. It ignores an edit that the node has rejected, and adds the settings that were
// edited while it was stopped to the history.
func LoadAccepted(path string, now time.Time) (*Cluster, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster configuration: %w", err)
	}
	if accepted, err := Load(getAcceptedPath(path, content)); !errors.Is(err, fs.ErrNotExist) {
		return accepted, err
	}
	unstamped, err := parseStoredFile(path, content)
	if err != nil {
		return nil, err
	}
	stamped := unstamped.Clone()
	return stamped.recordStampedChanges(unstamped, stamped, "", now), nil
}
