package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestRequestsAreCountedByOperationAndOutcome(t *testing.T) {
	backend := &fixedBackend{response: &wire.Response{Reason: pb.Reason_insufficient_funds, CrossRegion: true}}
	f := startFixture(t, backend, nil)
	f.sendHTTP(t, "POST /v1/accounts/us.a/withdrawals", `{"id": "us.w", "amount": 1}`)
	f.sendHTTP(t, "POST /v1/accounts/us.a/withdrawals", `{"id": "us.w", "amount": 0}`)
	f.sendHTTP(t, "GET /v1/audit", "", authorizationHeader, "Bearer wrong")

	backend.setResponse(&wire.Response{})
	stream, err := f.client.Execute(withAuthorization(t.Context(), f.writeHeader))
	require.NoError(t, err)
	deposit := &pb.Operation{Request: &pb.Operation_Deposit{Deposit: &pb.DepositRequest{AccountId: "us.a", Id: "us.d", Amount: 1}}}
	require.NoError(t, stream.Send(&pb.OperationBatch{Operations: []*pb.Operation{deposit, deposit, {}, deposit}}))
	for resultCount := 0; resultCount < 4; {
		results, err := stream.Recv()
		require.NoError(t, err)
		resultCount += len(results.Results)
	}

	_, body := f.sendHTTP(t, "GET /metrics", "")
	for _, expected := range []string{
		`escrowdb_request_duration_seconds_count{always_cross_region="false",cross_region="true",operation="withdraw",outcome="refused"} 1`,
		`escrowdb_request_duration_seconds_count{always_cross_region="false",cross_region="false",operation="deposit",outcome="ok"} 3`,
		`escrowdb_requests_rejected_total{reason="invalid"} 2`,
		`escrowdb_requests_rejected_total{reason="unauthenticated"} 1`,
	} {
		require.Contains(t, body, expected+"\n")
	}
}

func TestCompletionsFallIntoTheBucketOfTheirOwnLatency(t *testing.T) {
	metrics, request, response := newRequestMetrics(), &wire.Request{Operation: wire.Operation_TRANSFER}, &wire.Response{}
	var completions []completion
	for _, latency := range []time.Duration{time.Millisecond, time.Millisecond, time.Millisecond + 1, time.Minute} {
		completions = append(completions, completion{request: request, response: response, startTime: time.Hour - latency})
	}
	metrics.observeCompletions(completions, time.Hour)
	expected := make([]uint64, len(latencyBounds)+1)
	expected[1], expected[2], expected[len(latencyBounds)] = 2, 1, 1
	for series := range metrics.iterateSeries() {
		require.Equal(t, expected, series.Counts)
		require.InDelta(t, 60.003, series.sumSeconds, 1e-6)
	}
	require.Len(t, *metrics.histograms.Load(), 1)
}

// BenchmarkObserveCompletions reports the time per operation, for runs of equal observations of several lengths.
func BenchmarkObserveCompletions(b *testing.B) {
	const completionCount = 256
	request, response := &wire.Request{Operation: wire.Operation_TRANSFER}, &wire.Response{}
	measure := func(name string, observe func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				observe()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*completionCount), "ns/operation")
		})
	}
	for _, runLength := range []int{1, 16} {
		metrics, completions := newRequestMetrics(), make([]completion, completionCount)
		for index := range completions {
			completions[index] = completion{request: request, response: response, startTime: time.Duration(index / runLength)}
		}
		measure(fmt.Sprintf("run_length=%d", runLength), func() { metrics.observeCompletions(completions, 4*time.Millisecond) })
	}
	vector := prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "test", Buckets: latencyBounds[:]}, []string{"a", "b", "c"})
	startTime := time.Now()
	measure("histogram_vector", func() {
		for range completionCount {
			vector.WithLabelValues("transfer", "ok", "false").Observe(time.Since(startTime).Seconds())
		}
	})
}

func TestWaitThatNoPlacementAvoidsHasItsOwnLabel(t *testing.T) {
	newSweep := func(amount int64) *wire.Response {
		legs := []*pb.LegOutcome{{UpTo: true, RequestedAmount: 10, Amount: amount}}
		return &wire.Response{CrossRegion: true, Payment: &pb.Payment{Transaction: &pb.Transaction{Legs: legs}}}
	}
	durable := &wire.Request{Terms: &wire.Terms{NeedsTwoRegions: true}}
	require.True(t, classifyRequest(durable, &wire.Response{CrossRegion: true}).isAlwaysCrossRegion)
	require.True(t, classifyRequest(new(wire.Request), newSweep(9)).isAlwaysCrossRegion)
	require.False(t, classifyRequest(new(wire.Request), newSweep(10)).isAlwaysCrossRegion)
}
