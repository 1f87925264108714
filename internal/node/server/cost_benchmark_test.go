package server

import (
	"bytes"
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/wire"
)

// newBenchmarkResponse answers both a write and an account read.
func newBenchmarkResponse(regionCount int) *wire.Response {
	return &wire.Response{Timestamp: 1 << 60, Accounts: []*wire.AccountState{{
		Id: "us.account1", Currency: "USD", Balance: "125000", Held: "0", Available: "125000",
		Shares: slices.Repeat([]string{"25000"}, regionCount),
	}}}
}

// BenchmarkJSONRequest has a client that neither parses nor allocates.
func BenchmarkJSONRequest(b *testing.B) {
	for _, test := range []struct{ name, route, body string }{
		{"transfer", transferRoute, `{"id":"us.0123456789abcdefghijklm","to":"eu.account2","amount":"1250"}`},
		{"read", "GET /v1/accounts/us.account1", ""},
	} {
		b.Run(test.name, func(b *testing.B) {
			f := startFixture(b, &fixedBackend{response: newBenchmarkResponse(2)}, nil)
			connection, err := net.Dial("tcp", f.httpAddress)
			require.NoError(b, err)
			defer connection.Close()
			request := fmt.Appendf(nil, "%s HTTP/1.1\r\nHost: node\r\nUser-Agent: benchmark\r\nAuthorization: %s\r\n"+
				"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", test.route, f.writeHeader, len(test.body), test.body)
			response := make([]byte, 4096)
			for b.Loop() {
				_, err = connection.Write(request)
				require.NoError(b, err)
				size, err := connection.Read(response)
				require.NoError(b, err)
				require.True(b, bytes.HasPrefix(response, []byte("HTTP/1.1 200")) && bytes.HasSuffix(response[:size], []byte("}\n")))
			}
		})
	}
}

func BenchmarkUnaryCall(b *testing.B) {
	f := startFixture(b, &fixedBackend{response: newBenchmarkResponse(2)}, nil)
	ctx, request := withAuthorization(b.Context(), f.writeHeader), newTransferBatch(0, 1).Operations[0].GetTransfer()
	for b.Loop() {
		_, err := f.client.Transfer(ctx, request)
		require.NoError(b, err)
	}
}

// BenchmarkStreamReads decodes 16 account reads and encodes their results, for five regions.
func BenchmarkStreamReads(b *testing.B) {
	read := &pb.Operation{Tag: 1, Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: "us.account1"}}}
	input, err := (&pb.OperationBatch{Operations: slices.Repeat([]*pb.Operation{read}, 16)}).MarshalVT()
	require.NoError(b, err)
	completions := slices.Repeat([]completion{{
		request: &wire.Request{Operation: wire.Operation_GET_ACCOUNT}, response: newBenchmarkResponse(5),
	}}, 16)
	cluster := configtest.NewCluster(1, config.ReplicaCount, config.ReplicaCount, "us", "eu", "sa", "ap", "af")
	renderer := resultRenderer{converter: NewConverter(cluster, 0)}
	var batch boundedBatch
	var output []byte
	for b.Loop() {
		require.NoError(b, batch.UnmarshalVT(input))
		output, err = appendMessage(output[:0], renderer.renderResults(completions))
		require.NoError(b, err)
	}
}
