package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/bench"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// maxRandomSeed keeps a random seed exact in JSON parsers that use floating point.
const maxRandomSeed = 1 << 53

// generatorThreadCount caps GOMAXPROCS. With 32 threads the generator's lag p99 was 5 ms instead of 2, beside a dev
// cluster (journal/single-machine-performance.md).
const generatorThreadCount = 8

func newBenchCommand() *cobra.Command {
	var options bench.Options
	var endpointsPath, workloadName, part, profilePath string
	var printJSON bool
	command := &cobra.Command{
		Use:   "bench --endpoints FILE --workload NAME_OR_FILE",
		Short: "Run a workload against a cluster and check every answer",
		Long: "Opens new accounts, runs a workload, checks every answer, and reports latency, throughput and cost.\n" +
			"The accounts and their payments stay in the ledger, so do not run it on a production cluster.\n" +
			"The exit status is 1 if a promise was violated. docs/benchmarking.md describes the report and the workloads.",
		Example: "  escrowdb bench --endpoints data/endpoints.json --workload retail --rate 2000 --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Spec, err = workload.Load(workloadName); err != nil {
				return err
			}
			if options.Endpoints, err = client.LoadEndpoints(endpointsPath); err != nil {
				return err
			}
			if !command.Flags().Changed("seed") {
				options.Seed = rand.Uint64N(maxRandomSeed)
			}
			if part != "" {
				if _, err := fmt.Sscanf(part+"\n", "%d/%d\n", &options.Part.Index, &options.Part.Count); err != nil {
					return fmt.Errorf("part is %q, expected INDEX/COUNT such as 0/10", part)
				}
			}
			options.AcceptsPace = !command.Flags().Changed("batch-interval")
			options.Progress = command.ErrOrStderr()
			if os.Getenv("GOMAXPROCS") == "" {
				runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), generatorThreadCount))
			}
			defer runtime.KeepAlive(bench.ConfigureGC())
			if profilePath != "" {
				profile, err := os.Create(profilePath)
				if err != nil {
					return err
				}
				defer profile.Close()
				if err := pprof.StartCPUProfile(profile); err != nil {
					return err
				}
				defer pprof.StopCPUProfile()
			}
			report, runErr := bench.Run(command.Context(), options)
			if report == nil {
				return runErr
			}
			if printJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(report)
			} else {
				err = report.WriteTable(command.OutOrStdout())
			}
			if err == nil && report.ViolationCount > 0 {
				err = fmt.Errorf("violation_count is %d, the first is %s", report.ViolationCount, report.Violations[0])
			}
			return errors.Join(runErr, err)
		},
	}
	flags := command.Flags()
	flags.StringVar(&endpointsPath, "endpoints", "", "endpoints file of the cluster")
	flags.StringVar(&workloadName, "workload", "", "workload file, or one of "+strings.Join(workload.ListBuiltins(), ", "))
	flags.IntVar(&options.AccountCount, "accounts", 0, "number of accounts (default: the workload's)")
	flags.Float64Var(&options.Rate, "rate", 0, "payments per second of an open-loop workload (default: the workload's)")
	flags.DurationVar(&options.Duration, "duration", 20*time.Second, "length of the load")
	flags.Float64Var(&options.Surge.Factor, "surge-factor", 0, "multiply the rate by this from --surge-start for --surge-duration")
	flags.DurationVar(&options.Surge.Start, "surge-start", 0, "time from the start of the load to the surge")
	flags.DurationVar(&options.Surge.Duration, "surge-duration", 0, "length of the surge")
	flags.BoolVar(&options.DeferRetries, "defer-retries", false,
		"resolve payments that time out after the load, instead of retrying them during it")
	flags.Float64Var(&options.RandomIDShare, "random-id-share", 0, "share of the payments, 0 to 1, whose ID is a random UUID instead of a time-ordered one")
	flags.Float64Var(&options.TwoRegionsShare, "two-regions-share", 0, "share of the payments, 0 to 1, with durability two_regions; they are also reported as a class")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the accounts and operations (default: random)")
	flags.Uint64Var(&options.AccountSeed, "account-seed", 0, "seed of the accounts' homes and opening balances (default: --seed)")
	flags.StringVar(&options.AccountPrefix, "account-prefix", "", "start of every account's name (default: random)")
	flags.BoolVar(&options.ReuseAccounts, "reuse-accounts", false,
		"continue with the accounts of an earlier run that had the same --accounts, --account-prefix and --account-seed")
	flags.StringVar((*string)(&options.Interface), "interface", string(bench.InterfaceSDK), "sdk (batched), grpc (unary) or json (HTTP)")
	flags.IntVar(&options.Concurrency, "concurrency", 0,
		"outstanding operations of a closed-loop workload (default: 40000 for sdk, else 512)")
	flags.DurationVar(&options.SettleTimeout, "settle-timeout", time.Minute, "limit on each wait for the cluster before and after the load")
	flags.DurationVar(&options.AuditInterval, "audit-interval", 5*time.Second, "time between audits during the load; 0 disables them")
	flags.BoolVar(&options.CheckDeadlines, "check-deadlines", false,
		"treat an answer after its timeout as a violation; with grpc or json, pause no node")
	flags.BoolVar(&options.AssumeHealthy, "assume-healthy", false, "no fault will occur: treat every false refusal as a violation")
	flags.StringSliceVar(&options.AddedRegions, "added-regions", nil, "`regions` that are added during the run, and so may have rights")
	flags.BoolVar(&options.AssumeStaticRights, "assume-static-rights", false,
		"the rights policy is even or shortfall: check local_only refusals against the region's credits")
	flags.StringVar(&options.ReadConsistency, "read-consistency", "linearizable",
		"`level` of the workload's account reads: linearizable, or session, with which each customer sends its own token")
	flags.BoolVar(&options.AllowPendingCredits, "allow-pending-credits", false,
		"set allow_pending_credits on the workload's account reads, and check them against its weaker promise")
	flags.IntVar(&options.ClientCount, "clients", 1, "number of clients per region, over all generators, each with its own connections")
	flags.IntVar(&options.NodesPerClient, "nodes-per-client", 0,
		fmt.Sprintf("with grpc or json: number of gateways, or else of nodes, to which a client connects (default %d)", bench.DefaultNodesPerClient))
	flags.StringVar(&options.HTTPVersion, "http", "", "with json: the HTTP version, 1.1 or 2 (default 1.1)")
	flags.IntVar(&options.PoolSize, "pool-size", 0, "with json over HTTP/1.1: limit on a client's connections to one node (default: unbounded)")
	flags.BoolVar(&options.ColdStart, "cold-start", false, "connect each client at its first request, instead of before the load")
	flags.BoolVar(&options.IgnoreRoutes, "ignore-routes", false, "with grpc or json: choose gateways regardless of the account, as a load balancer does")
	flags.BoolVar(&options.IgnoreHealth, "ignore-health", false, "with grpc or json: make no health checks, and so also use a withdrawn gateway")
	flags.StringVar(&profilePath, "cpu-profile", "", "write a CPU profile of this generator to the file")
	flags.BoolVar(&options.Exclusive, "exclusive", false, "the cluster is empty and has no other client: require exact audit counts")
	flags.DurationVar(&options.BatchInterval, "batch-interval", 0,
		"minimum time between the SDK's messages to a node (default: the node chooses, at least 1ms)")
	flags.BoolVar(&options.DisableLeaderRouting, "disable-leader-routing", false,
		"with sdk: send to any node, which forwards to the shard's leader")
	flags.StringVar(&part, "part", "", "INDEX/COUNT: run as one of several generators; part 0 checks and reports the run")
	flags.StringVar(&options.Part.CollectorAddress, "collector", "", "with --part: the HOST:PORT on which part 0 listens")
	flags.StringVar(&options.Part.Region, "region", "", "with --part: send only the payments that arrive in this region")
	flags.BoolVar(&options.Part.CollectOnly, "collect-only", false, "with part 0: send no load")
	flags.BoolVar(&printJSON, "json", false, "print one JSON object instead of a table")
	cobra.CheckErr(command.MarkFlagRequired("endpoints"))
	cobra.CheckErr(command.MarkFlagRequired("workload"))
	return command
}
