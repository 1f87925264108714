package backup

import (
	"bytes"
	"fmt"
	"slices"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/rebuild"
)

// ReplayPurpose selects one of the replays of a region. The first two are needed only with a RegionPlan.Coverage, and each must be done
// for all regions before the next.
type ReplayPurpose int

const (
	// PurposeFindGrants finds the lost grants that the region has spent. No round follows.
	PurposeFindGrants ReplayPurpose = iota + 1
	// PurposeExtendStream finds the extension of the region's stream. The rounds end with rebuild.ClosingRound.
	PurposeExtendStream
	// PurposeBuild yields the shards.
	PurposeBuild
)

// regionExtension is what the earlier replays of one region's shard pass to the later ones of all regions.
type regionExtension struct {
	receivedGrants []rebuild.LostGrant
	// records are those that the rebuild appends to the region's stream, up to rebuild.ClosingRound.
	records []byte
}

// getCoverage returns rebuild.Rebuilder.Coverage.
func (p *Planner) getCoverage() (coverage cut.Vector) {
	for _, region := range p.Regions {
		applied := p.getAppliedVector(region)
		for _, origin := range p.Regions {
			if origin != region && applied[origin] > p.getCompleteTimestamp(origin) {
				coverage[origin] = max(coverage[origin], applied[origin])
			}
		}
	}
	return coverage
}

// extendStreams does the replays that precede PurposeBuild, once for the gathered streams. A region's repairs depend on the others' only
// through the lost grants, which therefore come first.
func (p *Planner) extendStreams(newPlan func(region int) RegionPlan) error {
	if p.hasExtensions || p.getCoverage() == (cut.Vector{}) {
		return nil
	}
	for _, step := range []struct {
		purpose    ReplayPurpose
		roundCount int
	}{{PurposeFindGrants, 0}, {PurposeExtendStream, rebuild.ClosingRound + 1}} {
		for _, region := range p.Regions {
			plan := newPlan(region)
			plan.Purpose = step.purpose
			if err := p.replayRegion(plan, step.roundCount); err != nil {
				return err
			}
		}
	}
	p.hasExtensions = true
	return nil
}

// prepareExtendedReplay precedes the first ReplayRecords of a shard.
func (b *LocalBuilder) prepareExtendedReplay(shard int) {
	replay := &b.replays[shard]
	if replay.Coverage = b.plan.Coverage; b.plan.Purpose == PurposeFindGrants {
		replay.StartGrantSearch()
	} else if replay.Coverage != (cut.Vector{}) {
		for _, extension := range b.extensions[shard] {
			replay.LostGrants = slices.Concat(replay.LostGrants, extension.receivedGrants)
		}
	}
}

// finishStream follows the replay of the gathered stream of origin.
func (b *LocalBuilder) finishStream(shard, origin int) error {
	replay, extension := &b.replays[shard], &b.extensions[shard][origin]
	switch isOwn := origin == b.plan.Region; {
	case isOwn && b.plan.Purpose == PurposeFindGrants:
		extension.receivedGrants = replay.LostGrants
		return replay.FinishGrantSearch()
	case isOwn || b.plan.Coverage[origin] == 0:
		return nil
	case b.plan.Purpose == PurposeBuild:
		return replay.ReplayRecords(origin, extension.records)
	default:
		return replay.AppendProvisionalRecords(origin)
	}
}

// recordExtension follows rebuild.ClosingRound. With PurposeBuild, it checks that the other regions get the records that this one has.
func (b *LocalBuilder) recordExtension(shard int) error {
	region := b.plan.Region
	if b.plan.Coverage[region] == 0 {
		return nil
	}
	var records []byte
	err := b.replays[shard].VisitOwnRecords(b.Archive.Shards[shard].Streams[region].End.Offset, func(chunk []byte) error {
		records = append(records, chunk...)
		return nil
	})
	if extension := &b.extensions[shard][region]; b.plan.Purpose == PurposeExtendStream {
		extension.records = records
	} else if err == nil && !bytes.Equal(records, extension.records) {
		return fmt.Errorf("the repairs of shard %d depend on those of another region", shard)
	}
	return err
}
