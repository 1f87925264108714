package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

// archiveFixture has five regions and one shard. Every replica has deleted the writes of the fixture.
type archiveFixture struct {
	apiFixture
	// writes has one of each form of ID and a refusal per region, with their first results.
	writes     []string
	results    []*pb.Result
	statements []*pb.Statement
}

func startArchiveFixture(t *testing.T) *archiveFixture {
	return startArchiveFixtureWith(t, func(*scenario) {})
}

// useRegions returns a modifier that leaves the first regionCount regions.
func useRegions(regionCount int) func(*scenario) {
	return func(modified *scenario) {
		regions := modified.topology.Regions[:regionCount]
		modified.topology = &topology.Topology{Regions: regions, Links: slices.DeleteFunc(modified.topology.Links, func(link topology.Link) bool {
			return !slices.Contains(regions, link.Between[0]) || !slices.Contains(regions, link.Between[1])
		})}
	}
}

func startArchiveFixtureWith(t *testing.T, modifyScenario func(*scenario)) *archiveFixture {
	return startArchiveFixtureIn(t, newSimulation(Options{Seed: 1}), modifyScenario)
}

func startArchiveFixtureIn(t *testing.T, s *simulation, modifyScenario func(*scenario)) *archiveFixture {
	s.scenario = drawScenario(s.random, s.options)
	s.scenario.topology = topology.NewDefault()
	s.scenario.tuning.ScrubInterval = time.Millisecond
	modifyScenario(&s.scenario)
	clusterVersion := s.scenario.cluster.ClusterVersion
	useOneShard(&s.scenario)
	s.scenario.cluster.ClusterVersion = clusterVersion
	s.startCluster()
	s.enableArchive(32<<10, s.random)
	s.waitUntilRecovered()
	f := &archiveFixture{apiFixture: apiFixture{s, t}}
	f.confirmWrites(regionUS, `create_account: {id: "us.payee" currency: "USD"}`, `create_account: {id: "us.filler" currency: "USD"}`)
	for region, name := range s.scenario.topology.Regions {
		f.confirmWrites(region, fmt.Sprintf(`create_account: {id: "%s.payer" currency: "USD" opening_balance: 10000}`, name))
		milliseconds := epoch.Add(s.now).UnixMilli()
		uuid := fmt.Sprintf("%s.%08x-%04x-7000-8000-000000000000", name, milliseconds>>16, milliseconds&0xffff)
		for _, id := range []string{s.mintOrderedID(region), uuid, name + ".plain"} {
			f.addWrite(region, `transfer: {account_id: "%s.payer" id: %q to: "us.payee" amount: 10}`, name, id)
		}
		f.addWrite(region, `transfer: {account_id: "%s.payer" id: "%[1]s.refused" to: "us.nobody" amount: 10}`, name)
		f.addWrite(region, `create_hold: {account_id: "%s.payer" id: "%[1]s.hold" to: "us.payee" amount: 10}`, name)
	}
	s.runFor(2 * time.Second)
	for region := range s.regions {
		f.statements = append(f.statements, f.readStatement(region))
	}
	f.archiveHistory()
	return f
}

func (f *archiveFixture) executeWrite(region int, format string, arguments ...any) *pb.Result {
	operation := new(pb.Operation)
	require.NoError(f.t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), operation))
	return blockingCluster{f.simulation}.Execute(region, []*pb.Operation{operation})[0]
}

func (f *archiveFixture) addWrite(region int, format string, arguments ...any) {
	f.writes, f.results = append(f.writes, fmt.Sprintf(format, arguments...)), append(f.results, f.executeWrite(region, format, arguments...))
}

func (f *archiveFixture) readStatement(region int) *pb.Statement {
	return executeRead(f.apiFixture, region, &pb.GetStatementRequest{AccountId: "us.payee"},
		(*server.Converter).ConvertGetStatement, (*server.Converter).RenderStatement)
}

// growHistory adds 16 KB of history to every region.
func (f *archiveFixture) growHistory() {
	f.writeFiller()
	f.runFor(400 * time.Millisecond)
}

func (f *archiveFixture) writeFiller() {
	var deposits []*pb.Operation
	for range 16 {
		deposit := &pb.DepositRequest{AccountId: "us.filler", Id: f.mintOrderedID(regionUS), Amount: 1, Metadata: map[string]string{"note": strings.Repeat("x", 1000)}}
		deposits = append(deposits, &pb.Operation{Request: &pb.Operation_Deposit{Deposit: deposit}})
	}
	f.confirmOperations(regionUS, deposits...)
}

func (f *archiveFixture) archiveHistory() {
	for range 8 {
		f.growHistory()
	}
	for _, home := range f.regions {
		for _, id := range home.placement[0] {
			require.Greater(f.t, home.nodes[id.Index()].getStatus().Counters["archive_segments_deleted"], uint64(4))
		}
	}
}

func (f *archiveFixture) sumCounter(region int, name string) (sum uint64) {
	for _, target := range f.regions[region].nodes {
		sum += target.getStatus().Counters[name]
	}
	return sum
}

// requireRetriesAndConflicts sends every write of the fixture to region again, and then with another amount.
func (f *archiveFixture) requireRetriesAndConflicts(region int) {
	for index, write := range f.writes {
		expected, retry := f.results[index].GetWrite(), f.executeWrite(region, "%s", write)
		require.Equal(f.t, []any{expected.GetStatus(), expected.GetReason()}, []any{retry.GetWrite().GetStatus(), retry.GetWrite().GetReason()}, "%s: %v", write, retry)
		conflict := f.executeWrite(region, "%s", strings.Replace(write, "amount: 10", "amount: 11", 1))
		require.EqualValues(f.t, codes.AlreadyExists, conflict.GetError().GetCode(), "%s: %v", write, conflict)
	}
}

func (f *archiveFixture) requireSameEntries(region int) {
	expected, actual := f.statements[region], f.readStatement(region)
	require.Len(f.t, expected.Entries, 1+3*len(f.regions))
	require.True(f.t, slices.EqualFunc(expected.Entries, actual.Entries, func(a, b *pb.Entry) bool { return proto.Equal(a, b) }), "%v", actual)
}

func TestArchivedPaymentsGiveTheRightAnswersInEveryRegion(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t)
	for region := range f.regions {
		f.requireRetriesAndConflicts(region)
		f.requireSameEntries(region)
		require.Positive(t, f.sumCounter(region, "archive_reads"))
	}
	for owner, name := range f.scenario.topology.Regions {
		for region := range f.regions {
			const refund = `refund: {account_id: "us.payee" id: "%s.refund-%d" payer: "%[1]s.payer" payment_id: "%[1]s.plain" amount: %[3]d}`
			const capture = `capture_hold: {account_id: "%s.payer" id: "%[1]s.capture-%d" hold_id: "%[1]s.hold" amount: %[3]d keep_open: true}`
			remaining := 10 - region
			require.Equal(t, pb.Reason_amount_exceeds_payment, f.executeWrite(region, refund, name, 10+region, remaining+1).GetWrite().GetReason())
			require.Equal(t, pb.Reason_amount_exceeds_hold, f.executeWrite(region, capture, name, 10+region, remaining+1).GetWrite().GetReason())
			f.confirmWrites(region, fmt.Sprintf(refund, name, region, 1), fmt.Sprintf(capture, name, region, 1))
			if owner == region {
				f.archiveHistory()
			}
		}
	}
}

func TestPaymentsAndRetriesContinueWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t)
	home := f.regions[regionUS]
	home.store.fault, f.client.isLoading = storeDown, true
	f.requireRetriesAndConflicts(regionUS)
	require.Positive(t, f.sumCounter(regionUS, "archive_peer_lookups"))
	f.confirmWrites(regionUS, `capture_hold: {account_id: "us.payer" id: "us.capture" hold_id: "us.hold" amount: 10}`)
	uploadedCount := f.sumCounter(regionUS, "archive_segments_uploaded")
	for range 4 {
		f.growHistory()
	}
	require.Equal(t, uploadedCount, f.sumCounter(regionUS, "archive_segments_uploaded"))
	require.True(t, slices.ContainsFunc(home.nodes, func(target *node) bool {
		return strings.Contains(strings.Join(target.getStatus().Alarms, "\n"), "store is down")
	}))

	home.store.fault = storeHealthy
	f.runFor(3 * time.Second)
	require.GreaterOrEqual(t, f.sumCounter(regionUS, "archive_segments_uploaded"), uploadedCount+4)
}

// damageEverySegment leaves only the parity of the sections that no other region has.
func damageEverySegment(store *objectStore) {
	for _, name := range store.damage.names {
		if _, section := splitObjectName(name); section <= archive.SectionStreams.GetParity() {
			store.damageObject(name)
		}
	}
}

func TestReplicasThatCannotLeadYetRepairTheArchive(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t)
	f.runFor(time.Second)
	home := f.regions[regionEU]
	damageEverySegment(home.store)
	for _, id := range home.placement[0] {
		target := home.nodes[id.Index()]
		target.killProcess()
		names, err := target.disk.List()
		require.NoError(t, err)
		for _, name := range names {
			if strings.Contains(name, ".image-") {
				require.NoError(t, target.disk.Remove(name))
			}
		}
		target.startProcess()
	}
	f.waitUntilRecovered()
	require.Positive(t, f.sumCounter(regionEU, "image_rebuilds"))
	require.Positive(t, f.sumCounter(regionEU, "archive_repairs_from_peers"))
	f.requireSameEntries(regionEU)
}

func TestScrubRepairsObjectsFromParityAndFromAnotherRegion(t *testing.T) {
	t.Parallel()
	f := startArchiveFixture(t)
	f.runFor(time.Second)
	store := f.regions[regionEU].store
	damageEverySegment(store)
	isRepaired := func() bool {
		for name, expected := range store.damage.originals {
			if !slices.Equal(expected, store.objects[name]) {
				return false
			}
		}
		return true
	}
	for deadline := f.now + time.Minute; !isRepaired(); f.runFor(time.Second) {
		require.Less(t, f.now, deadline)
	}
	require.Positive(t, f.sumCounter(regionEU, "archive_repairs_from_peers"))
	f.requireSameEntries(regionEU)
}
