package admin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/stream"
	"woodhaven.example/escrowdb/internal/operator/backup"
)

const (
	// stallTimeout is how long a fetch waits for records that a shard has announced but does not return.
	stallTimeout = 3 * time.Second
	// unavailableTimeout is how long a fetch is repeated without progress.
	unavailableTimeout = 30 * time.Second
	// windowCallCount makes a fetch read up to 4 MiB per round trip.
	windowCallCount = 32
	// maxWindowTimeout lets several fetches share a link of 1 Mbit/s.
	maxWindowTimeout = 4 * callTimeout
)

// streamFetch copies one stream from a region, up to its end at the start of the fetch.
type streamFetch struct {
	copy backup.StreamCopy
	// chunkSize is that of the longest response.
	chunkSize uint64
	// callCount is the size of the next window, and timeout its limit. Both follow the duration of the previous one.
	callCount int
	timeout   time.Duration
	// minimumVersion is the configuration that the shard's leader must run.
	minimumVersion uint64
	// rejectsLaterRestore makes minimumVersion the maximum too.
	rejectsLaterRestore bool
	endOffset           uint64
	hasStagedNetChange  bool
	// isNetted is IsNetted of the last response.
	isNetted bool
}

// readWindow returns the response at offset, with the data of the concurrent calls that continue it.
func (f *streamFetch) readWindow(ctx context.Context, node pb.LedgerClient, offset uint64) (*pb.ReadStreamResponse, error) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	var calls sync.WaitGroup
	following := make([]*pb.ReadStreamResponse, f.callCount-1)
	for index := range following {
		if start := offset + uint64(index+1)*f.chunkSize; f.chunkSize > 0 && start < f.endOffset {
			// The next window repeats a call that fails.
			calls.Go(func() { following[index], _ = node.ReadStream(ctx, f.copy.NewRequest(start)) })
		}
	}
	response, err := node.ReadStream(ctx, f.copy.NewRequest(offset))
	calls.Wait()
	if f.adjustWindow(time.Since(startTime)); err != nil {
		return nil, err
	}
	firstSize := uint64(len(response.GetData()))
	for index, next := range following {
		if uint64(len(response.GetData())) == uint64(index+1)*f.chunkSize {
			response.Data = append(response.Data, next.GetData()...)
		}
	}
	f.chunkSize = max(f.chunkSize, firstSize)
	return response, nil
}

// adjustWindow aims at half of callTimeout. The calls of a window share the link, so a timeout discards the data of all.
func (f *streamFetch) adjustWindow(duration time.Duration) {
	if duration >= f.timeout && f.callCount == 1 {
		f.timeout = min(2*f.timeout, maxWindowTimeout)
	}
	fittingCount := int(math.Round(float64(f.callCount) * float64(callTimeout/2) / float64(max(duration, time.Millisecond))))
	f.callCount = max(1, min(fittingCount, 2*f.callCount, windowCallCount))
}

func (f *streamFetch) readChunk(ctx context.Context, node pb.LedgerClient, offset uint64) ([]byte, error) {
	for deadline := time.Now().Add(stallTimeout); offset < f.endOffset && time.Now().Before(deadline); time.Sleep(pollInterval / 10) {
		response, err := f.readWindow(ctx, node, offset)
		if err != nil {
			return nil, err
		}
		if actual := response.GetConfigurationVersion(); actual < f.minimumVersion || f.rejectsLaterRestore && actual > f.minimumVersion {
			return nil, fmt.Errorf("the shard's leader runs configuration version %d, not %d", actual, f.minimumVersion)
		}
		f.endOffset = min(f.endOffset, response.GetEndOffset())
		f.hasStagedNetChange = f.hasStagedNetChange || response.GetHasStagedNetChange()
		if f.isNetted = response.GetIsNetted(); len(response.GetData()) == 0 && (f.hasStagedNetChange || f.isNetted) {
			break
		}
		if data := response.GetData(); len(data) > 0 && offset < f.endOffset {
			return data[:min(uint64(len(data)), f.endOffset-offset)], nil
		}
	}
	return nil, nil
}

// listStreamNodes returns the serving nodes of region, with the replicas of shard first, so that no node forwards the streams of all shards.
func (o *Operator) listStreamNodes(region, shard int) (names []string) {
	for _, id := range o.Cluster.PlaceGroups(region)[shard%o.Cluster.CountRegionShards(region)][:config.ReplicaCount] {
		names = append(names, o.Cluster.GetNode(id).Name)
	}
	return append(names, slices.DeleteFunc(o.listServingNodes(region), func(name string) bool { return slices.Contains(names, name) })...)
}

func (o *Operator) newStreamFetch(from backup.StreamCopy, rejectsLaterRestore bool) *streamFetch {
	return &streamFetch{
		copy: from, callCount: 1, timeout: callTimeout, endOffset: math.MaxUint64,
		minimumVersion: o.Cluster.Regions[from.Origin].Restore.Version, rejectsLaterRestore: rejectsLaterRestore,
	}
}

// extendStream extends a stream of archive, and returns the end of the region's copy. The archive stays shorter if that lacks a part of the history.
func (o *Operator) extendStream(ctx context.Context, archive *backup.Archive, fetch *streamFetch) (backup.StreamEnd, error) {
	shard, origin := fetch.copy.Shard, fetch.copy.Origin
	return o.runFetch(ctx, fetch, &archive.Shards[shard].Streams[origin].End.Offset, func(source backup.Source) error {
		return archive.Extend(shard, origin, source)
	})
}

// runFetch calls consume with the copy of fetch, again through another node if a call fails. consume advances readOffset.
func (o *Operator) runFetch(ctx context.Context, fetch *streamFetch, readOffset *uint64, consume func(source backup.Source) error) (backup.StreamEnd, error) {
	region, shard, origin := fetch.copy.Region, fetch.copy.Shard, fetch.copy.Origin
	names, progressTime := o.listStreamNodes(region, shard), time.Now()
	err := o.waitUntil(ctx, func() (string, error) {
		nodeIndex := o.preferredNodeIndex.Load()
		name, startOffset := names[int(nodeIndex)%len(names)], *readOffset
		var callError error
		err := client.CallNode(ctx, o.endpoints, o.addresses[name], func(ctx context.Context, node pb.LedgerClient) error {
			return consume(func(offset uint64) (data []byte, _ error) {
				data, callError = fetch.readChunk(ctx, node, offset)
				return data, callError
			})
		})
		if *readOffset > startOffset {
			progressTime = time.Now()
		}
		if callError == nil || time.Since(progressTime) > unavailableTimeout {
			return "", err
		}
		o.preferredNodeIndex.CompareAndSwap(nodeIndex, nodeIndex+1)
		return fmt.Sprintf("read shard %d through %s: %v", shard, name, callError), nil
	})
	if err != nil {
		err = fmt.Errorf("fetch origin %s on shard %d from %s: %w", o.Cluster.Regions[origin].Name, shard,
			o.Cluster.Regions[region].Name, err)
	}
	return backup.StreamEnd{Offset: fetch.endOffset, HasStagedNetChange: fetch.hasStagedNetChange, IsNetted: fetch.isNetted}, err
}

func newDiscardedRecordsError(archive *backup.Archive, cause error) error {
	return errors.Join(fmt.Errorf("%s is damaged, or holds records that a restore discarded; use a new directory", archive.Directory), cause)
}

func (o *Operator) newBackfillError(shard, origin int) error {
	return fmt.Errorf("shard %d is still fetching the history of %s, after a partition or the addition of its region; repeat the backup later", shard, o.Cluster.Regions[origin].Name)
}

// checkRestoredStreams returns an error unless region has every byte of those streams of archive whose origins were restored since its last backup.
func (o *Operator) checkRestoredStreams(ctx context.Context, archive *backup.Archive, region int) error {
	return archive.ForEachStream(func(shard, origin int) error {
		length := archive.Shards[shard].Streams[origin].End.Offset
		if length == 0 || archive.Restores[origin] == backup.GetRestoreIdentity(o.Cluster, origin) {
			return nil
		}
		var offset uint64
		fetch := o.newStreamFetch(backup.StreamCopy{Region: region, Shard: shard, Origin: origin, ShardCount: len(archive.Shards)}, true)
		end, err := o.runFetch(ctx, fetch, &offset, func(source backup.Source) error { return archive.CompareStream(shard, origin, &offset, source) })
		switch {
		case errors.Is(err, stream.ErrFork) || err == nil && end.Offset < length:
			return newDiscardedRecordsError(archive, err)
		case err == nil && offset < length:
			return o.newBackfillError(shard, origin)
		}
		return err
	})
}

// Backup extends archive until it contains a cut with every write that the region confirmed before the call. It calls storeConfiguration
// before the manifest names a new restore, which a restore from archive needs in its configuration, and again before it names the new cut.
func (o *Operator) Backup(ctx context.Context, archive *backup.Archive, region int, storeConfiguration func() error) error {
	if err := archive.CheckCutWithoutChecksum(); err != nil {
		return err
	}
	if err := o.checkRestoredStreams(ctx, archive, region); err != nil {
		return err
	}
	if err := storeConfiguration(); err != nil {
		return err
	}
	archive.RecordRestores(o.Cluster)
	// The stored configuration must have the lifecycles of the cut, which say who has decided each ID.
	for {
		marker, err := o.copyStreams(ctx, archive, region)
		stored := o.Cluster
		if err == nil {
			err = o.fetchConfigurations(ctx)
		}
		if err == nil {
			err = checkSameStreams(stored, o.Cluster)
		}
		if err == nil {
			err = storeConfiguration()
		}
		if err != nil {
			return errors.Join(err, archive.Save())
		}
		if o.Cluster.GetLifecycles() == stored.GetLifecycles() {
			archive.AdvanceCut(marker)
			return archive.Save()
		}
	}
}

// checkSameStreams returns an error unless a backup that has started with the configuration initial can continue with current.
func checkSameStreams(initial, current *config.Cluster) error {
	if len(current.Regions) != len(initial.Regions) || current.ShardCount != initial.ShardCount || !slices.Equal(current.GetRestoreLineage(), initial.GetRestoreLineage()) {
		return errors.New("a region was added or restored, or the shards were split, during the backup; repeat it")
	}
	return nil
}

// copyStreams extends archive until it has the returned cut, which covers every write that the region confirmed before the call.
func (o *Operator) copyStreams(ctx context.Context, archive *backup.Archive, region int) (cut.Cut, error) {
	var required uint64
	for pass := 0; ; pass++ {
		// A shard's own stream comes first, so that the others contain what its markers refer to.
		err := archive.ForEachStream(func(shard, step int) error {
			origin := (region + step) % len(o.Cluster.Regions)
			summary := &archive.Shards[shard].Streams[origin]
			end, err := o.extendStream(ctx, archive, o.newStreamFetch(backup.StreamCopy{Region: region, Shard: shard, Origin: origin, ShardCount: len(archive.Shards)}, true))
			switch {
			case errors.Is(err, stream.ErrFork) || err == nil && step == 0 && end.Offset < summary.End.Offset:
				return newDiscardedRecordsError(archive, err)
			case err == nil && summary.End.Offset < end.Offset:
				return o.newBackfillError(shard, origin)
			case pass == 0 && step == 0:
				required = max(required, summary.Latest)
			}
			if pass == 0 && step == len(o.Cluster.Regions)-1 {
				o.logger.Printf("[%d/%d] The backup has %d bytes", shard+1, len(archive.Shards), archive.GetSize())
			}
			return err
		})
		if marker := archive.GetOldestMarker(region); err != nil || marker.Vector[region] >= required {
			return marker, err
		}
	}
}
