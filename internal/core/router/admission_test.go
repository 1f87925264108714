package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/wire"
)

// admitCalls is admitRequest for the client that has all pendingCount calls.
func (a *admission) admitCalls(pendingCount int) bool {
	a.activeCounts[0], a.activeClientCount = int32(pendingCount-a.blockedCount), 1
	return a.admitRequest(0, pendingCount)
}

// runPeriod ends a period of 100 writes, slowCount of them slow.
func (a *admission) runPeriod(pendingCount, slowCount int) {
	for index := range 100 {
		if index < slowCount {
			a.observeWrite(time.Second)
		} else {
			a.observeWrite(time.Millisecond)
		}
	}
	a.admitCalls(pendingCount)
	a.updateLimit(a.periodEnd)
}

func TestAdmissionIgnoresPartitions(t *testing.T) {
	a := admission{limit: maxPendingCalls}
	for range 50 {
		a.runPeriod(5000, 80)
	}
	require.Equal(t, maxPendingCalls, a.limit)
}

func TestAdmissionLeavesRoomAfterAnElection(t *testing.T) {
	a := admission{limit: maxPendingCalls}
	a.runPeriod(5000, 100)
	require.True(t, a.admitCalls(2000))
}

func TestAdmissionFollowsCapacity(t *testing.T) {
	const capacityPerSecond = 50_000
	a := admission{limit: maxPendingCalls}
	for period := range 100 {
		pendingCount := min(a.limit, 40_000)
		latency := time.Duration(pendingCount) * time.Second / capacityPerSecond
		if period > 20 {
			require.InEpsilon(t, targetLatency, latency, 0.25)
		}
		a.observeWrite(latency)
		a.admitCalls(pendingCount)
		a.updateLimit(a.periodEnd)
	}
	for range 10 {
		a.runPeriod(100, 0)
	}
	require.Equal(t, maxPendingCalls, a.limit)
}

func TestOnlyTheClientWithMostCallsIsRejectedAtTheLimit(t *testing.T) {
	r := newLeaderlessRouter()
	r.admission.limit = 1000
	countAdmitted := func(client uint32) (count int) {
		for submitAndAnswer(r, &wire.Request{Operation: wire.Operation_DEPOSIT, Account: "us.a", PaymentId: "us.k", Client: client}, nil) == nil {
			count++
		}
		return count
	}
	for range 2 {
		require.Equal(t, []int{1000, 500, 333, 167, 0}, []int{countAdmitted(1), countAdmitted(2), countAdmitted(3), countAdmitted(4), countAdmitted(5)})
		r.FailAll("the test ends the calls")
	}
}

func TestClientIsSentOnlyFromVersion6(t *testing.T) {
	for number, expectedClient := range map[version.Number]uint32{version.V5: 0, version.V6: 7} {
		request := &wire.Request{Operation: wire.Operation_DEPOSIT, Account: "us.a", PaymentId: "us.k", Client: 7}
		r := newLeaderlessRouter()
		r.turn.ClusterVersion = number
		require.Nil(t, submitAndAnswer(r, request, nil))
		require.Equal(t, expectedClient, request.Client)
	}
}

func TestAdmissionIgnoresBlockedCalls(t *testing.T) {
	a := admission{limit: minPendingCalls, blockedCount: 1000}
	require.True(t, a.admitCalls(1000+minPendingCalls-1))
	require.False(t, a.admitCalls(1000+minPendingCalls))
	a.blockedCount = maxPendingCalls
	require.False(t, a.admitCalls(maxPendingCalls))
}

func TestAdmissionLetsLightLoadThroughSlowDisk(t *testing.T) {
	a := admission{limit: maxPendingCalls}
	for range 50 {
		a.runPeriod(10, 100)
	}
	require.Equal(t, minPendingCalls, a.limit)
	for range 10 {
		a.runPeriod(a.limit, 0)
	}
	require.Equal(t, maxPendingCalls, a.limit)
}

func TestOnlyALongWaitForTheEventLoopLowersTheLimit(t *testing.T) {
	for queueDelay, expectedLimit := range map[time.Duration]int{100 * time.Millisecond: maxPendingCalls, time.Second: 2500} {
		r := Router{admission: admission{limit: maxPendingCalls}}
		r.UpdateAdmission(queueDelay)
		r.admission.runPeriod(5000, 0)
		limit, writeLatency := r.UpdateAdmission(0)
		require.Equal(t, expectedLimit, limit)
		require.Equal(t, queueDelay+time.Millisecond, writeLatency)
	}
}

func TestFreezeHasPriorityUpToTheMemoryBound(t *testing.T) {
	freeze := &wire.Request{Operation: wire.Operation_FREEZE}
	require.True(t, hasPriority(freeze, maxPendingCalls-1))
	require.False(t, hasPriority(freeze, maxPendingCalls))
	require.False(t, hasPriority(&wire.Request{Operation: wire.Operation_DEPOSIT}, 0))
}

func TestBulkOfFreezesCompetesBeyondItsReserve(t *testing.T) {
	r := newLeaderlessRouter()
	r.admission.limit = minPendingCalls
	submitRequests := func(operation wire.Operation, count int) (admittedCount int) {
		for range count {
			if submitAndAnswer(r, &wire.Request{Operation: operation, Account: "us.a", PaymentId: "us.k"}, nil) == nil {
				admittedCount++
			}
		}
		return admittedCount
	}
	for range 2 {
		require.Equal(t, maxPriorityCalls, submitRequests(wire.Operation_FREEZE, maxPriorityCalls))
		require.Equal(t, 1, submitRequests(wire.Operation_DEPOSIT, 1), "the reserve does not count toward the limit")
		require.Equal(t, minPendingCalls-1, submitRequests(wire.Operation_FREEZE, 10_000))
		r.FailAll("the test ends the calls")
	}
}

func TestBulkOfFreezesIsBoundedAndRejectsNoDeposit(t *testing.T) {
	for limit, expectedCount := range map[int]int{minPendingCalls: maxPriorityCalls + minPendingCalls, maxPendingCalls: maxActiveFreezes} {
		r := newLeaderlessRouter()
		r.admission.limit = limit
		for range 2 {
			admittedCount := 0
			for submitAndAnswer(r, &wire.Request{Operation: wire.Operation_FREEZE, Account: "us.a", PaymentId: "us.k"}, nil) == nil {
				admittedCount++
			}
			for range minPendingCalls {
				require.Nil(t, submitAndAnswer(r, &wire.Request{Operation: wire.Operation_DEPOSIT, Account: "us.a", PaymentId: "us.k"}, nil))
			}
			require.Equal(t, expectedCount, admittedCount)
			r.FailAll("the test ends the calls")
		}
	}
}

func TestReadsAtTheLimitAdmitALightLoadOfWrites(t *testing.T) {
	r := newLeaderlessRouter()
	r.admission.limit = minPendingCalls
	for range 2 {
		for _, operation := range []wire.Operation{wire.Operation_GET_PAYMENT, wire.Operation_DEPOSIT} {
			admittedCount := 0
			for submitAndAnswer(r, &wire.Request{Operation: operation, Account: "us.a", PaymentId: "us.k"}, nil) == nil {
				admittedCount++
			}
			require.Equal(t, minPendingCalls, admittedCount)
		}
		r.FailAll("the test ends the calls")
	}
}

func TestBlockedReadsLeaveCallsForWrites(t *testing.T) {
	r := newLeaderlessRouter()
	for submitAndAnswer(r, &wire.Request{Operation: wire.Operation_GET_ACCOUNT, Account: "us.a"}, nil) == nil {
		require.LessOrEqual(t, r.countPending(), maxPendingCalls)
	}
	for _, operation := range []wire.Operation{wire.Operation_DEPOSIT, wire.Operation_FREEZE} {
		require.Nil(t, submitAndAnswer(r, &wire.Request{Operation: operation, Account: "us.a", PaymentId: "us.k"}, nil))
	}
}

func TestCommittedFreezesLeaveMemoryForDeposits(t *testing.T) {
	r := newLeaderlessRouter()
	for submitAndAnswer(r, &wire.Request{Operation: wire.Operation_FREEZE, Account: "us.a", PaymentId: "us.k"}, nil) == nil {
		for range 2 { // A resent call gets the reply again.
			r.receiveReply(&wire.Reply{Id: r.slots[len(r.slots)-1].id})
		}
	}
	require.Equal(t, maxPendingCallsForReads, r.countPending())
	require.Nil(t, submitAndAnswer(r, &wire.Request{Operation: wire.Operation_DEPOSIT, Account: "us.a", PaymentId: "us.k"}, nil))
	r.FailAll("the test ends the calls")
	require.Zero(t, r.admission.blockedCount)
	require.Zero(t, r.admission.activeFreezeCount)
}
