package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"woodhaven.example/escrowdb/internal/base/version"
)

// Below version.V4, earlier releases must read the file, so it lacks the digest that exposes an edit of IssuedTokens. A hidden file beside it
// then has the configuration that the node stored last. An earlier release leaves that outdated, which can only hide an edit.

func getStoredCopyPath(path string) string {
	return filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".stored")
}

// SaveStoredCopy records that the file at path holds c, for the checks of LoadAccepted.
func (c *Cluster) SaveStoredCopy(path string) error {
	if c.GetClusterVersion() < version.V4 {
		return c.Save(getStoredCopyPath(path))
	}
	if _, err := os.Lstat(getStoredCopyPath(path)); err != nil {
		return nil
	}
	return os.RemoveAll(getStoredCopyPath(path))
}

// checkStoppedEdit compares the unstamped configuration in the file at path with the one that the node stored last. It accepts an
// older one, and one of another cluster or restore.
func checkStoppedEdit(path string, edited *Cluster) error {
	copyPath := getStoredCopyPath(path)
	stored, err := Load(copyPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w; delete that file, unless %s was edited", err, path)
	}
	if stored.ID != edited.ID || edited.Version < stored.Version || !slices.EqualFunc(stored.Regions, edited.Regions, hasSameRestoreID) {
		return nil
	}
	if err := stored.checkDeletedTokens(edited); err != nil {
		return fmt.Errorf("%s: %w; undo that edit, or delete %s if the file is an unedited export", path, err, copyPath)
	}
	return nil
}

// checkDeletedTokens does the work of clusterFile.IssuedTokensDigest below version.V4. A file of format 1 revokes a token by omitting it.
func (c *Cluster) checkDeletedTokens(edited *Cluster) error {
	for _, token := range c.Tokens {
		if edited.GetClusterVersion() < version.V4 && edited.indexToken(token.SHA256) < 0 && !edited.hasRevoked(token, c) {
			return fmt.Errorf("token %q would stay valid, since issued_tokens lacks it too; to revoke it, delete only its entry in tokens", token.Name)
		}
	}
	return nil
}
