package raftgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"woodhaven.example/escrowdb/internal/base/config"
)

// unwitnessingNode knows no node's incarnation.
type unwitnessingNode struct{ Node }

func (unwitnessingNode) GetIncarnation(config.NodeID) uint64 { return 0 }

// Raft panics at the start of a group whose first voter has the ID 0.
func TestChildVotersOmitTheFirstNodeWhileItsIDIsUnknown(t *testing.T) {
	learnerIDs := []uint64{newRaftID(1, 8, 0), newRaftID(2, 8, 0)}
	g := &Group{Options: Options{Self: 5, Node: unwitnessingNode{}, ChildNodes: []config.NodeID{0, 1, 2}}}
	g.log = &logStore{members: &raftpb.ConfState{Learners: learnerIDs}}
	require.Equal(t, learnerIDs, g.ListChildVoters())
}
