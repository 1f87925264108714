package backup

import (
	"bytes"
	"fmt"
	"math"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// RestoreIdentity has the fields of a config.Restore that name it. It is zero before a region's first restore.
type RestoreIdentity struct {
	Count   uint64 `json:"count"`
	Version uint64 `json:"version"`
	// IsInferred means that Count is only an upper bound.
	IsInferred bool `json:"is_inferred,omitempty"`
}

// GetRestoreIdentity returns the identity of the last restore of region.
func GetRestoreIdentity(cluster *config.Cluster, region int) RestoreIdentity {
	if cluster.Regions[region].Restore.Count == 0 {
		return RestoreIdentity{} // The version of an addition stands for no restore.
	}
	return RestoreIdentity{Count: cluster.Regions[region].Restore.Count, Version: cluster.Regions[region].Restore.Version}
}

// RecordRestores declares that the streams belong to the history of cluster.
func (m *Manifest) RecordRestores(cluster *config.Cluster) {
	m.Restores = map[int]RestoreIdentity{}
	for region := range cluster.Regions {
		m.Restores[region] = GetRestoreIdentity(cluster, region)
	}
}

// inferRestores completes the manifest from the archive's configuration. That of a salvage may be newer than the disk.
func (a *Archive) inferRestores() {
	stored, err := config.Load(a.GetConfigPath())
	if err != nil {
		return // Earlier releases stored no configuration in a salvaged archive.
	}
	if a.Restores == nil {
		a.Restores = map[int]RestoreIdentity{}
	}
	for region := range stored.Regions {
		if _, isKnown := a.Restores[region]; !isKnown {
			identity := GetRestoreIdentity(stored, region)
			identity.IsInferred = a.Cut == nil
			a.Restores[region] = identity
		}
	}
}

// recordDiskRestores records the history of a disk, which names only the last restore of its own region. If a later one has fenced it, its
// copies of the other streams may also have records that the later restores of their origins have discarded.
func (m *Manifest) recordDiskRestores(cluster *config.Cluster, shard replica.SalvagedShard) {
	if !shard.HasNodeRecord {
		return
	}
	own := GetRestoreIdentity(cluster, shard.Region)
	if shard.RestoreVersion == cluster.Regions[shard.Region].Restore.Version {
		m.Restores = map[int]RestoreIdentity{shard.Region: own}
		return
	}
	stored := RestoreIdentity{Count: max(m.Restores[shard.Region].Count, replica.GetRestoreCount(shard.Term)), Version: shard.RestoreVersion}
	m.Restores = map[int]RestoreIdentity{}
	for region := range cluster.Regions {
		if other := GetRestoreIdentity(cluster, region); other.Version > shard.RestoreVersion {
			m.Restores[region] = RestoreIdentity{Count: other.Count - 1, Version: shard.RestoreVersion, IsInferred: true}
		}
	}
	m.Restores[shard.Region] = stored
}

// lineage relates the sources of a restore to the earlier restores of one origin.
type lineage struct {
	origin  int
	restore config.Restore
	// resumedCount is the Count of the last restore after which the origin is known to have continued its streams. A later one may have
	// been interrupted, and has then discarded nothing.
	resumedCount uint64
}

// newLineage returns an error if a source belongs to a restore that cluster lacks.
func newLineage(cluster *config.Cluster, origin int, sources []*Archive, hasPeers bool) (lineage, error) {
	l := lineage{origin: origin, restore: cluster.Regions[origin].Restore}
	if hasPeers && !cluster.IsClosed(origin) {
		l.resumedCount = l.restore.Count
	}
	for _, source := range sources {
		identity, isKnown := source.Restores[origin]
		if !isKnown || identity.IsInferred {
			continue
		}
		if identity.Version > l.restore.Version {
			return l, fmt.Errorf("archive %s follows the restore of %s at configuration version %d, which the configuration lacks; "+
				"pass the newest cluster.json as --config, or omit the archive", source.Directory, cluster.Regions[origin].Name, identity.Version)
		}
		if source.Cut == nil {
			l.resumedCount = max(l.resumedCount, l.countRestores(source))
			continue
		}
		// A peer has the identity of a restore from its fence on, and so does its backup.
		for _, shard := range source.Shards {
			l.observeTimestamp(shard.Streams[origin].GetLastTimestamp(origin), l.countRestores(source))
		}
	}
	return l, nil
}

// observeTimestamp takes that of a record in a copy that follows at most restoreCount restores. Only a restored region reaches the end of its
// lost period.
func (l *lineage) observeTimestamp(timestamp cut.Timestamp, restoreCount uint64) {
	for index, period := range l.restore.LostPeriods {
		if timestamp >= period.Until {
			l.resumedCount = max(l.resumedCount, min(restoreCount, l.getRestoreCount(index)))
		}
	}
}

// shareResumptions treats a restore as resumed for all its regions once one of them has continued its streams. The discarded records of
// the others may depend on postings that this one has lost.
func shareResumptions(lineages []lineage) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		resumedEnds := map[cut.Timestamp]bool{}
		for _, l := range lineages {
			for index, period := range l.restore.LostPeriods {
				resumedEnds[period.Until] = resumedEnds[period.Until] || l.getRestoreCount(index) <= l.resumedCount
			}
		}
		for origin := range lineages {
			l := &lineages[origin]
			for index, period := range l.restore.LostPeriods {
				if resumedEnds[period.Until] && l.getRestoreCount(index) > l.resumedCount {
					l.resumedCount, hasChanged = l.getRestoreCount(index), true
				}
			}
		}
	}
}

// getRestoreCount returns the Count of the restore that has added an element of LostPeriods.
func (l *lineage) getRestoreCount(periodIndex int) uint64 {
	return l.restore.Count - uint64(len(l.restore.LostPeriods)-1-periodIndex)
}

// countRestores returns the number of the origin's restores that precede source. One that does not tell counts as current.
func (l *lineage) countRestores(source *Archive) uint64 {
	identity, isKnown := source.Restores[l.origin]
	if !isKnown || identity.Version >= l.restore.Version {
		return l.restore.Count
	}
	return min(identity.Count, l.restore.Count-1)
}

// keptPrefix describes the part of a source's stream that the later restores have kept: up to offset, and up to its first marker with timestamp.
type keptPrefix struct {
	offset    uint64
	timestamp cut.Timestamp
	// mayBeTrimmed means that a restore may also have dropped the later postings before that marker.
	mayBeTrimmed bool
}

func (l *lineage) getKeptPrefix(source *Archive, shard int) keptPrefix {
	kept, resumedCount, periods := keptPrefix{offset: math.MaxUint64, timestamp: math.MaxUint64}, l.resumedCount, l.restore.LostPeriods
	// The fence of a region that is down ends its streams at once, since their rest may depend on another region's lost records.
	if identity, isKnown := source.Restores[l.origin]; isKnown && identity.Version < l.restore.DownVersion {
		resumedCount = l.restore.Count
	}
	for count := l.countRestores(source); count < resumedCount; count++ {
		laterCount := int(l.restore.Count - count)
		if laterCount > len(periods) {
			continue // A restore of the first release has left no period.
		}
		if period := periods[len(periods)-laterCount]; len(period.KeptOffsets) > 0 {
			kept.offset = min(kept.offset, period.KeptOffsets[shard%len(period.KeptOffsets)]) // A split may have followed.
		} else {
			kept.timestamp, kept.mayBeTrimmed = min(kept.timestamp, period.After), kept.mayBeTrimmed || period.HistoryID != 0
		}
	}
	return kept
}

// CompareStream advances offset over the bytes of a stream that source has too. It returns stream.ErrFork at any that differ, even where
// the running hashes agree, as they do after a replacement.
func (a *Archive) CompareStream(shard, origin int, offset *uint64, source Source) error {
	var stored, fetched []byte
	for err := error(nil); ; {
		if len(stored) == 0 {
			if stored, err = a.GetSource(shard, origin)(*offset); len(stored) == 0 {
				return err
			}
		}
		if len(fetched) == 0 {
			if fetched, err = source(*offset); len(fetched) == 0 {
				return err
			}
		}
		size := min(len(stored), len(fetched))
		if !bytes.Equal(stored[:size], fetched[:size]) {
			return fmt.Errorf("%s, after offset %d: %w", a.getPath(shard, origin), *offset, stream.ErrFork)
		}
		stored, fetched, *offset = stored[size:], fetched[size:], *offset+uint64(size)
	}
}

// AdvanceCut makes the archive's cut cover next. The cut of a region that lags may lack writes that the present one has.
func (m *Manifest) AdvanceCut(next cut.Cut) {
	if m.Cut != nil {
		next.Vector.Merge(&m.Cut.Vector)
	}
	m.Cut = &next
}
