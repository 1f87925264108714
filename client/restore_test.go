package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
)

func TestIterateEntriesRestartsAfterARestore(t *testing.T) {
	newPage := func(paymentIDs, nextPageToken string) *pb.ListEntriesResponse {
		page := &pb.ListEntriesResponse{NextPageToken: nextPageToken}
		for _, paymentID := range paymentIDs {
			page.Entries = append(page.Entries, &pb.Entry{PaymentId: string(paymentID)})
		}
		return page
	}
	for restoredIDs, expectedErr := range map[string]error{"cbda": nil, "cad": client.ErrRestored} {
		firstPages := make(chan *pb.ListEntriesResponse, 2)
		firstPages <- newPage("ab", "stale")
		firstPages <- newPage(restoredIDs, "")
		ledger := openClient(t, client.Options{}, &clienttest.Node{HandleUnary: func(_ context.Context, request any) (any, error) {
			if listing, isListing := request.(*pb.ListEntriesRequest); isListing && listing.GetPageToken() == "" {
				return <-firstPages, nil
			}
			return nil, status.Error(codes.FailedPrecondition, "page_token was issued before a restore")
		}})
		var yieldedIDs string
		var lastErr error
		for entry, err := range ledger.IterateEntries(t.Context(), "us.a") {
			yieldedIDs, lastErr = yieldedIDs+entry.GetPaymentId(), err
		}
		require.Equal(t, "abcd", yieldedIDs)
		require.ErrorIs(t, lastErr, expectedErr)
	}
}

func TestWriteThatARestoreMayHaveKeptHasAnUnknownOutcome(t *testing.T) {
	awaitingReplay := clienttest.NewErrorResult(codes.Unavailable, "summarized")
	awaitingReplay.GetError().Details = &pb.ErrorDetails{Cause: pb.ErrorCause_awaiting_replay}
	for name, results := range map[string][]*result{
		"first attempt":      {awaitingReplay},
		"retry":              {clienttest.NewErrorResult(codes.DeadlineExceeded, "timeout"), awaitingReplay},
		"an earlier release": {clienttest.NewErrorResult(codes.FailedPrecondition, "summarized")},
	} {
		var attemptCount atomic.Int64
		ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(*batch, *operation) *result {
			return results[min(int(attemptCount.Add(1)), len(results))-1]
		}})
		_, err := ledger.Withdraw(t.Context(), "us.a", 100)
		require.ErrorIs(t, err, client.ErrUnknownOutcome, name)
		require.NotErrorIs(t, err, client.ErrRestored, name)
		require.EqualValues(t, len(results), attemptCount.Load(), name)
	}
}
