//go:build conformance

package conformance

import (
	"cmp"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/bench"
	"woodhaven.example/escrowdb/internal/testtools/devcluster"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

// The defaults only show that each driver's load works.
var (
	loadEndpoints    = flag.String("load-endpoints", "", "absolute path of the endpoints file of a running cluster with the region us (default: start a dev cluster)")
	loadClientCount  = flag.Int("load-clients", 10, "client instances in us")
	loadRate         = flag.Float64("load-rate", 200, "payments per second, each followed by a read")
	loadDuration     = flag.Duration("load-duration", time.Second, "measured time of each run")
	loadWarmup       = flag.Duration("load-warmup", 0, "time before a driver's measurement, for its JIT compiler")
	loadProcessCount = flag.Int("load-processes", 1, "driver processes that divide the instances and the rate")
	loadRoundCount   = flag.Int("load-rounds", 1, "runs of bench and of each driver, which alternate")
)

// TestLoad logs the on-time share of each client, after that of bench with the same traffic.
func TestLoad(t *testing.T) {
	spec, err := workload.Load("testdata/load.yaml")
	require.NoError(t, err)
	path := *loadEndpoints
	if path == "" {
		path = devcluster.GetEndpointsPath(startCluster(t).directory)
	}
	endpoints, err := client.LoadEndpoints(path)
	require.NoError(t, err)
	load := &Load{
		ClientCount: *loadClientCount / *loadProcessCount, Rate: *loadRate / float64(*loadProcessCount), WarmupMs: loadWarmup.Milliseconds(),
		DurationMs: loadDuration.Milliseconds(), AccountPrefix: openLoadAccounts(t, endpoints, spec.AccountCount), AccountCount: spec.AccountCount,
	}
	for range *loadRoundCount {
		report, err := bench.Run(t.Context(), bench.Options{
			Endpoints: endpoints, Spec: spec, Interface: bench.InterfaceSDK, AcceptsPace: true, Rate: *loadRate, Duration: *loadDuration,
			SettleTimeout: waitTimeout, ClientOptions: bench.ClientOptions{ClientCount: *loadClientCount},
		})
		require.NoError(t, err)
		require.Empty(t, report.Violations)
		logLoad(t, "bench", report.OnTimeShare, &LoadReport{PaymentCount: report.ConfirmedCount, P50Ms: report.P50Ms, P99Ms: report.P99Ms, LagP99Ms: report.GeneratorLagP99Ms})
		for _, language := range languages {
			t.Run(language, func(t *testing.T) {
				runLoad(t, language, Command{Command: "load", Endpoints: path, Region: "us", Load: load})
			})
		}
	}
}

func openLoadAccounts(t *testing.T, endpoints *client.Endpoints, accountCount int) (prefix string) {
	ledger, err := client.New(endpoints, client.Options{Region: "us", Timeout: waitTimeout})
	require.NoError(t, err)
	defer ledger.Close()
	prefix = ledger.MintID() + "-"
	var openings errgroup.Group
	for index := range accountCount {
		openings.Go(func() error {
			_, err := ledger.CreateAccount(t.Context(), fmt.Sprint(prefix, index), "USD", 1e9)
			return err
		})
	}
	require.NoError(t, openings.Wait())
	return prefix
}

// runLoad logs the sums of the processes' counts, and the highest of their quantiles.
func runLoad(t *testing.T, language string, command Command) {
	var running sync.WaitGroup
	replies, total := make([]*Reply, *loadProcessCount), new(LoadReport)
	for index := range replies {
		d := startDriver(t, language)
		running.Go(func() { replies[index] = d.runCommand(command) })
	}
	running.Wait()
	for _, reply := range replies {
		require.Nil(t, reply.Error)
		assert.Zero(t, reply.ErrorCount)
		total.PaymentCount, total.OnTimeCount = total.PaymentCount+reply.PaymentCount, total.OnTimeCount+reply.OnTimeCount
		total.P50Ms, total.P99Ms, total.LagP99Ms = max(total.P50Ms, reply.P50Ms), max(total.P99Ms, reply.P99Ms), max(total.LagP99Ms, reply.LagP99Ms)
	}
	logLoad(t, language, float64(total.OnTimeCount)/float64(cmp.Or(total.PaymentCount, 1)), total)
	require.InEpsilon(t, *loadRate*loadDuration.Seconds(), total.PaymentCount, 0.5)
}

func logLoad(t *testing.T, name string, onTimeShare float64, report *LoadReport) {
	t.Logf("%-10s on_time_share %.4f of %d payments, p50 %.1f ms, p99 %.1f ms, lag p99 %.1f ms", name, onTimeShare, report.PaymentCount, report.P50Ms, report.P99Ms, report.LagP99Ms)
}
