package server

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/config/configtest"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// formatTestToken returns the token of a write in newTestCluster.
func formatTestToken(region int, timestamp uint64) string {
	return token.Position{Origin: newTestCluster().GetTokenOrigin(region), ShardCount: 1, Timestamp: timestamp}.String()
}

func TestWriteTokenNamesTheShardsOfItsPostings(t *testing.T) {
	const shardCount = 32
	converter, payees := NewConverter(configtest.NewCluster(shardCount, 3, 3, "us"), 0), []*pb.Payee{{To: "us.b"}, {To: "us.c"}}
	payer, first, second := uint16(ids.GetShard("us.a", shardCount)), uint16(ids.GetShard("us.b", shardCount)), uint16(ids.GetShard("us.c", shardCount))
	for _, test := range []struct {
		request  *wire.Request
		response *wire.Response
		expected []uint16
	}{
		{&wire.Request{Operation: wire.Operation_DEPOSIT}, &wire.Response{}, []uint16{payer}},
		{&wire.Request{Operation: wire.Operation_TRANSFER, Payees: payees}, &wire.Response{}, []uint16{first, second}},
		{&wire.Request{Operation: wire.Operation_TRANSFER, Payees: payees}, &wire.Response{Reason: pb.Reason_account_frozen}, []uint16{payer}},
		{&wire.Request{Operation: wire.Operation_HOLD, Payees: payees[:1]}, &wire.Response{}, []uint16{payer}},
		{&wire.Request{Operation: wire.Operation_CAPTURE}, &wire.Response{Payment: &pb.Payment{Payees: payees[:1]}}, []uint16{first}},
		{&wire.Request{Operation: wire.Operation_CAPTURE}, &wire.Response{}, []uint16{token.AllShards}},
		{&wire.Request{Operation: wire.Operation_GET_PAYMENT}, &wire.Response{Payment: &pb.Payment{Payees: payees[1:]}}, []uint16{second}},
		{&wire.Request{Operation: wire.Operation_GET_PAYMENT}, &wire.Response{Payment: &pb.Payment{Kind: pb.PaymentKind_hold, Payees: payees[1:]}}, []uint16{payer}},
	} {
		test.request.Account, test.response.Timestamp = "us.a", 9
		var expected token.Token
		for _, payee := range test.expected {
			expected = expected.AddPosition(token.Position{Origin: converter.ownOrigin, ShardCount: shardCount, Shard: payer, PayeeShard: payee, Timestamp: 9})
		}
		require.Equal(t, expected.String(), converter.formatWriteToken(test.request, test.response), test.request)
	}
}

func TestTokenFollowsTheRestoreOfAnotherRegionOnly(t *testing.T) {
	f := startFixture(t, new(fixedBackend), nil)
	f.updateTokens(func(cluster *config.Cluster) {
		for region := range cluster.Regions {
			cluster.AddLostPeriod(region, config.LostPeriod{After: 1, Until: 2}, time.Now())
		}
	})
	for region, expected := range []uint8{0, 1} {
		parsed, err := token.Parse(f.server.service.converter.formatWriteToken(new(wire.Request), &wire.Response{Origin: uint32(region), Timestamp: 9}))
		require.NoError(t, err)
		require.Equal(t, expected, parsed.Positions[0].RestoreCount)
	}
}

// A client cannot merge elements of format 1, so its token would otherwise grow until every request is rejected.
func TestResponseMergesTheSentTokensOfFormat1(t *testing.T) {
	const timestamp = 1 << 60
	request := &wire.Request{Operation: wire.Operation_DEPOSIT, Account: "us.a"}
	for index := range uint64(token.MaxElements) {
		request.ConsistencyToken = token.Join(request.ConsistencyToken, token.Vector{timestamp + index, timestamp - index}.String())
	}
	for _, clusterVersion := range []version.Number{version.V5, version.V6} {
		cluster := newTestCluster()
		cluster.ClusterVersion = clusterVersion
		converter := NewConverter(cluster, 0)
		for _, text := range []string{
			converter.formatWriteToken(request, &wire.Response{Timestamp: timestamp}), converter.formatReadToken(request, new(wire.Position)),
		} {
			returned, err := token.Parse(text)
			require.NoError(t, err)
			require.Equal(t, []token.Vector{{timestamp + token.MaxElements - 1, timestamp}}, returned.Vectors)
		}
	}
}

func TestResponseKeepsALostTokenOfFormat1Apart(t *testing.T) {
	const timestamp = 1 << 60
	cluster := newTestCluster()
	// A restore at cluster version 3 has no TokenShift.
	cluster.Regions[1].Restore.LostPeriods = []config.LostPeriod{{After: timestamp, Until: timestamp + 10}}
	lost, later := token.Vector{1: timestamp + 5}, token.Vector{1: timestamp + 20}
	for _, sent := range [][]token.Vector{{lost, later}, {later, lost}} {
		request := &wire.Request{Account: "us.a", ConsistencyToken: token.Token{Vectors: sent}.String()}
		returned, err := token.Parse(NewConverter(cluster, 0).formatWriteToken(request, &wire.Response{Timestamp: timestamp}))
		require.NoError(t, err)
		require.Equal(t, sent, returned.Vectors)
	}
}

func TestEveryInterfaceReturnsErrorDetails(t *testing.T) {
	lost := &pb.ErrorDetails{Cause: pb.ErrorCause_token_lost, RejectedToken: formatTestToken(0, 1), ReplacementToken: formatTestToken(0, 2)}
	f := startFixture(t, &fixedBackend{response: &wire.Response{Code: wire.Code_RESTORED, Message: "lost", Details: lost}}, nil)
	foreignToken := token.Position{Timestamp: 1}.String()
	for _, test := range []struct {
		id, sent string
		expected *pb.ErrorDetails
	}{
		{"us.a", formatTestToken(0, 1), lost},
		{"a", formatTestToken(0, 1), &pb.ErrorDetails{Cause: pb.ErrorCause_invalid_field, Field: "id"}},
		{"us.a", foreignToken + "," + formatTestToken(1, 5), &pb.ErrorDetails{Cause: pb.ErrorCause_token_foreign, RejectedToken: foreignToken, ReplacementToken: formatTestToken(1, 5)}},
	} {
		httpStatus, body := f.sendHTTP(t, "GET /v1/accounts/"+test.id, "", tokenHeader, test.sent)
		require.Equal(t, http.StatusBadRequest, httpStatus)
		require.Contains(t, body, fmt.Sprintf(`"details":{"cause":%q,"field":%q,"rejected_token":%q,"replacement_token":%q}`,
			test.expected.Cause, test.expected.Field, test.expected.RejectedToken, test.expected.ReplacementToken))

		ctx, request := withAuthorization(t.Context(), f.readHeader), &pb.GetAccountRequest{Id: test.id}
		_, err := f.client.GetAccount(metadata.AppendToOutgoingContext(ctx, tokenHeader, test.sent), request)
		requireProtoEqual(t, test.expected, pb.FindErrorDetails(err))

		read := &pb.Operation{ConsistencyToken: test.sent, Request: &pb.Operation_GetAccount{GetAccount: request}}
		results, err := executeBatches(ctx, t, f, &pb.OperationBatch{Operations: []*pb.Operation{read}})
		require.ErrorIs(t, err, io.EOF)
		requireProtoEqual(t, test.expected, results[0].GetError().GetDetails())
	}
}

func BenchmarkWriteResponse(b *testing.B) {
	converter := NewConverter(configtest.NewCluster(32, 3, 3, "us", "eu", "sa", "ap", "af"), 0)
	request := &wire.Request{Operation: wire.Operation_TRANSFER, Account: "us.account1", Payees: []*pb.Payee{{To: "us.account2"}}}
	response := &wire.Response{Timestamp: 1 << 60}
	for name, sent := range map[string]string{"without_token": "", "with_token": converter.formatWriteToken(request, &wire.Response{Timestamp: 1 << 59})} {
		b.Run(name, func(b *testing.B) {
			var result pb.WriteResponse
			for request.ConsistencyToken = sent; b.Loop(); {
				if err := converter.ValidateToken(tokenHeader, sent); err != nil {
					b.Fatal(err)
				}
				converter.fillWriteResponse(request, response, &result)
			}
		})
	}
}
