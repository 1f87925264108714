package proposal_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/shard/shardtest"
)

const (
	roundInterval = 3 * time.Millisecond
	runDuration   = 3 * time.Second
	timeStep      = 50 * time.Microsecond
)

// waitStatistics measures the time from the arrival of commands to their proposal.
type waitStatistics struct {
	arrivalTimes []time.Duration
	sum, longest time.Duration
	count        int
}

func (w *waitStatistics) observeRound(now time.Duration) {
	for _, arrivalTime := range w.arrivalTimes {
		w.sum, w.longest, w.count = w.sum+now-arrivalTime, max(w.longest, now-arrivalTime), w.count+1
	}
	w.arrivalTimes = nil
}

func (w *waitStatistics) getMean() time.Duration { return w.sum / time.Duration(w.count) }

// simulateRounds runs a client that sends up to 20% later than batchInterval, and 1,000 other commands per second.
func simulateRounds(t *testing.T, batchInterval, commitLatency time.Duration) (batches, others waitStatistics, roundCount int) {
	f, random := shardtest.NewFixture(t, 2, 1), rand.New(rand.NewPCG(1, 1))
	f.Turn.Tuning.RoundInterval = roundInterval
	addCommand := func(statistics *waitStatistics) {
		open := f.Proposer.OpenCommand()
		open.Entry, statistics.arrivalTimes = ledger.AppendClock(open.Entry, 0), append(statistics.arrivalTimes, f.Turn.Now)
	}
	var batchTime, commitTime time.Duration
	for endTime := f.Turn.Now + runDuration; f.Turn.Now < endTime; f.Turn.Now += timeStep {
		now := f.Turn.Now
		if len(f.Entries) > 0 && now >= commitTime {
			f.Entries = nil
			f.Proposer.FinishEntry()
		}
		if now >= batchTime {
			batchTime = now + batchInterval + time.Duration(random.Int64N(int64(batchInterval/5)))
			f.Proposer.ObserveClientRequest()
			addCommand(&batches)
		}
		if random.IntN(int(time.Millisecond/timeStep)) == 0 {
			addCommand(&others)
		}
		inFlightCount := len(f.Entries)
		if f.Proposer.Flush(0); len(f.Entries) > inFlightCount {
			commitTime, roundCount = now+commitLatency, roundCount+1
			batches.observeRound(now)
			others.observeRound(now)
		}
	}
	t.Logf("batch interval %v, commit %v: %d rounds; mean wait of batches %v, of other commands %v",
		batchInterval, commitLatency, roundCount, batches.getMean(), others.getMean())
	return batches, others, roundCount
}

func TestPacedBatchesStartTheirRounds(t *testing.T) {
	for _, commitLatency := range []time.Duration{time.Millisecond, 2500 * time.Microsecond} {
		batches, _, _ := simulateRounds(t, roundInterval, commitLatency)
		require.Less(t, batches.getMean(), roundInterval/20)
	}
}

func TestRoundRateAndWaitAreBoundedAtAnyBatchInterval(t *testing.T) {
	for _, batchInterval := range []time.Duration{roundInterval / 10, roundInterval, roundInterval * 4 / 3, 2 * roundInterval, time.Second} {
		_, others, roundCount := simulateRounds(t, batchInterval, time.Millisecond)
		require.LessOrEqual(t, roundCount, int(runDuration/roundInterval)+1)
		require.LessOrEqual(t, others.longest, roundInterval*3/2)
	}
}

func TestOnlyAClientBatchStartsASecondEntryInFlight(t *testing.T) {
	f := shardtest.NewFixture(t, 2, 1)
	for index, step := range []struct {
		isFromClient  bool
		expectedCount int
	}{{false, 1}, {false, 1}, {true, 2}, {true, 2}} {
		if f.Turn.Now += time.Second; step.isFromClient {
			f.Proposer.ObserveClientRequest()
		}
		open := f.Proposer.OpenCommand()
		open.Entry = ledger.AppendClock(open.Entry, 0)
		f.Proposer.Flush(0)
		require.Len(t, f.Entries, step.expectedCount, "step %d", index)
	}
}
