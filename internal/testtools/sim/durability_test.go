package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/prototext"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/workload"
)

func (r *clockRun) parseDurableWrite(format string, arguments ...any) *pb.Operation {
	operation := new(pb.Operation)
	require.NoError(r.t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), operation))
	operation.SetDurability(pb.Durability_two_regions)
	return operation
}

func (r *clockRun) executeDurableWrite(region int, text string) *pb.Result {
	return blockingCluster{r.simulation}.Execute(region, []*pb.Operation{r.parseDurableWrite("%s", text)})[0]
}

func TestDurabilityAppliesToEveryKindOfWrite(t *testing.T) {
	r := startClockRun(t, 2)
	for _, text := range []string{
		`create_account {id: "us.new" currency: "USD"}`,
		`deposit {account_id: "us.payer" id: "us.1" amount: 100}`,
		`withdraw {account_id: "us.payer" id: "us.2" amount: 1}`,
		`transfer {account_id: "us.payer" id: "us.3" payees {to: "us.shop" amount: 5} payees {to: "us.new" amount: 5}}`,
		`create_hold {account_id: "us.payer" id: "us.4" to: "us.shop" amount: 10}`,
		`adjust_hold {account_id: "us.payer" id: "us.5" hold_id: "us.4" amount: 12}`,
		`capture_hold {account_id: "us.payer" id: "us.6" hold_id: "us.4" amount: 2 keep_open: true}`,
		`void_hold {account_id: "us.payer" id: "us.7" hold_id: "us.4"}`,
		`refund {account_id: "us.shop" id: "us.8" payer: "us.payer" payment_id: "us.3" amount: 1}`,
		`freeze_account {account_id: "us.payer" id: "us.9"}`,
		`unfreeze_account {account_id: "us.payer" id: "us.10"}`,
		`set_rights_regions {account_id: "us.payer" id: "us.11" rights_regions: "us"}`,
		`withdraw {account_id: "us.payer" id: "us.refused" amount: 1000000 local_only: true}`,
		`deposit {account_id: "us.missing" id: "us.refused" amount: 1}`,
	} {
		startTime := r.now
		answer := r.executeDurableWrite(regionUS, text).GetWrite()
		require.Equal(t, []string{"us", "eu"}, answer.GetReplicatedRegions(), text)
		require.Equal(t, answer.Id == "us.refused", answer.Status == pb.Status_refused, text)
		require.True(t, answer.CrossRegion, text)
		require.WithinRange(t, epoch.Add(r.now-startTime), epoch.Add(80*time.Millisecond), epoch.Add(300*time.Millisecond), text)
		// The other region answers from its copy.
		r.setBlockedCount(regionUS, 1)
		require.Equal(t, []string{"us", "eu"}, r.executeDurableWrite(regionEU, text).GetWrite().GetReplicatedRegions(), text)
		r.setBlockedCount(regionUS, 0)
		r.runFor(time.Second)
	}
	forwarded := r.executeDurableWrite(regionUS, `deposit {account_id: "us.payer" id: "eu.1" amount: 1}`)
	require.Equal(t, []string{"eu", "us"}, forwarded.GetWrite().GetReplicatedRegions())
	require.Empty(t, r.executeOperation(regionUS, `{"deposit": {"account_id": "us.payer", "id": "us.1", "amount": 100}}`).GetWrite().GetReplicatedRegions())
}

func TestDurableWriteOfACutOffRegionIsUnknownUntilTheHeal(t *testing.T) {
	const transfer = `transfer {account_id: "us.payer" id: "us.t" to: "us.shop" amount: 7}`
	r := startClockRun(t, 3)
	r.setBlockedCount(regionUS, 1)
	for range 2 {
		failure := r.executeDurableWrite(regionUS, transfer).GetError()
		require.EqualValues(t, codes.Unavailable, failure.GetCode())
		require.Equal(t, pb.ErrorCause_not_replicated, failure.GetDetails().GetCause())
		require.Equal(t, "7", r.executeOperation(regionUS, `{"get_account": {"id": "us.shop"}}`).GetAccount().GetBalance())
	}
	r.setBlockedCount(regionUS, 0)
	require.GreaterOrEqual(t, len(r.executeDurableWrite(regionUS, transfer).GetWrite().GetReplicatedRegions()), 2)
	require.Equal(t, "7", r.executeOperation(regionUS, `{"get_account": {"id": "us.shop"}}`).GetAccount().GetBalance())
	for _, target := range r.nodes {
		target.collectCounters()
	}
	require.EqualValues(t, 3, r.counters["durability_waits"], "a router's repeats must not wait again")
}

func TestDurabilityNeedsClusterVersion6(t *testing.T) {
	r := newClockRun(t, 2, func(s *scenario) { s.cluster.ClusterVersion = version.V5 })
	r.openAccounts()
	require.Contains(t, r.executeDurableWrite(regionUS, `deposit {account_id: "us.shop" id: "us.d" amount: 1}`).GetError().GetMessage(), "durability two_regions")
	require.Equal(t, "0", r.executeOperation(regionUS, `{"get_account": {"id": "us.shop"}}`).GetAccount().GetBalance())
}

func TestDurabilityNeedsASecondRegion(t *testing.T) {
	r := startClockRun(t, 1)
	failure := r.executeDurableWrite(regionUS, `deposit {account_id: "us.shop" id: "us.d" amount: 1}`).GetError()
	// The server, which the simulator omits, rejects this write as invalid before it gets here.
	require.EqualValues(t, codes.Unavailable, failure.GetCode())
	require.Contains(t, failure.GetMessage(), "needs a second region")
}

// More writes wait than the nodes have room for. They must leave room for ordinary ones.
func TestDurableWritesOfACutOffRegionAreBounded(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	r := startClockRun(t, 2)
	r.setBlockedCount(regionUS, 1)
	countsByCode := map[codes.Code]int{}
	for index := range 400_000 {
		operation := r.parseDurableWrite(`deposit {account_id: "us.payer" id: "us.d%d" amount: 1}`, index)
		r.sendOperation(regionUS, operation, "", 20*time.Second, func(_ checker.Attempt, result *pb.Result) { countsByCode[codes.Code(result.GetError().GetCode())]++ })
		if index%2000 == 0 {
			startTime := r.now
			r.depositFunds(regionUS)
			require.Less(t, r.now-startTime, 200*time.Millisecond)
		}
	}
	require.Greater(t, countsByCode[codes.Unavailable]+countsByCode[codes.ResourceExhausted], 200_000)
	require.Zero(t, countsByCode[codes.OK])
}

// Only the payee's shard lags enough for a net change. A transfer from the partition must wait for its backfill, and a later one must not.
func TestDurableTransferSurvivesALossDuringThePayeesBackfill(t *testing.T) {
	t.Parallel()
	for name, isRetry := range map[string]bool{"retry": true, "new": false} {
		t.Run(name, func(t *testing.T) {
			r := newClockRun(t, 2, func(s *scenario) { s.tuning.NetChangeThreshold, s.tuning.NetChangeAge = 8<<10, time.Nanosecond })
			r.openAccounts()
			require.NotEqual(t, ids.GetShard("us.payer", r.cluster.ShardCount), ids.GetShard("us.shop", r.cluster.ShardCount))
			l := r.newDurableLoss(regionUS)
			transfer := l.newWrite("us.payer")
			transfer.addPayee("us.shop", 7)
			transfer.operation.Request = &pb.Operation_Transfer{Transfer: &pb.TransferRequest{AccountId: "us.payer", Id: transfer.id, Payees: transfer.payees}}
			l.changeIsolation(1)
			r.runFor(2 * time.Second)
			var deposits []*pb.Operation
			for range 1000 {
				request := &pb.DepositRequest{AccountId: "us.shop", Id: r.newID(regionUS), Amount: 1, Metadata: map[string]string{"note": strings.Repeat("x", 1000)}}
				deposits = append(deposits, &pb.Operation{Request: &pb.Operation_Deposit{Deposit: request}})
			}
			if (blockingCluster{r.simulation}).Execute(regionUS, deposits); isRetry {
				l.runWrites([]*replayedWrite{transfer})
			}
			r.runFor(time.Second)
			l.changeIsolation(-1)
			require.NotNil(t, r.waitForCounterIncrease("nets_staged"))
			require.NoError(t, r.catchFailure(func() {
				l.writeUntilLoss([]*replayedWrite{transfer}, 1)
				l.restoreAndCheck()
			}))
			require.Equal(t, isRetry, len(l.report.SummarizedPeriods) == 0, "the backfill has ended before the answer")
		})
	}
}

func runDurableLossAlone(seed uint64) (map[string]uint64, error) {
	s := newSimulation(Options{Seed: seed})
	return s.counters, s.catchFailure(func() {
		for s.scenario = drawScenario(s.random, s.options); len(s.scenario.topology.Regions) > 3 || s.scenario.cluster.ShardCount < 2; {
			s.scenario = drawScenario(s.random, s.options)
		}
		s.startCluster()
		s.waitUntilRecovered()
		s.loseRegionAfterDurableReply()
	})
}

func TestDurableWritesSurviveTheLossOfTheirRegion(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *restoreSeedCount; seed++ {
		counters, err := runDurableLossAlone(seed)
		require.NoError(t, err, "seed %d", seed)
		require.Positive(t, counters["sim_durable_survivors"])
	}
}

var measuresDurability = flag.Bool("measure-durability", false, "print the simulated latency of payments with durability two_regions")

func TestMeasureDurability(t *testing.T) {
	if !*measuresDurability {
		t.Skip("needs -measure-durability")
	}
	spec, err := workload.Load("peak")
	require.NoError(t, err)
	for _, isSingleCore := range []bool{false, true} {
		for _, rate := range []float64{1, 3000} {
			options := Options{Seed: 1, Workload: spec, AccountCount: 5000, Rate: rate, IsSingleCore: isSingleCore, RouteToLeaders: true}
			r, latencies := startScriptedRun(t, options, func(*scenario) {}), [defaultRegionCount][]time.Duration{}
			for _, name := range r.scenario.topology.Regions {
				requests := []*pb.CreateAccountRequest{{Id: name + ".payer", OpeningBalance: 1 << 40}, {Id: name + ".payee"}}
				for _, request := range requests {
					request.Currency = "USD"
					r.requireSuccess(r.getOwner(request.Id), &pb.Operation{Request: &pb.Operation_CreateAccount{CreateAccount: request}})
				}
			}
			for index := range 300 {
				region := index % defaultRegionCount
				name := r.cluster.Regions[region].Name
				request := &pb.TransferRequest{AccountId: name + ".payer", Id: r.mintOrderedID(region), To: name + ".payee", Amount: 1, Durability: pb.Durability_two_regions}
				r.sendOperation(region, &pb.Operation{Request: &pb.Operation_Transfer{Transfer: request}}, "", time.Second, func(attempt checker.Attempt, result *pb.Result) {
					require.Equal(t, pb.Status_confirmed, result.GetWrite().GetStatus())
					latencies[region] = append(latencies[region], attempt.AnsweredAt-attempt.SentAt)
				})
				r.runLoad(r.random.drawUniform(150 * time.Millisecond))
			}
			r.client.waitForCalls()
			line := fmt.Sprintf("single core %v, %v/s, p50 and maximum in ms:", isSingleCore, rate)
			for region, values := range latencies {
				slices.Sort(values)
				line += fmt.Sprintf(" %s %.0f %.0f", r.cluster.Regions[region].Name, getQuantileMillis(values, 0.5), getQuantileMillis(values, 0.999))
			}
			t.Log(line)
		}
	}
}
