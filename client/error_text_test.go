package client_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
)

func TestErrorsHaveNoLibraryText(t *testing.T) {
	path := filepath.Join(t.TempDir(), "endpoints.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"regions": []}`), 0o600))
	_, err := client.LoadEndpoints(path)
	assert.ErrorContains(t, err, "regions is a JSON array, expected an object")

	_, err = openClient(t, client.Options{}, new(clienttest.Node)).BatchGetAccounts(t.Context(), []string{"us.a", "us.\xff"})
	assert.EqualError(t, err, `invalid request: ids[1] is "us.\xff", expected valid UTF-8`)

	endpoints := clienttest.StartNodes(t, "us", &clienttest.Node{Name: "us-1"})
	err = client.CallNode(t.Context(), endpoints, endpoints.Regions["us"].Nodes[0].GRPC, func(ctx context.Context, node pb.LedgerClient) error {
		_, err := node.ReadStream(ctx, new(pb.ReadStreamRequest))
		return err
	})
	assert.EqualError(t, err, "method ReadStream not implemented")
	assert.Equal(t, codes.Unimplemented, status.Code(err))
}
