package backup

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// Builder does the steps of a restore that handle the data of shards. A step returns once all of its shards have finished it.
type Builder interface {
	// LoadRestorePoints selects a restore point for each shard of regions, and returns those that it found. It may be repeated.
	LoadRestorePoints(regions []int) ([]FoundPoint, error)
	// GatherStreams extends every stream to its longest copy. continued has the highest GatheredShard.FetchedTimestamps of an earlier pass.
	GatherStreams(continued cut.Vector) ([]GatheredShard, error)
	// LimitTails drops uncommitted records from the streams, also in later passes.
	LimitTails(limits []TailLimit) ([]GatheredShard, error)
	// SetFence passes the configuration that records the restore. A later GatherStreams needs peers that run it.
	SetFence(fence *config.Cluster) error
	// ReplayShards discards the shards of an earlier call.
	ReplayShards(plan RegionPlan) error
	// RunRound is rebuild.Rebuilder.RunRound. No round follows one that returns a conflict.
	RunRound(round int) ([]rebuild.ConflictError, error)
	// FinishShards completes the files of the shards.
	FinishShards() ([]BuiltShard, error)
	// WriteDisks copies those files to new disks. shards has all shards of the region, in order.
	WriteDisks(shards []BuiltShard) error
}

// Planner makes the decisions of a restore that concern all shards, and orders the steps of a Builder. It holds only the end of
// each stream, so its memory does not depend on the accounts or the history.
type Planner struct {
	Builder Builder
	// Regions are rebuilt, DownRegions are only fenced, and PeerRegions survive.
	Regions, DownRegions, PeerRegions []int
	// AcceptsFailedChecks lists the causes of ErrCheckFailed in the report, instead of returning that.
	AcceptsFailedChecks bool
	// Record has the lines of the clients' records. It may be nil.
	Record []RecordedWrite
	// Gathered describes the streams after GatherStreams. Warnings names each copy in a backup or salvaged disk that differs from them.
	Gathered Manifest
	Warnings []string

	hasRestorePoints, hasReplacement bool
	// hasExtensions means that extendStreams has run on the gathered streams.
	hasExtensions bool
	// shards has the results of the last pass, by shard.
	shards    []GatheredShard
	continued cut.Vector
	// requiredTimestamp is the end of the lost periods, as far as it depends on this machine's clock. The restored regions
	// continue from there, so the peers must reach it first.
	requiredTimestamp cut.Timestamp
	// sealedPeers have added no cut since some time before the restore, so their timestamps say nothing about the present.
	sealedPeers []int
}

// LoadRestorePoints is optional, and precedes the other steps. After a split, a region uses them only if each of its shardCount shards has one.
func (p *Planner) LoadRestorePoints(shardCount int) (count int, err error) {
	points, err := p.Builder.LoadRestorePoints(p.Regions)
	counts := map[FoundPoint]int{}
	for _, point := range points {
		counts[point]++
	}
	regions := slices.DeleteFunc(slices.Clone(p.Regions), func(region int) bool {
		return slices.ContainsFunc(points, func(point FoundPoint) bool {
			return point.Region == region && point.SplitCutNumber != 0 && counts[point] < shardCount
		})
	})
	if err == nil && len(regions) < len(p.Regions) {
		points, err = p.Builder.LoadRestorePoints(regions)
	}
	p.hasRestorePoints = len(points) > 0
	return len(points), err
}

// ListFencedRegions returns the regions that are no peers.
func (p *Planner) ListFencedRegions() []int { return slices.Concat(p.Regions, p.DownRegions) }

// GatherStreams makes one pass over all streams. Unless it returns an unmet condition, no peer has more of a fenced region.
func (p *Planner) GatherStreams() (unmetCondition string, err error) {
	shards, err := p.Builder.GatherStreams(p.continued)
	for _, shard := range shards {
		p.continued.Merge(&shard.FetchedTimestamps)
	}
	// Any shard can show that a region has continued after a restore, which has then discarded the ends of the earlier sources on all.
	if err == nil && slices.ContainsFunc(shards, func(shard GatheredShard) bool { return shard.UsesEarlierHistory }) {
		shards, err = p.Builder.GatherStreams(p.continued)
	}
	if err != nil {
		return "", err
	}
	unmetCondition = p.storeGatheredShards(shards)
	if unmetCondition == "" && p.getPeerTimestamp() < p.requiredTimestamp {
		unmetCondition = fmt.Sprintf("the timestamps of the other regions have not reached %v", convertTimestamp(p.requiredTimestamp))
	}
	return unmetCondition, nil
}

func (p *Planner) storeGatheredShards(shards []GatheredShard) (unmetCondition string) {
	slices.SortFunc(shards, func(a, b GatheredShard) int { return cmp.Compare(a.Shard, b.Shard) })
	p.shards, p.Gathered.Shards, p.Warnings, p.hasExtensions = shards, nil, nil, false
	for _, shard := range shards {
		p.Gathered.Shards = append(p.Gathered.Shards, ShardManifest{Streams: shard.Streams})
		p.hasReplacement = p.hasReplacement || len(shard.ReplacementStarts) > 0
		unmetCondition, p.Warnings = cmp.Or(unmetCondition, shard.UnmetCondition), append(p.Warnings, shard.Warnings...)
	}
	return unmetCondition
}

// ListStreamBounds returns values that are equal after two passes only if these have gathered the same records of the fenced regions. A
// replacement has the size and the running hash of the records that it stands for, so the ends alone do not tell.
func (p *Planner) ListStreamBounds() (cursors []stream.Cursor) {
	for _, shard := range p.shards {
		for _, region := range p.ListFencedRegions() {
			cursors = append(cursors, shard.Streams[region].End)
		}
		for _, start := range shard.ReplacementStarts {
			cursors = append(cursors, stream.Cursor{Offset: start.Offset})
		}
	}
	return cursors
}

// getPeerTimestamp returns the newest timestamp that a surviving region has closed, or 0.
func (p *Planner) getPeerTimestamp() (timestamp cut.Timestamp) {
	for _, peer := range p.PeerRegions {
		if !slices.Contains(p.sealedPeers, peer) {
			timestamp = max(timestamp, p.getCompleteTimestamp(peer))
		}
	}
	return timestamp
}

// getCompleteTimestamp returns the timestamp up to which the streams have every posting of origin.
func (p *Planner) getCompleteTimestamp(origin int) cut.Timestamp {
	return p.Gathered.GetOldestMarker(origin).Vector[origin]
}

// maxMarkerAge bounds the time from the last marker of a healthy region to its fetch.
const maxMarkerAge = 3 * time.Second

// NewFence returns the successor of cluster that records the restore from the gathered streams, and passes it to the builder.
func (p *Planner) NewFence(cluster *config.Cluster, stopTime time.Time) (*config.Cluster, error) {
	next := cluster.NewSuccessor()
	if err := cmp.Or(p.checkAddition(next), p.resolveRetirements(next)); err != nil {
		return nil, err
	}
	next.AbortAddition() // A joining region may have lost records, and is no peer.
	var historyID uint64
	if len(p.PeerRegions) == 0 {
		historyID = next.StartHistory(stopTime)
	}
	for _, region := range p.ListFencedRegions() {
		period := p.getLostPeriod(region, stopTime)
		period.HistoryID, period.AppliedUntil = historyID, period.After
		for _, origin := range next.ListMemberRegions() {
			period.AppliedUntil = min(period.AppliedUntil, p.getFloor(region).Vector[origin])
		}
		period.HasSummaries = slices.ContainsFunc(p.shards, func(shard GatheredShard) bool { return shard.getKeptOffset(region) < shard.Streams[region].End.Offset })
		next.MarkRestored(region)
		next.AddLostPeriod(region, period, stopTime)
	}
	for _, region := range p.DownRegions {
		next.Regions[region].Restore.DownVersion = next.Version
	}
	if peerTimestamp := p.getPeerTimestamp(); peerTimestamp >= cut.MinWallTimestamp {
		p.requiredTimestamp = min(uint64(stopTime.UnixNano()), peerTimestamp+uint64(maxMarkerAge))
	}
	p.RecordKeptOffsets(next)
	if err := next.Validate(); err != nil {
		return nil, err
	}
	return next, p.Builder.SetFence(next)
}

// RecordKeptOffsets modifies a result of NewFence that no node has yet. A rebuild that drops uncommitted records outdates the offsets.
func (p *Planner) RecordKeptOffsets(fence *config.Cluster) {
	if p.shards[0].IsTrimmed {
		return
	}
	for _, region := range p.ListFencedRegions() {
		var offsets []uint64
		for _, shard := range p.shards {
			offsets = append(offsets, shard.getKeptOffset(region))
		}
		// A restore after which the region has not continued has discarded nothing that this one keeps.
		restore, periodCount := &fence.Regions[region].Restore, 1
		if resumedCounts := p.shards[len(p.shards)-1].ResumedCounts; region < len(resumedCounts) {
			periodCount = int(restore.Count - resumedCounts[region])
		}
		restore.SetKeptOffsets(offsets, periodCount)
	}
}

// getLostPeriod returns the period in which region, whose nodes were stopped at stopTime, may have lost writes. It trusts
// stopTime, which must precede the fetches, only as far as the peers' timestamps agree.
func (p *Planner) getLostPeriod(region int, stopTime time.Time) config.LostPeriod {
	period := config.LostPeriod{After: p.getFloor(region).Vector[region], Until: uint64(stopTime.UnixNano())}
	if peerTimestamp := p.getPeerTimestamp(); peerTimestamp > 0 {
		period.Until = min(max(period.Until, peerTimestamp), peerTimestamp+uint64(maxMarkerAge))
	}
	// No surviving record has the timestamp Until, so one that reaches it is from after the restore. All regions of a restore have the same.
	coverage := p.getCoverage()
	for _, fenced := range p.ListFencedRegions() {
		for _, shard := range p.Gathered.Shards {
			period.Until = max(period.Until, shard.Streams[fenced].GetLastTimestamp(fenced)+1, coverage[fenced]+1)
		}
	}
	// An earlier restore point may have the records that a replacement stands for, under the same running hash.
	if !p.hasReplacement && (p.hasRestorePoints || slices.Contains(p.DownRegions, region)) {
		period.RestorePointLimit = math.MaxUint64
		for _, fenced := range p.ListFencedRegions() {
			period.RestorePointLimit = min(period.RestorePointLimit, p.getCompleteTimestamp(fenced))
		}
	}
	period.UnchangedUntil = period.After
	if period.After == 0 {
		period.UnchangedUntil = p.getWriteFloor(region)
	}
	for _, shard := range p.shards {
		for _, start := range shard.ReplacementStarts {
			period.UnchangedUntil, period.SummarizedUntil = min(period.UnchangedUntil, start.After), max(period.SummarizedUntil, start.Until)
		}
	}
	// The streams continue the restore points in use, which a repetition of this restore needs again.
	for _, shard := range p.shards {
		if timestamp := cut.NewVector(shard.RestorePointTimestamps)[region]; timestamp > 0 {
			period.RestorePointLimit = max(period.RestorePointLimit, timestamp+1)
		}
	}
	return period
}

// getWriteFloor returns the timestamp up to which every write of region survives. One that was added after the sources had no write before their end.
func (p *Planner) getWriteFloor(region int) cut.Timestamp {
	floor := p.getFloor(region).Vector
	if floor[region] > 0 || !p.shards[0].IsTrimmed {
		return floor[region]
	}
	for _, fenced := range p.Regions {
		if floor[fenced] > 0 {
			floor[region] = min(cmp.Or(floor[region], floor[fenced]), floor[fenced])
		}
	}
	return floor[region]
}

// checkDownRegions returns an error if the surviving records of a down region depend on lost ones. The peers would apply them once
// a restored region has passed the lost timestamps. Only a rebuild can find out what those records need.
func (p *Planner) checkDownRegions(cluster *config.Cluster) error {
	for _, down := range p.DownRegions {
		if err := p.checkAppliedPostings(cluster, down, p.ListFencedRegions()); err != nil {
			return fmt.Errorf("%w; wait for %s, or restore it too", err, cluster.Regions[down].Name)
		}
		for _, region := range p.Regions {
			if err := p.checkAppliedPostings(cluster, region, []int{down}); err != nil {
				return fmt.Errorf("%w; wait for %s, or restore it too", err, cluster.Regions[down].Name)
			}
		}
	}
	return nil
}

// getAppliedVector returns that of the newest surviving cut of region.
func (p *Planner) getAppliedVector(region int) (applied cut.Vector) {
	for _, shard := range p.Gathered.Shards {
		applied.Merge(&shard.Streams[region].Marker.Vector)
	}
	return applied
}

// checkAppliedPostings returns an error if a surviving cut of region covers lost postings of one of origins.
func (p *Planner) checkAppliedPostings(cluster *config.Cluster, region int, origins []int) error {
	applied := p.getAppliedVector(region)
	for _, origin := range origins {
		if origin != region && applied[origin] > p.getCompleteTimestamp(origin) {
			return fmt.Errorf("region %s had applied the postings of %s until %v, which survive only until %v",
				cluster.Regions[region].Name, cluster.Regions[origin].Name, convertTimestamp(applied[origin]), convertTimestamp(p.getCompleteTimestamp(origin)))
		}
	}
	return nil
}

// ErrInconsistent means that the sources of a restore do not form one history.
var ErrInconsistent = errors.New("the sources contradict each other")

// RebuildRegions calls Rebuild for each of regions, and starts again whenever one has dropped uncommitted records.
func (p *Planner) RebuildRegions(fence *config.Cluster, regions []int, startRegion func(region int) (restoreTime time.Time)) ([]*RegionReport, error) {
	var reports []*RegionReport
	var checkErr error
	for len(reports) < len(regions) {
		region := regions[len(reports)]
		report, err := p.Rebuild(fence, region, startRegion(region))
		if reports = append(reports, report); errors.Is(err, errTailsLimited) {
			reports, checkErr = nil, nil
		} else if errors.Is(err, ErrCheckFailed) {
			// The flag that accepts these also accepts the failed checks of the later regions, so those must be listed.
			checkErr = errors.Join(checkErr, err)
		} else if err != nil {
			return nil, err
		}
	}
	if checkErr != nil {
		return nil, checkErr
	}
	return reports, nil
}

func (p *Planner) newRegionPlan(fence *config.Cluster, region int, restoreTime time.Time) RegionPlan {
	plan := RegionPlan{Region: region, Purpose: PurposeBuild, Floor: p.getFloor(region), Coverage: p.getCoverage(), RestoreTime: restoreTime}
	for origin, other := range fence.Regions {
		if periods := other.Restore.LostPeriods; origin != region && slices.Contains(p.ListFencedRegions(), origin) {
			plan.PeerFloors[origin] = p.getFloor(origin).Vector[origin]
		} else if origin != region && len(periods) > 0 {
			plan.PeerFloors[origin] = periods[len(periods)-1].After
		}
	}
	plan.HoldFloor = findHoldFloor(fence, plan.Floor.Vector[region])
	for _, fenced := range p.ListFencedRegions() {
		// LimitTails may have lowered that floor since the fence has recorded it.
		plan.HoldFloor = min(plan.HoldFloor, p.getFloor(fenced).Vector[fenced])
	}
	if periods := fence.Regions[region].Restore.LostPeriods; p.requiredTimestamp > 0 {
		plan.ResumeTimestamp = periods[len(periods)-1].Until
	}
	return plan
}

// findHoldFloor returns rebuild.Rebuilder.HoldFloor for a region whose streams are complete up to floor. Each lost period, of any region,
// may have had the opening of a payee. The voids of its restore survive only if every shard has passed its end.
func findHoldFloor(fence *config.Cluster, floor cut.Timestamp) cut.Timestamp {
	holdFloor := floor
	for _, region := range fence.Regions {
		for _, period := range region.Restore.LostPeriods {
			if period.Until > floor {
				holdFloor = min(holdFloor, period.After)
			}
		}
	}
	return holdFloor
}

// explainFailure adds to an error of a rebuild that a region has applied lost postings of another, if one has.
func (p *Planner) explainFailure(fence *config.Cluster, err error) error {
	for _, region := range p.Regions {
		if cause := p.checkAppliedPostings(fence, region, p.Regions); cause != nil && !errors.Is(err, errTailsLimited) {
			return fmt.Errorf("%w; add a disk or backup of either region, or restore all regions from a backup (%w)", cause, err)
		}
	}
	return err
}

// Rebuild has the builder write the disks of a region. fence is the result of NewFence, and restoreTime is the present.
func (p *Planner) Rebuild(fence *config.Cluster, region int, restoreTime time.Time) (*RegionReport, error) {
	if err := p.checkDownRegions(fence); err != nil {
		return nil, err
	}
	if err := p.extendStreams(func(other int) RegionPlan { return p.newRegionPlan(fence, other, restoreTime) }); err != nil {
		return nil, p.explainFailure(fence, err)
	}
	settings, plan := fence.Regions[region], p.newRegionPlan(fence, region, restoreTime)
	shards, failures, err := p.buildRegion(plan, fence)
	if err != nil {
		return nil, fmt.Errorf("rebuild region %s: %w", settings.Name, p.explainFailure(fence, err))
	}
	// A nil slice would be encoded as null.
	report := &RegionReport{
		Region: settings.Name, CompleteUntil: convertTimestamp(p.getWriteFloor(region)), HistoryUntil: convertTimestamp(p.getWriteFloor(region)),
		EarlierLostPeriods: []LostPeriod{}, Repairs: []rebuild.Repair{}, SummarizedPeriods: []SummarizedPeriod{},
		FailedChecks: failures,
	}
	// Nothing that survives shows whether the replay of an earlier restore does.
	for _, period := range settings.Restore.LostPeriods[:max(0, len(settings.Restore.LostPeriods)-1)] {
		if period.After < plan.Floor.Vector[region] {
			report.EarlierLostPeriods = append(report.EarlierLostPeriods, LostPeriod{convertTimestamp(period.After), convertTimestamp(period.Until)})
			report.CompleteUntil = convertTimestamp(min(period.After, uint64(report.CompleteUntil.UnixNano())))
		}
	}
	for index, shard := range shards {
		report.ShardsCompleteUntil = append(report.ShardsCompleteUntil, convertTimestamp(p.shards[index].Committed[region].GetLastTimestamp(region)))
		report.Repairs = append(report.Repairs, shard.Repairs...)
		for _, period := range shard.SummarizedPeriods {
			report.SummarizedPeriods = append(report.SummarizedPeriods,
				SummarizedPeriod{Shard: period.Shard, After: convertTimestamp(period.After), Until: convertTimestamp(period.Until)})
		}
	}
	return report, nil
}

func (p *Planner) replayRegion(plan RegionPlan, roundCount int) error {
	err := p.Builder.ReplayShards(plan)
	for round := 0; err == nil && round < roundCount; round++ {
		var conflicts []rebuild.ConflictError
		if conflicts, err = p.Builder.RunRound(round); len(conflicts) > 0 {
			err = p.resolveConflicts(plan.Region, conflicts)
		}
	}
	return err
}

// buildRegion also returns the failed checks that it has accepted.
func (p *Planner) buildRegion(plan RegionPlan, fence *config.Cluster) (shards []BuiltShard, failures []string, err error) {
	if err = p.replayRegion(plan, rebuild.RoundCount); err == nil {
		shards, err = p.Builder.FinishShards()
	}
	if err == nil {
		err = p.checkUncommittedWrites(plan.Region, fence, shards)
	}
	if err != nil {
		return nil, nil, err
	}
	slices.SortFunc(shards, func(a, b BuiltShard) int { return cmp.Compare(a.Shard, b.Shard) })
	var checks []rebuild.ShardCheck
	for _, shard := range shards {
		checks = append(checks, shard.Check)
	}
	if failures = append(rebuild.ListFailures(checks), p.listUnknownAdvances(fence)...); len(failures) > 0 && !p.AcceptsFailedChecks {
		return nil, nil, fmt.Errorf("%w: %s", ErrCheckFailed, strings.Join(failures, "; "))
	}
	return shards, failures, p.Builder.WriteDisks(shards)
}

// ErrCheckFailed means that a rebuilt region violates an invariant, or could withdraw the advance of an earlier restore twice, or never.
var ErrCheckFailed = errors.New("the rebuilt state fails its checks")

func convertTimestamp(timestamp cut.Timestamp) time.Time { return time.Unix(0, int64(timestamp)).UTC() }

// RegionReport says what a rebuilt region may have lost, and what was added to it.
type RegionReport struct {
	Region string `json:"region"`
	// CompleteUntil is the time up to which every write of the region survives.
	CompleteUntil time.Time `json:"complete_until"`
	// HistoryUntil is the time up to which the history survives. That lacks the writes of EarlierLostPeriods, unless their replay
	// preceded it. Without such periods, it is CompleteUntil.
	HistoryUntil       time.Time    `json:"history_until"`
	EarlierLostPeriods []LostPeriod `json:"earlier_lost_periods"`
	// ShardsCompleteUntil is, by shard, the time up to which the writes that it decided survive. Later ones are lost,
	// unless Repairs lists them.
	ShardsCompleteUntil []time.Time      `json:"shards_complete_until"`
	Repairs             []rebuild.Repair `json:"repairs"`
	// SummarizedPeriods precede HistoryUntil.
	SummarizedPeriods []SummarizedPeriod `json:"summarized_periods"`
	// FailedChecks is empty without Planner.AcceptsFailedChecks.
	FailedChecks []string `json:"failed_checks,omitempty"`
}

// LostPeriod is a config.LostPeriod in a report.
type LostPeriod struct {
	After time.Time `json:"after"`
	Until time.Time `json:"until"`
}

// SummarizedPeriod is a period whose writes on one shard are in effect, but have no IDs until they are replayed.
type SummarizedPeriod struct {
	Shard int       `json:"shard"`
	After time.Time `json:"after"`
	Until time.Time `json:"until"`
}
