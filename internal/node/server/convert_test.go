package server

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestPageTokenIsBoundToRegionAndAccount(t *testing.T) {
	us, eu := NewConverter(newTestCluster(), 0), NewConverter(newTestCluster(), 1)
	text := us.RenderEntries(&wire.Request{Account: "us.a"}, &wire.Response{NextPageStart: 77}).NextPageToken
	var request wire.Request
	require.NoError(t, us.ConvertListEntries(&pb.ListEntriesRequest{AccountId: "us.a", PageToken: text}, &request))
	require.EqualValues(t, 77, request.PageStart)
	require.ErrorContains(t, eu.ConvertListEntries(&pb.ListEntriesRequest{AccountId: "us.a", PageToken: text}, &request),
		"valid in region us only")
	require.ErrorContains(t, us.ConvertListEntries(&pb.ListEntriesRequest{AccountId: "us.b", PageToken: text}, &request),
		`not issued for account "us.b"`)
}

func FuzzPageToken(f *testing.F) {
	converter := NewConverter(newTestCluster(), 0)
	f.Add(converter.formatPageToken(&wire.Request{Account: "us.a"}, 5))
	f.Fuzz(func(t *testing.T, text string) {
		if pageStart, err := converter.parsePageToken(&wire.Request{Account: "us.a"}, text); err == nil {
			require.Equal(t, text, converter.formatPageToken(&wire.Request{Account: "us.a"}, pageStart))
		}
	})
}

// requireValidTransfer checks the invariants that the ledger relies on.
func requireValidTransfer(t *testing.T, request *wire.Request) {
	sum, accounts := new(big.Int), map[string]bool{request.Account: true}
	for _, payee := range request.Payees {
		require.Positive(t, payee.Amount)
		require.NotContains(t, accounts, payee.To)
		accounts[payee.To] = true
		sum.Add(sum, big.NewInt(payee.Amount))
	}
	require.Positive(t, request.Amount)
	require.Zero(t, sum.Cmp(big.NewInt(request.Amount)))
	require.LessOrEqual(t, len(request.Payees), MaxPayees)
}

func FuzzTransferJSON(f *testing.F) {
	converter := NewConverter(newTestCluster(), 0)
	f.Add([]byte(`{"account_id":"us.a","id":"us.k","to":"eu.b","amount":"5"}`))
	f.Add([]byte(`{"account_id":"us.a","id":"us.k","payees":[{"to":"eu.b","amount":9223372036854775806},{"to":"eu.c","amount":1}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var message pb.TransferRequest
		var request wire.Request
		if unmarshalStrict(data, &message) == nil && converter.ConvertTransfer(&message, &request) == nil {
			requireValidTransfer(t, &request)
		}
	})
}

func FuzzOperationBatch(f *testing.F) {
	s := &service{converter: NewConverter(newTestCluster(), 0)}
	seed, err := newTransferBatch(0, 2).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var message boundedBatch
		if message.UnmarshalVT(data) != nil || message.operationCount > MaxBatchOperations {
			return
		}
		requests, _, rejections := s.convertBatch(&message, &callOptions{scope: config.ScopeWrite})
		require.Len(t, message.batch.Operations, len(requests)+len(rejections))
		for _, request := range requests {
			if request.Operation == wire.Operation_TRANSFER {
				requireValidTransfer(t, request)
			}
		}
	})
}
