package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
)

// The timestamps in region 0 of a markingFixture.
const (
	lostWriteTimestamp = testTimestamp + uint64(time.Second)
	restoreTimestamp   = testTimestamp + uint64(time.Minute)
	newWriteTimestamp  = testTimestamp + uint64(time.Hour)
)

// markingFixture is a mock node of a restored cluster of over 14 regions, which computes tokens with the functions of a real one.
type markingFixture struct {
	cluster *config.Cluster
	// beforeWrite and beforeRead run once, when the node has received the next such request.
	beforeWrite, beforeRead atomic.Pointer[func()]
}

func runWithMarkingFixtures(t *testing.T, run func(t *testing.T, f *markingFixture, ledger *client.Client)) {
	for _, regionCount := range []int{config.MaxRegions - 1, config.MaxRegions} {
		for _, restoresAll := range []bool{false, true} {
			t.Run(fmt.Sprintf("regionCount=%d,restoresAll=%t", regionCount, restoresAll), func(t *testing.T) {
				cluster := &config.Cluster{ClusterVersion: version.V5, Regions: make([]config.Region, regionCount)}
				period, restoreTime := config.LostPeriod{After: testTimestamp, Until: restoreTimestamp}, time.Unix(0, int64(restoreTimestamp))
				restoredCount := 1
				if restoresAll {
					period.HistoryID, restoredCount = cluster.StartHistory(restoreTime), regionCount
				}
				for region := range restoredCount {
					cluster.AddLostPeriod(region, period, restoreTime)
				}
				f := &markingFixture{cluster: cluster}
				run(t, f, f.openClient(t, token.Format([]uint64{lostWriteTimestamp})))
			})
		}
	}
}

func runHookOnce(hook *atomic.Pointer[func()]) {
	if run := hook.Swap(nil); run != nil {
		(*run)()
	}
}

func (f *markingFixture) adoptToken(text string) []uint64 {
	components, _ := token.Parse(text)
	return f.cluster.AdoptToken(token.Merge(components, []uint64{0}), func() time.Time { return time.Unix(0, int64(newWriteTimestamp)) })
}

func (f *markingFixture) formatWriteToken(sentText string, timestamp uint64) string {
	components, written := f.adoptToken(sentText), f.cluster.Regions[0].Restore.EncodeToken(timestamp)
	if mark := f.cluster.ComputeLossMark(components, 0, written); mark != 0 {
		written = mark
	}
	return token.Format(f.cluster.AppendHistoryID(token.Merge(components, []uint64{written})))
}

// formatRejection returns the error message of a read with the token text, or "" if that is valid.
func (f *markingFixture) formatRejection(text string) string {
	components := f.adoptToken(text)
	if _, isLost := f.cluster.Regions[0].Restore.DecodeToken(components[0]); !isLost {
		return ""
	}
	components[0] = f.cluster.ReplaceLostComponent(0, components[0])
	return f.cluster.FormatLostTokenMessage("us", components)
}

func (f *markingFixture) openClient(t *testing.T, consistencyToken string) *client.Client {
	ledger := openClient(t, client.Options{AttemptTimeout: testTimeout, SilenceTimeout: testTimeout}, &clienttest.Node{
		HandleOperation: func(b *batch, o *operation) *result {
			responseToken := f.formatWriteToken(b.GetConsistencyToken(), newWriteTimestamp)
			if o.GetGetPayment() == nil {
				runHookOnce(&f.beforeWrite)
				return clienttest.NewWriteResult(&pb.WriteResponse{Status: pb.Status_confirmed, ConsistencyToken: responseToken})
			} else if message := f.formatRejection(b.GetConsistencyToken()); message != "" {
				return clienttest.NewErrorResult(codes.FailedPrecondition, message)
			}
			return &result{Response: &pb.Result_Payment{Payment: &pb.Payment{Status: pb.Status_confirmed, ConsistencyToken: responseToken}}}
		},
		HandleUnary: func(ctx context.Context, request any) (any, error) {
			runHookOnce(&f.beforeRead)
			if message := f.formatRejection(metadata.ValueFromIncomingContext(ctx, "consistency-token")[0]); message != "" {
				return nil, status.Error(codes.FailedPrecondition, message)
			} else if _, isAudit := request.(*pb.GetAuditRequest); isAudit {
				return new(pb.Audit), nil
			}
			return new(pb.ListChangesResponse), nil
		},
	})
	require.NoError(t, ledger.MergeConsistencyToken(consistencyToken))
	return ledger
}

// requireCoveredWrite checks that the token of ledger is valid, and exceeds newWriteTimestamp by no more than the rounding.
func (f *markingFixture) requireCoveredWrite(t *testing.T, ledger *client.Client) {
	t.Helper()
	timestamp, isLost := f.cluster.Regions[0].Restore.DecodeToken(f.adoptToken(ledger.GetConsistencyToken())[0])
	require.False(t, isLost)
	require.GreaterOrEqual(t, timestamp, newWriteTimestamp)
	require.LessOrEqual(t, timestamp, newWriteTimestamp+config.GetMaxTokenRounding(len(f.cluster.Regions)))
}

func TestReplacementCoversAWriteThatEndsDuringTheRead(t *testing.T) {
	runWithMarkingFixtures(t, func(t *testing.T, f *markingFixture, ledger *client.Client) {
		writeErrors := make(chan error, 1)
		f.beforeRead.Store(new(func() { _, err := ledger.Deposit(t.Context(), "us.a", 1); writeErrors <- err }))
		_, err := ledger.GetAudit(t.Context())
		require.ErrorIs(t, err, client.ErrRestored)
		require.NoError(t, <-writeErrors)
		f.requireCoveredWrite(t, ledger)
	})
}

func TestReplacementCoversAWriteThatEndsAfterTheRead(t *testing.T) {
	runWithMarkingFixtures(t, func(t *testing.T, f *markingFixture, ledger *client.Client) {
		readErrors := make(chan error, 1)
		f.beforeWrite.Store(new(func() { _, err := ledger.GetAudit(t.Context()); readErrors <- err }))
		_, err := ledger.Deposit(t.Context(), "us.a", 1)
		require.NoError(t, err)
		require.ErrorIs(t, <-readErrors, client.ErrRestored)
		f.requireCoveredWrite(t, ledger)
	})
}

func TestMergeCoversTheWriteOfAMarkedToken(t *testing.T) {
	runWithMarkingFixtures(t, func(t *testing.T, f *markingFixture, lostClient *client.Client) {
		marked, valid := f.formatWriteToken(lostClient.GetConsistencyToken(), newWriteTimestamp), f.formatWriteToken("", restoreTimestamp+1)
		for _, mergedTokens := range [][2]string{{marked, valid}, {valid, marked}} {
			ledger := f.openClient(t, mergedTokens[0])
			require.ErrorIs(t, ledger.MergeConsistencyToken(mergedTokens[1]), client.ErrRestored)
			f.requireCoveredWrite(t, ledger)
		}
	})
}

func TestExportedTokenCoversALookupWithManyRegions(t *testing.T) {
	runWithMarkingFixtures(t, func(t *testing.T, f *markingFixture, ledger *client.Client) {
		_, err := ledger.GetPayment(t.Context(), "us.a", "us.k", client.WithConsistencyToken(""))
		require.NoError(t, err)
		for _, reader := range []*client.Client{f.openClient(t, ledger.GetConsistencyToken()), ledger} {
			_, err = reader.GetAudit(t.Context())
			require.ErrorIs(t, err, client.ErrRestored)
			f.requireCoveredWrite(t, reader)
		}
	})
}

func TestMergeDuringAMarkedWriteKeepsItCovered(t *testing.T) {
	runWithMarkingFixtures(t, func(t *testing.T, f *markingFixture, ledger *client.Client) {
		mergeErrors := make(chan error, 1)
		f.beforeWrite.Store(new(func() { mergeErrors <- ledger.MergeConsistencyToken(f.formatWriteToken("", restoreTimestamp+1)) }))
		_, err := ledger.Deposit(t.Context(), "us.a", 1)
		require.NoError(t, err)
		require.ErrorIs(t, <-mergeErrors, client.ErrRestored)
		f.requireCoveredWrite(t, ledger)
	})
}
