package server

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/wire"
)

// Page sizes of the change feed.
const (
	DefaultFeedPageSize = 1000
	MaxFeedPageSize     = 10000
)

// LatestCursor is the cursor that skips all earlier changes.
const LatestCursor = "latest"

const feedScope = "this cluster's change feed"

func (s *service) ListChanges(ctx context.Context, message *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
	render := s.converter.RenderChanges
	if getCallOptions(ctx).call.isGRPC() {
		render = s.converter.renderEncodedChanges
	}
	return executeUnary(ctx, s, config.ScopeRead, message, s.converter.ConvertListChanges, render)
}

// ConvertListChanges converts to a LIST_CHANGES request.
func (c *Converter) ConvertListChanges(source *pb.ListChangesRequest, target *wire.Request) (err error) {
	target.Operation, target.Position = wire.Operation_LIST_CHANGES, new(wire.Position)
	if target.PageSize, err = convertPageSize(source.GetPageSize(), DefaultFeedPageSize, MaxFeedPageSize); err != nil {
		return err
	}
	partition, err := convertPartition(source.GetPartition())
	switch target.Position.FeedPartition = partition; {
	case err != nil:
	case source.GetStartTime() != nil && source.GetCursor() != "":
		err = newFieldError("cursor", source.Cursor, "set either cursor or start_time; a cursor keeps the start_time of its first page")
	case source.GetStartTime() != nil:
		if target.Position.FeedStart, err = convertTime("start_time", source.StartTime); err == nil {
			err = c.checkFeedStart(target.Position)
		}
	case source.GetCursor() == LatestCursor:
		target.PageSize = 0
	case source.GetCursor() != "":
		if target.Position, err = c.parseCursor(source.Cursor); err == nil {
			err = checkSamePartition(partition, target.Position.FeedPartition, "cursor")
		}
	}
	return err
}

// checkFeedStart returns an error with a rewind if a restore has changed the balances just before the start of position. The request does not
// tell whether its reader has those from before or after the restore.
func (c *Converter) checkFeedStart(position *wire.Position) error {
	cluster := c.getRunningCluster()
	lossStart, found := cluster.FindLossStart(max(position.FeedStart, 1) - 1)
	if !found {
		return nil
	}
	cause := status.Error(codes.FailedPrecondition, "start_time is in a period whose writes a restore may have lost, so an export from before that restore is invalid")
	return c.addRewind(cause, c.getServedCluster().GetHistoryID(), &wire.Position{
		FeedStart: position.FeedStart, FeedPartition: position.FeedPartition, FeedFinal: lossStart, RestoreLineage: cluster.GetRestoreLineage(),
	})
}

// parseCursor adds a rewind to the error for a cursor of another region or history.
func (c *Converter) parseCursor(text string) (*wire.Position, error) {
	position := new(wire.Position)
	issuer, payload, _ := c.splitToken(text)
	isIntact := text == c.formatTokenOf(issuer, payload, feedScope) && position.UnmarshalVT(payload) == nil
	_, err := c.parseToken("cursor", text, feedScope)
	switch {
	case err != nil && isIntact:
		return nil, c.addRewind(err, issuer.historyID, position)
	case err != nil:
		return nil, err
	case !isIntact || !(ids.ShardMap{InitialCount: c.cluster.GetInitialShardCount(), Count: len(position.FeedPositions)}).IsValid():
		return nil, newFieldError("cursor", text, "expected one position for each of %d shards", c.getRunningCluster().ShardCount)
	default:
		return position, nil
	}
}

// ConvertFeedError is ConvertError for the response to a LIST_CHANGES request. It adds a rewind if a restore has ended the cursor.
func (c *Converter) ConvertFeedError(request *wire.Request, response *wire.Response) error {
	// The router checks the consistency token first, and one restore can end both.
	isLostToken := response.Details.GetCause() == pb.ErrorCause_token_lost
	isEndedCursor := len(request.Position.GetFeedPositions()) > 0 && request.Position.RestoreCount != c.getRunningCluster().CountRestores()
	if response.Code != wire.Code_RESTORED || response.Details != nil && (!isLostToken || !isEndedCursor) {
		return ConvertError(response)
	}
	return c.addRewind(ConvertError(response), c.getServedCluster().GetHistoryID(), request.Position)
}

// addRewind returns cause with the point from which the consumer of an invalid cursor can continue in this region.
//
// The consumer has every change up to the cursor's final time. Those up to the time that the restores since have left unchanged are the same in
// every region's present feed, so it need only replace the later ones.
func (c *Converter) addRewind(cause error, historyID uint64, position *wire.Position) error {
	cluster := c.getRunningCluster()
	if served := c.getServedCluster().GetHistoryID(); historyID > served || historyID == served && position.GetRestoreCount() > cluster.CountRestores() {
		return status.Error(codes.Unavailable, "cursor was issued after a restore that this node does not know of yet")
	}
	timestamp := min(position.GetFeedFinal(), cluster.FindUnchangedTimestamp(position.GetRestoreLineage()))
	start := cmp.Or(position.RequestedFeedStart, new(position.GetFeedStart()))
	rewind := &pb.FeedRewind{Time: renderTimestamp(timestamp), Cursor: c.formatToken(wire.Marshal(&wire.Position{
		FeedPositions: make([]uint64, cluster.GetInitialShardCount()), FeedPartition: position.GetFeedPartition(),
		FeedStart: max(*start, timestamp+1), RequestedFeedStart: start, FeedFinal: timestamp,
		RestoreCount: cluster.CountRestores(), RestoreLineage: cluster.GetRestoreLineage(),
	}), feedScope)}
	details := cmp.Or(pb.FindErrorDetails(cause), &pb.ErrorDetails{Cause: pb.ErrorCause_feed_restored})
	details.Rewind = rewind
	return &detailedError{status.Code(cause), fmt.Sprintf("%s; discard the changes whose time is after %s, and continue with the cursor %s",
		status.Convert(cause).Message(), rewind.Time.AsTime().Format(time.RFC3339Nano), rewind.Cursor), details}
}

// RenderChanges returns the result of a LIST_CHANGES request whose response has code OK.
func (c *Converter) RenderChanges(request *wire.Request, response *wire.Response) *pb.ListChangesResponse {
	page := c.renderFeedPosition(request, response)
	page.Changes = response.Feed.DecodePayments()
	return page
}

var changesField = new(pb.ListChangesResponse).ProtoReflect().Descriptor().Fields().ByName("changes").Number()

// renderEncodedChanges is RenderChanges for a result that is only marshaled to protobuf. It holds the changes as unknown fields.
func (c *Converter) renderEncodedChanges(request *wire.Request, response *wire.Response) *pb.ListChangesResponse {
	page, changes := c.renderFeedPosition(request, response), make([]byte, 0, response.Feed.SizeVT())
	for _, payment := range response.Feed.GetPayments() {
		changes = protowire.AppendBytes(protowire.AppendTag(changes, changesField, protowire.BytesType), payment)
	}
	page.ProtoReflect().SetUnknown(changes)
	return page
}

func (c *Converter) renderFeedPosition(request *wire.Request, response *wire.Response) *pb.ListChangesResponse {
	previous, feed := cmp.Or(request.Position, new(wire.Position)), response.Feed
	position := &wire.Position{
		FeedPositions: feed.GetPositions(), RestoreCount: feed.GetRestoreCount(), RestoreLineage: feed.GetRestoreLineage(),
		FeedStart: previous.FeedStart, RequestedFeedStart: previous.RequestedFeedStart, FeedPartition: previous.FeedPartition,
		FeedFinal: max(previous.FeedFinal, c.getRunningCluster().LimitFeedTimestamp(feed.GetFinalTimestamp())),
	}
	return &pb.ListChangesResponse{
		HasMore: feed.GetHasMore(), RestoreCount: c.getPublicRestoreCount(position.RestoreCount), NextCursor: c.formatToken(wire.Marshal(position), feedScope),
		FinalTime: renderTimestamp(position.FeedFinal), Partition: position.FeedPartition.Decode().String(),
	}
}

// getPublicRestoreCount adds the time of the last restore of all regions in Unix seconds, since that may have discarded restores. Only a
// consumer that changes its region compares the result.
func (c *Converter) getPublicRestoreCount(count uint32) uint32 {
	if len(c.cluster.Regions) == 1 {
		return count
	}
	return count + uint32(c.getServedCluster().GetHistoryID()/1000)
}
