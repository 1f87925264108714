package rebuild_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	. "woodhaven.example/escrowdb/internal/core/ledger/ledgertest"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// Region 0 has lost a credit, and the cut with its payee's opening in region 1. The marker after that opening is inside a period of region 2.
func TestMarkerAfterAnOpeningLeavesNoPeriodSplit(t *testing.T) {
	newOpening := func(owner int, accountID string, timestamp cut.Timestamp) []byte {
		shares := make([]int64, ShardRegionCount)
		shares[owner] = 5
		return new(postings.Posting{
			Kind: postings.KindOpening, Timestamp: timestamp, Account: postings.NewAccountKey(owner, 0), AccountID: []byte(accountID), Amount: 5,
			Detail: postings.AppendOpeningDetail(nil, USD, shares),
		}).AppendTo(nil)
	}
	newMarker := func(origin int, number uint64, vector cut.Vector) []byte {
		return postings.AppendMarker(nil, &cut.Cut{Number: number, Vector: vector}, origin, ShardRegionCount)
	}
	floor := cut.Cut{Number: 1, Vector: cut.Vector{8}}
	summary := postings.Posting{Kind: postings.KindSummaryCredit, Timestamp: 28, Account: postings.NewAccountKey(2, 0)}
	debit := postings.Posting{
		Kind: postings.KindDebit, Timestamp: 50, Account: postings.NewAccountKey(0, 0), Amount: 5, PaymentName: postings.NewName([]byte("transfer")),
		Detail: postings.AppendPayeeList(nil, []*pb.Payee{{To: "eu.b", Amount: 5}}),
	}
	streams := [][][]byte{
		{newOpening(0, "us.a", 5), newMarker(0, 1, floor.Vector), debit.AppendTo(nil)},
		{newOpening(1, "eu.b", 20), newMarker(1, 1, cut.Vector{0, 30, 25})},
		{newOpening(2, "sa.c", 5), newMarker(2, 1, cut.Vector{0, 0, 10}), summary.AppendTo(nil), newMarker(2, 9, cut.Vector{0, 0, 40})},
	}
	r := rebuild.Rebuilder{Ledger: NewShard(t, 0).Ledger, ShardCount: 1, Floor: floor, PeerFloors: cut.Vector{0, 30, 40}, Cluster: &config.Cluster{Regions: []config.Region{{Name: "us"}, {Name: "eu"}, {Name: "sa"}}}}
	for _, origin := range []int{1, 2, 0} {
		var records stream.Backlog
		for _, payload := range streams[origin] {
			records.Append(payload)
		}
		require.NoError(t, r.ReplayRecords(origin, records.Records))
	}
	var inbox []rebuild.Message
	for round := range rebuild.RoundCount {
		var err error
		inbox, err = r.RunRound(round, inbox)
		require.NoError(t, err)
	}
	require.Equal(t, cut.Vector{8, 30, 40}, r.GetLastCut().Vector)
}
