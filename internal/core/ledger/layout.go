package ledger

import (
	"cmp"
	"fmt"

	"woodhaven.example/escrowdb/internal/base/codec"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

// The layout is the shards and regions that the replicated state covers. It starts with the cluster's initial counts, and only
// a command raises it. The counts of Options merely size a replica's memory, so replicas with different ones store the same bytes.

// NewOptions returns the options that follow from a configuration.
func NewOptions(cluster *config.Cluster, region, shard int) Options {
	return Options{
		Region: region, RegionCount: len(cluster.Regions), InitialRegionCount: cluster.GetInitialRegionCount(),
		Shard: shard, ShardCount: cluster.ShardCount, InitialShardCount: cluster.GetInitialShardCount(), Lifecycles: new(cluster.GetLifecycles()),
	}
}

// GetLogTable returns the numbering of the shard's history logs.
func (o *Options) GetLogTable() history.LogTable {
	return history.LogTable{InitialRegionCount: cmp.Or(o.InitialRegionCount, o.RegionCount), MaxRegionCount: o.RegionCount}
}

// GetLayout returns the largest layout that a replica with these options can apply.
func (o *Options) GetLayout() *wire.Layout {
	layout := &wire.Layout{
		ShardCount: uint32(o.ShardCount), InitialShardCount: uint32(cmp.Or(o.InitialShardCount, o.ShardCount)),
		RegionCount: uint32(o.RegionCount), InitialRegionCount: uint32(o.GetLogTable().InitialRegionCount),
	}
	setLifecycles(layout, cmp.Or(o.Lifecycles, new(config.NewLifecycles(o.RegionCount))))
	return layout
}

// AppendLayout appends the command that calls RaiseLayout. It needs version.V6.
func AppendLayout(entry []byte, layout *wire.Layout) []byte {
	return codec.AppendBytes(append(entry, commandLayout), wire.Marshal(layout))
}

// AppendMissingLayout appends the layout with lifecycles, unless the shard has committed it. It leaves out a region that is only preparing,
// since another replica may have no room for that.
func (l *Ledger) AppendMissingLayout(entry []byte, lifecycles *config.Lifecycles) []byte {
	regionCount := min(max(lifecycles.CountAdmitted(), l.History.CountRegions()), l.options.RegionCount)
	if int(l.layout.GetRegionCount()) == regionCount && !l.History.LacksLifecycles(lifecycles) {
		return entry
	}
	layout := l.options.GetLayout()
	layout.ShardCount, layout.RegionCount = uint32(l.CountShards()), uint32(regionCount)
	setLifecycles(layout, lifecycles)
	return AppendLayout(entry, layout)
}

func setLifecycles(layout *wire.Layout, lifecycles *config.Lifecycles) {
	if layout.Lifecycles = nil; *lifecycles == config.NewLifecycles(int(layout.InitialRegionCount)) {
		return
	}
	for _, lifecycle := range lifecycles[:layout.RegionCount] {
		layout.Lifecycles = append(layout.Lifecycles, &wire.RegionLifecycle{
			State: uint32(lifecycle.State), Successor: uint32(lifecycle.Successor), Version: lifecycle.Version,
			Generation: lifecycle.Generation, FinalTimestamp: lifecycle.FinalTimestamp,
		})
	}
}

// CountShards returns the number of shards in the layout.
func (l *Ledger) CountShards() int {
	return cmp.Or(int(l.layout.GetShardCount()), l.options.InitialShardCount, l.options.ShardCount)
}

func (l *Ledger) applyLayout(reader *codec.Reader) error {
	layout := new(wire.Layout)
	if err := cmp.Or(layout.UnmarshalVT(reader.ReadBytes()), reader.Err()); err != nil {
		return err
	}
	return l.RaiseLayout(layout)
}

// RaiseLayout adds the shards and regions of next that the layout lacks, which makes the accounts of the added shards foreign.
// Only Apply and a rebuild may call it.
func (l *Ledger) RaiseLayout(next *wire.Layout) error {
	limit := l.options.GetLayout()
	if next.InitialShardCount != limit.InitialShardCount || next.InitialRegionCount != limit.InitialRegionCount {
		return fmt.Errorf("%w: the shard was created with %d shards and %d regions, but the configuration has the initial counts %d and %d",
			postings.ErrInvariant, next.InitialShardCount, next.InitialRegionCount, limit.InitialShardCount, limit.InitialRegionCount)
	}
	if next.RegionCount > limit.RegionCount {
		return fmt.Errorf("the layout has %d regions, and the replica has room for %d: %w", next.RegionCount, limit.RegionCount, history.ErrRegionAdded)
	}
	if int(next.RegionCount) > l.History.CountRegions() {
		l.Files.AbortImage() // All accounts of an image have the same number of shares.
		l.History.SetRegionCount(int(next.RegionCount))
	}
	limit.ShardCount, limit.RegionCount = max(next.ShardCount, uint32(l.CountShards())), uint32(l.History.CountRegions())
	if err := l.History.MergeLifecycles(next.Lifecycles); err != nil {
		return err
	}
	setLifecycles(limit, l.History.GetLifecycles())
	l.layout = limit
	l.credits = append(l.credits, make([]creditStream, l.CountShards()-len(l.credits))...)
	l.Accounts.SetShard(l.GetShardMap(), l.getActingShard())
	return nil
}
