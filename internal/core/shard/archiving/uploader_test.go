package archiving

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/turn"
)

func TestUploadsAvoidTheNodeThatLeadsMostShards(t *testing.T) {
	placements := [][]config.NodeID{{0, 1, 2}, {1, 2, 0}, {2, 0, 1}, {0, 1, 2}}
	leaders := []turn.Leader{{Node: 0, Term: 1}, {Node: 1, Term: 1}, {Node: 2, Term: 1}, {Node: 0, Term: 1}}
	var uploaders []config.NodeID
	for shard, placement := range placements {
		uploaders = append(uploaders, placement[selectUploader(placement, leaders, placement[0], shard)])
	}
	require.Equal(t, []config.NodeID{1, 2, 1, 2}, uploaders)
}

func TestUploaderIsTheFirstFollowerWhileNoLeaderIsKnown(t *testing.T) {
	require.Equal(t, 1, selectUploader([]config.NodeID{3, 0, 5}, make([]turn.Leader, 2), 3, 1))
}
