package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/rebuild"
	"woodhaven.example/escrowdb/internal/core/replica"
	"woodhaven.example/escrowdb/internal/node/server"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/testtools/checker"
	"woodhaven.example/escrowdb/internal/wire"
)

const lossRoundCount = 7

// regionLoss is the last phase of a run with the restore fault. A region confirms writes, is lost and restored, and the
// writes are replayed. Each must then be in effect exactly once, which the phase checks itself, since
// internal/testtools/checker allows no lost write.
type regionLoss struct {
	restoreWorkload
	// rounds holds the writes with their answers.
	rounds [][]*replayedWrite
	report *backup.RegionReport
	// balances is the expected balance, by account ID.
	balances map[string]int64
	tight    tightWorkload
	closures closureWorkload
	// lossTime is when the region's nodes stopped. restartTime is 0, or when they restarted in isolation, so that their
	// timestamps may lag.
	lossTime, restartTime time.Duration
	// isolationTime is when the region's links were cut, and replayTime when the first replay ended.
	isolationTime, replayTime time.Duration
	// resumeTimestamp is where the clocks of the restored shards start.
	resumeTimestamp uint64
	// pendingCreditID is the last write, if every shard was salvaged at the instant of its confirmation.
	pendingCreditID string
	variant         lossVariant
	// finalCluster has the shard count of the restore.
	finalCluster *config.Cluster
}

func (s *simulation) loseAndRestoreRegion() {
	if s.operator.split != nil && s.cluster.ShardCount <= 4 && s.random.drawChance(0.5) {
		s.runRegionLoss(lossDuringSplit)
	} else {
		s.runRegionLoss("")
	}
}

func (s *simulation) runRegionLoss(variant lossVariant) {
	l := &regionLoss{
		variant:         variant,
		restoreWorkload: restoreWorkload{s: s, region: s.random.IntN(len(s.regions)), budgets: map[string]int64{}}, balances: map[string]int64{},
	}
	if o := s.operator.retirement; o != nil && s.options.Seed%4 != 3 {
		l.region = o.successor
	}
	l.tight.loss, l.closures.loss = l, l
	s.logger.Info("region loss", "region", l.region)
	if l.finalCluster = s.cluster; variant == lossDuringSplit {
		l.finalCluster = s.operator.split.prepareSplit()
	}
	salvaged, remove := openArchive(l.finalCluster)
	defer remove()
	deposed, removeDeposed := openArchive(l.finalCluster)
	defer removeDeposed()
	salvaged.RecordRestores(s.cluster)
	for _, region := range []int{l.region, s.random.IntN(len(s.regions))} {
		feed := &feedReader{s: s, region: region}
		feed.readToEnd()
		feed.followUntil(func() bool { return l.lossTime != 0 })
		s.client.feedReaders = append(s.client.feedReaders, feed)
	}
	l.writeUntilLoss(salvaged, deposed)
	l.restoreFromSources(salvaged, deposed)
	periods := s.cluster.Regions[l.region].Restore.LostPeriods
	l.resumeTimestamp = periods[len(periods)-1].Until
	s.counters["sim_restores"]++
	s.counters["sim_restore_summarized_periods"] += uint64(len(l.report.SummarizedPeriods))
	for _, repair := range l.report.Repairs {
		s.counters["sim_restore_repair_"+string(repair.Kind)]++
		if repair.Kind == rebuild.RepairCredit && repair.PaymentID == l.pendingCreditID {
			s.counters["sim_restore_pending_credits_lost"]++
		}
	}
	l.waitForEqualAudits()
	s.waitUntilRecovered()
	l.checkLostToken()
	l.checkWholeTransactions()
	l.replayRecord()
	l.replayTime = s.now
	s.openRegion(l.region)
	l.checkHoldTotals()
	l.checkCaptures()
	l.sendLateHolds(1)
	l.checkSecondReplay()
	l.checkReplayAfterOpening()
	l.checkRetries()
	l.checkRefundLimits()
	expiryDeadline := l.lossTime + expiringHoldTimeout + maxTimeError
	if l.restartTime != 0 {
		// The restore postpones each hold whose timestamp may lag by the age of the oldest.
		expiryDeadline += s.now - l.restartTime
	}
	l.closures.waitUntilForwarded()
	l.waitForEqualAudits()
	for _, accountID := range slices.Concat(l.accountIDs, l.tight.accountIDs, l.closures.accountIDs) {
		l.checkAccount(s.random.IntN(len(s.regions)), accountID, expiryDeadline)
	}
	s.checkFeedsAfterRestore(l.region)
	l.checkCutOffs()
}

// changeIsolation adds 1 or -1 to the faults that block the links between the region and the others.
func (l *regionLoss) changeIsolation(change int) {
	for _, other := range l.s.regions {
		for _, path := range l.s.listLinksBetween(l.s.regions[l.region], other) {
			path.blocked += change
		}
	}
}

// writeUntilLoss isolates the region in a random round. Either each shard's disks are then lost in a round of their own, or
// all are lost while the other regions catch up.
func (l *regionLoss) writeUntilLoss(salvaged, deposed *backup.Archive) {
	s, random := l.s, l.s.random
	isLostInCatchUp, isolationRound := random.drawChance(0.5), random.IntN(lossRoundCount/2)
	commitRound, salvageRounds := -1, make([]int, l.finalCluster.ShardCount)
	if l.variant == lossDuringSplit {
		commitRound = random.IntN(lossRoundCount)
	}
	for shard := range salvageRounds {
		salvageRounds[shard] = drawElement(random, lossRoundCount-1, random.IntN(lossRoundCount)-1)
	}
	l.runRound([]*replayedWrite{l.newOpening(l.region), l.newOpening((l.region + 1) % len(s.regions))})
	l.tight.openAccounts()
	l.closures.openAccounts()
	if l.variant == lossWithoutAgreedTime {
		l.restartWithoutAgreedTime()
	}
	l.tight.runBorrowingDebit()
	if random.drawChance(0.2) {
		salvageRounds = slices.Repeat([]int{lossRoundCount - 1}, len(salvageRounds))
	}
	if l.variant == lossOfDeposedLeader {
		isLostInCatchUp, salvageRounds = false, slices.Repeat([]int{lossRoundCount - 1}, len(salvageRounds))
		salvageRounds[0] = -1
	}
	for round := range lossRoundCount {
		if round == isolationRound {
			l.tight.runBorrowingDebit()
			l.changeIsolation(1)
			if l.isolationTime = s.now; l.variant == lossWithoutAgreedTime {
				s.repairClocks(l.region)
			} else if l.variant == lossWithClocksAhead {
				l.setClockOffset(2 * time.Hour)
				l.restartRegion()
			} else if random.drawChance(0.25) {
				l.restartRegion()
			}
		}
		if round == commitRound {
			s.operator.split.commitSplit()
		}
		l.sendLateHolds(0.2)
		if l.variant == lossOfDeposedLeader && round == isolationRound+1 {
			l.runRoundWithDeposedLeader(deposed)
		}
		l.runRound(l.drawRound())
		l.closures.runSteps()
		if l.tight.runSteps(tightStepCount); round == lossRoundCount-1 {
			l.tight.runLastTransfer()
		}
		for shard, salvageRound := range salvageRounds {
			if salvageRound == round && !isLostInCatchUp {
				l.salvageShard(salvaged, shard)
			}
		}
	}
	if !isLostInCatchUp && slices.Min(salvageRounds) == lossRoundCount-1 {
		l.pendingCreditID = l.rounds[len(l.rounds)-1][0].id
	}
	if isLostInCatchUp {
		s.runFor(2 * time.Second)
		l.changeIsolation(-1)
		s.waitForCounterIncrease(drawElement(random, "nets_staged", "nets_applied", "nets_applied", "backfill_bytes_proposed"))
		l.changeIsolation(1)
	}
	for _, lost := range s.regions[l.region].nodes {
		if !lost.isGateway() || random.drawChance(0.5) { // A gateway may outlast its region, and must then follow the restore.
			lost.cutPower()
		}
	}
	l.lossTime = s.now
	l.changeIsolation(-1)
}

func (l *regionLoss) restartRegion() {
	l.restartTime = l.s.now
	for _, target := range l.s.regions[l.region].servers {
		target.killProcess()
		l.s.scheduleAfter(time.Second, target.startProcess)
	}
}

// salvageShard keeps what one replica has of the region's stream now.
func (l *regionLoss) salvageShard(archive *backup.Archive, shard int) {
	home := l.s.regions[l.region]
	source := home.nodes[home.placement[shard][0].Index()]
	err := replica.SalvageShards(source.disk.Clone(), l.finalCluster, source.name, l.s.getObjectReader().NewCache, func(salvaged replica.SalvagedShard) error {
		if salvaged.Shard != shard {
			return nil
		}
		return archive.Extend(shard, l.region, func(offset uint64) ([]byte, error) { return salvaged.ReadStream(l.region, offset, 1<<20) })
	})
	// An earlier fault may have left a damaged byte, and the stream then ends earlier.
	l.s.logger.Info("salvage", "node", source.name, "shard", shard, "error", err)
	if l.variant == lossAtAnyRecord {
		l.dropLastRecords(archive, shard)
	}
}

// executeWrites retries writes until none has a retryable error.
func (l *regionLoss) executeWrites(region int, writes []*replayedWrite) []*pb.Result {
	var operations []*pb.Operation
	for _, write := range writes {
		operations = append(operations, write.operation)
	}
	for deadline := l.s.now + recoveryTimeout; ; l.s.runFor(statusPollInterval) {
		clockOffset := l.s.getMaxClockOffset(l.region) // A response may cause a repair of the clocks.
		results := blockingCluster{l.s}.Execute(region, operations)
		index := slices.IndexFunc(results, func(result *pb.Result) bool { return checker.ParseResult(result) == checker.Unknown })
		if index < 0 {
			return results
		}
		for index, result := range results {
			writes[index].limitToLocalShare(result)
		}
		l.voidOverdueHold(writes[index].hold, results[index], clockOffset)
		if l.s.now > deadline {
			failRun("{%v} has no final answer after %v: {%v}", operations[index], recoveryTimeout, results[index])
		}
	}
}

func (l *regionLoss) runRound(writes []*replayedWrite) {
	l.runWrites(writes)
	for _, write := range writes {
		if write.answer.Status == pb.Status_confirmed {
			l.recordConfirmation(write)
		}
	}
}

func (l *regionLoss) runWrites(writes []*replayedWrite) {
	for index, result := range l.executeWrites(l.region, writes) {
		write := writes[index]
		if write.answer = result.GetWrite(); write.answer == nil {
			failRun("{%v} returned {%v}", write.operation, result)
		}
		if write.answerTime = l.s.now; write.answer.Status == pb.Status_confirmed {
			write.applyTransactionAnswer()
			l.addEffect(write)
		}
	}
	l.rounds = append(l.rounds, writes)
}

func (l *regionLoss) mayBeLost(write *replayedWrite) bool {
	return l.s.getOwner(write.id) == l.region && write.answer.Timestamp > uint64(l.report.CompleteUntil.UnixNano())
}

func (l *regionLoss) readAccount(region int, accountID, consistencyToken string) *wire.Response {
	request := l.s.newRequest(consistencyToken)
	request.Operation, request.Account = wire.Operation_GET_ACCOUNT, accountID
	return l.s.callNode(l.s.drawEntryNode(region), request)
}

// requireAccount retries a read until it succeeds.
func (l *regionLoss) requireAccount(region int, accountID string) *pb.Account {
	read := &replayedWrite{operation: &pb.Operation{Request: &pb.Operation_GetAccount{GetAccount: &pb.GetAccountRequest{Id: accountID}}}}
	result := l.executeWrites(region, []*replayedWrite{read})[0]
	if result.GetAccount() == nil {
		failRun("a read of %s in region %d returned {%v}", accountID, region, result)
	}
	return result.GetAccount()
}

// checkLostToken requires an error for the token of a write in the lost period, and none for its replacement.
func (l *regionLoss) checkLostToken() {
	region := l.s.random.IntN(len(l.s.regions))
	writes := slices.Concat(l.rounds...)
	if last := writes[len(writes)-1]; l.mayBeLost(last) {
		response := l.readAccount(region, l.accountIDs[1], last.answer.ConsistencyToken)
		replacement := response.GetDetails().GetReplacementToken()
		if replacement == "" || l.readAccount(region, l.accountIDs[1], replacement).GetCode() == wire.Code_RESTORED {
			failRun("a read with the token of the lost write %s returned {%v}, expected an error with a valid replacement", last.id, response)
		}
		l.s.counters["sim_restore_lost_tokens"]++
	}
}

func (l *regionLoss) addEffect(write *replayedWrite) {
	for accountID, change := range write.balanceChanges {
		l.balances[accountID] += change
	}
	write.updateHold()
}

// waitForEqualAudits also requires that every audit until then conserves money.
func (l *regionLoss) waitForEqualAudits() {
	s, audits := l.s, make([]*pb.Audit, len(l.s.regions))
	for deadline := s.now + recoveryTimeout; s.now < deadline; s.runFor(catchUpPollInterval) {
		for region := range audits {
			request := &wire.Request{Operation: wire.Operation_AUDIT}
			s.sendRequest(s.drawEntryNode(region), request, server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
				audits[region] = response.GetAudit()
				for _, total := range audits[region].GetTotals() {
					if total.GetBalanceSum() != total.GetNetInflow() {
						failRun("after a restore, an audit of region %d has {%v}", region, total)
					}
				}
			})
		}
		s.client.waitForCalls()
		if !slices.ContainsFunc(audits, func(audit *pb.Audit) bool { return audit == nil || !proto.Equal(audit, audits[0]) }) {
			return
		}
	}
	failRun("the audits differ %v after a restore: %v", recoveryTimeout, audits)
}

// checkAccount requires the balance and held amount of a run without the loss, entries that add up to it, and no unpaid
// advance. Holds with a short timeout may stay open until expiryDeadline plus getAllowedDelay.
func (l *regionLoss) checkAccount(region int, accountID string, expiryDeadline time.Duration) {
	page, err := blockingCluster{l.s}.ListEntries(region, &pb.ListEntriesRequest{AccountId: accountID, PageSize: server.MaxPageSize})
	for deadline := l.s.now + recoveryTimeout; err != nil && l.s.now < deadline; l.s.runFor(statusPollInterval) {
		page, err = blockingCluster{l.s}.ListEntries(region, &pb.ListEntriesRequest{AccountId: accountID, PageSize: server.MaxPageSize})
	}
	requireRestoreStep(err)
	var entrySum, debt int64
	for _, entry := range page.GetEntries() {
		if entrySum += entry.GetAmount(); strings.Contains(entry.GetPaymentId(), ".restore-") && entry.GetKind() != pb.PaymentKind_summary {
			debt += entry.GetAmount()
		}
	}
	if expected := l.balances[accountID]; debt != 0 || entrySum != expected {
		failRun("after a restore and a replay, %s has %d with an advance of %d in region %d, expected %d: %v",
			accountID, entrySum, debt, region, expected, page.GetEntries())
	}
	var held, lateHeld int64
	var awaitedDelay time.Duration
	for _, write := range slices.Concat(l.rounds...) {
		switch delay := l.getAllowedDelay(write); {
		case write.accountID != accountID || write.remaining == 0:
		case write.getHoldTimeout() > expiringHoldTimeout:
			held += write.remaining
		case delay > max(maxAwaitedDelay, l.s.now-expiryDeadline):
			lateHeld += write.remaining
		default:
			awaitedDelay = max(awaitedDelay, delay)
		}
	}
	account := l.requireAccount(region, accountID)
	l.checkRightsRegions(account)
	for account.Held != fmt.Sprint(held) && l.s.now < expiryDeadline+awaitedDelay {
		l.s.runFor(10 * statusPollInterval)
		account = l.requireAccount(region, accountID)
	}
	actualHeld, err := strconv.ParseInt(account.Held, 10, 64)
	if err != nil || account.Balance != fmt.Sprint(entrySum) || actualHeld < held || actualHeld > held+lateHeld {
		failRun("after a restore and a replay, region %d has {%v}, expected a balance of %d with %d to %d held",
			region, account, entrySum, held, held+lateHeld)
	}
}
