package server

import (
	"context"
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func (s *service) SetRightsRegions(ctx context.Context, message *pb.SetRightsRegionsRequest) (*pb.WriteResponse, error) {
	return executeUnary(ctx, s, config.ScopePayments, message, s.converter.ConvertSetRightsRegions, s.converter.RenderWrite)
}

// ConvertSetRightsRegions converts to a SET_RIGHTS_REGIONS request.
func (c *Converter) ConvertSetRightsRegions(source *pb.SetRightsRegionsRequest, target *wire.Request) error {
	target.Operation, target.Account, target.PaymentId = wire.Operation_SET_RIGHTS_REGIONS, source.GetAccountId(), source.GetId()
	if err := c.convertRightsRegions(source.GetRightsRegions(), target); err != nil {
		return err
	}
	return c.validateWrite(source, target)
}

func (c *Converter) convertRightsRegions(names []string, target *wire.Request) error {
	cluster := c.getRunningCluster()
	for index, name := range names {
		region, found := cluster.FindCommittedRegion(name)
		if !found {
			return dependOnRegions(newFieldError(fmt.Sprintf("rights_regions[%d]", index), name, "expected one of %s", c.formatRegionNames()), cluster)
		}
		if first := slices.Index(names, name); first < index {
			return newFieldError(fmt.Sprintf("rights_regions[%d]", index), name, "duplicates rights_regions[%d]", first)
		}
		terms := target.EnsureTerms()
		terms.RightsRegions = append(terms.RightsRegions, byte(region))
	}
	return nil
}
