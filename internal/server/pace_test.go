package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/config"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestPaceGrowsWithTheSquareRootOfBusyStreams(t *testing.T) {
	const base = 3 * time.Millisecond
	for streamCount, expected := range map[int]time.Duration{1: base, 4: 2 * base, 16: 4 * base, 100: MaxBatchInterval} {
		pacer, streams := streamPacer{baseInterval: base}, make([]streamActivity, streamCount)
		for uptime := time.Duration(0); uptime < time.Second; uptime += MaxBatchInterval {
			pacer.observeBatch(new(streamActivity), uptime) // A stream with one batch is not busy.
			for index := range streams {
				if actual := pacer.observeBatch(&streams[index], uptime); uptime >= pacePeriod {
					require.Equal(t, expected, actual, "%d streams at %v", streamCount, uptime)
				}
			}
		}
		require.Equal(t, base, pacer.observeBatch(&streams[0], time.Second+pacePeriod), "after an idle period")
	}
}

// pacedStream records the batch interval of the last message of results.
type pacedStream struct {
	singleBatchStream
	pace time.Duration
}

func (s *pacedStream) Send(message *pb.ResultBatch) error {
	s.pace = time.Duration(message.BatchIntervalUs) * time.Microsecond
	return s.singleBatchStream.Send(message)
}

func TestPaceAppliesOnlyToStreamsThatAcceptIt(t *testing.T) {
	const base = 3 * time.Millisecond
	for acceptsPace, expected := range map[bool]time.Duration{true: base, false: 0} {
		synctest.Test(t, func(t *testing.T) {
			backend := make(manualBackend, 1)
			s := &service{
				converter: NewConverter(newTestCluster(), 0), backend: backend, stopping: context.Background(), metrics: newRequestMetrics(),
				pacer: streamPacer{baseInterval: base},
			}
			stream := &pacedStream{singleBatchStream: singleBatchStream{
				ctx:   context.WithValue(t.Context(), callOptionsKey{}, &callOptions{scope: config.ScopeWrite, acceptsPace: acceptsPace, batchInterval: expected / 3}),
				batch: newTransferBatch(0, 3), resultCounts: make(chan int, 3),
			}}
			go func() { _ = s.Execute(stream) }()
			submitted := <-backend
			for index := range 3 {
				start := time.Now()
				submitted.done(index, &wire.Response{Timestamp: 1})
				<-stream.resultCounts
				require.Zero(t, time.Since(start), "results wait for no timer")
				require.Equal(t, expected, stream.pace)
			}
		})
	}
}

func TestInvalidAcceptPaceIsRejected(t *testing.T) {
	f := startFixture(t, make(manualBackend), nil)
	_, err := executeBatches(metadata.AppendToOutgoingContext(withAuthorization(t.Context(), f.writeHeader), "accept-pace", "1"), t, f)
	require.ErrorContains(t, err, "Accept-Pace")
}
