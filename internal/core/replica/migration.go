package replica

import (
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// The format version in the node record covers the write-ahead log's records, the Raft entries and the history logs. It
// is the highest cluster version that the node has seen, in its configuration or in a peer's envelope.
//
// Streams and Raft entries are never rewritten, so every release reads those of all earlier ones, and checkpoints take
// the new format when they are next stored. A migration is therefore one atomic record, which precedes all data of the
// new version in the write-ahead log. Until then the previous release can still open the disk.

// newFormatCheck returns a storage.WALOptions.CheckRecords that rejects a disk of a version after latest.
func newFormatCheck(latest version.Number) func(records map[uint32][][]byte) error {
	return func(records map[uint32][][]byte) error {
		record := new(wire.NodeRecord)
		// The version is the first field, so it is set even if the rest does not decode.
		if encoded := records[nodeRecordKey]; len(encoded) == 0 || record.UnmarshalVT(encoded[0]) != nil && record.FormatVersion == 0 {
			return nil
		}
		return version.Range{Min: version.Initial, Max: latest}.Check("the data directory's format version", record.FormatVersion)
	}
}

// migrateTo raises the disk's format version to clusterVersion, unless it is at least that.
func (d *disk) migrateTo(clusterVersion version.Number) {
	if clusterVersion > d.record.FormatVersion {
		d.record.FormatVersion = clusterVersion
		d.storeNodeRecord()
	}
	if d.record.FormatVersion >= version.V6 {
		d.wal.EnableSectorTags()
	}
}

func (h *Host) raiseClusterVersion(clusterVersion version.Number) {
	if h.isGateway {
		h.ClusterVersion = max(h.ClusterVersion, clusterVersion)
		return
	}
	h.disk.migrateTo(clusterVersion)
	h.ClusterVersion = h.disk.record.FormatVersion
}
