package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestPageTokenIsValidInOneDirection(t *testing.T) {
	converter := NewConverter(&config.Cluster{Regions: []config.Region{{Name: "us"}}}, 0)
	for _, newestFirst := range []bool{false, true} {
		token := converter.formatPageToken(&wire.Request{Account: "us.a", NewestFirst: newestFirst}, 5)
		source, target := &pb.ListEntriesRequest{AccountId: "us.a", PageToken: token, NewestFirst: newestFirst}, new(wire.Request)
		require.NoError(t, converter.ConvertListEntries(source, target))
		require.EqualValues(t, 5, target.PageStart)
		source.NewestFirst = !newestFirst
		require.ErrorContains(t, converter.ConvertListEntries(source, target), "it was not issued for")
	}
}
