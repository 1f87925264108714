package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/netchange"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/core/stream"
)

// StreamCopy names one region's copy of the stream of an origin on a shard.
type StreamCopy struct {
	Region, Shard, Origin int
	// ShardCount is that of pb.ReadStreamRequest.
	ShardCount int
}

// NewRequest returns the request for the copy's records at offset.
func (c StreamCopy) NewRequest(offset uint64) *pb.ReadStreamRequest {
	return &pb.ReadStreamRequest{Shard: uint32(c.Shard), Origin: uint32(c.Origin), Offset: offset, ShardCount: uint32(c.ShardCount)}
}

// StreamEnd describes the end of a StreamCopy.
type StreamEnd struct {
	Offset uint64
	// HasStagedNetChange means that the region has a net change that it may still apply or discard.
	HasStagedNetChange bool
	// IsNetted means that the fetch has stopped at history that the region has yet to backfill.
	IsNetted bool
}

// Peers reads from the regions that survive. Calls for different shards may be concurrent.
type Peers interface {
	// FetchStream extends a stream of archive with the records that the copy has from there on, up to any missing history.
	FetchStream(archive *Archive, from StreamCopy) (StreamEnd, error)
	// ReadChunk returns the data of one ReadStream call to region.
	ReadChunk(region int, request *pb.ReadStreamRequest) ([]byte, error)
}

// Gatherer fills an archive with the longest copy of every stream, for a restore.
type Gatherer struct {
	Archive *Archive
	// Peers is not used if PeerRegions is empty.
	Peers       Peers
	PeerRegions []int
	// Sources holds backups and salvaged disks.
	Sources []*Archive

	shards []shardGathering
	// lineages is indexed by origin. Without it, all sources belong to the present history.
	lineages []lineage
	// uncommittedRegions has the region whose addition is pending or aborted, if there is one.
	uncommittedRegions []int
}

// GatheredShard is the result of a pass over the streams of one shard.
type GatheredShard struct {
	Shard int
	// Streams is indexed by origin.
	Streams []history.StreamSummary
	// Committed has the prefixes of Streams that are known to be committed.
	Committed []history.StreamSummary
	// UnmetCondition says why a peer may have more, if it may.
	UnmetCondition string
	// Warnings names each copy in Sources that differs from the one used.
	Warnings []string
	// FetchedTimestamps has, by origin, the last timestamp in a peer's copy or a restore point.
	FetchedTimestamps cut.Vector
	// ResumedCounts has, by origin, the Count of the last restore after which it is known to have continued its streams.
	ResumedCounts []uint64
	// UsesEarlierHistory means that a source from before a restore has extended a stream.
	UsesEarlierHistory bool
	// ReplacementStarts has the offsets from which the pass has replaced lost records with summaries.
	ReplacementStarts []ReplacementStart
	// IsTrimmed means that the streams are rewritten to end at the cut of a backup.
	IsTrimmed bool
	// RestorePointTimestamps has, by region, that of the last record in its restore point. It is empty if the streams are trimmed.
	RestorePointTimestamps []cut.Timestamp
}

// ReplacementStart is an offset in the stream of Origin.
type ReplacementStart struct {
	Origin int
	Offset uint64
	// After is the origin's own component of the last marker before Offset. Every replaced posting is later.
	After cut.Timestamp
	// Until is the timestamp of the replacement's last posting.
	Until cut.Timestamp
	// UnknownAdvanceBound is the result of rebuild.Gap.GetUnknownAdvanceBound.
	UnknownAdvanceBound cut.Timestamp
	// DigestPosting is that of rebuild.Gap.
	DigestPosting *postings.Posting
}

// getKeptOffset returns the start of the first replacement in the stream of origin, or else its end.
func (s *GatheredShard) getKeptOffset(origin int) uint64 {
	if index := slices.IndexFunc(s.ReplacementStarts, func(start ReplacementStart) bool { return start.Origin == origin }); index >= 0 {
		return s.ReplacementStarts[index].Offset
	}
	return s.Streams[origin].End.Offset
}

func (s *GatheredShard) addWarning(warning string) {
	if !slices.Contains(s.Warnings, warning) {
		s.Warnings = append(s.Warnings, warning)
	}
}

type shardGathering struct {
	GatheredShard
	// fetched is, by origin, the prefix of the stream that a peer or a restore point has too. The rest is rewritten in each pass.
	fetched []history.StreamSummary
	// Both are indexed by origin.
	uncommitted map[int]uncommittedTail
	tailLimits  map[int]TailLimit
}

// loadLineages must precede the first pass. cluster must not record the restore yet.
func (g *Gatherer) loadLineages(cluster *config.Cluster) error {
	if region, found := cluster.FindUncommittedRegion(); found {
		g.uncommittedRegions = []int{region}
	}
	for origin := 0; origin < len(cluster.Regions); origin++ {
		restores, err := newLineage(cluster, origin, g.Sources, len(g.PeerRegions) > 0)
		if err != nil {
			return err
		}
		if !g.isTrimming() {
			g.lineages = append(g.lineages, restores)
		}
	}
	return nil
}

func (g *Gatherer) getLineage(origin int) *lineage {
	if g.lineages == nil {
		return &lineage{origin: -1}
	}
	return &g.lineages[origin]
}

// isTrimming reports whether all regions return to the cut of one backup.
func (g *Gatherer) isTrimming() bool {
	return len(g.PeerRegions) == 0 && len(g.Sources) == 1 && g.Sources[0].Cut != nil
}

// GatherStreams makes one pass over the streams of Archive.LocalShards.
func (g *Gatherer) GatherStreams() ([]GatheredShard, error) {
	if g.shards == nil {
		if g.isTrimming() {
			if err := g.Sources[0].checkCut(); err != nil {
				return nil, err
			}
		}
		for _, shard := range g.Archive.Shards {
			g.shards = append(g.shards, shardGathering{fetched: slices.Clone(shard.Streams), tailLimits: map[int]TailLimit{}})
		}
	}
	return mapShards(g.Archive, func(shard int) (_ GatheredShard, err error) {
		gathered := &g.shards[shard]
		if gathered.GatheredShard, gathered.uncommitted = (GatheredShard{Shard: shard, IsTrimmed: g.isTrimming()}), map[int]uncommittedTail{}; g.isTrimming() {
			copy(g.Archive.Shards[shard].Streams, gathered.fetched)
			err = g.Archive.trimFrom(g.Sources[0], shard, g.uncommittedRegions)
		} else {
			gathered.RestorePointTimestamps, err = g.Archive.listRestorePointTimestamps(shard), g.gatherShard(shard)
		}
		return g.describeShard(shard), err
	})
}

func (g *Gatherer) describeShard(shard int) GatheredShard {
	described := g.shards[shard].GatheredShard
	for _, origin := range g.lineages {
		described.ResumedCounts = append(described.ResumedCounts, origin.resumedCount)
	}
	for origin, summary := range g.Archive.Shards[shard].Streams {
		described.Streams, described.Committed = append(described.Streams, summary), append(described.Committed, g.shards[shard].getCommitted(origin, summary))
	}
	return described
}

func (g *Gatherer) gatherShard(shard int) error {
	gathered := &g.shards[shard]
	// A replacement needs the openings of all origins, so every stream is first gathered up to its first gap.
	origins := make([]int, len(gathered.fetched))
	for origin := range origins {
		origins[origin] = origin
	}
	for _, fillsGaps := range []bool{false, true} {
		var incomplete []int
		for _, origin := range origins {
			unmetCondition, err := g.gatherStream(shard, origin, fillsGaps)
			if errors.Is(err, errGap) {
				incomplete = append(incomplete, origin)
			} else if err != nil {
				return err
			}
			gathered.UnmetCondition = cmp.Or(gathered.UnmetCondition, unmetCondition)
		}
		origins = incomplete
	}
	return nil
}

var errGap = errors.New("a peer has a later part of the stream, but not its next record")

// listRestorePointTimestamps returns GatheredShard.RestorePointTimestamps.
func (a *Archive) listRestorePointTimestamps(shard int) []cut.Timestamp {
	timestamps := make([]cut.Timestamp, len(a.Shards[shard].Streams))
	for region := range timestamps {
		for origin, point := 0, a.getRestorePoint(shard, region); point != nil && origin < len(timestamps); origin++ {
			timestamps[region] = max(timestamps[region], point.GetStreamSummary(origin).GetLastTimestamp(origin))
		}
	}
	return timestamps
}

// checkArchivedHistory returns an error if a gathered stream ends before a salvaged disk's copy starts.
func (g *Gatherer) checkArchivedHistory(shard, origin int) error {
	end := g.Archive.Shards[shard].Streams[origin].End.Offset
	for _, source := range g.Sources {
		if start := source.Shards[shard].ArchivedEnds[origin]; end < start {
			return fmt.Errorf("%s starts at offset %d, and no restore point, region or archive has the history from offset %d to there; "+
				"repeat the salvage with --full-history", source.getPath(shard, origin), start, end)
		}
	}
	return nil
}

// gatherStream stops at a gap with errGap, unless fillsGaps is set.
func (g *Gatherer) gatherStream(shard, origin int, fillsGaps bool) (unmetCondition string, err error) {
	summary, fetched := &g.Archive.Shards[shard].Streams[origin], &g.shards[shard].fetched[origin]
	*summary = *fetched
	// Each peer may have adopted a different part of a lost stream, so all are asked, and they come before the archives.
	regions := g.PeerRegions
	if slices.Contains(regions, origin) {
		regions = []int{origin}
	}
	for isFirstRound := true; ; isFirstRound = false {
		startOffset := summary.End.Offset
		var longer []StreamCopy
		areAllNetted := true
		for _, region := range regions {
			from := StreamCopy{region, shard, origin, len(g.shards)}
			end, err := g.Peers.FetchStream(g.Archive, from)
			if err != nil {
				return "", err
			}
			if end.HasStagedNetChange {
				unmetCondition = fmt.Sprintf("shard %d of region %d has a staged net change of region %d", shard, region, origin)
			}
			if end.Offset > summary.End.Offset {
				longer, areAllNetted = append(longer, from), areAllNetted && end.IsNetted && !end.HasStagedNetChange
			}
		}
		if isFirstRound {
			*fetched, g.shards[shard].FetchedTimestamps[origin] = *summary, summary.GetLastTimestamp(origin)
		}
		if err := g.mergeSources(shard, origin, len(longer) > 0); err != nil {
			return "", err
		}
		if len(longer) == 0 {
			return unmetCondition, g.checkArchivedHistory(shard, origin)
		}
		if summary.End.Offset > startOffset {
			continue
		}
		if !fillsGaps {
			return "", errGap
		}
		if err := g.fillGap(longer); err != nil {
			return "", fmt.Errorf("shard %d: replace the lost history of region %d at offset %d: %w", shard, origin, startOffset, err)
		}
		// Only the history before a seed is missing without a net change, and no waiting brings that.
		if summary.End.Offset == startOffset && areAllNetted {
			return "", fmt.Errorf("shard %d: region %d was added, and lacks the history of region %d from offset %d to the start of its own copy, as do the other sources; "+
				"pass a backup or disk from after that addition, or stop the added region and restore it too", shard, longer[0].Region, origin, startOffset)
		}
		if summary.End.Offset == startOffset {
			return cmp.Or(unmetCondition,
				fmt.Sprintf("shard %d of region %d has uncommitted records of region %d", shard, longer[0].Region, origin)), nil
		}
	}
}

// fillGap extends a stream with a replacement, up to the nearest end of a net change of the copies, if they have any.
func (g *Gatherer) fillGap(copies []StreamCopy) error {
	nearest := copies[0]
	streams := g.Archive.Shards[nearest.Shard].Streams
	var netChange *netchange.NetChange
	for _, from := range copies {
		candidate, err := g.fetchNetChange(from, streams[from.Origin].End.Offset)
		if err != nil {
			return err
		}
		if candidate.IsComplete && (netChange == nil || candidate.RangeEnd.Offset < netChange.RangeEnd.Offset) {
			nearest, netChange = from, candidate
		}
	}
	if netChange == nil {
		return nil
	}
	nextCut, err := g.fetchMarker(nearest, netChange.RangeEnd.Offset)
	if err != nil {
		return err
	}
	openings, err := g.collectOpenings(nearest)
	if err != nil {
		return err
	}
	gap, err := g.Archive.newGap(nearest.Shard, nearest.Origin, netChange, openings)
	if err != nil {
		return err
	}
	replacement, err := gap.BuildReplacement(openings, &streams[nearest.Origin].Marker, &nextCut)
	if err != nil {
		return err
	}
	until, err := findLastPostingTimestamp(replacement)
	if err != nil {
		return err
	}
	gathered := &g.shards[nearest.Shard]
	gathered.ReplacementStarts = append(gathered.ReplacementStarts, ReplacementStart{
		nearest.Origin, streams[nearest.Origin].End.Offset, streams[nearest.Origin].Marker.Vector[nearest.Origin], until, gap.GetUnknownAdvanceBound(), gap.DigestPosting,
	})
	return g.Archive.appendRecords(nearest.Shard, nearest.Origin, replacement)
}

func findLastPostingTimestamp(records []byte) (timestamp cut.Timestamp, _ error) {
	err := stream.VisitRecords(records, func(payload []byte) error {
		if !postings.IsMarker(payload) && !postings.IsPadding(payload) {
			timestamp = max(timestamp, postings.GetTimestamp(payload))
		}
		return nil
	})
	return timestamp, err
}

func (a *Archive) appendRecords(shard, origin int, records []byte) error {
	return a.Extend(shard, origin, func(uint64) (data []byte, _ error) {
		data, records = records, nil
		return data, nil
	})
}

// collectOpenings returns the openings that the net change of from may refer to: those in the gathered streams of its shard, and those that
// its region has beyond a gap of another lost region.
func (g *Gatherer) collectOpenings(from StreamCopy) (rebuild.OpeningTable, error) {
	openings := rebuild.OpeningTable{}
	for origin, summary := range g.Archive.Shards[from.Shard].Streams {
		err := g.Archive.VisitRecords(from.Shard, origin, openings.AddRecords)
		if err == nil && origin != from.Origin && !slices.Contains(g.PeerRegions, origin) {
			err = g.fetchOpenings(StreamCopy{from.Region, from.Shard, origin, from.ShardCount}, summary.End, openings)
		}
		if err != nil {
			return nil, err
		}
	}
	return openings, nil
}

// fetchOpenings adds those that a copy has from start on, in records or in net changes.
func (g *Gatherer) fetchOpenings(from StreamCopy, start stream.Cursor, openings rebuild.OpeningTable) error {
	source := func(offset uint64) ([]byte, error) { return g.Peers.ReadChunk(from.Region, from.NewRequest(offset)) }
	for summary := (history.StreamSummary{End: start}); ; {
		if err := readRecords(source, &summary, len(g.Archive.Shards[from.Shard].Streams), openings.AddRecords); err != nil {
			return err
		}
		netChange, err := g.fetchNetChange(from, summary.End.Offset)
		if err != nil || !netChange.IsComplete {
			return err
		}
		if err := openings.AddNetChange(netChange); err != nil {
			return err
		}
		summary.End = netChange.RangeEnd
	}
}

// fetchNetChange returns the net change that stands for the missing history at offset. It is incomplete if there is none.
func (g *Gatherer) fetchNetChange(from StreamCopy, offset uint64) (*netchange.NetChange, error) {
	var records []byte
	for {
		request := from.NewRequest(offset)
		request.NetChangePosition = new(uint64(len(records)))
		data, err := g.Peers.ReadChunk(from.Region, request)
		if records = append(records, data...); len(data) == 0 {
			netChange := new(netchange.NetChange)
			return netChange, cmp.Or(err, netChange.Extend(records))
		}
	}
}

// fetchMarker returns the first marker from offset on.
func (g *Gatherer) fetchMarker(from StreamCopy, offset uint64) (cut.Cut, error) {
	var records []byte
	for {
		data, err := g.Peers.ReadChunk(from.Region, from.NewRequest(offset+uint64(len(records))))
		if len(data) == 0 {
			return cut.Cut{}, errors.Join(err, fmt.Errorf("region %d has no marker after offset %d", from.Region, offset))
		}
		records = append(records, data...)
		if marker, found, err := postings.FindFirstMarker(records, len(g.Archive.Shards[from.Shard].Streams)); found {
			return marker, err
		}
	}
}

// newGap returns the gap from the end of a stream to that of netChange, which starts within the stream.
func (a *Archive) newGap(shard, origin int, netChange *netchange.NetChange, openings rebuild.OpeningTable) (*rebuild.Gap, error) {
	regionCount := len(a.Shards[shard].Streams)
	gap, err := rebuild.NewGap(origin, regionCount, netChange)
	if a.shards.Count != a.shards.InitialCount {
		gap.OmitForeignAccounts(a.shards, shard, openings)
	}
	overlap := history.StreamSummary{End: netChange.RangeStart}
	if err == nil {
		err = readRecords(a.GetSource(shard, origin), &overlap, regionCount, gap.RemoveRecords)
	}
	if err == nil && overlap.End != a.Shards[shard].Streams[origin].End {
		err = stream.ErrFork
	}
	return gap, err
}
