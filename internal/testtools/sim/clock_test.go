package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/topology"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	largeClockError = 200 * time.Hour
	aheadAlarm      = "the wall clock is ahead of the other nodes, and is clamped"
)

// clockRun is an idle cluster with the accounts us.payer and us.shop.
type clockRun struct {
	*simulation
	t       *testing.T
	idCount int
}

// newClockRun returns a cluster whose nodes have not started yet.
func newClockRun(t *testing.T, regionCount int, modifiers ...func(*scenario)) *clockRun {
	t.Parallel()
	s, links := newSimulation(Options{Seed: 1}), topology.NewDefault()
	links.Regions = links.Regions[:regionCount]
	links.Links = slices.DeleteFunc(links.Links, func(link topology.Link) bool {
		return !slices.Contains(links.Regions, link.Between[0]) || !slices.Contains(links.Regions, link.Between[1])
	})
	s.scenario = scenario{
		topology: links, cluster: newCluster(links.Regions, 3, func() int { return config.ReplicaCount }),
		tickInterval: 20 * time.Millisecond, batchDelay: time.Millisecond, localDelay: time.Millisecond, diskDelay: time.Millisecond,
	}
	s.scenario.cluster.ID = config.FormatClusterID(epoch, "clocks")
	s.scenario.tuning.SegmentSize = smallSegmentSize
	for _, modify := range modifiers {
		modify(&s.scenario)
	}
	s.startCluster()
	return &clockRun{simulation: s, t: t}
}

func startClockRun(t *testing.T, regionCount int) *clockRun {
	r := newClockRun(t, regionCount)
	r.openAccounts()
	return r
}

func (r *clockRun) openAccounts() {
	r.waitUntilRecovered()
	r.requireWrite(regionUS, pb.Reason_none, `{"create_account": {"id": "us.payer", "currency": "USD", "opening_balance": 1000}}`)
	r.requireWrite(regionUS, pb.Reason_none, `{"create_account": {"id": "us.shop", "currency": "USD"}}`)
	r.runFor(2 * time.Second)
}

func (r *clockRun) executeOperation(region int, format string, arguments ...any) *pb.Result {
	r.t.Helper()
	operation := new(pb.Operation)
	require.NoError(r.t, protojson.Unmarshal(fmt.Appendf(nil, format, arguments...), operation))
	result := blockingCluster{r.simulation}.Execute(region, []*pb.Operation{operation})[0]
	require.Nil(r.t, result.GetError())
	return result
}

func (r *clockRun) requireWrite(region int, expected pb.Reason, format string, arguments ...any) {
	r.t.Helper()
	require.Equal(r.t, expected.String(), r.executeOperation(region, format, arguments...).GetWrite().GetReason().String())
}

func (r *clockRun) newID(region int) string {
	r.idCount++
	return fmt.Sprintf("%s.write-%d", r.cluster.Regions[region].Name, r.idCount)
}

func (r *clockRun) depositFunds(region int) (id string) {
	id = r.newID(region)
	r.requireWrite(region, pb.Reason_none, `{"deposit": {"account_id": "us.payer", "id": %q, "amount": 1000}}`, id)
	return id
}

func (r *clockRun) createHold(region int, timeout time.Duration) (id string) {
	r.depositFunds(region)
	id = r.newID(region)
	r.requireWrite(region, pb.Reason_none,
		`{"create_hold": {"account_id": "us.payer", "id": %q, "to": "us.shop", "amount": 10, "timeout": "%.0fs"}}`, id, timeout.Seconds())
	return id
}

// requireHoldState only reads, so an expiry must have come from the leader's timer.
func (r *clockRun) requireHoldState(holdID string, expected pb.HoldState) {
	r.t.Helper()
	region, request := r.getOwner(holdID), new(wire.Request)
	require.NoError(r.t, r.regions[region].converter.ConvertGetHold(&pb.GetHoldRequest{AccountId: "us.payer", HoldId: holdID}, request))
	response := r.callNode(r.drawServer(region), request)
	require.NoError(r.t, server.ConvertError(response))
	require.Equal(r.t, expected.String(), response.Hold.State.String())
}

// measureDateError returns how far the date of a new payment of region is after the true time.
func (r *clockRun) measureDateError(region int) time.Duration {
	result := r.executeOperation(region, `{"get_payment": {"account_id": "us.payer", "payment_id": %q}}`, r.depositFunds(region))
	return result.GetPayment().GetTime().AsTime().Sub(epoch.Add(r.now))
}

func (r *clockRun) requireCorrectDates() {
	r.t.Helper()
	for region := range r.regions {
		require.InDelta(r.t, 0, r.measureDateError(region).Seconds(), 0.3, "date error of region %d in seconds", region)
	}
}

func (r *clockRun) isStatementFinal(region int, endOffset time.Duration) bool {
	request := new(wire.Request)
	query := &pb.GetStatementRequest{AccountId: "us.payer", EndTime: timestamppb.New(epoch.Add(r.now + endOffset))}
	require.NoError(r.t, r.regions[region].converter.ConvertGetStatement(query, request))
	response := r.callNode(r.drawServer(region), request)
	require.NoError(r.t, server.ConvertError(response))
	return response.Statement.Statement.Final
}

func (r *clockRun) listAlarms(region int) (alarms []string) {
	for _, target := range r.regions[region].servers {
		alarms = append(alarms, r.callNode(target, &wire.Request{Operation: wire.Operation_STATUS}).Status.Alarms...)
	}
	return alarms
}

func (r *clockRun) requireReplicaComparisons(region int) {
	r.t.Helper()
	host := r.regions[region].servers[0].process.host
	count := host.GetCounters()["replica_comparisons"]
	r.runFor(5 * time.Second)
	require.Greater(r.t, host.GetCounters()["replica_comparisons"], count)
}

func (r *clockRun) setBlockedCount(region, count int) {
	for _, peer := range r.regions {
		if peer != r.regions[region] {
			for _, path := range r.listLinksBetween(r.regions[region], peer) {
				path.blocked = count
			}
		}
	}
}

// restartRegion keeps region down for duration. The other nodes are paused meanwhile, which saves their ticks.
func (r *clockRun) restartRegion(region int, duration time.Duration) {
	for _, target := range r.regions[region].nodes {
		target.cutPower()
	}
	for _, target := range r.nodes {
		target.pausedUntil = r.now + duration
	}
	r.runFor(duration)
	for _, target := range r.regions[region].nodes {
		target.startProcess()
	}
	r.waitUntilRecovered()
}

func addClockOffset(nodes []*node, offset time.Duration) {
	for _, target := range nodes {
		target.clockOffset += offset
	}
}

// runIsolatedClockError isolates ap, sets it ahead for 13 s, corrects it, and heals.
func (r *clockRun) runIsolatedClockError(duringError func()) {
	r.setBlockedCount(regionAP, 1)
	addClockOffset(r.regions[regionAP].nodes, largeClockError)
	r.runFor(13 * time.Second)
	r.depositFunds(regionAP)
	duringError()
	addClockOffset(r.regions[regionAP].nodes, -largeClockError)
	r.setBlockedCount(regionAP, 0)
	r.runFor(convergenceLimit)
}

func TestIsolatedRegionWithAClockAhead(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	for name, run := range map[string]func(r *clockRun){
		"expires no hold early": func(r *clockRun) {
			holds := []string{r.createHold(regionUS, 7*24*time.Hour), r.createHold(regionAP, time.Hour)}
			shortHold := r.createHold(regionAP, 12*time.Second)
			r.runIsolatedClockError(func() { r.requireHoldState(shortHold, pb.HoldState_expired) })
			for _, hold := range holds {
				r.requireHoldState(hold, pb.HoldState_open)
			}
		},
		"lifts no later freeze": func(r *clockRun) {
			r.runIsolatedClockError(func() {
				r.requireWrite(regionAP, pb.Reason_none, `{"unfreeze_account": {"account_id": "us.payer", "id": "ap.earlier"}}`)
				r.requireWrite(regionUS, pb.Reason_none, `{"freeze_account": {"account_id": "us.payer", "id": "us.later"}}`)
			})
			for region := range r.regions {
				r.requireWrite(region, pb.Reason_account_frozen, `{"withdraw": {"account_id": "us.payer", "id": %q, "amount": 1}}`, r.newID(region))
			}
		},
		"changes no date": func(r *clockRun) {
			r.runIsolatedClockError(r.requireCorrectDates)
			r.requireCorrectDates()
		},
		"makes no future statement final": func(r *clockRun) {
			r.runIsolatedClockError(func() {})
			require.False(r.t, r.isStatementFinal(regionUS, time.Second))
			require.True(r.t, r.isStatementFinal(regionUS, -4*time.Second))
		},
		"stops no replica comparison": func(r *clockRun) {
			r.runIsolatedClockError(func() {})
			r.requireReplicaComparisons(regionUS)
		},
		"raises an alarm until it is corrected": func(r *clockRun) {
			r.runIsolatedClockError(func() {
				require.Contains(r.t, r.listAlarms(regionAP), aheadAlarm)
				require.Empty(r.t, r.listAlarms(regionUS))
			})
			r.runFor(10 * time.Second)
			require.Empty(r.t, r.listAlarms(regionAP))
		},
	} {
		t.Run(name, func(t *testing.T) { run(startClockRun(t, defaultRegionCount)) })
	}
}

func TestHostWithAWitnessHasOneVote(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{largeClockError, -largeClockError} {
		for _, stoppedCount := range []int{0, 1} {
			t.Run(fmt.Sprint(offset, " with ", stoppedCount, " stopped"), func(t *testing.T) {
				r := startClockRun(t, 1)
				home := r.regions[regionUS]
				longHold, shortHold := r.createHold(regionUS, time.Hour), r.createHold(regionUS, 14*time.Second)
				for _, target := range home.servers[:stoppedCount] {
					target.killProcess()
				}
				home.servers = home.servers[stoppedCount:]
				addClockOffset(home.nodes[2:], offset) // us-3 and the witness
				r.runFor(15 * time.Second)
				r.requireCorrectDates()
				r.requireHoldState(longHold, pb.HoldState_open)
				r.requireHoldState(shortHold, pb.HoldState_expired)
				require.Len(t, r.listAlarms(regionUS), 1)
			})
		}
	}
}

func TestOneOfTwoRegionsHasAWrongClock(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-3 * time.Hour, 3 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			r := startClockRun(t, 2)
			addClockOffset(r.regions[regionEU].nodes, offset)
			r.runFor(5 * time.Second)
			hold := r.createHold(regionUS, 10*time.Second)
			r.runFor(9 * time.Second)
			r.requireHoldState(hold, pb.HoldState_open)
			r.runFor(2 * time.Second)
			r.requireHoldState(hold, pb.HoldState_expired)
			r.requireCorrectDates()
			require.True(t, r.isStatementFinal(regionUS, -4*time.Second))
			r.requireReplicaComparisons(regionUS)
			require.Contains(t, r.listAlarms(regionUS), "the clock of region eu differs from this region's")
		})
	}
}

func TestRestartWithoutAgreedTime(t *testing.T) {
	t.Parallel()
	const downtime = 2 * time.Hour
	for _, offset := range []time.Duration{0, largeClockError, -largeClockError} {
		t.Run(offset.String(), func(t *testing.T) {
			r := startClockRun(t, 3)
			dueHold, longHold := r.createHold(regionSA, time.Hour), r.createHold(regionSA, 24*time.Hour)
			r.setBlockedCount(regionSA, 1)
			addClockOffset(r.regions[regionSA].nodes, offset)
			r.restartRegion(regionSA, downtime)

			shortHold, newHold := r.createHold(regionSA, 5*time.Second), r.createHold(regionSA, 30*time.Second)
			deadline := r.now + 30*time.Second
			r.runFor(15 * time.Second)
			require.InDelta(t, -downtime.Seconds(), r.measureDateError(regionSA).Seconds(), 3)
			r.requireHoldState(shortHold, pb.HoldState_expired)
			require.Contains(t, r.listAlarms(regionSA), "the regions agree on no time, and timestamps differ from this region's clock")

			r.setBlockedCount(regionSA, 0)
			r.runFor(convergenceLimit)
			r.requireCorrectDates()
			r.runFor(deadline - r.now - time.Second/2)
			r.requireHoldState(newHold, pb.HoldState_open)
			r.runFor(2 * time.Second)
			r.requireHoldState(newHold, pb.HoldState_expired)
			r.requireHoldState(dueHold, pb.HoldState_expired)
			r.requireHoldState(longHold, pb.HoldState_open)
		})
	}
}

func TestNewClusterIgnoresTheClockOfARegionThatStartsAlone(t *testing.T) {
	r := newClockRun(t, 3)
	addClockOffset(r.regions[regionSA].nodes, largeClockError)
	r.setBlockedCount(regionSA, 1)
	r.runFor(5 * time.Second)
	r.setBlockedCount(regionSA, 0)
	r.openAccounts()
	r.requireCorrectDates()
}

func TestNewRegionServesBeforeItReachesAnother(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, largeClockError} {
		t.Run(offset.String(), func(t *testing.T) {
			r := newClockRun(t, 3)
			addClockOffset(r.regions[regionUS].nodes, offset)
			r.setBlockedCount(regionUS, 1)
			r.openAccounts()
			hold := r.createHold(regionUS, time.Second)
			r.runFor(2 * time.Second)
			r.requireHoldState(hold, pb.HoldState_expired)
			require.InDelta(t, 0, r.measureDateError(regionUS).Seconds(), 0.3)
		})
	}
}

func TestTimestampsRecoverAfterEveryClockWasAhead(t *testing.T) {
	const offset = 20 * time.Second
	r := startClockRun(t, 3)
	addClockOffset(r.nodes, offset)
	r.runFor(2 * time.Second)
	addClockOffset(r.nodes, -offset)
	r.runFor(11 * time.Second)
	r.requireReplicaComparisons(regionUS)
	require.Contains(t, r.listAlarms(regionUS), "timestamps are ahead of the agreed time, and advance at half speed")
	r.runFor(2 * offset)
	require.InDelta(t, 0, r.measureDateError(regionUS).Seconds(), 0.6)
}

func TestOnlyALateExpiryExtendsTheHistoryLimit(t *testing.T) {
	const offset, timeout = 4 * time.Second, time.Second
	r := startClockRun(t, 3)
	r.client.feedReaders = []*feedReader{{s: r.simulation}}
	createTimedHold := func() {
		sentAt := r.now
		r.clockMonitor.writes[r.createHold(regionUS, timeout)] = timedWrite{sentAt: sentAt, timeout: timeout}
	}
	createTimedHold()
	r.runFor(2 * timeout)
	r.clockMonitor.steppedNodes = r.nodes
	addClockOffset(r.nodes, offset)
	r.runFor(2 * time.Second)
	require.Zero(t, r.findLastLateExpiry(r.now), "the hold expired on time")

	dueTime := r.now + offset + timeout
	createTimedHold()
	addClockOffset(r.nodes, -offset)
	r.runFor(2 * offset)
	require.InDelta(t, dueTime.Seconds(), r.findLastLateExpiry(r.now).Seconds(), 0.3)
	require.Zero(t, r.findLastLateExpiry(dueTime-time.Second))
}
