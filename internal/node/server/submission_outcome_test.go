package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// isNotExecutedCode reports whether the manual lets a client conclude from code that its write has no effect.
func isNotExecutedCode(code codes.Code) bool {
	return !slices.Contains([]codes.Code{codes.OK, codes.ResourceExhausted, codes.Unavailable, codes.DeadlineExceeded}, code)
}

// depositSenders send one deposit through each interface, and report whether the answer means "not executed".
var depositSenders = map[string]func(ctx context.Context, f *fixture, header string) (isNotExecuted bool, answer any){
	"JSON": func(ctx context.Context, f *fixture, header string) (bool, any) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+f.httpAddress+"/v1/accounts/us.a/deposits", strings.NewReader(`{"id": "us.k", "amount": 1}`))
		if err != nil {
			return true, err
		}
		request.Header.Set(authorizationHeader, header)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return false, err
		}
		defer response.Body.Close()
		return response.StatusCode/100 == 4 && response.StatusCode != http.StatusTooManyRequests, response.Status
	},
	"unary": func(ctx context.Context, f *fixture, header string) (bool, any) {
		_, err := f.client.Deposit(withAuthorization(ctx, header), &pb.DepositRequest{AccountId: "us.a", Id: "us.k", Amount: 1})
		return isNotExecutedCode(status.Code(err)), err
	},
	"stream": func(ctx context.Context, f *fixture, header string) (bool, any) {
		stream, err := f.client.Execute(withAuthorization(ctx, header))
		if err != nil {
			return true, err
		}
		deposit := &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: "us.a", Id: "us.k", Amount: 1}}
		if err := stream.Send(&pb.OperationBatch{Operations: []*pb.Operation{{Request: deposit}}}); err != nil {
			return true, err
		}
		batch, err := stream.Recv()
		if err != nil {
			return isNotExecutedCode(status.Code(err)), err
		}
		return isNotExecutedCode(codes.Code(batch.Results[0].GetError().GetCode())), batch
	},
}

func TestSubmittedWriteIsNeverReportedAsNotExecuted(t *testing.T) {
	editToken := func(edit func(token *config.Token)) func(f *fixture) {
		return func(f *fixture) {
			f.updateTokens(func(cluster *config.Cluster) { edit(&cluster.Tokens[len(cluster.Tokens)-1]) })
		}
	}
	events := map[string]func(f *fixture){
		"revocation":     editToken(func(token *config.Token) { token.SHA256 = strings.Repeat("0", 64) }),
		"expiry":         editToken(func(token *config.Token) { token.ExpireTime = time.Unix(1, 0) }),
		"narrower scope": editToken(func(token *config.Token) { token.Scope = config.ScopeRead }),
		"shutdown":       func(f *fixture) { f.server.stopStreams() },
	}
	for number := range wire.Code_name {
		// With these, the ledger itself has decided against the request.
		if code := wire.Code(number); code == wire.Code_INVALID || code == wire.Code_CONFLICT || code == wire.Code_NOT_FOUND {
			continue
		}
		for eventName, applyEvent := range events {
			for interfaceName, sendDeposit := range depositSenders {
				t.Run(fmt.Sprint(wire.Code(number), "/", eventName, "/", interfaceName), func(t *testing.T) {
					t.Parallel()
					backend := make(manualBackend)
					f := startFixture(t, backend, nil)
					header, _ := f.addAdminToken()
					var isSubmitted bool
					finished := make(chan struct{})
					go func() {
						defer close(finished)
						select {
						case submitted := <-backend:
							isSubmitted = true
							applyEvent(f)
							// The delay only lets the server react to the event first.
							time.Sleep(10 * time.Millisecond)
							submitted.done(0, &wire.Response{Code: wire.Code(number), Timestamp: 1})
						case <-time.After(time.Minute):
						}
					}()
					isNotExecuted, answer := sendDeposit(t.Context(), f, header)
					require.False(t, isNotExecuted, "%v", answer)
					<-finished
					require.True(t, isSubmitted)
				})
			}
		}
	}
}
