package bench

import (
	"fmt"
	"math"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"woodhaven.example/escrowdb/internal/testtools/checker"
)

// onTimeLimit is the latency up to which a confirmation counts toward on_time_share.
const onTimeLimit = 30 * time.Millisecond

// paymentRecord is what the report needs beyond the checker's record. It takes 12 bytes.
type paymentRecord struct {
	// latencyMicroseconds runs from the scheduled start to the first final answer, or to the first attempt until then.
	latencyMicroseconds uint32
	class               uint16
	shard               shardIndex
	// startMillisecond is the scheduled start, from the beginning of the record's second.
	startMillisecond uint16
	flags            uint8
}

const (
	flagAnswered uint8 = 1 << iota
	flagLocal
	flagConfirmedDuringLoad
	flagTwoRegions
)

// recordIndex locates a paymentRecord.
type recordIndex struct{ second, offset int32 }

// secondMetrics holds the payments that were scheduled in one second, and counts the confirmations that arrived in it.
type secondMetrics struct {
	payments []paymentRecord
	// The payments have consecutive write indexes from firstWrite.
	firstWrite     checker.WriteIndex
	confirmedCount int
}

// loadMetrics collects the measurements of the load. Payments are summarised after the run, because only the checker's
// final pass tells justified refusals from false ones.
type loadMetrics struct {
	start, duration                          time.Duration
	seconds                                  []secondMetrics
	paymentCount, lastSecond                 int
	answeredCount, onTimeCount, refusedCount int
	unknownAttemptCount, readErrorCount      int
	unsentAttemptCount                       int
	generatorLag, readLatency                latencyHistogram
	// cpuTime is what the generator's process used.
	cpuTime      time.Duration
	stageSamples []stageSample
	// partIndex and region are those of the generator's PartOptions.
	partIndex int
	region    string
}

func newLoadMetrics(start, duration time.Duration) *loadMetrics {
	return &loadMetrics{
		start: start, duration: duration, seconds: make([]secondMetrics, (duration+time.Second-1)/time.Second),
		generatorLag: newLatencyHistogram(), readLatency: newLatencyHistogram(),
	}
}

func (m *loadMetrics) addPayment(item *request, sentAt time.Duration) recordIndex {
	operation := &item.schedule
	m.paymentCount++
	lag := sentAt - m.start - operation.At
	m.generatorLag.recordLatency(lag)
	// A spend starts at the present, which can be ahead of a scheduled payment that is late.
	second := max(int(operation.At/time.Second), m.lastSecond)
	m.lastSecond = second
	payments := &m.seconds[second].payments
	if len(*payments) == 0 {
		m.seconds[second].firstWrite = item.writeIndex
	}
	*payments = append(*payments, paymentRecord{
		latencyMicroseconds: convertToMicroseconds(lag), class: uint16(operation.Class), shard: item.shard,
		startMillisecond: uint16(max(0, operation.At-time.Duration(second)*time.Second).Milliseconds()),
	})
	if item.needsTwoRegions {
		(*payments)[len(*payments)-1].flags = flagTwoRegions
	}
	return recordIndex{int32(second), int32(len(*payments) - 1)}
}

func (m *loadMetrics) addAnswer(item *request, outcome checker.Outcome) {
	record := &m.seconds[item.record.second].payments[item.record.offset]
	if outcome == checker.Unknown {
		m.unknownAttemptCount++
	}
	if !outcome.IsFinal() || record.flags&flagAnswered != 0 {
		return
	}
	m.answeredCount++
	elapsed := item.attempt.AnsweredAt - m.start
	record.latencyMicroseconds, record.flags = convertToMicroseconds(elapsed-item.schedule.At), record.flags|flagAnswered
	if !item.result.GetWrite().GetCrossRegion() {
		record.flags |= flagLocal
	}
	if outcome != checker.Confirmed {
		m.refusedCount++
		return
	}
	if record.flags&flagLocal != 0 {
		m.addStageSample(item, false)
	}
	if elapsed-item.schedule.At <= onTimeLimit {
		m.onTimeCount++
	}
	if elapsed < m.duration {
		record.flags |= flagConfirmedDuringLoad
		m.seconds[elapsed/time.Second].confirmedCount++
	}
}

func (m *loadMetrics) addRead(item *request) {
	if item.result.GetAccount() != nil {
		m.readLatency.recordLatency(item.attempt.AnsweredAt - m.start - item.schedule.At)
		m.addStageSample(item, true)
	} else {
		m.readErrorCount++
	}
}

// formatProgress describes the last complete second and the totals so far.
func (m *loadMetrics) formatProgress(elapsed time.Duration, outstandingCount int) string {
	confirmedCount := 0
	if second := min(int(elapsed/time.Second), len(m.seconds)); second > 0 {
		confirmedCount = m.seconds[second-1].confirmedCount
	}
	return fmt.Sprintf("%d confirmed/s, %.2f%% on time, %d refused, %d outstanding, lag p99 %.1f ms", confirmedCount,
		100*computeRatio(float64(m.onTimeCount), float64(m.answeredCount-m.refusedCount)), m.refusedCount, outstandingCount,
		m.generatorLag.getMilliseconds(99))
}

// convertToMicroseconds saturates at 71 minutes.
func convertToMicroseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Microseconds(), 0), math.MaxUint32))
}

// computeRatio returns 0 for a denominator of 0, because JSON has no NaN.
func computeRatio(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}

// latencyHistogram is an HDR histogram of microseconds, with three significant digits.
type latencyHistogram struct{ *hdrhistogram.Histogram }

func newLatencyHistogram() latencyHistogram {
	return latencyHistogram{hdrhistogram.New(1, math.MaxUint32, 3)}
}

func (h latencyHistogram) recordLatency(latency time.Duration) {
	_ = h.RecordValue(int64(convertToMicroseconds(latency))) // Every uint32 is in range.
}

func (h latencyHistogram) getMilliseconds(percentile float64) float64 {
	return float64(h.ValueAtPercentile(percentile)) / 1000
}
