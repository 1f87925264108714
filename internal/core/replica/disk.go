package replica

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/witness"
	"woodhaven.example/escrowdb/internal/storage"
	"woodhaven.example/escrowdb/internal/wire"
)

// The keys of the write-ahead log are the group numbers and these.
const (
	nodeRecordKey   = 1<<32 - 1
	witnessTableKey = 1<<32 - 2
)

const (
	// slowSyncTimeout is the duration of a sync after which the node declines leadership for leaderIneligibilityPeriod.
	slowSyncTimeout           = 150 * time.Millisecond
	leaderIneligibilityPeriod = 3 * time.Second
	// stalledSyncTimeout is the duration of a sync after which the node ignores its peers until the sync ends.
	stalledSyncTimeout = time.Second
	// witnessStoreInterval bounds how long changed witness records wait for another record to share a sync with.
	witnessStoreInterval = 500 * time.Millisecond
)

// disk is the node's write-ahead log and the records that identify it.
type disk struct {
	wal    *storage.WAL
	record *wire.NodeRecord
	// witnessTable is this node's records of other nodes.
	witnessTable     *witness.Table
	witnessStoreTime time.Duration
	// hasUnflushed means that records were appended since the last sync started.
	hasUnflushed bool
	// syncStartTime is when the sync after syncSequence was first seen running.
	syncStartTime         time.Duration
	syncSequence          uint64
	leaderIneligibleUntil time.Duration
	stalled               bool
	// flushTime is that of the last flush, and resumeTime that of the last one that followed a pause of the process.
	flushTime, resumeTime time.Duration
}

func newNodeRecord(cluster *config.Cluster, node config.NodeID) *wire.NodeRecord {
	layout := fmt.Sprint(cluster.GetInitialShardCount(), node)
	for _, region := range cluster.Regions[:cluster.GetInitialRegionCount()] {
		layout += " " + region.Name
	}
	return &wire.NodeRecord{
		FormatVersion: cluster.GetClusterVersion(),
		ClusterId:     cluster.ID, NodeName: cluster.GetNode(node).Name, Layout: xxhash.Sum64String(layout),
		RestoreVersion: cluster.Regions[node.Region()].Restore.Version,
	}
}

// openNodeDisk is openDisk for any node. It adds to options.Cluster the regions that only the disk has.
func openNodeDisk(options *Options) (*disk, map[uint32][][]byte, error) {
	if options.Cluster.IsGateway(options.Node) {
		return newGatewayDisk(options), nil, nil
	}
	opened, records, err := openDisk(options)
	if err != nil {
		return nil, nil, err
	}
	cluster, err := opened.includeStoredRegions(options.Cluster)
	if err == nil && cluster != options.Cluster {
		if options.Cluster = cluster; options.OnCluster != nil {
			options.OnCluster(cluster)
		}
	}
	return opened, records, err
}

// openDisk opens the write-ahead log, creating it on an empty disk, and returns the groups' records.
func openDisk(options *Options) (*disk, map[uint32][][]byte, error) {
	walOptions := storage.WALOptions{SegmentSize: options.Tuning.SegmentSize, CheckRecords: newFormatCheck(version.Latest), ExpectsFiller: hasWALFiller}
	wal, records, err := storage.OpenWAL(options.FS, options.Scheduler, walOptions)
	if errors.Is(err, os.ErrNotExist) {
		if err = requireNoHistory(options.FS); err == nil {
			err = storage.FormatWAL(options.FS, walOptions)
		}
		if err == nil {
			wal, records, err = storage.OpenWAL(options.FS, options.Scheduler, walOptions)
		}
	}
	if err != nil {
		return nil, nil, err
	}

	opened := &disk{wal: wal, record: newNodeRecord(options.Cluster, options.Node)}
	if encoded := records[nodeRecordKey]; len(encoded) > 0 {
		stored := new(wire.NodeRecord)
		if err := stored.UnmarshalVT(encoded[0]); err != nil {
			return nil, nil, fmt.Errorf("%w: decode node record: %w", ErrDiskUnusable, err)
		}
		if err := compareNodeRecords(stored, opened.record); err != nil {
			return nil, nil, err
		}
		opened.record = stored
		opened.migrateTo(options.Cluster.GetClusterVersion())
	} else if err := requireNoHistory(options.FS); err != nil {
		return nil, nil, err
	}
	if opened.witnessTable, err = witness.DecodeTable(slices.Concat(records[witnessTableKey]...)); err != nil {
		return nil, nil, fmt.Errorf("%w: decode witness table: %w", ErrDiskUnusable, err)
	}
	return opened, records, nil
}

// requireNoHistory keeps a disk that has lost only its write-ahead log from being overwritten as an empty one.
func requireNoHistory(fs storage.FS) error {
	names, err := fs.List()
	if index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, history.FilePrefix) }); index >= 0 {
		return fmt.Errorf("%w: it has the file %s but no node record", ErrDiskUnusable, names[index])
	}
	return err
}

func compareNodeRecords(stored, expected *wire.NodeRecord) error {
	switch {
	case stored.ClusterId != expected.ClusterId || stored.NodeName != expected.NodeName:
		return fmt.Errorf("%w: it belongs to node %s of cluster %s, not to node %s of cluster %s",
			ErrWrongDisk, stored.NodeName, stored.ClusterId, expected.NodeName, expected.ClusterId)
	case stored.Layout != expected.Layout:
		return fmt.Errorf("%w: shard_count, the list of regions or the node's position in the configuration "+
			"has changed since it was formatted", ErrWrongDisk)
	}
	return nil
}

func (d *disk) append(key uint32, base bool, record []byte) {
	d.wal.Append(key, base, record)
	d.hasUnflushed = true
}

func (d *disk) storeNodeRecord() {
	d.record.HasWalFiller = true
	d.append(nodeRecordKey, true, wire.Marshal(d.record))
}

func (d *disk) storeWitnessTable(now time.Duration) {
	d.append(witnessTableKey, true, d.witnessTable.Encode())
	d.witnessStoreTime = now
}

// flush starts a sync of the appended records, unless one is running, and watches the duration of syncs.
func (d *disk) flush(now time.Duration) {
	if !d.wal.IsSyncing() {
		if d.witnessTable.IsDirty() && (d.hasUnflushed || now-d.witnessStoreTime >= witnessStoreInterval) {
			d.storeWitnessTable(now)
		}
		d.wal.Flush()
		d.hasUnflushed, d.syncStartTime = false, now
	}
	if sequence := d.wal.GetSequence(); sequence != d.syncSequence {
		d.syncSequence, d.syncStartTime = sequence, now
	}
	if now-d.syncStartTime > slowSyncTimeout {
		d.leaderIneligibleUntil = now + leaderIneligibilityPeriod
	}
	// A pause stops the sync too, so it neither begins nor ends a stall.
	if now-d.flushTime > stalledSyncTimeout/2 && !d.stalled {
		d.resumeTime = now
	}
	d.flushTime, d.stalled = now, now-max(d.syncStartTime, d.resumeTime) > stalledSyncTimeout
}
