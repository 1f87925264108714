// Package witness exposes a disk that is empty or older than what its node has acknowledged.
//
// A node puts its disk position in every envelope, and a fixed set of other nodes, its witnesses, store the highest
// position that they have seen. A starting node compares its disk with their records before it takes part in Raft.
// It announces no position until they have vouched for it, so a stale disk cannot overwrite the evidence.
package witness

import (
	"cmp"
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// replacementBits is the part of a generation that counts a node's disks between two restores of its region.
const replacementBits = 10

// GetFirstIncarnation returns the incarnation of every disk of a region that is new, or has just been restored.
func GetFirstIncarnation(restoreCount uint64) uint64 {
	return restoreCount<<(incarnationRandomBits+replacementBits) + 1
}

// Each node also has this many witnesses that share no group with it by design: its successors in the region's list,
// and its counterpart in each of the following regions. The counterparts of its group peers and of the dedicated witnesses count
// too, so that one reachable node exposes all replicas of a group that were rolled back together. A spare, which has no
// peers, is assigned to one group, whose replicas its counterparts witness too.
const (
	localWitnessCount  = 3
	remoteWitnessCount = 2
)

// Assignment says which nodes witness which. Building it and listing the witnesses of every node take linear time.
type Assignment struct {
	cluster *config.Cluster
	// nodes lists, by region, the nodes that are neither removed nor gateways, and dedicated those of them that only witness.
	nodes, dedicated [][]config.NodeID
	// remoteRegions lists, by region, those that have its counterparts. Only members witness each other.
	remoteRegions [config.MaxRegions][]int
	groupPeers    map[config.NodeID][]config.NodeID
	// groupSpares lists, for each replica, the spares that are assigned to its groups.
	groupSpares map[config.NodeID][]config.NodeID
	// zones is indexed by region. Its elements are nil before version.V7.
	zones [config.MaxRegions]config.Zones
}

// NewAssignment takes the placement of the groups of every region.
func NewAssignment(cluster *config.Cluster, placements [][][]config.NodeID) *Assignment {
	a := &Assignment{
		cluster: cluster, nodes: make([][]config.NodeID, len(cluster.Regions)), dedicated: make([][]config.NodeID, len(cluster.Regions)),
		groupPeers: map[config.NodeID][]config.NodeID{}, groupSpares: map[config.NodeID][]config.NodeID{},
	}
	lifecycles := cluster.GetLifecycles()
	for region := range cluster.Regions {
		if others := lifecycles.ListOtherMembers(region); lifecycles.IsMember(region) {
			a.remoteRegions[region] = others[:min(remoteWitnessCount, len(others))]
		}
		if cluster.ClusterVersion >= version.V7 {
			a.zones[region] = cluster.Regions[region].GetZones()
		}
	}
	for id, node := range cluster.IterateNodes() {
		if region := id.Region(); !node.Gateway {
			if a.nodes[region] = append(a.nodes[region], id); node.Witness {
				a.dedicated[region] = append(a.dedicated[region], id)
			}
		}
	}
	for _, group := range slices.Concat(placements...) {
		for _, member := range group {
			a.groupPeers[member] = append(a.groupPeers[member], group...)
		}
	}
	for region, groups := range placements {
		for _, node := range a.nodes[region] {
			if len(groups) > 0 && len(a.groupPeers[node]) == 0 && !cluster.GetNode(node).Witness {
				for _, member := range groups[node.Index()%len(groups)] {
					a.groupSpares[member] = append(a.groupSpares[member], node)
				}
			}
		}
	}
	return a
}

// ListWitnesses returns the witnesses of node, sorted. A gateway has none.
func (a *Assignment) ListWitnesses(node config.NodeID) []config.NodeID {
	if a.cluster.IsGateway(node) {
		return nil
	}
	witnesses, nodes := slices.Concat(a.groupPeers[node], a.dedicated[node.Region()]), a.nodes[node.Region()]
	slices.Sort(witnesses)
	witnesses = append(slices.Compact(witnesses), node)
	for _, local := range slices.Concat(witnesses, a.groupSpares[node]) {
		witnesses = append(witnesses, a.ListCounterparts(local)...)
	}
	position, _ := slices.BinarySearch(nodes, node)
	for distance := range localWitnessCount + 1 {
		witnesses = append(witnesses, nodes[(position+distance)%len(nodes)])
	}
	witnesses = append(witnesses, a.listZoneWitnesses(node)...)
	slices.Sort(witnesses)
	return slices.DeleteFunc(slices.Compact(witnesses), func(witness config.NodeID) bool { return witness == node })
}

// listZoneWitnesses returns nodes of which one is outside any given group of node while any one zone is down, if the region has such
// a node. The result may include node. It does not depend on the placement, since a witness that a move drops keeps an outdated record.
//
// A group has one replica per zone. So of two nodes of a zone, one is outside the group, and two such zones suffice. So do any
// ReplicaCount zones besides that of node, since the group has no replica in one of them.
func (a *Assignment) listZoneWitnesses(node config.NodeID) (witnesses []config.NodeID) {
	zones := a.zones[node.Region()]
	start, found := zones.FindPosition(node.Index())
	for offset, pairCount := 0, 0; found && offset < min(len(zones), config.ReplicaCount+1) && pairCount < 2; offset++ {
		first, second := zones.GetNodeIndex(start+offset), zones.GetNodeIndex(start+offset+len(zones))
		if witnesses = append(witnesses, config.NewNodeID(node.Region(), first), config.NewNodeID(node.Region(), second)); first != second {
			pairCount++
		}
	}
	return witnesses
}

// ListWitnessedGroups returns the indexes of the groups whose replicas all have witness as a witness.
func (a *Assignment) ListWitnessedGroups(witness config.NodeID, groups [][]config.NodeID) (indexes []int) {
	for index, group := range groups {
		if !slices.ContainsFunc(group, func(member config.NodeID) bool { return !slices.Contains(a.ListWitnesses(member), witness) }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ListCounterparts returns the remote witnesses that follow node closely enough to vouch for it. Its other remote witnesses only expose it.
func (a *Assignment) ListCounterparts(node config.NodeID) (counterparts []config.NodeID) {
	for _, region := range a.remoteRegions[node.Region()] {
		remote := a.nodes[region]
		counterparts = append(counterparts, remote[node.Index()%len(remote)])
	}
	return counterparts
}

func comparePositions(a, b *wire.DiskPosition) int {
	return cmp.Or(
		cmp.Compare(a.GetIncarnation(), b.GetIncarnation()),
		cmp.Compare(a.GetStartNumber(), b.GetStartNumber()),
		cmp.Compare(a.GetSequence(), b.GetSequence()))
}

// IsLaterPosition reports whether position is later than other.
func IsLaterPosition(position, other *wire.DiskPosition) bool {
	return comparePositions(position, other) > 0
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

// ListRegionRecords returns a copy of the records of the nodes of region.
func (t *Table) ListRegionRecords(region int) (records []*wire.WitnessRecord) {
	for _, record := range t.stored.Records {
		if config.NodeID(record.Node).Region() == region && record.Position != nil {
			records = append(records, &wire.WitnessRecord{Node: record.Node, Position: record.Position})
		}
	}
	return records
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
