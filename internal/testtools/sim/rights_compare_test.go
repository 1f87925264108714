package sim

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

var (
	comparisonSeed  = flag.Uint64("rights.seed", 0, "run TestComparePolicies with this seed")
	seriesDirectory = flag.String("rights.series", "", "directory for the time series of TestComparePolicies, as CSV")
)

var comparedWorkloads = []struct {
	name         string
	accountCount int
	duration     time.Duration
}{
	{"hot", 40_000, 60 * time.Second},
	{"retail", 40_000, 20 * time.Second},
	{"peak", 40_000, 30 * time.Second},
	{"circular", 0, 10 * time.Second},
	{"testdata/rights/thin.yaml", 0, 10 * time.Second},
	{"testdata/rights/travel.yaml", 0, 30 * time.Second},
	{"testdata/rights/read_first.yaml", 0, 30 * time.Second},
	{"testdata/rights/large.yaml", 0, 30 * time.Second},
	{"testdata/rights/busy.yaml", 0, 40 * time.Second},
	{"testdata/rights/inflow.yaml", 0, 20 * time.Second},
}

// TestComparePolicies prints the figures of journal/rights-placement.md. It takes minutes, so it runs only with -rights.seed.
func TestComparePolicies(t *testing.T) {
	if *comparisonSeed == 0 {
		t.Skip("pass -rights.seed to compare the placement policies")
	}
	for _, compared := range comparedWorkloads {
		spec, err := workload.Load(compared.name)
		require.NoError(t, err)
		for _, policy := range config.ListRightsPolicies() {
			t.Run(spec.Name+"/"+string(policy), func(t *testing.T) {
				t.Parallel()
				options := Options{Seed: *comparisonSeed, Workload: spec, AccountCount: compared.accountCount}
				run := startScriptedRun(t, options, func(s *scenario) {
					useOneShard(s)
					s.tuning.RightsPolicy = policy
				})
				series := run.runSampledLoad(compared.duration)
				metrics := run.finishRun()
				report := fmt.Sprintf("%-10s %-9s seed=%d on_time=%.4f false_refusals=%.4f p99_ms=%.0f p999_ms=%.0f", spec.Name, policy,
					options.Seed, metrics.OnTimeShare, metrics.FalseRefusalShare, metrics.P99Millis, metrics.P999Millis)
				report += fmt.Sprintf(" grants_per_payment=%.3f rights_bytes=%.4f link_messages_per_second=%.1f",
					float64(run.grantCount)/float64(metrics.PaymentCount), run.getRightsByteShare(),
					float64(run.getBusiestLinkCount())/compared.duration.Seconds())
				if spec.Name == "hot" {
					report += fmt.Sprintf(" on_time_while_funded=%.4f", run.getOnTimeShareWhileFunded())
				}
				fmt.Println(report)
				if *seriesDirectory != "" {
					path := filepath.Join(*seriesDirectory, fmt.Sprintf("%s-%s.csv", spec.Name, policy))
					require.NoError(t, os.WriteFile(path, []byte(run.formatSeries(series)), 0o600))
				}
			})
		}
	}
}

const seriesInterval = 250 * time.Millisecond

// runSampledLoad returns, for the start of each seriesInterval, each region's own view of its share of the last account.
func (r *scriptedRun) runSampledLoad(duration time.Duration) [][defaultRegionCount]int64 {
	series := make([][defaultRegionCount]int64, duration/seriesInterval)
	for step := range series {
		for region := range defaultRegionCount {
			r.readShares(r.getLastAccount(), region, func(shares []int64) { series[step][region] = shares[region] })
		}
		r.runLoad(seriesInterval)
	}
	return series
}

// formatSeries adds to each share the p99 latency of the region's confirmed payments in that interval.
func (r *scriptedRun) formatSeries(series [][defaultRegionCount]int64) string {
	latencies := make([][defaultRegionCount][]time.Duration, len(series))
	for _, sample := range r.samples {
		if sample.class == checker.ClassConfirmed {
			bucket := &latencies[sample.sentAt/seriesInterval][sample.region]
			*bucket = append(*bucket, sample.latency)
		}
	}
	var text strings.Builder
	text.WriteString("seconds,region,share,p99_ms\n")
	for step, shares := range series {
		for region, share := range shares {
			slices.Sort(latencies[step][region])
			fmt.Fprintf(&text, "%.2f,%s,%d,%.1f\n", (time.Duration(step) * seriesInterval).Seconds(),
				r.scenario.topology.Regions[region], share, getQuantileMillis(latencies[step][region], 0.99))
		}
	}
	return text.String()
}

// getOnTimeShareWhileFunded returns on_time_share of the last account's debits while it has 5 s of demand left, leaving
// out the first 500 ms after each top-up.
func (r *scriptedRun) getOnTimeShareWhileFunded() float64 {
	opening := r.traffic.workload.GetAccount(r.getLastAccount()).OpeningBalance
	margin := int64(float64(opening) * 5 / r.options.Workload.HotAccounts[0].OpeningDemand.Seconds())
	balance, settledAt := opening, time.Duration(0)
	return r.getOnTimeShare(func(sample *paymentSample) bool {
		if sample.Kind == pb.PaymentKind_deposit {
			balance, settledAt = balance+sample.Amount, sample.sentAt+500*time.Millisecond
		} else if sample.class == checker.ClassConfirmed {
			balance -= sample.Amount
		}
		return balance > margin && sample.sentAt >= settledAt
	})
}
