package payeetable

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// avoidancePeriod is how long a node that was late, saturated or incomplete ranks behind the others.
	avoidancePeriod = 5 * time.Second
	// selectionPeriod is how soon the holders follow a change of the leaders or the placement.
	selectionPeriod = 250 * time.Millisecond
)

// holderSelector chooses the nodes that a delegate asks. It keeps one for each slice, so that the misses of a round share their packets. Each
// node starts with those that follow it in the region's list, which spreads the queries. A replacement is drawn at random, since the next
// in the list would get all queries of an overloaded one, and be overloaded in turn.
type holderSelector struct {
	turn    Environment
	fetcher *fetcher
	states  map[config.NodeID]holderState
	// selected is indexed by segment, and valid until expiryTime. This node stands for none.
	selected    [segmentCount]config.NodeID
	expiryTime  time.Duration
	hasSelected bool
}

// holderState is what a delegate knows of another node.
type holderState struct {
	// Before its first answer, the node is taken to have the delegate's depth.
	hasAnswered  bool
	depth        int
	avoidanceEnd time.Duration
}

func (s *holderSelector) getSlice(node config.NodeID) hashSlice {
	if state := s.states[node]; state.hasAnswered {
		return newNodeSlice(node, state.depth)
	}
	return newNodeSlice(node, s.fetcher.table.slice.depth)
}

func (s *holderSelector) observeAnswer(from config.NodeID, answer *wire.PayeeAnswer) {
	state, depth := s.states[from], int(min(answer.SliceDepth, segmentBits))
	if depth != s.getSlice(from).depth {
		s.expiryTime = 0
	}
	state.hasAnswered, state.depth = true, depth
	if s.states[from] = state; answer.IsIncomplete && len(answer.MissingIds) > 0 {
		s.avoidNode(from)
	}
}

func (s *holderSelector) avoidNode(node config.NodeID) {
	state := s.states[node]
	state.avoidanceEnd = s.turn.Now + avoidancePeriod
	if s.states[node] = state; slices.Contains(s.selected[:], node) {
		s.expiryTime = 0
	}
}

// isBetter reports whether candidate is avoided for a shorter time than selected, which is this node if there is none yet.
func (s *holderSelector) isBetter(candidate, selected config.NodeID) bool {
	return selected == s.turn.Node || max(s.turn.Now, s.states[candidate].avoidanceEnd) < s.states[selected].avoidanceEnd
}

// selectHolder returns a node whose slice has the hash of accountID, and that has a shard's replica but leads no group.
func (s *holderSelector) selectHolder(accountID string) (holder config.NodeID, found bool) {
	if s.turn.Now >= s.expiryTime {
		s.selectHolders()
	}
	holder = s.selected[getSegment(xxhash.Sum64String(accountID))]
	return holder, holder != s.turn.Node
}

func (s *holderSelector) selectHolders() {
	isCandidate := make([]bool, len(s.turn.Cluster.Regions[s.turn.Region].Nodes))
	for _, replicas := range s.turn.Placement[s.turn.Region][:s.turn.ShardCount] {
		for _, node := range replicas {
			isCandidate[node.Index()] = !slices.ContainsFunc(s.turn.Leaders, func(leader turn.Leader) bool { return leader.Term != 0 && leader.Node == node })
		}
	}
	start := s.turn.Node.Index()
	if s.hasSelected {
		start = s.turn.Random.IntN(len(isCandidate))
	}
	for segment, node := range s.selected {
		if !s.hasSelected || node.Index() >= len(isCandidate) || !isCandidate[node.Index()] || !s.getSlice(node).hasSegment(segment) {
			s.selected[segment] = s.turn.Node
		}
	}
	for offset := range isCandidate {
		if node := config.NewNodeID(s.turn.Region, (start+offset)%len(isCandidate)); isCandidate[node.Index()] && node != s.turn.Node {
			slice := s.getSlice(node)
			for segment, selected := range s.selected {
				if slice.hasSegment(segment) && s.isBetter(node, selected) {
					s.selected[segment] = node
				}
			}
		}
	}
	s.hasSelected, s.expiryTime = true, s.turn.Now+selectionPeriod
}

// selectFollower returns a follower of shard other than excluded and this node.
func (s *holderSelector) selectFollower(shard int, excluded config.NodeID) (follower config.NodeID, found bool) {
	follower, replicas, leader := s.turn.Node, s.turn.Placement[s.turn.Region][shard], s.turn.Leaders[shard]
	for offset := range replicas {
		node := replicas[(s.turn.Node.Index()+offset)%len(replicas)]
		if node != excluded && node != s.turn.Node && (leader.Term == 0 || node != leader.Node) && s.isBetter(node, follower) {
			follower = node
		}
	}
	return follower, follower != s.turn.Node
}
