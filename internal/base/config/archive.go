package config

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
)

const (
	// DefaultLocalHistory is the default of Archive.LocalHistory.
	DefaultLocalHistory = 1 << 30
	minLocalHistory     = 16 << 10
)

// Archive says where nodes move old history. Copies of a Cluster share it, so a change must replace it.
type Archive struct {
	// URLs has the object store of every region, by name.
	URLs map[string]string `json:"urls"`
	// LocalHistory is the size of the history logs that each node keeps, in bytes.
	LocalHistory uint64 `json:"local_history"`
	// KeySHA256 identifies the encryption key, so that no node uploads objects that the others cannot read.
	KeySHA256 string `json:"key_sha256"`
}

// GetLocalHistory returns Archive.LocalHistory, or 0 if there is no archive.
func (c *Cluster) GetLocalHistory() uint64 {
	if c.Archive == nil {
		return 0
	}
	return c.Archive.LocalHistory
}

// EditArchive replaces c.Archive with a copy, or with the defaults if it is nil, and returns that for modification.
func (c *Cluster) EditArchive() *Archive {
	edited := &Archive{URLs: map[string]string{}, LocalHistory: DefaultLocalHistory}
	if c.Archive != nil {
		maps.Copy(edited.URLs, c.Archive.URLs)
		edited.LocalHistory, edited.KeySHA256 = c.Archive.LocalHistory, c.Archive.KeySHA256
	}
	c.Archive = edited
	return edited
}

func (c *Cluster) validateArchive() error {
	switch {
	case c.Archive == nil && c.ArchiveStamp == Stamp{}:
		return nil
	case c.Archive == nil:
		return errArchiveRemoved
	case c.Archive.LocalHistory < minLocalHistory:
		return fmt.Errorf("archive.local_history is %d bytes, expected at least %d", c.Archive.LocalHistory, minLocalHistory)
	case !sha256Pattern.MatchString(c.Archive.KeySHA256):
		return errors.New("archive.key_sha256 must be 64 lower-case hexadecimal digits; `escrowdb cluster archive` sets it")
	}
	for _, name := range slices.Sorted(maps.Keys(c.Archive.URLs)) {
		if _, found := c.FindRegion(name); !found {
			return fmt.Errorf("archive.urls names the unknown region %q", name)
		}
	}
	for _, region := range c.Regions {
		// A region may have been added while the archive was enabled elsewhere.
		if location, found := c.Archive.URLs[region.Name]; !isArchiveURL(location) && (found || region.Lifecycle.State.IsCommitted()) {
			return newArchiveURLError(region.Name)
		}
	}
	return nil
}

// newArchiveURLError omits the value, because it may contain a password.
func newArchiveURLError(regionName string) error {
	return fmt.Errorf("the archive URL of region %s is missing or invalid, expected s3://BUCKET[?OPTIONS] without "+
		"a path or credentials, or file:///DIRECTORY", regionName)
}

func isArchiveURL(text string) bool {
	location, err := url.Parse(text)
	if err != nil || location.User != nil || location.Fragment != "" {
		return false
	}
	if location.Scheme == "s3" {
		return location.Host != "" && len(location.Path) <= 1
	}
	return location.Scheme == "file" && location.Host == "" && location.Path != "" && location.RawQuery == ""
}

var errArchiveRemoved = errors.New("archive cannot be removed, since it may hold the only copy of old history")

// checkArchiveEdit accepts a new URL, since the objects may have been moved.
func (c *Cluster) checkArchiveEdit(next *Cluster) error {
	switch {
	case c.Archive == nil:
	case next.Archive == nil:
		return errArchiveRemoved
	case next.Archive.KeySHA256 != c.Archive.KeySHA256:
		return errors.New("archive.key_sha256 cannot change, since that key encrypts the archived history")
	}
	return nil
}
