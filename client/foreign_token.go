package client

import (
	"context"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/token"
	"woodhaven.example/escrowdb/internal/base/version"
)

// checkTokenCluster returns ErrInvalid if text is of a cluster with another number of regions. No component ever leaves the client's token,
// so a merge would fail all later calls. The endpoints may omit regions, so only a node's count rejects text.
func (c *Client) checkTokenCluster(text string) error {
	components, err := parseToken(text)
	if err != nil || c.regionCount.Load() == 0 && token.FitsRegionCount(components, len(c.endpoints.Regions)) {
		return err
	}
	if c.regionCount.Load() == 0 && (!c.hasRequestedRegionCount.Load() || c.hasResponsiveNode()) {
		ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(c.lifetime, version.CheckHeader, "true"), c.options.AttemptTimeout)
		defer cancel()
		// Without an answer the count stays unknown, and the merge proceeds.
		status, _ := callUnary(ctx, c, pb.LedgerClient.GetStatus, new(pb.GetStatusRequest), c.options.AttemptTimeout, []CallOption{WithConsistencyToken("")})
		c.regionCount.CompareAndSwap(0, int64(len(status.GetRegions())))
		c.hasRequestedRegionCount.Store(true)
	}
	if regionCount := int(c.regionCount.Load()); regionCount != 0 && !token.FitsRegionCount(components, regionCount) {
		return fmt.Errorf("%w: consistency_token %.200q is of another cluster, expected one for %d regions", ErrInvalid, text, regionCount)
	}
	return nil
}

// isTokenRejection reports whether a node has rejected the consistency token of a batch. An earlier attempt may have had another one.
func (e *attemptError) isTokenRejection() bool {
	return e.code == codes.InvalidArgument && strings.HasPrefix(e.message, "invalid consistency_token ")
}
