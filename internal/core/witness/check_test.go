package witness

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

var (
	self, firstPeer, secondPeer = config.NewNodeID(0, 0), config.NewNodeID(0, 1), config.NewNodeID(0, 2)
	localWitness, remoteWitness = config.NewNodeID(0, 3), config.NewNodeID(1, 0)
	allWitnesses                = []config.NodeID{firstPeer, secondPeer, localWitness, remoteWitness}
)

func newPosition(incarnation, startNumber, startID, sequence uint64) *wire.DiskPosition {
	return &wire.DiskPosition{Incarnation: incarnation, StartNumber: startNumber, StartId: startID, Sequence: sequence}
}

// startCheck checks a disk whose log ends at sequence 100.
func startCheck(starts ...*wire.DiskPosition) *Check {
	groups := [][]config.NodeID{{self, firstPeer, secondPeer}}
	return NewCheck(self, allWitnesses, groups, starts, 100, rand.New(rand.NewPCG(1, 2)), 0)
}

func sendAnswers(check *Check, record *wire.DiskPosition, witnesses ...config.NodeID) (err error) {
	check.VisitQueries(func(witness config.NodeID, query *wire.WitnessQuery) {
		if err == nil && slices.Contains(witnesses, witness) {
			err = check.ReceiveAnswer(witness, &wire.WitnessAnswer{Nonce: query.Nonce, Record: record})
		}
	})
	return err
}

func TestRecordIsComparedWithDisk(t *testing.T) {
	for name, testCase := range map[string]struct {
		record             *wire.DiskPosition
		isStale, isVouched bool
	}{
		"equal":                    {newPosition(5, 4, 44, 100), false, true},
		"older sequence":           {newPosition(5, 4, 44, 99), false, true},
		"earlier start":            {newPosition(5, 3, 33, 50), false, true},
		"no record":                {nil, false, false},
		"earlier disk":             {newPosition(4, 9, 99, 900), false, false},
		"start before the history": {newPosition(5, 2, 22, 10), false, false},
		"newer sequence":           {newPosition(5, 4, 44, 101), true, false},
		"past an earlier start":    {newPosition(5, 3, 33, 51), true, false},
		"start of a copy":          {newPosition(5, 4, 45, 60), true, false},
		"later start":              {newPosition(5, 5, 55, 1), true, false},
		"later disk":               {newPosition(6, 0, 0, 0), true, false},
	} {
		t.Run(name, func(t *testing.T) {
			check := startCheck(newPosition(5, 3, 33, 50), newPosition(5, 4, 44, openSequence))
			require.Equal(t, testCase.isStale, sendAnswers(check, testCase.record, allWitnesses...) != nil)
			require.Equal(t, testCase.isVouched, check.IsVouched(time.Hour))
		})
	}
}

func TestVouchingNeedsAllPeersOrOneOutsider(t *testing.T) {
	for _, testCase := range []struct {
		witnesses []config.NodeID
		expected  bool
	}{
		{nil, false},
		{[]config.NodeID{firstPeer}, false},
		{[]config.NodeID{firstPeer, secondPeer}, true},
		{[]config.NodeID{localWitness}, true},
		{[]config.NodeID{remoteWitness}, true},
	} {
		check := startCheck(newPosition(1, 1, 11, openSequence))
		require.NoError(t, sendAnswers(check, newPosition(1, 1, 11, 100), testCase.witnesses...))
		require.Equal(t, testCase.expected, check.IsVouched(gracePeriod), "%v", testCase.witnesses)
	}
}

// A move can add the only local witness outside the group to its placement.
func TestVouchingDuringMoveToleratesOneLostPeer(t *testing.T) {
	peers := []config.NodeID{firstPeer, secondPeer, localWitness, config.NewNodeID(0, 4)}
	for _, testCase := range []struct {
		peerCount, lostCount int
		expected             bool
	}{{3, 0, true}, {3, 1, true}, {3, 2, false}, {4, 1, true}, {4, 2, false}} {
		check, groupPeers := startCheck(newPosition(1, 1, 11, openSequence)), peers[:testCase.peerCount]
		check.SetWitnesses(groupPeers, [][]config.NodeID{append(slices.Clone(groupPeers), self)})
		require.NoError(t, sendAnswers(check, nil, groupPeers[:testCase.lostCount]...))
		require.NoError(t, sendAnswers(check, newPosition(1, 1, 11, 100), groupPeers[testCase.lostCount:]...))
		require.Equal(t, testCase.expected, check.IsVouched(gracePeriod), "%+v", testCase)
	}
}

// The local witnesses may have been rolled back together with the node.
func TestStartWaitsForRemoteWitness(t *testing.T) {
	check := startCheck(newPosition(1, 1, 11, openSequence))
	require.NoError(t, sendAnswers(check, newPosition(1, 1, 11, 100), firstPeer, secondPeer, localWitness))
	require.False(t, check.IsVouched(gracePeriod-1))
	require.True(t, check.IsVouched(gracePeriod))

	check.BeginStart()
	require.True(t, check.IsAwaitingAnswer(remoteWitness))
	require.False(t, check.IsAwaitingAnswer(firstPeer))
	require.False(t, check.IsAwaitingAnswer(config.NewNodeID(1, 1)))
	require.Error(t, sendAnswers(check, newPosition(1, 1, 11, 101), remoteWitness), "a late answer must still expose the disk")
}

func TestAnswerToAnotherStartIsIgnored(t *testing.T) {
	check := startCheck(newPosition(1, 1, 11, openSequence))
	require.NoError(t, check.ReceiveAnswer(localWitness, &wire.WitnessAnswer{Nonce: check.nonce + 1, Record: newPosition(1, 1, 11, 100)}))
	require.False(t, check.IsVouched(time.Hour))
}

func TestEmptyDiskGetsHigherIncarnation(t *testing.T) {
	const lostIncarnation = 3<<incarnationRandomBits | 0xffffffff
	check := startCheck()
	require.NoError(t, sendAnswers(check, newPosition(lostIncarnation, 7, 77, 700), allWitnesses...))
	require.False(t, check.IsVouched(0), "the witnesses have not recorded the new incarnation")
	var incarnation uint64
	check.VisitQueries(func(_ config.NodeID, query *wire.WitnessQuery) { incarnation = query.NewIncarnation })
	require.Greater(t, incarnation, uint64(lostIncarnation))
	require.NoError(t, sendAnswers(check, &wire.DiskPosition{Incarnation: incarnation}, allWitnesses...))
	require.True(t, check.IsVouched(0))
}

func TestTableKeepsHighestPositionOfRegisteredNodes(t *testing.T) {
	table, err := DecodeTable(nil)
	require.NoError(t, err)
	table.Register(firstPeer)
	for _, position := range []*wire.DiskPosition{newPosition(1, 2, 22, 5), newPosition(1, 1, 11, 900), nil} {
		table.Observe(firstPeer, position)
		table.Observe(secondPeer, position)
	}
	require.True(t, table.IsDirty())
	restored, err := DecodeTable(table.Encode())
	require.NoError(t, err)
	require.False(t, table.IsDirty())
	require.Equal(t, uint64(22), restored.GetRecord(firstPeer).GetStartId())
	require.Nil(t, restored.GetRecord(secondPeer))
}

func TestEndOfLastStartIsFixedOnce(t *testing.T) {
	starts := []*wire.DiskPosition{newPosition(1, 1, 11, openSequence)}
	startCheck(starts...)
	check := NewCheck(self, allWitnesses, nil, starts, 200, rand.New(rand.NewPCG(1, 2)), 0)
	require.Error(t, sendAnswers(check, newPosition(1, 1, 11, 101), localWitness), "frames 101 to 200 belong to no start")
}

func TestProvisionalVouchCountsOnlyForVouchingForOthers(t *testing.T) {
	check := startCheck(newPosition(1, 1, 11, openSequence))
	require.False(t, check.CanVouch(gracePeriod))
	answer := &wire.WitnessAnswer{Nonce: check.nonce, Record: newPosition(1, 1, 11, 100), IsProvisional: true}
	require.NoError(t, check.ReceiveAnswer(localWitness, answer))
	require.False(t, check.CanVouch(gracePeriod-1), "a silent witness may yet expose this disk")
	require.True(t, check.CanVouch(gracePeriod))
	require.False(t, check.IsVouched(gracePeriod))
	require.NoError(t, sendAnswers(check, answer.Record, localWitness))
	require.True(t, check.IsVouched(gracePeriod), "the witness must be asked again")
}

func TestStartThatWitnessCanNameIsRetained(t *testing.T) {
	record, random := &wire.NodeRecord{Starts: []*wire.DiskPosition{newPosition(1, 0, 0, 0)}}, rand.New(rand.NewPCG(1, 2))
	openDisk := func(sequence uint64) *Check {
		check := NewCheck(self, allWitnesses, nil, record.Starts, sequence, random, 0)
		check.RetainedStarts = record.RetainedStarts
		return check
	}
	check := openDisk(0)
	require.True(t, check.RecordWitnessedStarts(record, localWitness, &wire.WitnessAnswer{Nonce: check.nonce, Record: record.Starts[0]}))
	SetStarts(record, check.BeginStart())
	startID := record.Starts[1].StartId
	for index := range uint64(3 * maxStarts) {
		SetStarts(record, openDisk(100+index).BeginStart())
	}
	require.Len(t, record.RetainedStarts, 2)
	for _, position := range []*wire.DiskPosition{newPosition(1, 0, 0, 0), newPosition(1, 1, startID, 100)} {
		check = openDisk(1000)
		require.NoError(t, sendAnswers(check, position, localWitness))
		require.True(t, check.IsVouched(gracePeriod))
	}
	require.Error(t, sendAnswers(openDisk(1000), newPosition(1, 1, startID, 101), localWitness))
}

func TestWitnessesIncludePeersAndOtherRegions(t *testing.T) {
	cluster := configtest.NewCluster(8, 9, 3, "us", "eu", "sa")
	groups := cluster.PlaceGroups(0)
	for _, placement := range groups {
		witnesses := NewAssignment(cluster, [][][]config.NodeID{groups}).ListWitnesses(placement[0])
		require.NotContains(t, witnesses, placement[0])
		require.Subset(t, witnesses, placement[1:])
		for _, member := range placement {
			require.Subset(t, witnesses, []config.NodeID{config.NewNodeID(1, member.Index()), config.NewNodeID(2, member.Index())})
		}
		require.Len(t, slices.DeleteFunc(witnesses, func(node config.NodeID) bool { return node.Region() == 0 }), remoteWitnessCount*len(placement))
	}
}

func TestGroupHasAnOutsideWitnessWhileAnyZoneIsDown(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zones := append(rapid.SliceOfN(rapid.IntRange(0, 4), 0, 200).Draw(t, "zones"), 0, 1, 2)
		if rapid.Bool().Draw(t, "is_sorted") {
			slices.Sort(zones)
		}
		cluster := configtest.NewCluster(rapid.IntRange(1, 8).Draw(t, "shard_count"), len(zones), 3, "us")
		for index, zone := range zones {
			cluster.Regions[0].Nodes[index].Zone = strconv.Itoa(zone)
		}
		placements := cluster.PlaceAllGroups()
		cluster.ClusterVersion = version.V6
		previous := NewAssignment(cluster, placements)
		cluster.ClusterVersion = version.V7
		assignment := NewAssignment(cluster, placements)
		for _, group := range placements[0] {
			for _, node := range group {
				witnesses := assignment.ListWitnesses(node)
				require.Subset(t, witnesses, previous.ListWitnesses(node), "their records are the evidence of a rollback")
				for _, peer := range group {
					isOutsider := func(other config.NodeID) bool {
						return zones[other.Index()] != zones[peer.Index()] && !slices.Contains(group, other)
					}
					hasOutsider := false
					for other := range cluster.IterateNodes() {
						hasOutsider = hasOutsider || isOutsider(other)
					}
					require.Equal(t, hasOutsider, slices.ContainsFunc(witnesses, isOutsider), "node %d without the zone of %d", node, peer)
				}
			}
		}
	})
}

func FuzzDecodeTable(f *testing.F) {
	f.Add(wire.Marshal(&wire.WitnessTable{Records: []*wire.WitnessRecord{{Node: 1, Position: newPosition(1, 2, 3, 4)}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if table, err := DecodeTable(encoded); err == nil {
			restored, err := DecodeTable(table.Encode())
			require.NoError(t, err)
			require.Equal(t, table.Encode(), restored.Encode())
		}
	})
}
