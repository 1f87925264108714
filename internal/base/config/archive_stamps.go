package config

import (
	"maps"
)

// The keys of Cluster.ArchiveStamps. That of a URL is urlStampPrefix and the region's name.
const localHistoryStampKey, keyStampKey, urlStampPrefix = "local_history", "key_sha256", "urls."

// settingVersionOffset makes a setting that has been changed later than any ArchiveStamp from a file of version.V4.
// That stamp advanced for all settings, also the unchanged ones.
const settingVersionOffset = 1_000_000_000

// recordArchiveEdits stamps the archive. Each of its settings has a stamp, which starts as old as ArchiveStamp, and
// ArchiveStamp has the highest of their versions.
func (c *Cluster) recordArchiveEdits() {
	if c.Archive == nil {
		return
	}
	c.ArchiveStamp.recordValue(hashValues(c.Archive), c.Version)
	values := map[string]any{localHistoryStampKey: c.Archive.LocalHistory, keyStampKey: c.Archive.KeySHA256}
	for region, location := range c.Archive.URLs {
		values[urlStampPrefix+region] = location
	}
	stamps, highestVersion := map[string]Stamp{}, uint64(0)
	for key, value := range values {
		stamp, found := c.ArchiveStamps[key]
		if !found {
			stamp = Stamp{c.ArchiveStamp.Version, hashValues(value)}
		}
		stamp.recordValue(hashValues(value), settingVersionOffset+c.Version)
		stamps[key], highestVersion = stamp, max(highestVersion, stamp.Version)
	}
	c.ArchiveStamps, c.ArchiveStamp.Version = stamps, highestVersion
}

// mergeArchive gives c the later of each archive setting. Both must be clones.
func (c *Cluster) mergeArchive(other *Cluster) {
	if c.Archive == nil || other.Archive == nil {
		if other.ArchiveStamp.isAfter(c.ArchiveStamp) {
			c.Archive, c.ArchiveStamp, c.ArchiveStamps = other.Archive, other.ArchiveStamp, other.ArchiveStamps
		}
		return
	}
	stamps, archive := maps.Clone(c.ArchiveStamps), c.EditArchive()
	adoptStamp := func(key string) bool {
		isLater := other.ArchiveStamps[key].isAfter(stamps[key])
		if isLater {
			stamps[key] = other.ArchiveStamps[key]
		}
		return isLater
	}
	if adoptStamp(localHistoryStampKey) {
		archive.LocalHistory = other.Archive.LocalHistory
	}
	if adoptStamp(keyStampKey) {
		archive.KeySHA256 = other.Archive.KeySHA256
	}
	for region, location := range other.Archive.URLs {
		if adoptStamp(urlStampPrefix + region) {
			archive.URLs[region] = location
		}
	}
	c.ArchiveStamps = stamps
}
