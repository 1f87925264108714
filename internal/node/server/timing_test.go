package server

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/servertiming"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestEveryInterfaceCarriesTheTimingOfSampledRequestsOnly(t *testing.T) {
	backend := &fixedBackend{}
	f := startFixture(t, backend, nil)
	ctx, deposit := withAuthorization(t.Context(), f.writeHeader), &pb.DepositRequest{AccountId: "us.a", Id: "us.p", Amount: 1}
	stream, err := f.client.Execute(ctx)
	require.NoError(t, err)
	defer func() { require.NoError(t, stream.CloseSend()) }()
	for name, getTiming := range map[string]func() *pb.Timing{
		"grpc": func() *pb.Timing {
			var header metadata.MD
			_, err := f.client.Deposit(ctx, deposit, grpc.Header(&header))
			require.NoError(t, err)
			return servertiming.Parse(strings.Join(header.Get("Server-Timing"), ","))
		},
		"json": func() *pb.Timing {
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+f.httpAddress+"/v1/accounts/us.a/deposits",
				strings.NewReader(`{"id": "us.p", "amount": "1"}`))
			require.NoError(t, err)
			request.Header.Set(authorizationHeader, f.writeHeader)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			return servertiming.Parse(response.Header.Get("Server-Timing"))
		},
		"stream": func() *pb.Timing {
			require.NoError(t, stream.Send(&pb.OperationBatch{Operations: []*pb.Operation{{Request: &pb.Operation_Deposit{Deposit: deposit}}}}))
			batch, err := stream.Recv()
			require.NoError(t, err)
			return batch.Results[0].Timing
		},
	} {
		backend.setResponse(&wire.Response{Timestamp: 1, Timing: &pb.Timing{RoundUs: 1}})
		timing := getTiming()
		require.Equal(t, []any{"us-1", uint32(1)}, []any{timing.GetNode(), timing.GetRoundUs()}, name)
		backend.setResponse(&wire.Response{Timestamp: 1})
		require.Nil(t, getTiming(), name)
	}
}

func TestSlowRequestLogIsRateLimited(t *testing.T) {
	var output strings.Builder
	log := slowRequestLog{logger: slog.New(slog.NewTextHandler(&output, nil))}
	request, timing := &wire.Request{Operation: wire.Operation_DEPOSIT, Account: "us.a"}, &pb.Timing{ReplicationUs: 99_500, ReplyUs: 500}
	log.logRequest(request, &wire.Response{Timing: timing}, slowRequestDuration-1, 0)
	log.logRequest(request, &wire.Response{Timing: timing, CrossRegion: true}, time.Second, 0)
	require.Empty(t, output.String())
	for _, uptime := range []time.Duration{0, time.Second, slowLogInterval - 1, slowLogInterval} {
		log.logRequest(request, &wire.Response{Timing: timing}, slowRequestDuration, uptime)
	}
	require.Regexp(t, `^.*operation=DEPOSIT account=us.a total_ms=100 .* replication_ms=99.5 .* skipped_count=0\n.* skipped_count=2\n$`, output.String())
}
