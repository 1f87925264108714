package sim

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/prototext"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/operator/replay"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/testtools/longtests"
	"woodhaven.example/escrowdb/internal/testtools/topology"
)

// jointLoss loses several regions that share accounts, and models the confirmed writes of their clients.
type jointLoss struct {
	restoreRun
	lost           []int
	record         bytes.Buffer
	balances, held map[string]int64
	// accountIDs are used by all writes. The other accounts of balances are only payees of holds.
	accountIDs []string
	openHolds  []jointHold
	idCount    int
	// freezes are those that no unfreeze has been drawn for, and refundable the transfers that no refund has.
	freezes, refundable []jointHold
	// frozenCounts has the number of confirmed freezes of each account that no confirmed unfreeze has lifted.
	frozenCounts map[string]int
	// beforeBatch, if set, precedes each call of a replay.
	beforeBatch func(batch []*pb.AnsweredWrite)
}

type jointHold struct {
	region               int
	id, payerID, payeeID string
	amount               int64
}

// jointWrite has the text of a pb.Operation. apply adds its confirmation to the model.
type jointWrite struct {
	region int
	text   string
	apply  func()
}

func (j *jointLoss) getClient(region int) *regionLoss {
	return &regionLoss{restoreWorkload: restoreWorkload{s: j.simulation, region: region}}
}

func (j *jointLoss) mintID(region int) string {
	j.idCount++
	return fmt.Sprintf("%s.id-%d", j.cluster.Regions[region].Name, j.idCount)
}

// runWrites sends writes concurrently, and repeats them until each is decided.
func (j *jointLoss) runWrites(writes []jointWrite) (confirmedCount int) {
	pendingCount := len(writes)
	for _, write := range writes {
		operation := new(pb.Operation)
		require.NoError(j.t, prototext.Unmarshal([]byte(write.text), operation))
		var send func()
		send = func() {
			j.sendOperation(write.region, operation, "", 3*time.Second, func(_ checker.Attempt, result *pb.Result) {
				if checker.ParseResult(result) == checker.Unknown {
					j.scheduleAfter(statusPollInterval, send)
					return
				}
				require.NotNil(j.t, result.GetWrite(), "%s: %v", write.text, result)
				line, err := protojson.Marshal(&pb.AnsweredWrite{Request: operation, Answer: result.GetWrite()})
				require.NoError(j.t, err)
				if pendingCount--; result.GetWrite().GetStatus() == pb.Status_confirmed {
					write.apply()
					confirmedCount++
				}
				j.record.Write(append(line, '\n'))
			})
		}
		send()
	}
	j.runUntil(recoveryTimeout, func() bool { return pendingCount == 0 })
	require.Zero(j.t, pendingCount)
	return confirmedCount
}

func (j *jointLoss) newOpening(region int, balance int64, isShared bool) jointWrite {
	id := j.mintID(region)
	return jointWrite{region, fmt.Sprintf(`create_account {id: %q currency: "USD" opening_balance: %d}`, id, balance), func() {
		if j.balances[id] = balance; isShared {
			j.accountIDs = append(j.accountIDs, id)
		}
	}}
}

func (j *jointLoss) newCapture(hold jointHold) jointWrite {
	captured := 1 + j.random.Int64N(hold.amount)
	return jointWrite{hold.region, fmt.Sprintf(`capture_hold {account_id: %q hold_id: %q id: %q amount: %d}`, hold.payerID, hold.id, j.mintID(hold.region), captured), func() {
		j.balances[hold.payerID] -= captured
		j.held[hold.payerID] -= hold.amount
		j.balances[hold.payeeID] += captured
	}}
}

// drawFreezeChange lifts the oldest freeze, in any region, or else freezes accountID.
func (j *jointLoss) drawFreezeChange(region int, accountID string) jointWrite {
	id := j.mintID(region)
	if len(j.freezes) == 0 {
		return jointWrite{region, fmt.Sprintf(`freeze_account {account_id: %q id: %q}`, accountID, id), func() {
			j.freezes = append(j.freezes, jointHold{id: id, payerID: accountID})
			j.frozenCounts[accountID]++
		}}
	}
	freeze := j.freezes[0]
	j.freezes = j.freezes[1:]
	return jointWrite{region, fmt.Sprintf(`unfreeze_account {account_id: %q id: %q freeze_id: %q}`, freeze.payerID, id, freeze.id), func() {
		j.frozenCounts[freeze.payerID]--
	}}
}

func (j *jointLoss) drawRefund() jointWrite {
	payment := j.refundable[len(j.refundable)-1]
	j.refundable = j.refundable[:len(j.refundable)-1]
	amount := drawElement(j.random, payment.amount, 1+j.random.Int64N(payment.amount))
	text := fmt.Sprintf(`refund {account_id: %q id: %q payer: %q payment_id: %q amount: %d}`, payment.payeeID, j.mintID(payment.region), payment.payerID, payment.id, amount)
	return jointWrite{payment.region, text, func() { j.balances[payment.payeeID] -= amount; j.balances[payment.payerID] += amount }}
}

// drawWriteOfAnyKind is drawWrite with refunds, freezes, unfreezes, and holds that expire within the round.
func (j *jointLoss) drawWriteOfAnyKind() jointWrite {
	region, accountID := drawElement(j.random, j.lost...), drawElement(j.random, j.accountIDs...)
	switch draw := j.random.IntN(12); {
	case draw < 3 && len(j.refundable) > 0:
		return j.drawRefund()
	case draw == 3:
		return j.drawFreezeChange(region, accountID)
	case draw == 4 && accountID != j.accountIDs[0]:
		return jointWrite{region, fmt.Sprintf(`create_hold {account_id: %q id: %q to: %q amount: %d timeout {nanos: 300000000}}`,
			accountID, j.mintID(region), j.accountIDs[0], 1+j.random.Int64N(1000)), func() {}}
	default:
		return j.drawWrite()
	}
}

func (j *jointLoss) drawWrite() jointWrite {
	region, accountID, amount := drawElement(j.random, j.lost...), drawElement(j.random, j.accountIDs...), 1+j.random.Int64N(700)
	id := j.mintID(region)
	fields := fmt.Sprintf(`account_id: %q id: %q amount: %d`, accountID, id, amount)
	drawPayee := func(accountIDs []string) string {
		return drawElement(j.random, slices.DeleteFunc(accountIDs, func(other string) bool { return other == accountID })...)
	}
	switch draw := j.random.IntN(12); {
	case draw == 0:
		return j.newOpening(region, 0, false)
	case draw < 3:
		return jointWrite{region, "deposit {" + fields + "}", func() { j.balances[accountID] += amount }}
	case draw == 3:
		return jointWrite{region, "withdraw {" + fields + "}", func() { j.balances[accountID] -= amount }}
	case draw < 6:
		hold := jointHold{region, j.mintID(region), accountID, drawPayee(slices.Sorted(maps.Keys(j.balances))), amount}
		text := fmt.Sprintf(`create_hold {account_id: %q id: %q to: %q amount: %d}`, accountID, hold.id, hold.payeeID, hold.amount)
		return jointWrite{region, text, func() { j.openHolds, j.held[accountID] = append(j.openHolds, hold), j.held[accountID]+hold.amount }}
	case draw == 6 && len(j.openHolds) > 0 && slices.Contains(j.accountIDs, j.openHolds[0].payeeID):
		hold := j.openHolds[0]
		j.openHolds = j.openHolds[1:]
		return j.newCapture(hold)
	default:
		payeeID := drawPayee(slices.Clone(j.accountIDs))
		return jointWrite{region, fmt.Sprintf("transfer {%s to: %q}", fields, payeeID), func() {
			j.balances[accountID] -= amount
			j.balances[payeeID] += amount
			j.refundable = append(j.refundable, jointHold{region, id, accountID, payeeID, amount})
		}}
	}
}

// changeIsolation blocks or unblocks the links between regions and all others.
func (j *jointLoss) changeIsolation(regions []int, change int) {
	for _, region := range regions {
		for other := range j.regions {
			if !slices.Contains(regions, other) {
				for _, path := range j.listLinksBetween(j.regions[region], j.regions[other]) {
					path.blocked += change
				}
			}
		}
	}
}

// copyStreams extends each lost stream in source with the given probability.
func (j *jointLoss) copyStreams(source *backup.Archive, probability float64) {
	source.RecordRestores(j.cluster)
	for _, origin := range j.lost {
		for shard := range j.cluster.ShardCount {
			if j.random.drawChance(probability) {
				_, err := restorePeers{j.simulation}.FetchStream(source, backup.StreamCopy{Region: origin, Shard: shard, Origin: origin})
				require.NoError(j.t, err)
			}
		}
	}
}

// loseAndRestore ends the isolation of regions.
func (j *jointLoss) loseAndRestore(regions []int, sources ...*backup.Archive) {
	j.cutPowerOfRegions(regions...)
	j.changeIsolation(regions, -1)
	j.restoreLostRegions(regions, nil, sources)
}

func (j *jointLoss) restoreLostRegions(regions, fenced []int, sources []*backup.Archive) {
	planner := j.newRestorePlanner(j.newArchive(), sources, regions, fenced...)
	j.gatherAndFence(planner)
	j.clockMonitor.forgetListedExtensions()
	reports, err := planner.RebuildRegions(j.cluster, regions, func(int) time.Time { return epoch.Add(j.now) })
	require.NoError(j.t, err)
	counts := map[rebuild.RepairKind]int{}
	for _, report := range reports {
		for _, repair := range report.Repairs {
			counts[repair.Kind]++
		}
	}
	j.t.Log("restored", regions, "with the repairs", counts)
}

func (j *jointLoss) replayRecord() *replay.Report {
	regions := slices.DeleteFunc(slices.Clone(j.lost), func(region int) bool { return j.cluster.Regions[region].Restore.IsFenced() })
	writes, err := replay.Parse(j.cluster, "record", bytes.NewReader(j.record.Bytes()))
	require.NoError(j.t, err)
	report, err := replay.Run(context.Background(), j.cluster, regions, writes, func(_ context.Context, region int, batch []*pb.AnsweredWrite) ([]*pb.ReplayResult, error) {
		if j.beforeBatch != nil {
			j.beforeBatch(batch)
		}
		return j.getClient(region).replayBatch(batch), nil
	})
	require.NoError(j.t, err)
	return report
}

// openRegions does what `escrowdb open` does.
func (j *jointLoss) openRegions() {
	j.setConfiguration(j.cluster.NewRestoreSuccessor(config.RestoreRepaying, j.lost...))
	for deadline := j.now + recoveryTimeout; slices.ContainsFunc(j.lost, j.isCollectingAdvances); j.runFor(statusPollInterval) {
		require.Less(j.t, j.now, deadline, "the advances are not repaid")
	}
	for _, region := range j.lost {
		j.setConfiguration(j.cluster.NewRestoreSuccessor(config.RestoreOpen, region))
	}
}

func (j *jointLoss) requireBalances() {
	j.runFor(time.Second)
	j.getClient(0).waitForEqualAudits()
	for _, accountID := range slices.Sorted(maps.Keys(j.balances)) {
		account := j.getClient(0).requireAccount(j.random.IntN(len(j.regions)), accountID)
		require.Equal(j.t, fmt.Sprint(j.balances[accountID], j.held[accountID]), account.Balance+" "+account.Held, "balance and held amount of %s", accountID)
		require.Len(j.t, account.Freezes, j.frozenCounts[accountID], "freezes of %s", accountID)
	}
}

func (j *jointLoss) startFourRegions() {
	j.scenario = drawScenario(j.random, j.options)
	names := []string{"us", "eu", "ap", "sa"}
	j.scenario.topology = &topology.Topology{Regions: names}
	for index, name := range names {
		for _, other := range names[:index] {
			j.scenario.topology.Links = append(j.scenario.topology.Links, topology.Link{Between: []string{other, name}, RoundTripMillis: 80})
		}
	}
	j.scenario.cluster = newCluster(names, 2, func() int { return config.ReplicaCount })
	j.startCluster()
	j.waitUntilRecovered()
	j.checker = checker.New(checker.Options{Regions: names})
}

// runIsolatedWrites isolates two or three regions, and returns a source with parts of their later streams.
func (j *jointLoss) runIsolatedWrites(drawWrite func() jointWrite, copyProbability float64) []*backup.Archive {
	j.startFourRegions()
	j.lost = []int{0, 1, 2}[:2+j.random.IntN(2)]
	var openings []jointWrite
	for range 5 {
		openings = append(openings, j.newOpening(drawElement(j.random, j.lost...), 1000, true))
	}
	j.runWrites(openings)
	j.runFor(2 * time.Second)
	j.changeIsolation(j.lost, 1)
	sources := []*backup.Archive{j.newArchive()}
	for range 6 {
		var writes []jointWrite
		for range 6 {
			writes = append(writes, drawWrite())
		}
		j.runWrites(writes)
		j.copyStreams(sources[0], copyProbability)
	}
	return sources
}

func (j *jointLoss) runScenario(drawWrite func() jointWrite) {
	sources := j.runIsolatedWrites(drawWrite, 0.25)
	feed := &feedReader{s: j.simulation, region: j.lost[0]}
	feed.readToEnd()
	j.loseAndRestore(j.lost, sources...)

	switch j.runFor(j.random.drawUniform(time.Second)); j.random.IntN(3) {
	case 0: // One region is lost again.
		regions := []int{drawElement(j.random, j.lost...)}
		j.changeIsolation(regions, 1)
		j.runFor(2 * time.Second)
		j.loseAndRestore(regions, sources...)
	case 1: // All are lost again, with a part of their replay.
		j.waitUntilRecovered()
		j.changeIsolation(j.lost, 1)
		j.replayRecord()
		sources = append(sources, j.newArchive())
		j.copyStreams(sources[1], 0.5)
		j.loseAndRestore(j.lost, sources...)
	}
	j.requireCompleteReplay()
	feed.checkRewind(j.lost[1])
}

// runFencedScenario restores one region after the other, and replays after each. The last replay may follow one of an incomplete record.
func (j *jointLoss) runFencedScenario() {
	j.runIsolatedWrites(j.drawWriteOfAnyKind, 0)
	j.cutPowerOfRegions(j.lost...)
	j.changeIsolation(j.lost, -1)
	for index := range j.lost {
		if index > 0 {
			j.runFor(5 * time.Second)
			j.replayRecord()
		}
		j.restoreLostRegions(j.lost[index:index+1], j.lost[index+1:], nil)
	}
	if j.waitUntilRecovered(); j.random.drawChance(0.5) {
		record := slices.Clone(j.record.Bytes())
		j.record.Reset()
		for line := range bytes.Lines(record) {
			if j.random.drawChance(0.7) {
				j.record.Write(line)
			}
		}
		// These restores have no repairs, so only the replay could leave an advance.
		require.Zero(j.t, j.replayRecord().Counts[replay.UnpaidAdvance], "unpaid advances of an incomplete record")
		j.record = *bytes.NewBuffer(record)
	}
	j.requireCompleteReplay()
}

func (j *jointLoss) requireCompleteReplay() {
	j.waitUntilRecovered()
	problems := j.replayRecord().Problems
	for _, problem := range problems {
		require.Fail(j.t, "the replay lists a write", "%s is %s: %s", problem.Account+" "+problem.ID, problem.Outcome, problem.Message)
	}
	j.openRegions()
	j.requireBalances()
	var captures []jointWrite
	for _, hold := range j.openHolds {
		captures = append(captures, j.newCapture(hold))
	}
	require.Equal(j.t, len(captures), j.runWrites(captures), "confirmed captures")
	j.requireBalances()
}

func runJointSeeds(t *testing.T, seedCount uint64, scenario func(*jointLoss)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			j := &jointLoss{
				restoreRun: restoreRun{newSimulation(Options{Seed: seed}), t}, balances: map[string]int64{}, held: map[string]int64{}, frozenCounts: map[string]int{},
			}
			require.NoError(t, j.catchFailure(func() { scenario(j) }))
		})
	}
}

// Each stream of two or three lost regions survives up to a round of its own.
func TestReplayAfterAJointRestoreGivesEveryBalance(t *testing.T) {
	longtests.SkipUnlessTimeoutSuffices(t)
	runJointSeeds(t, 4**restoreSeedCount, func(j *jointLoss) { j.runScenario(j.drawWrite) })
}

func TestReplayAfterAJointRestoreGivesEveryFreezeAndRefund(t *testing.T) {
	t.Parallel()
	runJointSeeds(t, 2**restoreSeedCount, func(j *jointLoss) { j.runScenario(j.drawWriteOfAnyKind) })
}

func TestReplayAfterEachRestoreOfFencedRegionsGivesEveryBalance(t *testing.T) {
	t.Parallel()
	runJointSeeds(t, 2**restoreSeedCount, (*jointLoss).runFencedScenario)
}
