package admission

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

// testLeader commits all its proposed writes in one entry.
type testLeader struct {
	*Queue
	proposed []*call.Operation
}

func newTestLeader() *testLeader { return &testLeader{Queue: NewQueue(new(turn.Clock))} }

func (l *testLeader) proposeWrite(operation *call.Operation) {
	l.proposed = append(l.proposed, operation)
	l.ObserveProposed(operation)
}

func (l *testLeader) sendWrites(client uint32, kind wire.Operation, count int) (countsByDecision [3]int) {
	request := &wire.Request{Operation: kind, Client: client}
	for range count {
		operation := &call.Operation{Request: request, Deadline: l.clock.Now + time.Minute}
		decision := l.AdmitWrite(operation)
		if countsByDecision[decision]++; decision == Serve {
			l.proposeWrite(operation)
		}
	}
	return countsByDecision
}

func (l *testLeader) commitEntry(latency time.Duration) (countsByClient map[uint32]int) {
	countsByClient = map[uint32]int{}
	for _, operation := range l.proposed {
		countsByClient[operation.Client]++
	}
	l.clock.Now += latency
	l.ObserveApplied(l.proposed, latency)
	l.proposed = nil
	for _, operation := range l.ReleaseWrites() {
		l.proposeWrite(operation)
	}
	return countsByClient
}

// runBatch keeps a backlog of client 1 for 5 s, and returns the latency of the last commit.
func (l *testLeader) runBatch(baseLatency, writeCost time.Duration, lightWriteCount int) (latency time.Duration) {
	for endTime := l.clock.Now + 5*time.Second; l.clock.Now < endTime; l.commitEntry(latency) {
		l.sendWrites(1, wire.Operation_DEPOSIT, 2*l.window.size-l.CountWaiting())
		l.sendWrites(2, wire.Operation_DEPOSIT, lightWriteCount)
		latency = baseLatency + time.Duration(len(l.proposed))*writeCost
	}
	return latency
}

func TestBacklogsShareTheWindowEquallyAndDelayNoOtherClient(t *testing.T) {
	l := newTestLeader()
	require.Equal(t, [3]int{Serve: initialWindowSize, Queued: 20_000 - initialWindowSize}, l.sendWrites(1, wire.Operation_DEPOSIT, 20_000))
	require.Equal(t, [3]int{Serve: initialWindowSize / 2, Queued: 2000 - initialWindowSize/2}, l.sendWrites(2, wire.Operation_DEPOSIT, 2000))
	require.Equal(t, [3]int{Serve: 50}, l.sendWrites(3, wire.Operation_DEPOSIT, 50))
	l.commitEntry(time.Millisecond)
	countsByClient := l.commitEntry(time.Millisecond)
	require.InDelta(t, countsByClient[1], countsByClient[2], 1)
	require.Greater(t, countsByClient[1], minWindowSize)
}

func TestOnlyTheClientWithALongOrOldBacklogIsRejected(t *testing.T) {
	l := newTestLeader()
	require.Equal(t, 5, l.sendWrites(1, wire.Operation_DEPOSIT, initialWindowSize+maxQueuedWrites+5)[Reject])
	require.Zero(t, l.sendWrites(2, wire.Operation_DEPOSIT, 2000)[Reject])
	require.Zero(t, l.sendWrites(1, wire.Operation_FREEZE, 1)[Reject])
	l.clock.Now += maxQueueDelay
	require.Equal(t, [3]int{Reject: 1}, l.sendWrites(2, wire.Operation_DEPOSIT, 1))
	require.Equal(t, [3]int{Serve: 1}, l.sendWrites(3, wire.Operation_DEPOSIT, 1))
}

func TestManyClientsCannotExceedTheBounds(t *testing.T) {
	l := newTestLeader()
	for client := range uint32(100) {
		l.sendWrites(client, wire.Operation_DEPOSIT, 10_000)
	}
	for client := range uint32(3 * maxQueuedWrites) {
		l.sendWrites(client, wire.Operation_DEPOSIT, 1)
	}
	require.Len(t, l.proposed, maxWindowFactor*initialWindowSize)
	require.Equal(t, 2*maxQueuedWrites, l.CountWaiting())
}

func TestExpiredWritesAreNotReleased(t *testing.T) {
	l := newTestLeader()
	l.sendWrites(1, wire.Operation_DEPOSIT, 5000)
	l.commitEntry(time.Hour)
	require.Empty(t, l.proposed)
	require.Zero(t, l.CountWaiting())
}

func TestWindowAddsAFixedDelayToTheBaseLatency(t *testing.T) {
	const writeCost = 5 * time.Microsecond
	for _, baseLatency := range []time.Duration{2 * time.Millisecond, 40 * time.Millisecond} {
		l := newTestLeader()
		for range time.Second / baseLatency {
			l.sendWrites(2, wire.Operation_DEPOSIT, 10)
			l.commitEntry(baseLatency)
		}
		require.InEpsilon(t, baseLatency+max(sharedQueueDelay, baseLatency/4), l.runBatch(baseLatency, writeCost, 10), 0.35, "beside a light client")
		require.InEpsilon(t, baseLatency+exclusiveQueueDelay, l.runBatch(baseLatency, writeCost, 0), 0.35, "alone")
		require.Greater(t, l.window.size, initialWindowSize)
	}
}

// Each client sends its next write when the last is applied, and two entries are in flight, so the window is never below its size.
func TestClientsWithoutABacklogDoNotStarveTheQueue(t *testing.T) {
	const clientCount, commitCount = 3 * maxWindowFactor * initialWindowSize / 2, 400
	l := newTestLeader()
	for client := range uint32(clientCount) {
		l.sendWrites(client, wire.Operation_DEPOSIT, 1)
	}
	require.Equal(t, [3]int{Queued: 1}, l.sendWrites(clientCount, wire.Operation_FREEZE, 1))
	countsByClient := map[uint32]int{}
	for range commitCount {
		applied := l.proposed[:(len(l.proposed)+1)/2]
		l.proposed = l.proposed[len(applied):]
		l.clock.Now += 5 * time.Millisecond
		l.ObserveApplied(applied, 10*time.Millisecond)
		for _, operation := range l.ReleaseWrites() {
			l.proposeWrite(operation)
		}
		for _, operation := range applied {
			countsByClient[operation.Client]++
			l.sendWrites(operation.Client, operation.Operation, 1)
		}
	}
	counts := slices.Collect(maps.Values(countsByClient))
	require.Equal(t, clientCount+1, len(counts), "clients with an applied write")
	require.Greater(t, 4*slices.Min(counts), slices.Max(counts))
}

// runStalledCommits runs for 20 s on a leader whose every fourth commit stalls for 10 to 70 ms. sendLoad is called before each commit,
// with the number of writes that the last one applied. The result is the share of the time that the leader spent on writes.
func runStalledCommits(sendLoad func(l *testLeader, random *rand.Rand, appliedCounts map[uint32]int)) (utilization float64) {
	const baseLatency, writeCost = 5 * time.Millisecond, 10 * time.Microsecond
	l, random := newTestLeader(), rand.New(rand.NewPCG(1, 2))
	var busyTime time.Duration
	var appliedCounts map[uint32]int
	for l.clock.Now < 20*time.Second {
		sendLoad(l, random, appliedCounts)
		cost := time.Duration(len(l.proposed)) * writeCost
		latency := baseLatency + cost
		if busyTime += cost; random.IntN(4) == 0 {
			latency += time.Duration(10+random.IntN(60)) * time.Millisecond
		}
		appliedCounts = l.commitEntry(latency)
	}
	return float64(busyTime) / float64(l.clock.Now)
}

func TestStallsDoNotShrinkTheWindowWithoutALightClient(t *testing.T) {
	t.Run("batch in bursts over several connections", func(t *testing.T) {
		require.Greater(t, runStalledCommits(func(l *testLeader, random *rand.Rand, _ map[uint32]int) {
			for l.CountWaiting() < 2000 {
				l.sendWrites(random.Uint32N(8), wire.Operation_DEPOSIT, 1000)
			}
		}), 0.75)
	})
	t.Run("equal clients with one write each", func(t *testing.T) {
		require.Greater(t, runStalledCommits(func(l *testLeader, _ *rand.Rand, appliedCounts map[uint32]int) {
			for client := range uint32(6000) {
				if appliedCounts == nil || appliedCounts[client] > 0 {
					l.sendWrites(client, wire.Operation_DEPOSIT, 1)
				}
			}
		}), 0.75)
	})
}

func TestLightClientShrinksAWindowThatIsNotFull(t *testing.T) {
	const baseLatency, writeCost = 2 * time.Millisecond, 5 * time.Microsecond
	l := newTestLeader()
	l.runBatch(baseLatency, writeCost, 0)
	l.commitEntry(baseLatency)
	outstandingCount, latency := l.window.size*3/4, time.Duration(0)
	for endTime := l.clock.Now + sharingLifetime; l.clock.Now < endTime; l.commitEntry(latency) {
		l.sendWrites(1, wire.Operation_DEPOSIT, max(0, outstandingCount-len(l.proposed)-l.CountWaiting()))
		l.sendWrites(2, wire.Operation_DEPOSIT, 10)
		latency = baseLatency + time.Duration(len(l.proposed))*writeCost
	}
	require.Less(t, latency, baseLatency+2*sharedQueueDelay)
}

func TestWindowDoesNotShrinkForTheDelayThatOtherCallsCause(t *testing.T) {
	const baseLatency, callCost, readCount = 2 * time.Millisecond, 20 * time.Microsecond, 10_000
	l := newTestLeader()
	for l.clock.Now < 10*time.Second {
		l.sendWrites(1, wire.Operation_DEPOSIT, 2*l.window.size-l.CountWaiting())
		for range readCount {
			l.ObserveOtherCall()
		}
		l.commitEntry(baseLatency + time.Duration(len(l.proposed)+readCount)*callCost)
	}
	require.InEpsilon(t, exclusiveQueueDelay, time.Duration(l.window.size)*callCost, 0.25)
}
