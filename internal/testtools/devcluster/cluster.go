// Package devcluster runs a multi-region cluster on one machine, with one process per node, and injects faults
// from outside the nodes' code.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/base/credentials"
	"woodhaven.example/escrowdb/internal/operator/provision"
	"woodhaven.example/escrowdb/internal/testtools/devcluster/wan"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

// Options configures Start. A nil field takes the value stored in DataDirectory, or the default for a new cluster.
type Options struct {
	DataDirectory string
	// Executable is the escrowdb binary that runs the nodes. The default is the current process's.
	Executable     string
	NodesPerRegion *int
	// GatewaysPerRegion is in addition to NodesPerRegion.
	GatewaysPerRegion *int
	ShardCount        *int
	// BasePort is the start of the cluster's port range. Zero selects a free range.
	BasePort *int
	Topology *topology.Topology
	// LocalHistory, unless 0, replaces config.Archive.LocalHistory.
	LocalHistory uint64
	// NodeArguments are added to the command line of every node.
	NodeArguments []string
	// Log receives progress messages. The default discards them.
	Log io.Writer
}

// Cluster is a running development cluster.
type Cluster struct {
	directory     string
	logger        *log.Logger
	configuration *config.Cluster
	layout        *layout
	lockFile      *os.File
	ports         *portRange
	network       *wan.Network
	nodeArguments []string
	processes     map[string]*process
	control       controlFile
	controlServer *http.Server
	// consoleTransport carries the web console's requests to the nodes.
	consoleTransport *http.Transport
	executable       string
	environment      []string
	// peerPortCount and apiPortCount are the numbers of assigned ports.
	peerPortCount, apiPortCount int
	// preparedAddition is the last result of PrepareRegion, or nil.
	preparedAddition *config.Cluster

	// faultMutex serializes faults with each other and with Stop.
	faultMutex sync.Mutex
	isStopped  bool
}

// Start creates or resumes the cluster in options.DataDirectory and starts its processes. It does not wait for them
// to become ready. ctx bounds only the call; the caller must call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	directory, err := filepath.Abs(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if options.Log == nil {
		options.Log = io.Discard
	}
	lockFile, err := lockDirectory(ctx, directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{
		directory: directory, logger: log.New(options.Log, "", 0), lockFile: lockFile, processes: map[string]*process{},
	}
	if err := cluster.launchProcesses(ctx, options); err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return cluster, nil
}

func (c *Cluster) launchProcesses(ctx context.Context, options Options) error {
	if err := c.removeRuntimeFiles(); err != nil {
		return err
	}
	layout, err := resolveLayout(c.directory, options)
	if err != nil {
		return err
	}
	if c.configuration = layout.newConfiguration(); layout.IsFormatted {
		if c.configuration, err = LoadConfiguration(c.directory); err != nil {
			return err
		}
	}
	if err := c.configureArchive(layout.IsFormatted, options.LocalHistory); err != nil {
		return err
	}
	if c.ports, err = reservePorts(ctx, layout.BasePort, layout.LastBasePort, countNodes(c.configuration)); err != nil {
		return err
	}
	c.layout, layout.LastBasePort = layout, c.ports.base
	c.network = wan.NewNetwork(layout.Topology)
	if err := c.assignAddresses(); err != nil {
		return err
	}
	c.nodeArguments = options.NodeArguments
	c.createProcesses(options.Executable)
	if layout.IsFormatted {
		err = c.saveConfigurations()
	} else {
		err = c.formatCluster(ctx, layout)
	}
	if err == nil {
		err = createArchivePrefixes(c.directory, c.configuration)
	}
	if err != nil {
		return err
	}
	layout.IsFormatted = true
	if err := layout.save(c.directory); err != nil {
		return err
	}
	c.logger.Printf("Starting %d regions of %d nodes, with %d shards, in %s",
		len(layout.Topology.Regions), layout.NodesPerRegion, layout.ShardCount, c.directory)
	for _, node := range c.configuration.IterateRunningRegionNodes() {
		if err := c.processes[node.Name].start(); err != nil {
			return err
		}
	}
	return c.startControlServer()
}

func (c *Cluster) assignAddresses() error {
	for id, node := range c.configuration.IterateNodes() {
		if err := c.assignNodeAddresses(c.configuration.Regions, id.Region(), node); err != nil {
			return err
		}
	}
	return nil
}

// assignNodeAddresses gives a node its ports, and one proxy for each other element of regions.
func (c *Cluster) assignNodeAddresses(regions []config.Region, home int, node *config.Node) error {
	node.PeerAddress = c.ports.getAddress(peerPort, c.peerPortCount)
	c.peerPortCount++
	if !node.Witness {
		node.HTTPAddress, node.GRPCAddress = c.ports.getAddress(httpPort, c.apiPortCount), c.ports.getAddress(grpcPort, c.apiPortCount)
		c.apiPortCount++
	}
	node.PeerAddressFrom = map[string]string{}
	for from, region := range regions {
		if from == home {
			continue
		}
		address, err := c.network.AddProxy(from, home, node.PeerAddress)
		if err != nil {
			return err
		}
		node.PeerAddressFrom[region.Name] = address
	}
	return nil
}

func (c *Cluster) createProcesses(executable string) {
	environment := os.Environ()
	var cpuSets [][]int
	if os.Getenv("GOMAXPROCS") == "" {
		// With one thread per CPU in every node, idle threads that spin for work take the cores from the other nodes.
		apiNodeCount := 0
		for _, node := range c.configuration.IterateNodes() {
			if !node.Witness {
				apiNodeCount++
			}
		}
		environment = append(environment, "GOMAXPROCS="+strconv.Itoa(max(2, 2*runtime.GOMAXPROCS(0)/apiNodeCount)))
		// A CPU quota lowers GOMAXPROCS, and leaves no CPU to one node.
		if cpus := listAllowedCPUs(); len(cpus) <= runtime.GOMAXPROCS(0) {
			cpuSets = divideCPUs(cpus, apiNodeCount)
		}
	}
	c.executable, c.environment = executable, environment
	for _, node := range c.configuration.IterateNodes() {
		c.processes[node.Name] = c.newProcess(node.Name)
		if !node.Witness && len(cpuSets) > 0 {
			c.processes[node.Name].cpus, cpuSets = cpuSets[0], cpuSets[1:]
		}
	}
}

func (c *Cluster) newProcess(name string) *process {
	return &process{
		name:          name,
		executable:    c.executable,
		configPath:    GetNodeConfigPath(c.directory, name),
		dataDirectory: filepath.Join(c.directory, name),
		environment:   c.environment,
		arguments:     c.nodeArguments,
		lockFile:      c.lockFile,
		logger:        c.logger,
	}
}

// formatCluster writes new credentials and formats every disk. No node runs before the layout is saved with
// IsFormatted, so an unformatted layout proves that whatever an interrupted attempt left can be deleted.
func (c *Cluster) formatCluster(ctx context.Context, layout *layout) error {
	configPath := provision.GetConfigPath(c.directory)
	paths := []string{configPath, credentials.GetDirectory(configPath)}
	for _, node := range c.configuration.IterateNodes() {
		paths = append(paths, c.processes[node.Name].dataDirectory, filepath.Dir(c.processes[node.Name].configPath))
	}
	if layout.isStored {
		for _, path := range paths {
			if err := os.RemoveAll(path); err != nil {
				return err
			}
		}
	}
	if err := provision.CheckAbsent(paths...); err != nil {
		return fmt.Errorf("%w; %s is missing, so use another --data-dir", err, layoutFileName)
	}
	// Validating first keeps a rejected layout from being stored.
	if err := provision.ValidateNew(c.configuration); err != nil {
		return err
	}
	if err := layout.save(c.directory); err != nil {
		return err
	}
	if _, err := provision.Write(c.directory, c.configuration); err != nil {
		return err
	}
	if err := c.saveConfigurations(); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range c.processes {
		group.Go(func() error { return process.formatDisk(ctx) })
	}
	return group.Wait()
}

// Stop stops every process, also paused ones, and releases the ports and the data directory. It is idempotent.
func (c *Cluster) Stop() error {
	c.faultMutex.Lock()
	defer c.faultMutex.Unlock()
	if c.isStopped {
		return nil
	}
	c.isStopped = true
	err := c.removeRuntimeFiles()
	if c.controlServer != nil {
		err = errors.Join(err, c.controlServer.Close())
		c.consoleTransport.CloseIdleConnections()
	}
	var stopping sync.WaitGroup
	for _, process := range c.processes {
		stopping.Go(process.terminate)
	}
	stopping.Wait()
	if c.network != nil {
		c.network.Close()
	}
	if c.ports != nil {
		c.ports.releasePorts()
	}
	return errors.Join(err, c.lockFile.Close())
}

func (c *Cluster) removeRuntimeFiles() error {
	for _, path := range []string{
		GetEndpointsPath(c.directory), provision.GetApplicationEndpointsPath(c.directory),
		filepath.Join(c.directory, controlFileName), filepath.Join(c.directory, consoleFileName),
	} {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func countNodes(configuration *config.Cluster) int {
	count := 0
	for range configuration.IterateNodes() {
		count++
	}
	return count
}
