package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// BenchmarkRetryStorm runs once, on the cluster that scripts/retry-storm.sh starts. Each client sends deposits to one node,
// one at a time, and retries without back-off. A JSON client has its own connection, and gRPC clients share 64.
func BenchmarkRetryStorm(b *testing.B) {
	const accountCount, rampTime, duration, retryDelay = 64, 3 * time.Second, 15 * time.Second, 20 * time.Millisecond
	endpoints, ledger, accountIDs := loadBenchmarkEndpoints(b), openBenchmarkClient(b), make([]string, accountCount)
	clientCount, err := strconv.Atoi(os.Getenv("ESCROWDB_CLIENT_COUNT"))
	require.NoError(b, err, "ESCROWDB_CLIENT_COUNT")
	for index := range accountIDs {
		accountIDs[index] = ledger.MintID()
		_, err := ledger.CreateAccount(b.Context(), accountIDs[index], "USD", 0)
		require.NoError(b, err)
	}
	var connections []pb.LedgerClient
	if os.Getenv("ESCROWDB_INTERFACE") == "grpc" {
		connections = openGRPCConnections(b, endpoints, 64)
	}
	var clients errgroup.Group
	var confirmedCount, retryCount atomic.Int64
	startTime, maxLatencies := time.Now(), make([]time.Duration, clientCount)
	for index := range clientCount {
		clients.Go(func() error {
			time.Sleep(rampTime * time.Duration(index) / time.Duration(clientCount))
			transport := new(http.Transport)
			defer transport.CloseIdleConnections()
			sendDeposit := func(accountID, paymentID string) (bool, error) {
				if connections != nil {
					return callDeposit(b, connections[index%len(connections)], endpoints, accountID, paymentID)
				}
				return postDeposit(b, transport, endpoints, accountID, paymentID)
			}
			for paymentID := ledger.MintID(); ; {
				sendTime := time.Now()
				isConfirmed, err := sendDeposit(accountIDs[index%accountCount], paymentID)
				if maxLatencies[index] = max(maxLatencies[index], time.Since(sendTime)); err != nil {
					return err
				}
				if !isConfirmed {
					retryCount.Add(1)
					time.Sleep(retryDelay)
					continue
				}
				if confirmedCount.Add(1); time.Since(startTime) > duration {
					return nil
				}
				paymentID = ledger.MintID()
			}
		})
	}
	time.Sleep(rampTime)
	rampConfirmedCount, rampRetryCount := confirmedCount.Load(), retryCount.Load()
	time.Sleep(duration - rampTime)
	b.ReportMetric(float64(confirmedCount.Load()-rampConfirmedCount)/(duration-rampTime).Seconds(), "confirmed/s")
	b.ReportMetric(float64(retryCount.Load()-rampRetryCount)/(duration-rampTime).Seconds(), "retries/s")
	require.NoError(b, clients.Wait())
	b.ReportMetric(slices.Max(maxLatencies).Seconds(), "slowest-answer-s")

	var balanceSum int64
	for _, accountID := range accountIDs {
		account, err := ledger.GetAccount(b.Context(), accountID)
		require.NoError(b, err)
		var balance int64
		_, err = fmt.Sscan(account.GetBalance(), &balance)
		require.NoError(b, err)
		balanceSum += balance
	}
	require.Equal(b, confirmedCount.Load(), balanceSum)
}

// postDeposit returns an error unless the answer is a confirmation or a retryable error.
func postDeposit(b *testing.B, transport *http.Transport, endpoints *client.Endpoints, accountID, paymentID string) (bool, error) {
	url := endpoints.Regions["us"].Nodes[2].HTTP + "/v1/accounts/" + accountID + "/deposits"
	request, err := http.NewRequestWithContext(b.Context(), http.MethodPost, url, strings.NewReader(`{"id":"`+paymentID+`","amount":1}`))
	if err != nil {
		return false, err
	}
	request.Header.Set("Authorization", "Bearer "+endpoints.Token)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK && !slices.Contains(retryableStatusCodes, response.StatusCode) {
		return false, fmt.Errorf("%s: %s %s", url, response.Status, body)
	}
	return response.StatusCode == http.StatusOK, err
}

func openGRPCConnections(b *testing.B, endpoints *client.Endpoints, count int) (connections []pb.LedgerClient) {
	for range count {
		connection, err := grpc.NewClient(endpoints.Regions["us"].Nodes[2].GRPC,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
		require.NoError(b, err)
		b.Cleanup(func() { connection.Close() })
		connections = append(connections, pb.NewLedgerClient(connection))
	}
	return connections
}

// callDeposit is postDeposit for unary gRPC.
func callDeposit(b *testing.B, connection pb.LedgerClient, endpoints *client.Endpoints, accountID, paymentID string) (bool, error) {
	ctx := metadata.AppendToOutgoingContext(b.Context(), "authorization", "Bearer "+endpoints.Token)
	_, err := connection.Deposit(ctx, &pb.DepositRequest{AccountId: accountID, Id: paymentID, Amount: 1})
	if slices.Contains([]codes.Code{codes.ResourceExhausted, codes.Unavailable, codes.DeadlineExceeded}, status.Code(err)) {
		return false, nil
	}
	return err == nil, err
}
