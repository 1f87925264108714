// Command escrowsim runs the deterministic simulator on a range of seeds, or replays one seed with logs.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/sim"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

const (
	// garbageCollectionPercent trades memory for speed: a run's live heap is small and its allocation rate high.
	garbageCollectionPercent = 400
	progressInterval         = 500
	maxFailureLineCount      = 3
	// maxNodeCount bounds the simulated network, which has a link for every pair of nodes.
	maxNodeCount, maxGatewayCount = 1000, 100
	// maxRegionCount is that of the default topology.
	maxRegionCount = 5
)

type flags struct {
	options                sim.Options
	seedCount, workerCount int
	workloadName           string
	printsLog              bool
	timeout                time.Duration
	memoryMiB              uint32
}

func newRootCommand() *cobra.Command {
	var f flags
	command := &cobra.Command{
		Use:   "escrowsim",
		Short: "Run EscrowDB clusters on a simulated clock, network and disks",
		Example: `  escrowsim --seeds 1000                        # seeds 1 to 1000, with all faults
  escrowsim --seed 42 --log                     # replay one seed
  escrowsim --workload peak --accounts 20000 --rate 2000 --faults=`,
		Args: cobra.NoArgs, SilenceUsage: true, SilenceErrors: true,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := f.completeOptions(command.OutOrStdout()); err != nil {
				return err
			}
			return f.runSeeds(command.OutOrStdout())
		},
	}
	set := command.Flags()
	set.BoolVar(&f.options.ChangeMembership, "membership", false, "add, drain and remove nodes during the load")
	set.BoolVar(&f.options.SplitsShards, "split-shards", false, "double the shards during the load of every seed")
	set.BoolVar(&f.options.RetiresRegion, "retire-region", false, "retire a region during the load of every seed")
	set.BoolVar(&f.options.AddsRegion, "add-region", false, "add the last region during the load of every seed")
	set.Uint64Var(&f.options.Seed, "seed", 1, "first seed")
	set.IntVar(&f.seedCount, "seeds", 1, "number of consecutive seeds")
	set.IntVar(&f.workerCount, "workers", runtime.GOMAXPROCS(0), "number of seeds that run at once")
	set.DurationVar(&f.timeout, "timeout", 20*time.Minute, "real time after which a run fails; not with --workload")
	set.Uint32Var(&f.memoryMiB, "memory", 3072, "MiB of live heap per worker, above whose sum the oldest run fails; not with --workload")
	set.StringSliceVar(&f.options.Faults, "faults", sim.ListFaults(), "kinds of fault that a seed may use; --faults= for none")
	set.DurationVar(&f.options.Duration, "duration", 0, "simulated length of the load (default: drawn from the seed, or 10s with --workload)")
	set.StringVar(&f.workloadName, "workload", "", "built-in workload or file to run on the default topology; prints its metrics")
	set.IntVar(&f.options.AccountCount, "accounts", 0, "account count of --workload (default: the workload's)")
	set.Float64Var(&f.options.Rate, "rate", 0, "payments per second of --workload (default: the workload's)")
	set.IntVar(&f.options.NodeCount, "nodes", 0, "nodes per region with --workload (default 3)")
	set.IntVar(&f.options.GatewayCount, "gateways", 0, "gateways per region with --workload, which get all requests without --route-to-leaders")
	set.IntVar(&f.options.ShardCount, "shards", 0, "shards with --workload (default 4)")
	set.IntVar(&f.options.RegionCount, "regions", 0, "regions with --workload (default 5)")
	set.IntVar(&f.options.MemorySize, "node-memory", 0, "bytes of memory of a node, which limit its payee table (default: 4 GiB, or drawn)")
	set.BoolVar(&f.options.IsSingleCore, "single-core", false, "with --workload, pace the nodes as on one-core machines")
	set.BoolVar(&f.options.RouteToLeaders, "route-to-leaders", false, "send each operation to its shard's preferred leader, as the SDK does")
	set.BoolVar(&f.options.ChargesCPU, "charge-cpu", false, "with --single-core, charge CPU time for each packet, sync and operation")
	set.BoolVar(&f.options.StealsCPU, "steal-cpu", false, "with --charge-cpu, take 105 ms from every node in the same 400 ms of every 2 s")
	set.Float64Var(&f.options.SlowShare, "slow-share", 0, "with --charge-cpu, the fraction of machines that lose 20 to 70% of their core in stalls")
	set.IntVar(&f.options.ClientCount, "clients", 0, "with --charge-cpu, SDK clients per region; 0 sends each operation as a unary call")
	set.DurationVar(&f.options.WarmUp, "warm-up", 0, "start of the load that the metrics of --workload omit")
	set.BoolVar(&f.options.ReadsInSession, "session-reads", false, "with --workload, read accounts with consistency=session")
	set.BoolVar(&f.options.SkipsVerification, "skip-verification", false, "end when the load has been answered, and check only those answers")
	set.BoolVar(&f.printsLog, "log", false, "print the faults and the nodes' logs of one seed")
	set.BoolVar(&f.options.SkipWitnessCheck, "skip-witness-check", false,
		"start nodes without asking their witnesses, which the rollback fault should expose")
	return command
}

func (f *flags) completeOptions(output io.Writer) (err error) {
	switch {
	case f.seedCount < 1:
		return fmt.Errorf("--seeds is %d, expected at least 1", f.seedCount)
	case f.workerCount < 1:
		return fmt.Errorf("--workers is %d, expected at least 1", f.workerCount)
	case f.timeout <= 0:
		return fmt.Errorf("--timeout is %v, expected a positive duration", f.timeout)
	case f.memoryMiB == 0:
		return errors.New("--memory is 0, expected at least 1")
	case f.options.Duration < 0:
		return fmt.Errorf("--duration is %v, expected a positive duration", f.options.Duration)
	case f.workloadName == "" && (f.options.NodeCount != 0 || f.options.ShardCount != 0):
		return errors.New("--nodes and --shards need --workload; without it the seed draws them")
	case f.options.GatewayCount != 0 && (f.workloadName == "" || f.options.GatewayCount < 0 || f.options.GatewayCount > maxGatewayCount):
		return fmt.Errorf("--gateways is %d, expected 1 to %d with --workload", f.options.GatewayCount, maxGatewayCount)
	case f.options.RegionCount != 0 && (f.workloadName == "" || f.options.RegionCount < 0 || f.options.RegionCount > maxRegionCount):
		return fmt.Errorf("--regions is %d, expected 1 to %d with --workload", f.options.RegionCount, maxRegionCount)
	case f.options.SlowShare != 0 && !(f.options.SlowShare >= 0.01 && f.options.SlowShare <= 1 && f.options.ChargesCPU):
		return fmt.Errorf("--slow-share is %v, expected 0, or 0.01 to 1 with --charge-cpu", f.options.SlowShare)
	case f.options.StealsCPU && !f.options.ChargesCPU:
		return errors.New("--steal-cpu needs --charge-cpu")
	case f.workloadName == "" && f.options.IsSingleCore:
		return errors.New("--single-core needs --workload; without it the seed draws the tuning")
	case f.options.NodeCount != 0 && (f.options.NodeCount < config.ReplicaCount || f.options.NodeCount > maxNodeCount):
		return fmt.Errorf("--nodes is %d, expected %d to %d", f.options.NodeCount, config.ReplicaCount, maxNodeCount)
	case f.options.ShardCount < 0 || f.options.ShardCount > config.MaxShardCount:
		return fmt.Errorf("--shards is %d, expected 1 to %d", f.options.ShardCount, config.MaxShardCount)
	case f.options.AddsRegion && (f.options.RetiresRegion || f.options.SplitsShards || f.options.ChangeMembership):
		return errors.New("--add-region excludes --retire-region, --split-shards and --membership")
	case f.options.RetiresRegion && (f.options.SplitsShards || f.options.ChangeMembership):
		return errors.New("--retire-region excludes --split-shards and --membership")
	case f.options.SplitsShards && f.options.ChangeMembership:
		return errors.New("no replica moves during a split, so --split-shards excludes --membership")
	case f.options.RouteToLeaders && f.options.ChangeMembership:
		return errors.New("--route-to-leaders uses the initial placement, so it excludes --membership")
	case f.options.ChargesCPU && (!f.options.IsSingleCore || len(f.options.Faults) > 0 || f.options.ChangeMembership):
		return errors.New("--charge-cpu needs --single-core and --faults=, and excludes --membership")
	case f.options.ClientCount < 0 || f.options.ClientCount > 0 && !f.options.ChargesCPU:
		return fmt.Errorf("--clients is %d, expected 0, or a positive count with --charge-cpu", f.options.ClientCount)
	case f.options.WarmUp < 0:
		return fmt.Errorf("--warm-up is %v, expected at least 0s", f.options.WarmUp)
	case f.printsLog && f.seedCount > 1:
		return fmt.Errorf("--log needs one seed, but --seeds is %d", f.seedCount)
	case f.printsLog:
		f.options.Log = output
	}
	for _, name := range f.options.Faults {
		if !slices.Contains(sim.ListFaults(), name) {
			return fmt.Errorf("--faults has %q, expected some of %s", name, strings.Join(sim.ListFaults(), ","))
		}
	}
	if f.workloadName != "" {
		f.options.Workload, err = workload.Load(f.workloadName)
	}
	return err
}

type seedResult struct {
	sim.Result
	seed uint64
}

// startWorkers returns the results in order of completion.
func (f *flags) startWorkers() <-chan seedResult {
	results := make(chan seedResult)
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	workerCount, runSeed := min(f.workerCount, f.seedCount), sim.Run
	if f.options.Workload == nil {
		limits := &watchdog{timeout: f.timeout, memoryLimit: uint64(workerCount) * uint64(f.memoryMiB) << 20}
		if runSeed = limits.runSeed; os.Getenv("GOMEMLIMIT") == "" {
			// Garbage would otherwise take garbageCollectionPercent of the limit on top.
			debug.SetMemoryLimit(int64(limits.memoryLimit + limits.memoryLimit/4))
		}
	}
	for range workerCount {
		workers.Go(func() {
			for count := startedCount.Add(1); count <= uint64(f.seedCount); count = startedCount.Add(1) {
				options := f.options
				options.Seed += count - 1
				results <- seedResult{runSeed(options), options.Seed}
			}
		})
	}
	go func() {
		workers.Wait()
		close(results)
	}()
	return results
}

func (f *flags) runSeeds(output io.Writer) error {
	startedAt, counters := time.Now(), map[string]uint64{}
	var finishedCount int
	var failedSeeds []uint64
	for result := range f.startWorkers() {
		for name, value := range result.Counters {
			counters[name] += value
		}
		if result.Err != nil {
			failedSeeds = append(failedSeeds, result.seed)
		}
		f.printResult(output, result)
		if finishedCount++; finishedCount%progressInterval == 0 {
			fmt.Fprintf(output, "%d seeds done, %d failed\n", finishedCount, len(failedSeeds))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		fmt.Fprintf(output, "%-36s %d\n", name, counters[name])
	}
	fmt.Fprintf(output, "%d of %d seeds passed in %v\n", f.seedCount-len(failedSeeds), f.seedCount,
		time.Since(startedAt).Round(time.Millisecond))
	if len(failedSeeds) > 0 {
		slices.Sort(failedSeeds)
		return fmt.Errorf("seeds %v failed; replay one with the same flags, but --seed N --seeds 1 --log", failedSeeds)
	}
	return nil
}

func (f *flags) printResult(output io.Writer, result seedResult) {
	if result.Err != nil {
		lines := strings.Split(result.Err.Error(), "\n")
		if f.seedCount > 1 {
			lines = lines[:min(len(lines), maxFailureLineCount)]
		}
		fmt.Fprintf(output, "seed %d FAILED: %s\n", result.seed, strings.Join(lines, "\n    "))
	}
	if f.options.Workload != nil {
		metrics, _ := json.Marshal(result.Metrics)
		fmt.Fprintf(output, "seed %d metrics: %s\n", result.seed, metrics)
	}
	if result.Usage != nil {
		usage, _ := json.Marshal(result.Usage)
		fmt.Fprintf(output, "seed %d usage: %s\n", result.seed, usage)
	}
	if f.seedCount == 1 {
		fmt.Fprintf(output, "seed %d trace hash: %016x\n", result.seed, result.TraceHash)
	}
}

func main() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
	}
	if err := newRootCommand().Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "escrowsim:", err)
		os.Exit(1)
	}
}
