package server

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// INVALID_ARGUMENT tells a client that no attempt was executed. A node that has missed the addition of a region must not say that of a request
// which only the new region makes valid. So such a rejection waits for confirmRejection.

// regionCountError is a rejection that holds only if the cluster has no more than regionCount committed regions.
type regionCountError struct {
	error
	regionCount int
}

func (e *regionCountError) Unwrap() error { return e.error }

// GRPCStatus keeps package status from adding the text of a wrapper.
func (e *regionCountError) GRPCStatus() *status.Status { return status.Convert(e.error) }

// dependOnRegions takes the configuration by which err was found.
func dependOnRegions(err error, cluster *config.Cluster) error {
	return &regionCountError{err, len(cluster.ListCommittedRegions())}
}

// keepRegionCount returns replacement, which depends on the region count if cause does.
func keepRegionCount(cause, replacement error) error {
	if dependent, found := errors.AsType[*regionCountError](cause); found {
		return &regionCountError{replacement, dependent.regionCount}
	}
	return replacement
}

func needsConfirmation(err error) bool {
	_, found := errors.AsType[*regionCountError](err)
	return found
}

// checkSecondRegion rejects the durability two_regions in a cluster that has never had a second region.
func (c *Converter) checkSecondRegion(request *wire.Request) error {
	if !request.Terms.GetNeedsTwoRegions() || len(c.getRunningCluster().ListCommittedRegions()) > 1 {
		return nil
	}
	return &regionCountError{newFieldError("durability", pb.Durability_two_regions, "the cluster has only one region"), 1}
}

// newLeaderProbe returns a request that only a leader answers. A node ignores the messages of one that has more committed regions, so
// with the answer it knows all those that were open when it sent the probe.
func (s *service) newLeaderProbe(timeoutMs uint32) *wire.Request {
	accountID := s.cluster.Load().Regions[s.node.Region()].Name + ".0"
	return &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: accountID, AllowPendingCredits: true, TimeoutMs: timeoutMs}
}

// confirmRejection returns rejection if it holds after the answer to a newLeaderProbe, which may be nil, and otherwise a retryable error.
func (s *service) confirmRejection(rejection error, answer *wire.Response) error {
	dependent, _ := errors.AsType[*regionCountError](rejection)
	hasReachedLeader := answer != nil && (answer.Code == wire.Code_OK || answer.Code == wire.Code_NOT_FOUND)
	if hasReachedLeader && len(s.cluster.Load().ListCommittedRegions()) == dependent.regionCount {
		return dependent.error
	}
	return status.Errorf(codes.Unavailable, "%s; this node may have missed the addition of a region, so retry with the same ID", status.Convert(rejection).Message())
}

// rejectCall returns the error for a unary call that the converter has rejected, or errPending if the call will respond by itself.
func (s *service) rejectCall(ctx context.Context, rejection error) error {
	if !needsConfirmation(rejection) {
		return s.metrics.countRejection(rejection)
	}
	confirm := func(ctx context.Context) (any, error) {
		answer, _ := s.submitWithinLimit(ctx, s.newLeaderProbe(0), time.Now(), getCallOptions(ctx).selectTimeout(ctx))
		return nil, s.metrics.countRejection(s.confirmRejection(rejection, answer))
	}
	if inline, isInline := ctx.(*call); isInline {
		inline.runBlocking(confirm)
		return errPending
	}
	_, err := confirm(ctx)
	return err
}

// rejectOperations completes the operations that convertBatch has rejected.
func (e *executeStream) rejectOperations(isUrgent bool, rejections []completion, timeoutMs uint32) {
	var final, unconfirmed []completion
	for _, rejection := range rejections {
		if needsConfirmation(rejection.err) {
			unconfirmed = append(unconfirmed, rejection)
		} else {
			final = append(final, rejection)
		}
	}
	if len(final) > 0 {
		e.appendCompletions(isUrgent, final...)
	}
	if len(unconfirmed) == 0 {
		return
	}
	e.service.backend.Submit([]*wire.Request{e.service.newLeaderProbe(timeoutMs)}, time.Now(), func(_ int, answer *wire.Response) {
		go func() {
			for index := range unconfirmed {
				unconfirmed[index].err = e.service.confirmRejection(unconfirmed[index].err, answer)
			}
			e.appendCompletions(isUrgent, unconfirmed...)
		}()
	})
}
