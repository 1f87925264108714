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
		for issuedAfter, expected := range []codes.Code{codes.FailedPrecondition, codes.FailedPrecondition, codes.OK, codes.Unavailable} {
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

func TestRewindIsTheEarlierOfTheFinalTimeAndTheRestoresSince(t *testing.T) {
	newConverter := func(region int, unchangedTimestamps ...uint64) *Converter {
		cluster := newTestCluster()
		for _, timestamp := range unchangedTimestamps {
			restore := &cluster.Regions[1].Restore
			restore.Count, restore.LostPeriods = restore.Count+1, append(restore.LostPeriods, config.LostPeriod{Until: timestamp + 50, UnchangedUntil: timestamp})
		}
		return NewConverter(cluster, region)
	}
	// rewindCursor answers as a router that finds another restore count.
	rewindCursor := func(converter *Converter, cursor string) (*wire.Position, codes.Code) {
		request := new(wire.Request)
		err := converter.ConvertListChanges(&pb.ListChangesRequest{Cursor: cursor}, request)
		if err == nil {
			err = converter.ConvertFeedError(request, wire.NewFailure(wire.Code_RESTORED, "restored"))
		}
		rewind := pb.FindErrorDetails(err).GetRewind()
		if rewind == nil {
			return nil, status.Code(err)
		}
		require.NoError(t, converter.ConvertListChanges(&pb.ListChangesRequest{Cursor: rewind.Cursor, Partition: "1/2"}, request))
		require.EqualValues(t, request.Position.FeedFinal, rewind.Time.AsTime().UnixNano())
		return request.Position, status.Code(err)
	}
	renderCursor := func(issuer *Converter, position *wire.Position, finalTimestamp uint64) string {
		return issuer.RenderChanges(&wire.Request{Position: position}, &wire.Response{Feed: &wire.FeedPage{
			Positions: make([]uint64, issuer.cluster.ShardCount), FinalTimestamp: finalTimestamp,
			RestoreCount: issuer.cluster.CountRestores(), RestoreLineage: issuer.cluster.GetRestoreLineage(),
		}}).NextCursor
	}
	first := &wire.Position{FeedStart: 150, FeedPartition: &wire.Partition{Index: 1, Count: 2}}
	cursor := renderCursor(newConverter(0, 100), first, 500)
	for name, test := range map[string]struct {
		converter                    *Converter
		expectedCode                 codes.Code
		expectedFinal, expectedStart uint64
	}{
		"a later restore":        {newConverter(0, 100, 900), codes.FailedPrecondition, 500, 501},
		"two restores":           {newConverter(0, 100, 300, 400), codes.FailedPrecondition, 300, 301},
		"before start_time":      {newConverter(0, 100, 120), codes.FailedPrecondition, 120, 150},
		"another first restore":  {newConverter(0, 101, 900), codes.FailedPrecondition, 0, 150},
		"another region":         {newConverter(1, 100), codes.InvalidArgument, 500, 501},
		"and a restore":          {newConverter(1, 100, 300), codes.InvalidArgument, 300, 301},
		"a node that lags":       {newConverter(0), codes.Unavailable, 0, 0},
		"and is in other region": {newConverter(1), codes.Unavailable, 0, 0},
	} {
		position, code := rewindCursor(test.converter, cursor)
		require.Equal(t, []any{test.expectedCode, test.expectedFinal, test.expectedStart}, []any{code, position.GetFeedFinal(), position.GetFeedStart()}, name)
	}

	for converter, expectsRewind := range map[*Converter]bool{newConverter(0, 100): false, newConverter(0, 100, 900): true} {
		request := new(wire.Request)
		require.NoError(t, converter.ConvertListChanges(&pb.ListChangesRequest{Cursor: cursor}, request))
		lostToken := &wire.Response{Code: wire.Code_RESTORED, Details: &pb.ErrorDetails{Cause: pb.ErrorCause_token_lost, RejectedToken: "lost"}}
		details := pb.FindErrorDetails(converter.ConvertFeedError(request, lostToken))
		require.Equal(t, []any{"lost", expectsRewind}, []any{details.GetRejectedToken(), details.GetRewind() != nil}, "with a lost token")
	}

	rewound, _ := rewindCursor(newConverter(0, 100, 400), cursor)
	again, _ := rewindCursor(newConverter(0, 100, 400, 200), renderCursor(newConverter(0, 100, 400), rewound, 800))
	require.EqualValues(t, 201, again.FeedStart, "a second rewind may precede the first")
}
