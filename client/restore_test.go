package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/token"
)

func TestTokenOfALostWriteFailsOneRead(t *testing.T) {
	lostToken, message := token.Format([]uint64{5, 7}), token.FormatLostMessage("us", []uint64{9, 7})
	for name, read := range map[string]func(ledger *client.Client) error{
		"stream": func(ledger *client.Client) error { _, err := ledger.GetAccount(t.Context(), "us.a"); return err },
		"unary":  func(ledger *client.Client) error { _, err := ledger.GetAudit(t.Context()); return err },
	} {
		ledger := openClient(t, client.Options{}, &clienttest.Node{
			HandleOperation: func(b *batch, _ *operation) *result {
				if b.GetConsistencyToken() == lostToken {
					return clienttest.NewErrorResult(codes.FailedPrecondition, message)
				}
				return &result{Response: &pb.Result_Account{Account: new(pb.Account)}}
			},
			HandleUnary: func(ctx context.Context, _ any) (any, error) {
				if sent := metadata.ValueFromIncomingContext(ctx, "consistency-token"); len(sent) > 0 && sent[0] == lostToken {
					return nil, status.Error(codes.FailedPrecondition, message)
				}
				return new(pb.Audit), nil
			},
		})
		require.NoError(t, ledger.MergeConsistencyToken(lostToken))
		require.ErrorIs(t, read(ledger), client.ErrRestored, name)
		require.NoError(t, read(ledger), name)
		require.Equal(t, token.Format([]uint64{9, 7}), ledger.GetConsistencyToken(), name)
	}
}

func TestReplacementOfACallsTokenStaysOutOfTheClients(t *testing.T) {
	message, option := token.FormatLostMessage("us", []uint64{9, 7}), client.WithConsistencyToken(token.Format([]uint64{5, 7}))
	ledger := openClient(t, client.Options{}, &clienttest.Node{
		HandleOperation: func(*batch, *operation) *result { return clienttest.NewErrorResult(codes.FailedPrecondition, message) },
		HandleUnary:     func(context.Context, any) (any, error) { return nil, status.Error(codes.FailedPrecondition, message) },
	})
	_, err := ledger.GetAccount(t.Context(), "us.a", option)
	require.ErrorIs(t, err, client.ErrRestored)
	_, err = ledger.GetAudit(t.Context(), option)
	require.ErrorIs(t, err, client.ErrRestored)
	require.Empty(t, ledger.GetConsistencyToken())
}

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
	lostTokenFailure := clienttest.NewErrorResult(codes.FailedPrecondition, token.FormatLostMessage("us", []uint64{9, 7}))
	for name, results := range map[string][]*result{
		"this release":        {clienttest.NewErrorResult(codes.Unavailable, ids.UnknownOutcomePrefix+"summarized")},
		"an earlier release":  {clienttest.NewErrorResult(codes.FailedPrecondition, "summarized")},
		"retry of lost token": {clienttest.NewErrorResult(codes.DeadlineExceeded, "timeout"), lostTokenFailure},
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

const testTimestamp, testHistoryID = 1_800_000_000_000_000_000, 1_800_000_000_000

func TestWriteWithACallTokenFromBeforeARestoreLetsANodeMergeIt(t *testing.T) {
	callToken, writeToken := token.Format([]uint64{testTimestamp}), token.Format([]uint64{testTimestamp + token.MinRestoreShift})
	markedToken := token.Format([]uint64{testTimestamp + token.MinRestoreShift, 0, 3})
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(b *batch, _ *operation) *result {
		responseToken := map[string]string{"": writeToken, callToken: markedToken}[b.GetConsistencyToken()]
		return clienttest.NewWriteResult(&pb.WriteResponse{Status: pb.Status_confirmed, ConsistencyToken: responseToken})
	}})
	response, err := ledger.Deposit(t.Context(), "us.a", 1, client.WithConsistencyToken(callToken))
	require.NoError(t, err)
	require.Equal(t, markedToken, response.GetConsistencyToken())
	require.Equal(t, writeToken, ledger.GetConsistencyToken())
}

func TestCallWithItsOwnTokenKeepsTheLossInTheClientToken(t *testing.T) {
	lostToken, writeToken := token.Format([]uint64{testTimestamp}), token.Format([]uint64{testTimestamp + token.MinRestoreShift})
	markedToken := token.Format([]uint64{testTimestamp + token.MinRestoreShift, 0, 3})
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(b *batch, o *operation) *result {
		responseToken := map[string]string{"": writeToken, lostToken: markedToken}[b.GetConsistencyToken()]
		if o.GetGetPayment() != nil && b.GetConsistencyToken() == lostToken {
			return clienttest.NewErrorResult(codes.FailedPrecondition, token.FormatLostMessage("us", []uint64{testTimestamp + token.MinRestoreShift}))
		} else if o.GetGetPayment() != nil {
			return &result{Response: &pb.Result_Payment{Payment: &pb.Payment{Status: pb.Status_confirmed, ConsistencyToken: responseToken}}}
		}
		return clienttest.NewWriteResult(&pb.WriteResponse{Status: pb.Status_confirmed, ConsistencyToken: responseToken})
	}})
	require.NoError(t, ledger.MergeConsistencyToken(lostToken))
	_, err := ledger.GetPayment(t.Context(), "us.a", "us.k", client.WithConsistencyToken(""))
	require.NoError(t, err)
	require.Equal(t, lostToken, ledger.GetConsistencyToken())
	response, err := ledger.Deposit(t.Context(), "us.a", 1, client.WithConsistencyToken(""))
	require.NoError(t, err)
	require.Equal(t, writeToken, response.GetConsistencyToken())
	require.Equal(t, markedToken, ledger.GetConsistencyToken())
}

func TestRejectedTokenOfARepetitionDeniesNoExecutedWrite(t *testing.T) {
	rejectedToken, writeToken := token.Format([]uint64{testTimestamp, testHistoryID}), token.Format([]uint64{testTimestamp})
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(b *batch, _ *operation) *result {
		if b.GetConsistencyToken() == rejectedToken {
			return clienttest.NewErrorResult(codes.InvalidArgument, "token has 2 components")
		}
		return clienttest.NewWriteResult(&pb.WriteResponse{Status: pb.Status_confirmed, ConsistencyToken: writeToken})
	}})
	_, err := ledger.Withdraw(t.Context(), "us.a", 1, client.WithConsistencyToken(rejectedToken))
	require.ErrorIs(t, err, client.ErrUnknownOutcome)
	require.NotErrorIs(t, err, client.ErrInvalid)
	require.ErrorContains(t, err, "token has 2 components")

	require.NoError(t, ledger.MergeConsistencyToken(rejectedToken))
	rejectedToken = ledger.GetConsistencyToken()
	response, err := ledger.Withdraw(t.Context(), "us.a", 1, client.WithConsistencyToken(""))
	require.NoError(t, err)
	require.Equal(t, writeToken, response.GetConsistencyToken())
}

func TestReplacementOfACallTokenDoesNotEnterTheClientToken(t *testing.T) {
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(*batch, *operation) *result {
		return clienttest.NewErrorResult(codes.FailedPrecondition, token.FormatLostMessage("us", []uint64{9}))
	}})
	_, err := ledger.GetAccount(t.Context(), "us.a", client.WithConsistencyToken(token.Format([]uint64{5})))
	require.ErrorIs(t, err, client.ErrRestored)
	require.Empty(t, ledger.GetConsistencyToken())
}

func TestClientTokenCoversALookupWithoutATokenAfterARestore(t *testing.T) {
	paymentToken := token.Format([]uint64{testTimestamp + token.MinRestoreShift})
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(*batch, *operation) *result {
		return &result{Response: &pb.Result_Payment{Payment: &pb.Payment{Status: pb.Status_confirmed, ConsistencyToken: paymentToken}}}
	}})
	require.NoError(t, ledger.MergeConsistencyToken(token.Format([]uint64{testTimestamp})))
	_, err := ledger.GetPayment(t.Context(), "us.a", "us.k", client.WithConsistencyToken(""))
	require.NoError(t, err)
	require.Equal(t, paymentToken, ledger.GetConsistencyToken())
}

// The node returns no loss mark and no gap ends, as below cluster version 5.
func TestClientTokenCoversALookupOnceItsLossIsReported(t *testing.T) {
	const restoredTimestamp = testTimestamp + token.MinRestoreShift
	var lookupTokens []string
	handleOperation := func(b *batch, o *operation) *result {
		if o.GetGetPayment() != nil {
			lookupTokens = append(lookupTokens, b.GetConsistencyToken())
		}
		if b.GetConsistencyToken() != "" {
			return clienttest.NewErrorResult(codes.FailedPrecondition, token.FormatLostMessage("us", []uint64{restoredTimestamp}))
		}
		return &result{Response: &pb.Result_Payment{Payment: &pb.Payment{Status: pb.Status_confirmed, ConsistencyToken: token.Format([]uint64{restoredTimestamp + 9})}}}
	}
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: handleOperation})
	require.NoError(t, ledger.MergeConsistencyToken(token.Format([]uint64{testTimestamp, testTimestamp})))
	payment, err := ledger.GetPayment(t.Context(), "us.a", "us.k", client.WithConsistencyToken(""))
	require.NoError(t, err)
	require.Equal(t, pb.Status_confirmed, payment.GetStatus())
	require.Equal(t, []string{"", token.Format([]uint64{testTimestamp})}, lookupTokens)
	other := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: handleOperation})
	require.NoError(t, other.MergeConsistencyToken(ledger.GetConsistencyToken()))
	_, err = ledger.GetAccount(t.Context(), "us.a")
	require.ErrorIs(t, err, client.ErrRestored)
	require.Equal(t, token.Format([]uint64{restoredTimestamp + 9, testTimestamp}), ledger.GetConsistencyToken())

	_, err = other.GetAccount(t.Context(), "us.a")
	require.ErrorIs(t, err, client.ErrRestored)
}

func TestLookupRaisesTheLossMarkAboveOneThatWasReported(t *testing.T) {
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(b *batch, _ *operation) *result {
		if b.GetConsistencyToken() != "" {
			message := token.FormatLostMessage("us", []uint64{laterComponent})
			return clienttest.NewErrorResult(codes.FailedPrecondition, token.AddLossMark(message, []uint64{0, 0, 3}))
		}
		return &result{Response: &pb.Result_Payment{Payment: &pb.Payment{Status: pb.Status_confirmed, ConsistencyToken: token.Format([]uint64{laterComponent + 9})}}}
	}})
	require.NoError(t, ledger.MergeConsistencyToken(token.Format([]uint64{firstLostComponent, 0, 4})))
	_, err := ledger.GetPayment(t.Context(), "us.a", "us.k", client.WithConsistencyToken(""))
	require.NoError(t, err)
	require.Equal(t, token.Format([]uint64{laterComponent + 9, 0, 5}), ledger.GetConsistencyToken())
}

func TestClientTokenCoversALookupButNotItsCallToken(t *testing.T) {
	paymentComponents := []uint64{testTimestamp}
	var lookupCount atomic.Int64
	ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(b *batch, _ *operation) *result {
		lookupCount.Add(1)
		sent, _ := token.Parse(b.GetConsistencyToken())
		return &result{Response: &pb.Result_Payment{Payment: &pb.Payment{Status: pb.Status_confirmed, ConsistencyToken: token.Format(token.Merge(sent, paymentComponents))}}}
	}})
	callToken := token.Format([]uint64{testTimestamp + 1, testTimestamp})
	payment, err := ledger.GetPayment(t.Context(), "us.a", "us.k", client.WithConsistencyToken(callToken))
	require.NoError(t, err)
	require.Equal(t, callToken, payment.GetConsistencyToken())
	require.Equal(t, token.Format(paymentComponents), ledger.GetConsistencyToken())
	_, err = ledger.GetPayment(t.Context(), "us.a", "us.k", client.WithConsistencyToken(token.Format(paymentComponents)))
	require.NoError(t, err)
	require.EqualValues(t, 3, lookupCount.Load(), "a lookup that the client's token covers is not repeated")
}

func TestMergeReportsADiscardedHistoryWithManyRegions(t *testing.T) {
	for _, regionCount := range []int{15, 16} {
		formatToken := func(historyID uint64) string {
			components := make([]uint64, regionCount+1)
			components[0], components[regionCount] = testTimestamp, historyID
			return token.Format(components)
		}
		discarded, present := formatToken(testHistoryID), formatToken(testHistoryID+1)
		for _, mergedTokens := range [][2]string{{discarded, present}, {present, discarded}, {formatToken(0), present}} {
			ledger := openClient(t, client.Options{}, newRestoredNode(new(atomic.Int64)))
			require.NoError(t, ledger.MergeConsistencyToken(mergedTokens[0]))
			require.ErrorIs(t, ledger.MergeConsistencyToken(mergedTokens[1]), client.ErrRestored)
			require.Equal(t, present, ledger.GetConsistencyToken())
			for _, text := range mergedTokens {
				require.NoError(t, ledger.MergeConsistencyToken(text))
			}
		}
	}
}

// The discarded history has had more restores than the present one, so its component is higher.
func TestTokenOfADiscardedHistoryFailsOneRead(t *testing.T) {
	discarded := token.Format([]uint64{testTimestamp + 2*token.MinRestoreShift, testHistoryID})
	present := []uint64{testTimestamp + token.MinRestoreShift, testHistoryID + 1}
	for _, mergedTokens := range [][]string{{discarded}, {discarded, token.Format(present)}, {token.Format(present), discarded}} {
		ledger := openClient(t, client.Options{}, &clienttest.Node{HandleOperation: func(b *batch, _ *operation) *result {
			components, _ := token.Parse(b.GetConsistencyToken())
			switch {
			case components[0] != present[0]:
				return clienttest.NewErrorResult(codes.FailedPrecondition, token.FormatLostMessage("us", present))
			case len(components) > 2 && token.IsLossPending(components[2]):
				return clienttest.NewErrorResult(codes.FailedPrecondition, token.FormatLostMessage("us", append(components[:2], components[2]+1)))
			default:
				return &result{Response: &pb.Result_Account{Account: new(pb.Account)}}
			}
		}})
		for _, expectedErr := range []error{client.ErrRestored, nil} {
			for _, text := range mergedTokens {
				require.NoError(t, ledger.MergeConsistencyToken(text))
			}
			_, err := ledger.GetAccount(t.Context(), "us.a")
			require.ErrorIs(t, err, expectedErr)
		}
	}
}
