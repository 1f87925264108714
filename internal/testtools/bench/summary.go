package bench

import (
	"runtime"
	"slices"
	"sync"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// summarizer summarizes the payments of some of a run's windows.
type summarizer struct {
	*run
	parts   []*loadMetrics
	byClass []*accumulator
	byShard shardAccumulators
	// twoRegions has the payments with that durability, which are in byClass too.
	twoRegions *accumulator
	// timelines is indexed by shardIndex.
	timelines       []timelineBuilder
	worstLocalP99Ms float64
}

// summarizePayments fills the summaries of the run, and of its classes, shards and seconds. It divides the windows among the cores.
func (r *run) summarizePayments(report *Report, parts []*loadMetrics) {
	report.PerSecond = make([]SecondReport, len(parts[0].seconds))
	windowCount := (len(report.PerSecond) + windowSeconds - 1) / windowSeconds
	workers := make([]*summarizer, min(windowCount, runtime.GOMAXPROCS(0)))
	var group sync.WaitGroup
	for index := range workers {
		worker := &summarizer{run: r, parts: parts, twoRegions: newAccumulator(), timelines: make([]timelineBuilder, len(shardAccumulators{}))}
		for range report.classNames {
			worker.byClass = append(worker.byClass, newAccumulator())
		}
		workers[index] = worker
		group.Go(func() {
			for window := index; window < windowCount; window += len(workers) {
				worker.addWindow(window, report.PerSecond)
			}
		})
	}
	group.Wait()
	merged, total := workers[0], newAccumulator()
	for _, worker := range workers[1:] {
		merged.merge(worker)
	}
	for class, name := range report.classNames {
		report.PerClass[name] = merged.byClass[class].buildSummary(r.Duration)
		total.merge(merged.byClass[class])
	}
	if summary := merged.twoRegions.buildSummary(r.Duration); summary.PaymentCount > 0 {
		name := pb.Durability_two_regions.String()
		report.PerClass[name], report.classNames = summary, append(slices.Clone(report.classNames), name)
	}
	report.Summary, report.WorstWindowLocalP99Ms = total.buildSummary(r.Duration), merged.worstLocalP99Ms
	report.PerShard = r.buildShardReports(&merged.byShard, merged.timelines)
}

// addWindow also fills the window's elements of perSecond.
func (s *summarizer) addWindow(window int, perSecond []SecondReport) {
	localLatency := newLatencyHistogram()
	for second := window * windowSeconds; second < min((window+1)*windowSeconds, len(perSecond)); second++ {
		payments := s.addSecond(second)
		length := min(time.Second, s.Duration-time.Duration(second)*time.Second)
		perSecond[second] = SecondReport{Second: second, Summary: payments.buildSummary(length)}
		localLatency.Merge(payments.localLatency.Histogram)
	}
	s.worstLocalP99Ms = max(s.worstLocalP99Ms, localLatency.getMilliseconds(99))
}

// addSecond returns the payments that were scheduled in second, with the count of the confirmations that arrived in it.
func (s *summarizer) addSecond(second int) *accumulator {
	payments, confirmedCount := newAccumulator(), 0
	for _, part := range s.parts {
		metrics := &part.seconds[second]
		confirmedCount += metrics.confirmedCount
		for offset, payment := range metrics.payments {
			write := metrics.firstWrite + checker.WriteIndex(offset)
			latency := time.Duration(payment.latencyMicroseconds) * time.Microsecond
			if payment.flags&flagAnswered == 0 { // The final verification may have resolved it.
				sinceFirstAttempt, _ := s.checker.GetLatency(write)
				latency += sinceFirstAttempt
			}
			class := s.checker.GetClass(write)
			payments.addPayment(class, payment.flags, latency)
			s.byClass[payment.class].addPayment(class, payment.flags, latency)
			if payment.flags&flagTwoRegions != 0 {
				s.twoRegions.addPayment(class, payment.flags, latency)
			}
			s.byShard.getAccumulator(payment.shard).addPayment(class, payment.flags, latency)
			start := time.Duration(second)*time.Second + time.Duration(payment.startMillisecond)*time.Millisecond
			s.timelines[payment.shard].addPayment(class, payment.flags, start, latency)
		}
	}
	payments.confirmedDuringLoadCount = confirmedCount
	return payments
}

func (s *summarizer) merge(other *summarizer) {
	for class, payments := range other.byClass {
		s.byClass[class].merge(payments)
	}
	s.twoRegions.merge(other.twoRegions)
	for shard, payments := range &other.byShard {
		if payments != nil {
			s.byShard.getAccumulator(shardIndex(shard)).merge(payments)
			s.timelines[shard].merge(&other.timelines[shard])
		}
	}
	s.worstLocalP99Ms = max(s.worstLocalP99Ms, other.worstLocalP99Ms)
}
