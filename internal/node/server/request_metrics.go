package server

import (
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

// latencyBounds are the inclusive upper bounds of the latency buckets, in seconds. One more bucket has no bound.
var latencyBounds = [...]float64{
	0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 1, 2, 5,
}

// requestClass holds the labels of one histogram.
type requestClass struct {
	operation              wire.Operation
	code                   wire.Code
	isRefused, crossRegion bool
	// isAlwaysCrossRegion means that no placement of rights or clients spares the request its wait for another region.
	isAlwaysCrossRegion bool
}

func classifyRequest(request *wire.Request, response *wire.Response) requestClass {
	// An up_to leg asks every region unless its payer covers it.
	isAlwaysCrossRegion := response.CrossRegion && (request.Terms.GetNeedsTwoRegions() ||
		slices.ContainsFunc(response.Payment.GetTransaction().GetLegs(), func(leg *pb.LegOutcome) bool { return leg.UpTo && leg.Amount < leg.RequestedAmount }))
	return requestClass{request.Operation, response.Code, response.Reason != pb.Reason_none, response.CrossRegion, isAlwaysCrossRegion}
}

type latencyHistogram struct {
	counts         [len(latencyBounds) + 1]atomic.Uint64
	sumNanoseconds atomic.Int64
}

// requestMetrics counts client requests. Its methods are safe for concurrent use.
//
// The Prometheus client's histograms take one observation per call. The operations of a stream's batch share a start
// time and mostly complete together, so these take a run of equal observations in one step (journal/observability.md).
type requestMetrics struct {
	// histograms is replaced, never modified, when a class first occurs.
	histograms atomic.Pointer[map[requestClass]*latencyHistogram]
	// rejections counts, by gRPC status code, the requests that did not reach the backend.
	rejections [codes.Unauthenticated + 1]atomic.Uint64
	// stalls may be nil.
	stalls *StallLog
}

func newRequestMetrics() *requestMetrics {
	metrics := new(requestMetrics)
	metrics.histograms.Store(&map[requestClass]*latencyHistogram{})
	return metrics
}

func (m *requestMetrics) getHistogram(class requestClass) *latencyHistogram {
	for {
		current := m.histograms.Load()
		if histogram := (*current)[class]; histogram != nil {
			return histogram
		}
		next := maps.Clone(*current)
		next[class] = new(latencyHistogram)
		m.histograms.CompareAndSwap(current, &next)
	}
}

// observeRequests records requests that were read latency ago, and have just completed.
func (m *requestMetrics) observeRequests(class requestClass, latency time.Duration, count int) {
	histogram := m.getHistogram(class)
	for wait, count := range m.stalls.iterateWaits(time.Now().Add(-latency), count) {
		bucket, _ := slices.BinarySearch(latencyBounds[:], (wait + latency).Seconds())
		histogram.counts[bucket].Add(uint64(count))
		histogram.sumNanoseconds.Add(int64(wait+latency) * int64(count))
	}
}

// observeCompletions records the operations of a stream that completed at endTime.
func (m *requestMetrics) observeCompletions(completions []completion, endTime time.Duration) {
	for start, end := 0, 1; start < len(completions); start, end = end, end+1 {
		first := &completions[start]
		if first.err != nil {
			_ = m.countRejection(first.err)
			continue
		}
		class := classifyRequest(first.request, first.response)
		for ; end < len(completions); end++ {
			next := &completions[end]
			if next.err != nil || next.startTime != first.startTime || classifyRequest(next.request, next.response) != class {
				break
			}
		}
		m.observeRequests(class, endTime-first.startTime, end-start)
	}
}

// countRejection returns err, which is a gRPC status.
func (m *requestMetrics) countRejection(err error) error {
	m.rejections[status.Code(err)].Add(1)
	return err
}

// requestSeries is a copy of one histogram.
type requestSeries struct {
	Operation           string `json:"operation"`
	Outcome             string `json:"outcome"`
	CrossRegion         bool   `json:"cross_region"`
	IsAlwaysCrossRegion bool   `json:"always_cross_region"`
	// Counts has one entry per bucket, and is not cumulative.
	Counts     []uint64 `json:"counts"`
	sumSeconds float64
}

func (m *requestMetrics) iterateSeries() iter.Seq[requestSeries] {
	return func(yield func(requestSeries) bool) {
		for class, histogram := range *m.histograms.Load() {
			series := requestSeries{
				Operation: strings.ToLower(class.operation.String()), Outcome: strings.ToLower(class.code.String()),
				CrossRegion: class.crossRegion, IsAlwaysCrossRegion: class.isAlwaysCrossRegion,
				sumSeconds: time.Duration(histogram.sumNanoseconds.Load()).Seconds(),
			}
			if class.isRefused && class.code == wire.Code_OK {
				series.Outcome = "refused"
			}
			for bucket := range histogram.counts {
				series.Counts = append(series.Counts, histogram.counts[bucket].Load())
			}
			if !yield(series) {
				return
			}
		}
	}
}

var (
	latencyDescriptor = prometheus.NewDesc("escrowdb_request_duration_seconds",
		"Time from a client request's arrival to its result, with an estimate of its wait during a stall of the machine.",
		[]string{"operation", "outcome", "cross_region", "always_cross_region"}, nil)
	rejectionDescriptor = prometheus.NewDesc("escrowdb_requests_rejected_total",
		"Client requests that were not executed.", []string{"reason"}, nil)
	rejectionReasons = map[codes.Code]string{
		codes.Unauthenticated: "unauthenticated", codes.PermissionDenied: "permission_denied", codes.InvalidArgument: "invalid",
	}
)

// Describe implements prometheus.Collector.
func (m *requestMetrics) Describe(descriptors chan<- *prometheus.Desc) {
	descriptors <- latencyDescriptor
	descriptors <- rejectionDescriptor
}

// Collect implements prometheus.Collector.
func (m *requestMetrics) Collect(metrics chan<- prometheus.Metric) {
	for series := range m.iterateSeries() {
		buckets, total := map[float64]uint64{}, uint64(0)
		for bucket, count := range series.Counts {
			if total += count; bucket < len(latencyBounds) {
				buckets[latencyBounds[bucket]] = total
			}
		}
		metrics <- prometheus.MustNewConstHistogram(latencyDescriptor, total, series.sumSeconds, buckets,
			series.Operation, series.Outcome, strconv.FormatBool(series.CrossRegion), strconv.FormatBool(series.IsAlwaysCrossRegion))
	}
	for code, reason := range rejectionReasons {
		metrics <- prometheus.MustNewConstMetric(rejectionDescriptor, prometheus.CounterValue, float64(m.rejections[code].Load()), reason)
	}
}
