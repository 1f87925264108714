package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestPageTokenFromBeforeARestoreIsRejected(t *testing.T) {
	newConverter := func(restoreCount uint64) *Converter {
		cluster := newTestCluster()
		cluster.Regions[0].Restore.Count = restoreCount
		return NewConverter(cluster, 0)
	}
	for name, readPage := range map[string]func(converter *Converter, pageToken string) (string, error){
		"entries": func(converter *Converter, pageToken string) (string, error) {
			request := new(wire.Request)
			err := converter.ConvertListEntries(&pb.ListEntriesRequest{AccountId: "us.a", PageToken: pageToken}, request)
			return converter.RenderEntries(request, &wire.Response{NextPageStart: 5}).GetNextPageToken(), err
		},
		"statement": func(converter *Converter, pageToken string) (string, error) {
			request, response := new(wire.Request), &wire.Response{Statement: &wire.StatementPage{Next: &wire.StatementQuery{PostingCount: 5}}}
			err := converter.ConvertGetStatement(&pb.GetStatementRequest{AccountId: "us.a", PageToken: pageToken}, request)
			return converter.RenderStatement(request, response).GetNextPageToken(), err
		},
	} {
		for issuedAfter, expected := range []codes.Code{codes.FailedPrecondition, codes.FailedPrecondition, codes.OK} {
			pageToken, err := readPage(newConverter(uint64(issuedAfter)), "")
			require.NoError(t, err)
			_, err = readPage(newConverter(2), pageToken)
			require.Equal(t, expected, status.Code(err), "%s, issued after restore %d", name, issuedAfter)
		}
	}
}

func TestTokensOfADiscardedHistoryWithTheSameRestoreCountAreRejected(t *testing.T) {
	newConverter := func(historyID uint64) *Converter {
		cluster := newTestCluster()
		for region := range cluster.Regions {
			cluster.Regions[region].Restore = config.Restore{Count: 1, LostPeriods: []config.LostPeriod{{HistoryID: historyID}}}
		}
		return NewConverter(cluster, 0)
	}
	const historyID = 1_800_000_000_000
	current := newConverter(historyID)
	feed := &wire.Response{Feed: &wire.FeedPage{RestoreCount: 2, Positions: make([]uint64, current.cluster.ShardCount)}}
	for issuerID, expected := range map[uint64]codes.Code{0: codes.FailedPrecondition, historyID - 5000: codes.FailedPrecondition, historyID: codes.OK} {
		issuer := newConverter(issuerID)
		pageToken := issuer.RenderEntries(&wire.Request{Account: "us.a"}, &wire.Response{NextPageStart: 5}).GetNextPageToken()
		require.Equal(t, expected, status.Code(current.ConvertListEntries(&pb.ListEntriesRequest{AccountId: "us.a", PageToken: pageToken}, new(wire.Request))))
		page := issuer.RenderChanges(new(wire.Request), feed)
		require.Equal(t, expected, status.Code(current.ConvertListChanges(&pb.ListChangesRequest{Cursor: page.NextCursor}, new(wire.Request))))
		require.Equal(t, expected == codes.OK, page.RestoreCount == current.RenderChanges(new(wire.Request), feed).RestoreCount)
	}
}
