package server

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"woodhaven.example/escrowdb/internal/base/servertiming"
	"woodhaven.example/escrowdb/internal/node/httpio"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// slowRequestDuration is the time in this region from which a sampled request is logged.
	slowRequestDuration = 100 * time.Millisecond
	slowLogInterval     = 10 * time.Second
)

// slowRequestLog logs at most one request per slowLogInterval. It is safe for concurrent use.
type slowRequestLog struct {
	logger *slog.Logger
	// nextTime is an uptime.
	nextTime, skippedCount atomic.Int64
}

func (l *slowRequestLog) logRequest(request *wire.Request, response *wire.Response, duration, uptime time.Duration) {
	if duration < slowRequestDuration || response.CrossRegion {
		return
	}
	if nextTime := l.nextTime.Load(); int64(uptime) < nextTime || !l.nextTime.CompareAndSwap(nextTime, int64(uptime+slowLogInterval)) {
		l.skippedCount.Add(1)
		return
	}
	attributes := []any{"operation", request.Operation.String(), "account", request.Account, "total_ms", float64(duration.Microseconds()) / 1000}
	for index, stage := range servertiming.GetStages(response.Timing) {
		attributes = append(attributes, servertiming.StageNames[index]+"_ms", float64(*stage)/1000)
	}
	l.logger.Info("slow request", append(attributes, "skipped_count", l.skippedCount.Swap(0))...)
}

// finishTiming completes response.Timing, which must not be nil, for a response that leaves duration after its request arrived.
func (s *service) finishTiming(request *wire.Request, response *wire.Response, duration time.Duration) {
	timing := response.Timing
	timing.Node = s.cluster.Load().GetNodeOrTombstone(s.node).Name
	timing.ReplyUs = wire.ToMicroseconds(duration - time.Duration(servertiming.SumStages(timing))*time.Microsecond)
	s.slowRequests.logRequest(request, response, duration, s.getUptime())
}

// finishStreamTimings is finishTiming for the sampled ones of completions, which an Execute stream is about to send.
func (s *service) finishStreamTimings(completions []completion) {
	for index := range completions {
		if c := &completions[index]; c.response.GetTiming() != nil {
			s.finishTiming(c.request, c.response, s.getUptime()-c.startTime)
		}
	}
}

// setTimingHeader adds Server-Timing to the response of a unary call, if that was sampled.
func (s *service) setTimingHeader(ctx context.Context, request *wire.Request, response *wire.Response, receiveTime time.Time) {
	if response.Timing != nil {
		s.finishTiming(request, response, time.Since(receiveTime))
		if c := getCallOptions(ctx).call; c != nil {
			c.header = append(c.header[:0], httpio.Field{Name: servertiming.Header, Value: servertiming.Format(response.Timing)})
		}
	}
}
