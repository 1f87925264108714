// Command postgresbench runs an EscrowDB workload on a temporary PostgreSQL ledger, for scripts/compare-postgres.sh.
// It prints one JSON object with the field names of `escrowdb bench`. docs/comparison.md describes the ledger.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/internal/testtools/topology"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

type options struct {
	workload                     workload.Options
	workloadName, binDirectory   string
	duration                     time.Duration
	connectionCount, concurrency int
	localStandbys, holdLocks     bool
}

func main() {
	var o options
	command := &cobra.Command{
		Use: "postgresbench --bin-dir DIRECTORY --workload NAME_OR_FILE", Short: "Run a workload on a temporary PostgreSQL ledger",
		Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := runBenchmark(command.Context(), o)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		},
	}
	flags := command.Flags()
	flags.StringVar(&o.binDirectory, "bin-dir", "", "directory of initdb, pg_basebackup and postgres")
	flags.StringVar(&o.workloadName, "workload", "retail", "workload file or built-in name")
	flags.IntVar(&o.workload.AccountCount, "accounts", 0, "number of accounts (default: the workload's)")
	flags.Float64Var(&o.workload.Rate, "rate", 0, "payments per second of an open-loop workload (default: the workload's)")
	flags.Uint64Var(&o.workload.Seed, "seed", rand.Uint64(), "seed of the accounts and operations")
	flags.DurationVar(&o.duration, "duration", 10*time.Second, "length of the load")
	flags.IntVar(&o.connectionCount, "connections", 32, "connections to the primary for payments and reads")
	flags.IntVar(&o.concurrency, "concurrency", 4000, "outstanding payments of a closed-loop workload")
	flags.BoolVar(&o.localStandbys, "local-standbys", false, "put both standbys in the primary's region")
	flags.BoolVar(&o.holdLocks, "hold-locks", false, "wait for the quorum inside each payment's commit, with its row locks held")
	cobra.CheckErr(command.MarkFlagRequired("bin-dir"))

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, o options) (result *report, err error) {
	if o.duration <= 0 || o.connectionCount < 1 || o.connectionCount > maxConnectionCount || o.concurrency < 1 {
		return nil, fmt.Errorf("duration is %v, connections %d and concurrency %d, expected all positive and at most %d connections",
			o.duration, o.connectionCount, o.concurrency, maxConnectionCount)
	}
	spec, err := workload.Load(o.workloadName)
	if err != nil {
		return nil, err
	}
	layout := topology.NewDefault()
	o.workload.Regions = layout.Regions
	traffic, err := workload.New(spec, o.workload)
	if err != nil {
		return nil, err
	}
	servers, err := newCluster(o.binDirectory, layout)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, servers.stop()) }()
	if err := servers.startPrimary(ctx, o.connectionCount); err != nil {
		return nil, err
	}
	database, err := openLedger(ctx, servers.getPrimaryURL(), o)
	if err != nil {
		return nil, err
	}
	defer database.close()
	if err := database.openAccounts(ctx, traffic); err != nil {
		return nil, err
	}
	if err := servers.startStandbys(ctx, o.localStandbys); err != nil {
		return nil, err
	}
	if err := database.waitForStandbys(ctx); err != nil {
		return nil, err
	}

	cpuBefore, err := servers.getCPUTime()
	if err != nil {
		return nil, err
	}
	load := newLoad(database, traffic, layout, o)
	if err := load.applyLoad(ctx); err != nil {
		return nil, err
	}
	cpuAfter, err := servers.getCPUTime()
	if err != nil {
		return nil, err
	}
	result = load.buildReport(cpuAfter - cpuBefore)
	return result, database.verifyTotals(ctx, result.ConfirmedCount, result.UnknownCount)
}
