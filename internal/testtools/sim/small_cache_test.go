package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/wire"
)

// minimizeCaches makes the archive caches of us evict all but their last two pages.
func (f *archiveFixture) minimizeCaches() {
	for _, target := range f.listReplicas(regionUS) {
		target.process.host.GetArchive().SetSize(0)
	}
}

// restartWithMinimalCaches does not wait for the replay.
func (f *archiveFixture) restartWithMinimalCaches() {
	replicas := f.listReplicas(regionUS)
	for _, target := range replicas {
		target.killProcess()
		target.startProcess()
	}
	f.runUntil(time.Second, func() bool {
		return !slices.ContainsFunc(replicas, func(target *node) bool { return target.process.host == nil })
	})
	f.minimizeCaches()
}

// startEvictingFixture returns three regions, of which us has only in its archive what the last one lacks.
func startEvictingFixture(t *testing.T, netChangeAge time.Duration) (_ *archiveFixture, lagging int) {
	f := startArchiveFixtureWith(t, func(modified *scenario) {
		useRegions(3)(modified)
		// The backlog is long enough for ready sums, and too short for stored ones.
		modified.tuning.NetChangeThreshold, modified.tuning.NetChangeAge = 64<<10, netChangeAge
	})
	f.changeIsolation(2, 1)
	for range 24 {
		f.growHistory()
	}
	// That drops the sums and the records that they keep in memory.
	f.restartWithMinimalCaches()
	return f, 2
}

func TestLaggingRegionCatchesUpWhileTheCacheEvictsEveryPage(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	t.Parallel()
	for name, netChangeAge := range map[string]time.Duration{"records": time.Hour, "net change": time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, lagging := startEvictingFixture(t, netChangeAge)
			f.changeIsolation(lagging, -1)
			f.runFor(recoveryTimeout)
			f.requireSameFillerBalance(lagging)
			require.Equal(t, netChangeAge == time.Second, f.sumCounter(regionUS, "nets_sent") > 0)
		})
	}
}

func TestBacklogStartIsRetainedWhileTheCacheEvictsEveryPage(t *testing.T) {
	t.Parallel()
	f, lagging := startEvictingFixture(t, time.Second)
	f.runFor(recoveryTimeout)
	history := &f.getLeaderLedger(regionUS).History
	offset := history.GetPeerOffset(lagging, regionUS)
	require.Less(t, offset+64<<10, history.GetLocalStart(regionUS))
	_, err := new(history.GetSpan(regionUS, offset)).Read(offset, 64<<10)
	require.NoError(t, err)
}

// startInterleavedFixture returns five regions whose archived postings after startTime alternate between the origins.
func startInterleavedFixture(t *testing.T) (_ *archiveFixture, startTime time.Time) {
	const roundCount, depositCount = 60, 4
	f := startArchiveFixtureWith(t, func(modified *scenario) { modified.tuning.ScrubInterval = time.Hour })
	startTime = epoch.Add(f.now)
	for range roundCount {
		for region, name := range f.scenario.topology.Regions {
			var deposits []*pb.Operation
			for range depositCount {
				deposit := &pb.DepositRequest{AccountId: fmt.Sprint(name, ".payer"), Id: f.mintOrderedID(region), Amount: 1}
				deposits = append(deposits, &pb.Operation{Request: &pb.Operation_Deposit{Deposit: deposit}})
			}
			f.confirmOperations(region, deposits...)
		}
		f.runFor(100 * time.Millisecond)
	}
	f.archiveHistory()
	return f, startTime
}

func TestReplayDoesNotRefetchEvictedPages(t *testing.T) {
	t.Parallel()
	f, _ := startInterleavedFixture(t)
	target := f.listReplicas(regionUS)[2]
	countReplayReads := func(cacheSize int) uint64 {
		target.killProcess()
		names, err := target.disk.List()
		require.NoError(t, err)
		for _, name := range names {
			if strings.Contains(name, ".image-") {
				require.NoError(t, target.disk.Remove(name))
			}
		}
		target.startProcess()
		f.runUntil(time.Second, func() bool { return target.process.host != nil })
		target.process.host.GetArchive().SetSize(cacheSize)
		f.waitUntilRecovered()
		readCount := target.getStatus().Counters["archive_reads"]
		f.runFor(time.Second)
		return readCount
	}
	coldReadCount := countReplayReads(64 << 20)
	require.Positive(t, coldReadCount)
	require.LessOrEqual(t, countReplayReads(0), 4*coldReadCount)
}

func TestAuditAtACutOffDoesNotRefetchEvictedPages(t *testing.T) {
	t.Parallel()
	f, startTime := startInterleavedFixture(t)
	query := &pb.GetAuditRequest{Time: timestamppb.New(startTime)}
	countAuditReads := func() uint64 {
		initialCount := f.sumCounter(regionUS, "archive_reads")
		executeRead(f.apiFixture, regionUS, query, (*server.Converter).ConvertGetAudit, (*server.Converter).RenderAudit)
		// Another cut-off starts a new rewind.
		query.Time = timestamppb.New(query.Time.AsTime().Add(time.Nanosecond))
		return f.sumCounter(regionUS, "archive_reads") - initialCount
	}
	f.restartReplicas()
	coldReadCount := countAuditReads()
	f.restartReplicas()
	f.minimizeCaches()
	require.Positive(t, coldReadCount)
	require.LessOrEqual(t, countAuditReads(), 4*coldReadCount)
}

func TestStreamReadCompletesWhileTheCacheEvictsEveryPage(t *testing.T) {
	t.Parallel()
	f, _ := startEvictingFixture(t, time.Hour)
	f.runFor(recoveryTimeout)
	require.NoError(t, f.catchFailure(func() {
		require.Greater(t, len(restorePeers{f.simulation}.readStream(regionUS, new(pb.ReadStreamRequest)).GetData()), 64<<10)
	}))
}

func TestAuditThatTheDeletionOvertakesDoesNotRefetchEvictedPages(t *testing.T) {
	t.Parallel()
	f, _ := startInterleavedFixture(t)
	// Every arrival follows this position, as if the history had been deleted during the audit.
	request := &wire.Request{Operation: wire.Operation_AUDIT_AT_CUT, Position: new(wire.Position)}
	countAuditReads := func() uint64 {
		initialCount := f.sumCounter(regionUS, "archive_reads")
		var response *wire.Response
		f.sendRequest(f.drawServer(regionUS), request, recoveryTimeout, func(_ checker.Attempt, answer *wire.Response) { response = answer })
		f.runUntil(time.Hour, func() bool { return response != nil })
		require.Equal(t, wire.Code_OK, response.Code, response.Message)
		return f.sumCounter(regionUS, "archive_reads") - initialCount
	}
	f.restartReplicas()
	coldReadCount := countAuditReads()
	f.restartReplicas()
	f.minimizeCaches()
	require.Positive(t, coldReadCount)
	require.LessOrEqual(t, countAuditReads(), 4*coldReadCount)
}

func TestLookupForAnotherRegionCompletesWhileTheCacheEvictsEveryPage(t *testing.T) {
	t.Parallel()
	f := startArchiveFixtureWith(t, useRegions(2))
	f.restartReplicas()
	f.minimizeCaches()
	// The period spans all segments, as that of one segment does in a region that seals more often.
	name := postings.NewName([]byte("plain"))
	key := lookup.NewPaymentKey([]byte("eu.payer"), regionEU, &name)
	query := &wire.KeyQuery{Origin: regionEU, Hash: key.Hash, Order: key.Order, End: f.getLeaderLedger(regionUS).History.GetHistoryFloor(regionEU)}
	response := f.callNode(f.drawServer(regionUS), &wire.Request{Operation: wire.Operation_FIND_POSTINGS, KeyQuery: query})
	require.Equal(t, wire.Code_OK, response.Code, response.Message)
	require.Len(t, response.FoundPostings, 1)
}
