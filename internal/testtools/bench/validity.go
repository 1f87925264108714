package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// GeneratorReport describes one part that sent load.
type GeneratorReport struct {
	Part int `json:"part"`
	// Region is empty if the part sent the payments of all regions.
	Region   string  `json:"region"`
	LagP99Ms float64 `json:"lag_p99_ms"`
	LagMaxMs float64 `json:"lag_max_ms"`
	// CPUShare is 1 for one core.
	CPUShare float64 `json:"cpu_share"`
	// Lagged means that LagP99Ms exceeds 10 ms.
	Lagged bool `json:"lagged"`
}

// RegionReport describes the payments that arrived in one region. Its percentiles have two significant digits.
type RegionReport struct {
	// Valid is false if the record was not checked, or if a generator of these payments lagged.
	Valid bool `json:"valid"`
	Summary
}

// addValidity requires Checked and PerShard.
func (r *run) addValidity(report *Report, parts []*loadMetrics) {
	report.Generators, report.Valid = []GeneratorReport{}, report.Checked
	for _, part := range parts {
		if part.paymentCount == 0 {
			continue
		}
		generator := GeneratorReport{Part: part.partIndex, Region: part.region, CPUShare: part.cpuTime.Seconds() / r.Duration.Seconds()}
		if !r.Spec.ClosedLoop {
			generator.LagP99Ms, generator.LagMaxMs = part.generatorLag.getMilliseconds(99), part.generatorLag.getMilliseconds(100)
		}
		generator.Lagged = generator.LagP99Ms > maxGeneratorLagMilliseconds
		report.GeneratorLagP99Ms = max(report.GeneratorLagP99Ms, generator.LagP99Ms)
		report.GeneratorLagMaxMs = max(report.GeneratorLagMaxMs, generator.LagMaxMs)
		report.Generators, report.Valid = append(report.Generators, generator), report.Valid && !generator.Lagged
	}
	slices.SortFunc(report.Generators, func(a, b GeneratorReport) int { return cmp.Compare(a.Part, b.Part) })
	report.PerRegion = map[string]RegionReport{}
	for _, region := range r.regions {
		payments := newCoarseAccumulator()
		for _, shard := range report.PerShard {
			if shard.Region == region {
				payments.merge(shard.payments)
			}
		}
		hasLagged := slices.ContainsFunc(report.Generators, func(g GeneratorReport) bool { return g.Lagged && cmp.Or(g.Region, region) == region })
		report.PerRegion[region] = RegionReport{Valid: report.Checked && !hasLagged, Summary: payments.buildSummary(r.Duration)}
	}
}

func (r *Report) formatRegions() (text string) {
	for _, name := range slices.Sorted(maps.Keys(r.PerRegion)) {
		text += formatRow("in "+name, r.PerRegion[name].Summary)
	}
	return text
}

func (r *Report) formatValidity() string {
	text := fmt.Sprintf("valid\t%t (generator lag p99 %.2f ms)\n", r.Valid, r.GeneratorLagP99Ms)
	for _, generator := range r.Generators {
		if generator.Lagged {
			text += fmt.Sprintf("  lagged\tpart %d (%s): p99 %.1f ms, using %.1f cores\n", generator.Part, cmp.Or(generator.Region, "all regions"),
				generator.LagP99Ms, generator.CPUShare)
		}
	}
	if r.Valid || !r.Checked {
		return text
	}
	validRegions := slices.DeleteFunc(slices.Sorted(maps.Keys(r.PerRegion)), func(name string) bool { return !r.PerRegion[name].Valid })
	return text + fmt.Sprintf("  valid regions\t%s\n", cmp.Or(strings.Join(validRegions, ", "), "none"))
}
