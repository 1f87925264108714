package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"woodhaven.example/escrowdb/internal/base/servertiming"
)

// stageNames lists the two stages that only the generator sees, and then those of the nodes.
var stageNames = slices.Concat([]string{"client", "network"}, servertiming.StageNames[:])

const stageCount = 2 + len(servertiming.StageNames)

// stageSample is a request that its node has sampled. The fields are exported for gob.
type stageSample struct {
	// Microseconds is indexed like stageNames, and adds up to the request's latency.
	Microseconds [stageCount]uint32
	Node         string
	Shard        shardIndex
	IsRead       bool
}

func (s *stageSample) getLatency() (latency time.Duration) {
	for _, microseconds := range s.Microseconds {
		latency += time.Duration(microseconds) * time.Microsecond
	}
	return latency
}

// addStageSample records the stages of a read or a local confirmation, if its answer has them.
func (m *loadMetrics) addStageSample(item *request, isRead bool) {
	timing := item.result.GetTiming()
	if timing == nil {
		return
	}
	sendTime := item.attempt.SentAt + time.Duration(timing.ClientUs)*time.Microsecond
	sample := stageSample{Node: timing.Node, Shard: item.shard, IsRead: isRead}
	sample.Microseconds[0] = convertToMicroseconds(sendTime - m.start - item.schedule.At)
	sample.Microseconds[1] = convertToMicroseconds(item.attempt.AnsweredAt - sendTime - time.Duration(servertiming.SumStages(timing))*time.Microsecond)
	for index, stage := range servertiming.GetStages(timing) {
		sample.Microseconds[2+index] = *stage
	}
	m.stageSamples = append(m.stageSamples, sample)
}

// Spread describes a set of values. It is zero for an empty set.
type Spread struct {
	Median float64 `json:"median"`
	P90    float64 `json:"p90"`
	Max    float64 `json:"max"`
}

// getPercentile returns the value of sorted at the nearest rank, or 0 if it is empty.
func getPercentile(sorted []float64, percentile float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[max(int(math.Ceil(percentile*float64(len(sorted))/100))-1, 0)]
}

func sortValues[T any](elements []T, getValue func(T) float64) []float64 {
	values := make([]float64, len(elements))
	for index, element := range elements {
		values[index] = getValue(element)
	}
	slices.Sort(values)
	return values
}

func computeSpread[T any](elements []T, getValue func(T) float64) Spread {
	values := sortValues(elements, getValue)
	return Spread{getPercentile(values, 50), getPercentile(values, 90), getPercentile(values, 100)}
}

// StageTime describes one stage of a set of requests.
type StageTime struct {
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	MeanMs float64 `json:"mean_ms"`
}

// StageSplit describes a set of sampled requests.
type StageSplit struct {
	SampleCount int `json:"sample_count"`
	// Stages has each of stageNames, and "total".
	Stages map[string]StageTime `json:"stages"`
}

// Lateness describes sampled local confirmations that took more than 30 ms. The cause of one is the stage that exceeded
// its median over all of the run's local confirmations by the most.
type Lateness struct {
	// SampleCount includes those that were on time.
	SampleCount int     `json:"sample_count"`
	LateShare   float64 `json:"late_share"`
	// CauseShares has, by stage, the share of the late ones that it caused.
	CauseShares map[string]float64 `json:"cause_shares"`
}

// TimeSplit shows where the sampled requests spent their time. docs/benchmarking.md defines the stages.
type TimeSplit struct {
	LocalPayments StageSplit `json:"local_payments"`
	LatePayments  StageSplit `json:"late_payments"`
	Reads         StageSplit `json:"reads"`
	Lateness      Lateness   `json:"lateness"`

	// byNode is keyed by the node that the clients called.
	byNode map[string]Lateness
}

func buildStageSplit(samples []*stageSample) StageSplit {
	split := StageSplit{SampleCount: len(samples), Stages: map[string]StageTime{}}
	addStage := func(name string, getMilliseconds func(*stageSample) float64) {
		values, sum := sortValues(samples, getMilliseconds), 0.0
		for _, value := range values {
			sum += value
		}
		split.Stages[name] = StageTime{getPercentile(values, 50), getPercentile(values, 99), computeRatio(sum, float64(len(values)))}
	}
	for index, name := range stageNames {
		addStage(name, func(sample *stageSample) float64 { return float64(sample.Microseconds[index]) / 1000 })
	}
	addStage("total", func(sample *stageSample) float64 { return float64(sample.getLatency().Microseconds()) / 1000 })
	return split
}

// computeLateness requires LocalPayments.
func (s *TimeSplit) computeLateness(payments []*stageSample) Lateness {
	lateness, lateCount := Lateness{SampleCount: len(payments), CauseShares: map[string]float64{}}, 0.0
	for _, sample := range payments {
		if sample.getLatency() <= onTimeLimit {
			continue
		}
		cause, highestExcess := "", math.Inf(-1)
		for index, name := range stageNames {
			if excess := float64(sample.Microseconds[index])/1000 - s.LocalPayments.Stages[name].P50Ms; excess > highestExcess {
				cause, highestExcess = name, excess
			}
		}
		lateCount++
		lateness.CauseShares[cause]++
	}
	for name := range lateness.CauseShares {
		lateness.CauseShares[name] /= lateCount
	}
	lateness.LateShare = computeRatio(lateCount, float64(len(payments)))
	return lateness
}

// addTimeSplit requires PerShard.
func (r *run) addTimeSplit(report *Report, parts []*loadMetrics) {
	var payments, latePayments, reads []*stageSample
	byNode, byShard := map[string][]*stageSample{}, map[shardIndex][]*stageSample{}
	for _, part := range parts {
		for index := range part.stageSamples {
			sample := &part.stageSamples[index]
			if sample.IsRead {
				reads = append(reads, sample)
				continue
			}
			if payments = append(payments, sample); sample.getLatency() > onTimeLimit {
				latePayments = append(latePayments, sample)
			}
			byNode[sample.Node], byShard[sample.Shard] = append(byNode[sample.Node], sample), append(byShard[sample.Shard], sample)
		}
	}
	split := &report.TimeSplit
	split.LocalPayments, split.LatePayments, split.Reads = buildStageSplit(payments), buildStageSplit(latePayments), buildStageSplit(reads)
	split.Lateness, split.byNode = split.computeLateness(payments), map[string]Lateness{}
	for name, samples := range byNode {
		split.byNode[name] = split.computeLateness(samples)
	}
	for index := range report.PerShard {
		shard := &report.PerShard[index]
		shard.Lateness = split.computeLateness(byShard[shardIndex(slices.Index(r.regions, shard.Region)*r.shardCount+shard.Shard)])
	}
}

func (s *TimeSplit) formatTable() string {
	if s.LocalPayments.SampleCount+s.Reads.SampleCount == 0 {
		return "\nno request has stages: the run was too short, or the cluster version is below 6\n"
	}
	text := "\nMS, P50 / P99\tLOCAL PAYMENTS\tLATE ONES\tCAUSED BY\tREADS\n"
	for _, name := range append(slices.Clone(stageNames), "total") {
		formatCell := func(split StageSplit) string {
			return fmt.Sprintf("%.1f / %.1f", split.Stages[name].P50Ms, split.Stages[name].P99Ms)
		}
		cause := ""
		if share, found := s.Lateness.CauseShares[name]; found {
			cause = fmt.Sprintf("%.0f%%", 100*share)
		}
		text += strings.Join([]string{name, formatCell(s.LocalPayments), formatCell(s.LatePayments), cause, formatCell(s.Reads)}, "\t") + "\n"
	}
	return text + fmt.Sprintf("samples\t%d\t%d\t\t%d\n", s.LocalPayments.SampleCount, s.LatePayments.SampleCount, s.Reads.SampleCount)
}

// formatMainCause names the stage that caused the most late payments.
func (l Lateness) formatMainCause() string {
	cause := slices.MaxFunc(stageNames, func(a, b string) int { return cmp.Compare(l.CauseShares[a], l.CauseShares[b]) })
	if l.CauseShares[cause] == 0 {
		return ""
	}
	return fmt.Sprintf("%s %.0f%%", cause, 100*l.CauseShares[cause])
}
