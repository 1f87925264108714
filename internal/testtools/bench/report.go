package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// maxGeneratorLagMilliseconds is the limit on the 99th percentile of the delay from a payment's scheduled start to its
// first attempt in a valid open-loop run.
const maxGeneratorLagMilliseconds = 10

// windowSeconds is the length of the consecutive windows of worst_window_local_p99_ms.
const windowSeconds = 5

// Summary describes a set of payments.
type Summary struct {
	// PaymentCount is the sum of the next four. An unknown payment had no final answer by the end of the verification.
	PaymentCount          int     `json:"payment_count"`
	ConfirmedCount        int     `json:"confirmed_count"`
	JustifiedRefusalCount int     `json:"justified_refusal_count"`
	FalseRefusalCount     int     `json:"false_refusal_count"`
	UnknownCount          int     `json:"unknown_count"`
	ConfirmedPerSecond    float64 `json:"confirmed_per_second"`
	OnTimeShare           float64 `json:"on_time_share"`
	// LocalOnTimeShare is OnTimeShare without the payments whose answer waited for another region.
	LocalOnTimeShare  float64 `json:"local_on_time_share"`
	FalseRefusalShare float64 `json:"false_refusal_share"`
	LocalShare        float64 `json:"local_share"`
	// Percentiles come from HDR histograms with three significant digits. In a closed loop, latency runs from sending.
	LocalP50Ms  float64 `json:"local_p50_ms"`
	LocalP99Ms  float64 `json:"local_p99_ms"`
	LocalP999Ms float64 `json:"local_p999_ms"`
	P50Ms       float64 `json:"p50_ms"`
	P99Ms       float64 `json:"p99_ms"`
	P999Ms      float64 `json:"p999_ms"`
	MaxMs       float64 `json:"max_ms"`
}

// Costs is derived from the nodes' counters.
type Costs struct {
	CPUMicrosecondsPerPayment float64 `json:"cpu_us_per_payment"`
	WANBytesPerPayment        float64 `json:"wan_bytes_per_payment"`
	DiskBytesPerPayment       float64 `json:"disk_bytes_per_payment"`
	RightsMessagesPerSecond   float64 `json:"rights_messages_per_second"`
}

// SecondReport describes the payments that were scheduled in one second of the load.
type SecondReport struct {
	Second int `json:"second"`
	Summary
	Costs
	// These are the maxima over the nodes that were polled in the second.
	MaxDiskUsedBytes uint64  `json:"max_disk_used_bytes"`
	MaxHeapBytes     uint64  `json:"max_heap_bytes"`
	MaxResidentBytes uint64  `json:"max_resident_bytes"`
	MaxLagSeconds    float64 `json:"max_lag_seconds"`
}

// Report is the result of a run. docs/benchmarking.md defines its main fields. A share or percentile of no payments is 0.
type Report struct {
	Workload  string    `json:"workload"`
	Interface Interface `json:"interface"`
	// ClientCount is per region.
	ClientCount     int     `json:"client_count"`
	Seed            uint64  `json:"seed"`
	AccountCount    int     `json:"account_count"`
	AccountPrefix   string  `json:"account_prefix"`
	Rate            float64 `json:"rate"`
	DurationSeconds float64 `json:"duration_seconds"`
	// Checked is false in a report of only one part's payments, whose refusals all count as justified.
	Checked bool `json:"checked"`
	// Valid is false if Checked is, or if the generator lagged behind its schedule.
	Valid                              bool    `json:"valid"`
	GeneratorLagP99Ms                  float64 `json:"generator_lag_p99_ms"`
	GeneratorLagMaxMs                  float64 `json:"generator_lag_max_ms"`
	GeneratorCPUMicrosecondsPerPayment float64 `json:"generator_cpu_us_per_payment"`
	// PartCount is the number of generators, and ClockErrorMs the widest uncertainty of their clock offsets.
	PartCount            int     `json:"part_count"`
	ClockErrorMs         float64 `json:"clock_error_ms"`
	LoadStartUnixSeconds float64 `json:"load_start_unix_seconds"`
	// OpenSeconds is the time until every opening was confirmed in its home region.
	OpenSeconds float64 `json:"open_seconds"`
	Summary
	// WorstWindowLocalP99Ms is the highest LocalP99Ms of the consecutive 5 s windows.
	WorstWindowLocalP99Ms float64 `json:"worst_window_local_p99_ms"`
	Costs
	UsageSummary
	// The audits are those during the load.
	AuditCount      int     `json:"audit_count"`
	AuditErrorCount int     `json:"audit_error_count"`
	MaxAuditSeconds float64 `json:"max_audit_seconds"`
	// UnknownAttemptCount counts attempts without an outcome. An attempt through the SDK includes the SDK's own retries.
	UnknownAttemptCount int `json:"unknown_attempt_count"`
	// UnsentAttemptCount counts JSON requests that were not sent, because too many were in flight or no file descriptor was free.
	UnsentAttemptCount int     `json:"unsent_attempt_count"`
	ReadCount          int     `json:"read_count"`
	ReadErrorCount     int     `json:"read_error_count"`
	ReadP50Ms          float64 `json:"read_p50_ms"`
	ReadP99Ms          float64 `json:"read_p99_ms"`
	// ConvergenceSeconds is nil if the regions did not converge, which is also a violation.
	ConvergenceSeconds *float64 `json:"convergence_seconds"`
	// ConvergenceAuditSeconds is the duration of the first equal audits. An audit reads the state at a cut that it chooses when it starts.
	ConvergenceAuditSeconds float64 `json:"convergence_audit_seconds"`
	Recovery
	ViolationCount       int                  `json:"violation_count"`
	ViolationCountByRule map[checker.Rule]int `json:"violation_count_by_rule"`
	Violations           []checker.Violation  `json:"violations"`
	// Counters has the increase of each node counter during the load and its retries, summed over the nodes.
	Counters map[string]uint64  `json:"counters"`
	PerClass map[string]Summary `json:"per_class"`
	// StageMeanMs has each counter stage_NAME_microseconds over stage_NAME_count.
	StageMeanMs map[string]float64 `json:"stage_mean_ms"`
	TimeSplit   TimeSplit          `json:"time_split"`
	// PerRole is keyed by leader, follower, gateway and other.
	PerRole map[string]RoleUsage `json:"per_role"`
	// ShardLateShare describes 1 - LocalOnTimeShare of the shards, and GatewayLateShare the ClientLateness of the gateways.
	ShardLateShare   Spread                  `json:"shard_late_share"`
	GatewayLateShare Spread                  `json:"gateway_late_share"`
	Generators       []GeneratorReport       `json:"generators"`
	PerRegion        map[string]RegionReport `json:"per_region"`
	PerShard         []ShardReport           `json:"per_shard"`
	PerNode          []NodeUsage             `json:"per_node"`
	PerSecond        []SecondReport          `json:"per_second"`

	classNames []string
}

// accumulator builds a Summary.
type accumulator struct {
	counts                                [checker.ClassFalseRefusal + 1]int
	onTimeCount, confirmedDuringLoadCount int
	// localCount is the denominator of LocalOnTimeShare.
	localCount, localOnTimeCount int
	latency, localLatency        latencyHistogram
}

func newAccumulator() *accumulator {
	return &accumulator{latency: newLatencyHistogram(), localLatency: newLatencyHistogram()}
}

func (a *accumulator) addPayment(class checker.Class, flags uint8, latency time.Duration) {
	a.counts[class]++
	isLocal := flags&flagLocal != 0 || flags&flagAnswered == 0
	if isLocal && class != checker.ClassJustifiedRefusal {
		a.localCount++
	}
	if class == checker.ClassUnknown {
		return
	}
	a.latency.recordLatency(latency)
	if flags&flagLocal != 0 {
		a.localLatency.recordLatency(latency)
	}
	if flags&flagConfirmedDuringLoad != 0 {
		a.confirmedDuringLoadCount++
	}
	if class == checker.ClassConfirmed && latency <= onTimeLimit {
		if a.onTimeCount++; isLocal {
			a.localOnTimeCount++
		}
	}
}

func (a *accumulator) merge(other *accumulator) {
	for class, count := range other.counts {
		a.counts[class] += count
	}
	a.onTimeCount += other.onTimeCount
	a.localCount += other.localCount
	a.localOnTimeCount += other.localOnTimeCount
	a.confirmedDuringLoadCount += other.confirmedDuringLoadCount
	a.latency.Merge(other.latency.Histogram)
	a.localLatency.Merge(other.localLatency.Histogram)
}

func (a *accumulator) buildSummary(duration time.Duration) Summary {
	fundedCount := a.counts[checker.ClassConfirmed] + a.counts[checker.ClassFalseRefusal] + a.counts[checker.ClassUnknown]
	return Summary{
		PaymentCount:   fundedCount + a.counts[checker.ClassJustifiedRefusal],
		ConfirmedCount: a.counts[checker.ClassConfirmed], JustifiedRefusalCount: a.counts[checker.ClassJustifiedRefusal],
		FalseRefusalCount: a.counts[checker.ClassFalseRefusal], UnknownCount: a.counts[checker.ClassUnknown],
		ConfirmedPerSecond: float64(a.confirmedDuringLoadCount) / duration.Seconds(),
		OnTimeShare:        computeRatio(float64(a.onTimeCount), float64(fundedCount)),
		LocalOnTimeShare:   computeRatio(float64(a.localOnTimeCount), float64(a.localCount)),
		FalseRefusalShare:  computeRatio(float64(a.counts[checker.ClassFalseRefusal]), float64(fundedCount)),
		LocalShare:         computeRatio(float64(a.localLatency.TotalCount()), float64(a.latency.TotalCount())),
		LocalP50Ms:         a.localLatency.getMilliseconds(50), LocalP99Ms: a.localLatency.getMilliseconds(99),
		LocalP999Ms: a.localLatency.getMilliseconds(99.9),
		P50Ms:       a.latency.getMilliseconds(50), P99Ms: a.latency.getMilliseconds(99), P999Ms: a.latency.getMilliseconds(99.9),
		MaxMs: a.latency.getMilliseconds(100),
	}
}

// buildReport merges the metrics of parts, of which the last is this process's. findings is nil if the record was not checked.
func (r *run) buildReport(parts []*loadMetrics, findings *checker.Report) *Report {
	options := r.workload.GetOptions()
	report := &Report{
		Workload: r.Spec.Name, Interface: r.Interface, ClientCount: max(r.ClientCount, 1), Seed: options.Seed, AccountCount: options.AccountCount,
		AccountPrefix: options.AccountPrefix, DurationSeconds: r.Duration.Seconds(), PartCount: len(parts),
		OpenSeconds: r.openDuration.Seconds(), AuditCount: len(r.auditSeconds), AuditErrorCount: r.auditErrorCount,
		MaxAuditSeconds:      slices.Max(append(r.auditSeconds, 0)),
		LoadStartUnixSeconds: float64(r.epoch.Add(parts[len(parts)-1].start).UnixMilli()) / 1000,
		PerClass:             map[string]Summary{}, classNames: r.workload.ListClassNames(),
	}
	if findings != nil {
		report.Checked, report.ViolationCount, report.ViolationCountByRule = true, findings.ViolationCount, findings.ViolationCountByRule
		report.Violations = append([]checker.Violation{}, findings.Violations...)
	}
	r.summarizePayments(report, parts)
	readLatency := newLatencyHistogram()
	for _, part := range parts {
		readLatency.Merge(part.readLatency.Histogram)
		report.UnknownAttemptCount += part.unknownAttemptCount
		report.UnsentAttemptCount += part.unsentAttemptCount
		report.ReadErrorCount += part.readErrorCount
		report.GeneratorCPUMicrosecondsPerPayment += computeRatio(float64(part.cpuTime.Microseconds()), float64(report.PaymentCount))
	}
	if !r.Spec.ClosedLoop {
		report.Rate = options.Rate
	}
	r.addValidity(report, parts)
	r.addTimeSplit(report, parts)
	report.ReadCount = int(readLatency.TotalCount()) + report.ReadErrorCount
	report.ReadP50Ms, report.ReadP99Ms = readLatency.getMilliseconds(50), readLatency.getMilliseconds(99)
	return report
}

// addCosts adds the increase of the nodes' counters, over the whole load and in each second. Polling must have stopped.
func (r *Report) addCosts(counters map[string]uint64, monitor *statusMonitor) {
	r.Counters, r.Costs = counters, computeCosts(counters, r.PaymentCount-r.UnknownCount, r.DurationSeconds)
	r.StageMeanMs = computeStageMeans(counters)
	for index := range r.PerSecond {
		second := &r.PerSecond[index]
		second.Costs = computeCosts(monitor.countersBySecond[index], second.PaymentCount-second.UnknownCount, 1)
		gauges := monitor.countersBySecond[index]
		second.MaxDiskUsedBytes, second.MaxHeapBytes, second.MaxResidentBytes = gauges[diskGauge], gauges[heapGauge], gauges[residentGauge]
		second.MaxLagSeconds = monitor.maxLagBySecond[index]
	}
}

func computeCosts(counters map[string]uint64, answeredCount int, seconds float64) Costs {
	return Costs{
		CPUMicrosecondsPerPayment: computeRatio(float64(counters[cpuCounter]), float64(answeredCount)),
		WANBytesPerPayment:        computeRatio(float64(counters["wan_bytes_sent"]), float64(answeredCount)),
		DiskBytesPerPayment:       computeRatio(float64(counters["disk_bytes_written"]), float64(answeredCount)),
		RightsMessagesPerSecond:   float64(counters["rights_messages_sent"]) / seconds,
	}
}

// WriteTable writes the report for a terminal, without the per-second series.
func (r *Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	text := fmt.Sprintf("workload %s, %d accounts, %v s, interface %s, %d clients per region, seed %d\n\n", r.Workload, r.AccountCount, r.DurationSeconds,
		r.Interface, r.ClientCount, r.Seed)
	text += "CLASS\tCONFIRMED/S\tON TIME\tLOCAL\tLOCAL ON TIME\tLOCAL P50\tLOCAL P99\tP99\tP99.9\tREFUSED\tFALSELY\tUNKNOWN\n"
	for _, name := range r.classNames {
		text += formatRow(name, r.PerClass[name])
	}
	text += r.formatRegions() + formatRow("total", r.Summary) + r.TimeSplit.formatTable() + r.formatRoles() + r.formatLateShards()
	text += r.formatWorstShards() + r.formatWorstNodes()
	text += fmt.Sprintf("\nserver CPU\t%.1f µs per payment\nbetween regions\t%.1f bytes per payment, %.1f rights messages/s\n",
		r.CPUMicrosecondsPerPayment, r.WANBytesPerPayment, r.RightsMessagesPerSecond)
	if r.ConvergenceSeconds != nil {
		text += fmt.Sprintf("convergence\t%.2f s, of which the equal audits took %.2f s\n", *r.ConvergenceSeconds, r.ConvergenceAuditSeconds)
	}
	if r.CatchUpSeconds != nil && r.HistoryCatchUpSeconds != nil {
		text += fmt.Sprintf("catch-up\t%.2f s for the balances, %.2f s for the history\n", *r.CatchUpSeconds, *r.HistoryCatchUpSeconds)
	}
	text += r.formatValidity()
	if r.Checked {
		text += fmt.Sprintf("violations\t%d\n", r.ViolationCount)
	} else {
		text += "violations\tnot checked; this report has only one part's payments\n"
	}
	for _, rule := range slices.Sorted(maps.Keys(r.ViolationCountByRule)) {
		text += fmt.Sprintf("  %s\t%d\n", rule, r.ViolationCountByRule[rule])
	}
	for _, violation := range r.Violations {
		text += violation.String() + "\n"
	}
	if _, err := io.WriteString(table, text); err != nil {
		return err
	}
	return table.Flush()
}

func formatRow(name string, s Summary) string {
	return fmt.Sprintf("%s\t%.0f\t%.3f%%\t%.3f%%\t%.3f%%\t%.1f ms\t%.1f ms\t%.1f ms\t%.1f ms\t%d\t%d\t%d\n",
		name, s.ConfirmedPerSecond, 100*s.OnTimeShare, 100*s.LocalShare, 100*s.LocalOnTimeShare, s.LocalP50Ms, s.LocalP99Ms, s.P99Ms, s.P999Ms,
		s.JustifiedRefusalCount+s.FalseRefusalCount, s.FalseRefusalCount, s.UnknownCount)
}
