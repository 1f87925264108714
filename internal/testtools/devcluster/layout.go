package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/timing"
	"woodhaven.example/escrowdb/internal/operator/provision"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

// The defaults of a new cluster.
const (
	DefaultNodesPerRegion = 3
	DefaultShardCount     = 4
	DefaultBasePort       = 7100
)

const (
	layoutFileName = "dev.json"
	// layoutFormatVersion 1 has the same fields, but all nodes of its directory share one cluster.json.
	layoutFormatVersion = 2
	lockFileName        = "dev.lock"
	maxNodesPerRegion   = 32
	// lockTimeout gives the nodes of a killed dev process time to exit.
	lockTimeout = 3 * time.Second
)

// layout is what a data directory stores about its cluster, apart from the nodes' configuration.
type layout struct {
	FormatVersion     int                `json:"format_version"`
	NodesPerRegion    int                `json:"nodes_per_region"`
	GatewaysPerRegion int                `json:"gateways_per_region,omitempty"`
	ShardCount        int                `json:"shard_count"`
	Topology          *topology.Topology `json:"topology"`
	// BasePort is the requested base port, possibly zero. LastBasePort is the one that the last run used.
	BasePort     int  `json:"base_port"`
	LastBasePort int  `json:"last_base_port"`
	IsFormatted  bool `json:"formatted"`

	isStored bool
}

// resolveLayout combines options with the stored layout. Ports and link properties may change between runs.
// Anything that stored data depends on may not.
func resolveLayout(directory string, options Options) (*layout, error) {
	stored, err := loadLayout(filepath.Join(directory, layoutFileName))
	if err != nil {
		return nil, err
	}
	resolved := *stored
	overrideValue(&resolved.NodesPerRegion, options.NodesPerRegion)
	overrideValue(&resolved.GatewaysPerRegion, options.GatewaysPerRegion)
	overrideValue(&resolved.ShardCount, options.ShardCount)
	overrideValue(&resolved.BasePort, options.BasePort)
	if options.Topology != nil {
		resolved.Topology = options.Topology
	}
	if stored.isStored {
		const advice = "omit the flag to resume it, or use another --data-dir"
		switch {
		case resolved.NodesPerRegion != stored.NodesPerRegion:
			return nil, fmt.Errorf("--nodes is %d, but the cluster in %s has %d; %s",
				resolved.NodesPerRegion, directory, stored.NodesPerRegion, advice)
		case resolved.GatewaysPerRegion != stored.GatewaysPerRegion:
			return nil, fmt.Errorf("--gateways is %d, but the cluster in %s was created with %d; omit the flag, and use `escrowdb cluster add --gateway` or `remove`",
				resolved.GatewaysPerRegion, directory, stored.GatewaysPerRegion)
		case resolved.ShardCount != stored.ShardCount:
			return nil, fmt.Errorf("--shards is %d, but the cluster in %s has %d; %s",
				resolved.ShardCount, directory, stored.ShardCount, advice)
		case !slices.Equal(resolved.Topology.Regions, stored.Topology.Regions):
			return nil, fmt.Errorf("--topology has the regions %q, but the cluster in %s has %q; %s",
				resolved.Topology.Regions, directory, stored.Topology.Regions, advice)
		}
	}
	return &resolved, resolved.validate()
}

func overrideValue(value, override *int) {
	if override != nil {
		*value = *override
	}
}

// loadLayout returns the defaults if path does not exist.
func loadLayout(path string) (*layout, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return &layout{
			FormatVersion:  layoutFormatVersion,
			NodesPerRegion: DefaultNodesPerRegion,
			ShardCount:     DefaultShardCount,
			BasePort:       DefaultBasePort,
			Topology:       topology.NewDefault(),
		}, nil
	} else if err != nil {
		return nil, err
	}
	if err := config.CheckFormatVersion(content, layoutFormatVersion); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	// A file without the "formatted" field must not authorize deleting the disks.
	stored := &layout{isStored: true, IsFormatted: true}
	if err := json.Unmarshal(content, stored); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if stored.Topology == nil {
		return nil, fmt.Errorf("%s: topology is missing", path)
	}
	stored.FormatVersion = layoutFormatVersion
	return stored, nil
}

func (l *layout) validate() error {
	switch {
	case l.NodesPerRegion < config.ReplicaCount || l.NodesPerRegion > maxNodesPerRegion:
		return fmt.Errorf("--nodes is %d, expected %d to %d", l.NodesPerRegion, config.ReplicaCount, maxNodesPerRegion)
	case l.GatewaysPerRegion < 0 || l.GatewaysPerRegion > maxNodesPerRegion:
		return fmt.Errorf("--gateways is %d, expected 0 to %d", l.GatewaysPerRegion, maxNodesPerRegion)
	case l.ShardCount < 1 || l.ShardCount > config.MaxShardCount:
		return fmt.Errorf("--shards is %d, expected 1 to %d", l.ShardCount, config.MaxShardCount)
	}
	return l.Topology.Validate()
}

func (l *layout) save(directory string) error {
	content, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	return config.WriteFile(filepath.Join(directory, layoutFileName), append(content, '\n'))
}

// newConfiguration returns the layout's regions and nodes, without addresses.
func (l *layout) newConfiguration() *config.Cluster {
	configuration := &config.Cluster{ShardCount: l.ShardCount}
	for _, name := range l.Topology.Regions {
		configuration.Regions = append(configuration.Regions, l.newRegion(name))
	}
	return configuration
}

func (l *layout) newRegion(name string) config.Region {
	region := config.Region{Name: name}
	for index := range l.NodesPerRegion {
		region.Nodes = append(region.Nodes, config.Node{
			Name: fmt.Sprintf("%s-%d", name, index+1),
			Zone: fmt.Sprintf("%s-%c", name, 'a'+index%config.ReplicaCount),
		})
	}
	if provision.NeedsWitness(&region) {
		region.Nodes = append(region.Nodes, provision.NewWitness(&region, ""))
	}
	for index := range l.GatewaysPerRegion {
		region.Nodes = append(region.Nodes, config.Node{Name: provision.GetGatewayName(name, index+1), Gateway: true})
	}
	return region
}

// lockDirectory creates directory and locks it. Nodes inherit the returned file, so the lock is held until the last
// process of the cluster has exited.
func lockDirectory(ctx context.Context, directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	err = retryUntilTimeout(ctx, lockTimeout, func() error {
		return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	})
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errors.New("already in use by another `escrowdb dev` or its nodes; stop it, or use another --data-dir")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", directory, err), file.Close())
	}
	return file, nil
}

// retryUntilTimeout returns the last error of attempt if it has not succeeded within timeout.
func retryUntilTimeout(ctx context.Context, timeout time.Duration, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		if err := attempt(); err == nil || !waitForNextPoll(ctx) {
			return err
		}
	}
}

// waitForNextPoll returns false if ctx ends first.
func waitForNextPoll(ctx context.Context) bool {
	const pollInterval = 50 * time.Millisecond
	return timing.WaitFor(ctx, pollInterval)
}
