// Package witness exposes a disk that is empty or older than what its node has acknowledged.
//
// A node puts its disk position in every envelope, and a fixed set of other nodes, its witnesses, store the highest
// position that they have seen. A starting node compares its disk with their records before it takes part in Raft.
// It announces no position until they have vouched for it, so a stale disk cannot overwrite the evidence.
package witness

import (
	"cmp"
	"slices"

	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// replacementBits is the part of a generation that counts a node's disks between two restores of its region.
const replacementBits = 10

// GetFirstIncarnation returns the incarnation of every disk of a region that is new, or has just been restored.
func GetFirstIncarnation(restoreCount uint64) uint64 {
	return restoreCount<<(incarnationRandomBits+replacementBits) + 1
}

// Each node also has this many witnesses that share no group with it by design: its successors in the region's list,
// and one node in each of the following regions.
const (
	localWitnessCount  = 3
	remoteWitnessCount = 2
)

// ListWitnesses returns the witnesses of node, sorted. groups is the placement of its region.
func ListWitnesses(cluster *config.Cluster, groups [][]config.NodeID, node config.NodeID) []config.NodeID {
	var witnesses []config.NodeID
	for _, placement := range groups {
		if slices.Contains(placement, node) {
			witnesses = append(witnesses, placement...)
		}
	}
	nodes := listNodes(cluster, node.Region())
	position, _ := slices.BinarySearch(nodes, node)
	for index, other := range nodes {
		if distance := (index - position + len(nodes)) % len(nodes); cluster.GetNode(other).Witness || distance <= localWitnessCount {
			witnesses = append(witnesses, other)
		}
	}
	for distance := 1; distance <= min(remoteWitnessCount, len(cluster.Regions)-1); distance++ {
		remote := listNodes(cluster, (node.Region()+distance)%len(cluster.Regions))
		witnesses = append(witnesses, remote[node.Index()%len(remote)])
	}
	slices.Sort(witnesses)
	return slices.DeleteFunc(slices.Compact(witnesses), func(witness config.NodeID) bool { return witness == node })
}

// listNodes returns the nodes of a region that have not been removed.
func listNodes(cluster *config.Cluster, region int) (nodes []config.NodeID) {
	for index := range cluster.Regions[region].Nodes {
		if id := config.NewNodeID(region, index); cluster.GetNode(id).State != config.NodeRemoved {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

func comparePositions(a, b *wire.DiskPosition) int {
	return cmp.Or(
		cmp.Compare(a.GetIncarnation(), b.GetIncarnation()),
		cmp.Compare(a.GetStartNumber(), b.GetStartNumber()),
		cmp.Compare(a.GetSequence(), b.GetSequence()))
}

// Table is a witness's records.
type Table struct {
	stored  wire.WitnessTable
	records map[config.NodeID]*wire.WitnessRecord
	dirty   bool
}

// DecodeTable decodes what Table.Encode returned. Empty input is an empty table.
func DecodeTable(encoded []byte) (*Table, error) {
	table := &Table{records: map[config.NodeID]*wire.WitnessRecord{}}
	err := table.stored.UnmarshalVT(encoded)
	for _, record := range table.stored.Records {
		table.records[config.NodeID(record.Node)] = record
	}
	return table, err
}

// Encode returns the table for storing, and marks it clean.
func (t *Table) Encode() []byte {
	t.dirty = false
	return wire.Marshal(&t.stored)
}

// IsDirty reports whether the table has changed since Encode.
func (t *Table) IsDirty() bool { return t.dirty }

// GetRecord returns the highest position seen of node, or nil.
func (t *Table) GetRecord(node config.NodeID) *wire.DiskPosition {
	return t.records[node].GetPosition()
}

// Register adds node to those whose positions Observe records.
func (t *Table) Register(node config.NodeID) {
	if t.records[node] == nil {
		t.records[node] = &wire.WitnessRecord{Node: uint32(node)}
		t.stored.Records = append(t.stored.Records, t.records[node])
	}
}

// Observe raises the record of a registered node to position.
func (t *Table) Observe(node config.NodeID, position *wire.DiskPosition) {
	if record := t.records[node]; record != nil && comparePositions(position, record.Position) > 0 {
		record.Position, t.dirty = position, true
	}
}
