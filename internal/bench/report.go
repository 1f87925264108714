package bench

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"woodhaven.example/escrowdb/internal/checker"
)

// maxGeneratorLagMilliseconds is the limit on the 99th percentile of the delay from a payment's scheduled start to its
// first attempt in a valid open-loop run.
const maxGeneratorLagMilliseconds = 10

// Summary describes a set of payments.
type Summary struct {
	PaymentCount          int     `json:"payment_count"`
	ConfirmedCount        int     `json:"confirmed_count"`
	JustifiedRefusalCount int     `json:"justified_refusal_count"`
	FalseRefusalCount     int     `json:"false_refusal_count"`
	UnknownCount          int     `json:"unknown_count"`
	ConfirmedPerSecond    float64 `json:"confirmed_per_second"`
	OnTimeShare           float64 `json:"on_time_share"`
	FalseRefusalShare     float64 `json:"false_refusal_share"`
	LocalShare            float64 `json:"local_share"`
	LocalP50Ms            float64 `json:"local_p50_ms"`
	LocalP99Ms            float64 `json:"local_p99_ms"`
	LocalP999Ms           float64 `json:"local_p999_ms"`
	P50Ms                 float64 `json:"p50_ms"`
	P99Ms                 float64 `json:"p99_ms"`
	P999Ms                float64 `json:"p999_ms"`
	MaxMs                 float64 `json:"max_ms"`
}

// Costs is derived from the nodes' counters.
type Costs struct {
	CPUMicrosecondsPerPayment float64 `json:"cpu_us_per_payment"`
	WANBytesPerPayment        float64 `json:"wan_bytes_per_payment"`
	RightsMessagesPerSecond   float64 `json:"rights_messages_per_second"`
}

// SecondReport describes the payments that were scheduled in one second of the load.
type SecondReport struct {
	Second int `json:"second"`
	Summary
	Costs
}

// Report is the result of a run. docs/benchmarking.md defines its fields.
type Report struct {
	Workload        string    `json:"workload"`
	Interface       Interface `json:"interface"`
	Seed            uint64    `json:"seed"`
	AccountCount    int       `json:"account_count"`
	AccountPrefix   string    `json:"account_prefix"`
	Rate            float64   `json:"rate"`
	DurationSeconds float64   `json:"duration_seconds"`
	// Valid is false if the generator lagged behind its schedule.
	Valid             bool    `json:"valid"`
	GeneratorLagP99Ms float64 `json:"generator_lag_p99_ms"`
	GeneratorLagMaxMs float64 `json:"generator_lag_max_ms"`
	Summary
	Costs
	UnknownAttemptCount int     `json:"unknown_attempt_count"`
	ReadCount           int     `json:"read_count"`
	ReadErrorCount      int     `json:"read_error_count"`
	ReadP50Ms           float64 `json:"read_p50_ms"`
	ReadP99Ms           float64 `json:"read_p99_ms"`
	// ConvergenceSeconds is nil if the regions did not converge, which is also a violation.
	ConvergenceSeconds *float64 `json:"convergence_seconds"`
	// CatchUpSeconds is nil unless a heal and the catch-up after it were both observed.
	CatchUpSeconds *float64            `json:"catch_up_seconds"`
	ViolationCount int                 `json:"violation_count"`
	Violations     []checker.Violation `json:"violations"`
	Counters       map[string]uint64   `json:"counters"`
	PerClass       map[string]Summary  `json:"per_class"`
	PerSecond      []SecondReport      `json:"per_second"`

	classNames []string
}

// accumulator builds a Summary.
type accumulator struct {
	counts                                [checker.ClassFalseRefusal + 1]int
	onTimeCount, confirmedDuringLoadCount int
	latency, localLatency                 latencyHistogram
}

func newAccumulator() *accumulator {
	return &accumulator{latency: newLatencyHistogram(), localLatency: newLatencyHistogram()}
}

func (a *accumulator) addPayment(class checker.Class, flags uint8, latency time.Duration) {
	a.counts[class]++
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
		a.onTimeCount++
	}
}

func (a *accumulator) buildSummary(duration time.Duration) Summary {
	fundedCount := a.counts[checker.ClassConfirmed] + a.counts[checker.ClassFalseRefusal] + a.counts[checker.ClassUnknown]
	return Summary{
		PaymentCount:   fundedCount + a.counts[checker.ClassJustifiedRefusal],
		ConfirmedCount: a.counts[checker.ClassConfirmed], JustifiedRefusalCount: a.counts[checker.ClassJustifiedRefusal],
		FalseRefusalCount: a.counts[checker.ClassFalseRefusal], UnknownCount: a.counts[checker.ClassUnknown],
		ConfirmedPerSecond: float64(a.confirmedDuringLoadCount) / duration.Seconds(),
		OnTimeShare:        divide(float64(a.onTimeCount), float64(fundedCount)),
		FalseRefusalShare:  divide(float64(a.counts[checker.ClassFalseRefusal]), float64(fundedCount)),
		LocalShare:         divide(float64(a.localLatency.TotalCount()), float64(a.latency.TotalCount())),
		LocalP50Ms:         a.localLatency.getMilliseconds(50), LocalP99Ms: a.localLatency.getMilliseconds(99),
		LocalP999Ms: a.localLatency.getMilliseconds(99.9),
		P50Ms:       a.latency.getMilliseconds(50), P99Ms: a.latency.getMilliseconds(99), P999Ms: a.latency.getMilliseconds(99.9),
		MaxMs: a.latency.getMilliseconds(100),
	}
}

func (r *run) buildReport(metrics *loadMetrics, findings checker.Report) *Report {
	options := r.workload.GetOptions()
	report := &Report{
		Workload: r.Spec.Name, Interface: r.Interface, Seed: r.Seed, AccountCount: options.AccountCount,
		AccountPrefix: options.AccountPrefix, DurationSeconds: r.Duration.Seconds(), Valid: true,
		UnknownAttemptCount: metrics.unknownAttemptCount,
		ReadCount:           int(metrics.readLatency.TotalCount()) + metrics.readErrorCount, ReadErrorCount: metrics.readErrorCount,
		ReadP50Ms: metrics.readLatency.getMilliseconds(50), ReadP99Ms: metrics.readLatency.getMilliseconds(99),
		ViolationCount: findings.ViolationCount, Violations: append([]checker.Violation{}, findings.Violations...),
		PerClass: map[string]Summary{}, classNames: r.workload.ListClassNames(),
	}
	if !r.Spec.ClosedLoop {
		report.Rate = options.Rate
		report.GeneratorLagP99Ms, report.GeneratorLagMaxMs = metrics.generatorLag.getMilliseconds(99), metrics.generatorLag.getMilliseconds(100)
		report.Valid = report.GeneratorLagP99Ms <= maxGeneratorLagMilliseconds
	}

	total, byClass, writeIndex := newAccumulator(), make([]*accumulator, len(report.classNames)), metrics.firstWrite
	for class := range byClass {
		byClass[class] = newAccumulator()
	}
	for index, second := range metrics.seconds {
		current := newAccumulator()
		for _, payment := range second.payments {
			latency := time.Duration(payment.latencyMicroseconds) * time.Microsecond
			if payment.flags&flagAnswered == 0 { // The final verification may have resolved it.
				sinceFirstAttempt, _ := r.checker.GetLatency(writeIndex)
				latency += sinceFirstAttempt
			}
			class := r.checker.GetClass(writeIndex)
			for _, target := range [...]*accumulator{total, current, byClass[payment.class]} {
				target.addPayment(class, payment.flags, latency)
			}
			writeIndex++
		}
		current.confirmedDuringLoadCount = second.confirmedCount
		length := min(time.Second, r.Duration-time.Duration(index)*time.Second)
		report.PerSecond = append(report.PerSecond, SecondReport{Second: index, Summary: current.buildSummary(length)})
	}
	report.Summary = total.buildSummary(r.Duration)
	for class, name := range report.classNames {
		report.PerClass[name] = byClass[class].buildSummary(r.Duration)
	}
	return report
}

// addCosts adds the increase of the nodes' counters, over the whole load and in each second.
func (r *Report) addCosts(counters map[string]uint64, countersBySecond map[int]map[string]uint64) {
	r.Counters, r.Costs = counters, computeCosts(counters, r.PaymentCount-r.UnknownCount, r.DurationSeconds)
	for index := range r.PerSecond {
		second := &r.PerSecond[index]
		second.Costs = computeCosts(countersBySecond[index], second.PaymentCount-second.UnknownCount, 1)
	}
}

func computeCosts(counters map[string]uint64, answeredCount int, seconds float64) Costs {
	return Costs{
		CPUMicrosecondsPerPayment: divide(float64(counters[cpuCounter]), float64(answeredCount)),
		WANBytesPerPayment:        divide(float64(counters["wan_bytes_sent"]), float64(answeredCount)),
		RightsMessagesPerSecond:   float64(counters["rights_messages_sent"]) / seconds,
	}
}

// WriteTable writes the report for a terminal, without the per-second series.
func (r *Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	text := fmt.Sprintf("workload %s, %d accounts, %v s, interface %s, seed %d\n\n", r.Workload, r.AccountCount, r.DurationSeconds, r.Interface, r.Seed)
	text += "CLASS\tCONFIRMED/S\tON TIME\tLOCAL\tLOCAL P50\tLOCAL P99\tP99\tP99.9\tREFUSED\tFALSELY\tUNKNOWN\n"
	for _, name := range r.classNames {
		text += formatRow(name, r.PerClass[name])
	}
	text += formatRow("total", r.Summary)
	text += fmt.Sprintf("\nserver CPU\t%.1f µs per payment\nbetween regions\t%.1f bytes per payment, %.1f rights messages/s\n",
		r.CPUMicrosecondsPerPayment, r.WANBytesPerPayment, r.RightsMessagesPerSecond)
	if r.ConvergenceSeconds != nil {
		text += fmt.Sprintf("convergence\t%.2f s\n", *r.ConvergenceSeconds)
	}
	text += fmt.Sprintf("valid\t%t (generator lag p99 %.2f ms)\nviolations\t%d\n", r.Valid, r.GeneratorLagP99Ms, r.ViolationCount)
	for _, violation := range r.Violations {
		text += violation.String() + "\n"
	}
	if _, err := io.WriteString(table, text); err != nil {
		return err
	}
	return table.Flush()
}

func formatRow(name string, s Summary) string {
	return fmt.Sprintf("%s\t%.0f\t%.3f%%\t%.3f%%\t%.1f ms\t%.1f ms\t%.1f ms\t%.1f ms\t%d\t%d\t%d\n",
		name, s.ConfirmedPerSecond, 100*s.OnTimeShare, 100*s.LocalShare, s.LocalP50Ms, s.LocalP99Ms, s.P99Ms, s.P999Ms,
		s.JustifiedRefusalCount+s.FalseRefusalCount, s.FalseRefusalCount, s.UnknownCount)
}
