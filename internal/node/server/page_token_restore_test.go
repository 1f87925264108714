package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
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
