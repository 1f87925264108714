package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/backup"
	"woodhaven.example/escrowdb/internal/checker"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/replica"
	"woodhaven.example/escrowdb/internal/server"
	"woodhaven.example/escrowdb/internal/token"
	"woodhaven.example/escrowdb/internal/wire"
)

const lossRoundCount = 7

// regionLoss is the last phase of a run with the restore fault. A region confirms writes, is lost and restored, and its
// client repeats the writes. Each must then be in effect exactly once, which the phase checks itself, since
// internal/checker allows no lost write.
type regionLoss struct {
	restoreWorkload
	// rounds holds the confirmed writes.
	rounds [][]*repeatedWrite
	report *backup.RegionReport
	// balances is the expected balance, by account ID.
	balances map[string]int64
}

func (s *simulation) loseAndRestoreRegion() {
	l := &regionLoss{
		restoreWorkload: restoreWorkload{s: s, region: s.random.IntN(len(s.regions)), budgets: map[string]int64{}}, balances: map[string]int64{},
	}
	s.logger.Info("region loss", "region", l.region)
	salvaged, remove := s.openArchive()
	defer remove()
	l.writeUntilLoss(salvaged)
	l.report, _ = s.restoreRegion(l.region, []*backup.Archive{salvaged})
	s.counters["sim_restores"]++
	s.counters["sim_restore_summarized_periods"] += uint64(len(l.report.SummarizedPeriods))
	for _, repair := range l.report.Repairs {
		s.counters["sim_restore_repair_"+string(repair.Kind)]++
	}
	l.waitForEqualAudits()
	s.waitUntilRecovered()
	// A region may count a peer as unreachable for a second after it returns.
	s.runFor(time.Second)
	l.checkLostToken()
	s.openRegion(l.region)
	l.repeatWrites()
	l.waitForEqualAudits()
	for _, accountID := range l.accountIDs {
		l.checkAccount(s.random.IntN(len(s.regions)), accountID)
	}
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
func (l *regionLoss) writeUntilLoss(salvaged *backup.Archive) {
	s, random := l.s, l.s.random
	isLostInCatchUp, isolationRound := random.drawChance(0.5), random.IntN(lossRoundCount/2)
	salvageRounds := make([]int, s.cluster.ShardCount)
	for shard := range salvageRounds {
		salvageRounds[shard] = drawElement(random, lossRoundCount-1, random.IntN(lossRoundCount)-1)
	}
	l.runRound([]*repeatedWrite{l.newOpening(l.region), l.newOpening((l.region + 1) % len(s.regions))})
	for round := range lossRoundCount {
		if round == isolationRound {
			l.changeIsolation(1)
		}
		l.runRound(l.drawRound())
		for shard, salvageRound := range salvageRounds {
			if salvageRound == round && !isLostInCatchUp {
				l.salvageShard(salvaged, shard)
			}
		}
	}
	if isLostInCatchUp {
		s.runFor(2 * time.Second)
		l.changeIsolation(-1)
		s.waitForCounterIncrease(drawElement(random, "nets_staged", "nets_applied", "nets_applied", "backfill_bytes_proposed"))
		l.changeIsolation(1)
	}
	for _, lost := range s.regions[l.region].nodes {
		lost.cutPower()
	}
	l.changeIsolation(-1)
}

// salvageShard keeps what one replica has of the region's stream now.
func (l *regionLoss) salvageShard(archive *backup.Archive, shard int) {
	home := l.s.regions[l.region]
	source := home.nodes[home.placement[shard][0].Index()]
	err := replica.SalvageShards(source.disk.Clone(), l.s.cluster, func(salvaged replica.SalvagedShard) error {
		if salvaged.Shard != shard {
			return nil
		}
		return archive.Extend(shard, l.region, func(offset uint64) ([]byte, error) { return salvaged.ReadStream(l.region, offset, 1<<20) })
	})
	// An earlier fault may have left a damaged byte, and the stream then ends earlier.
	l.s.logger.Info("salvage", "node", source.name, "shard", shard, "error", err)
}

// executeWrites retries writes until none has a retryable error.
func (l *regionLoss) executeWrites(region int, writes []*repeatedWrite) []*pb.Result {
	var operations []*pb.Operation
	for _, write := range writes {
		operations = append(operations, write.operation)
	}
	for deadline := l.s.now + recoveryTimeout; ; l.s.runFor(statusPollInterval) {
		results := blockingCluster{l.s}.Execute(region, operations)
		index := slices.IndexFunc(results, func(result *pb.Result) bool { return checker.ParseResult(result) == checker.Unknown })
		if index < 0 {
			return results
		}
		if l.s.now > deadline {
			failRun("{%v} has no final answer after %v: {%v}", operations[index], recoveryTimeout, results[index])
		}
	}
}

func (l *regionLoss) runRound(writes []*repeatedWrite) {
	var confirmed []*repeatedWrite
	for index, result := range l.executeWrites(l.region, writes) {
		write := writes[index]
		if result.GetError() != nil {
			failRun("{%v} returned {%v}", write.operation, result)
		}
		if result.GetWrite().GetStatus() == pb.Status_confirmed {
			if write.token = result.GetWrite().GetConsistencyToken(); l.s.getOwner(write.id) == l.region {
				write.timestamp = l.s.newRequest(write.token).Token[l.region]
			}
			l.recordConfirmation(write)
			confirmed = append(confirmed, write)
		}
	}
	l.rounds = append(l.rounds, confirmed)
}

func (l *regionLoss) mayBeLost(write *repeatedWrite) bool {
	return write.timestamp > uint64(l.report.CompleteUntil.UnixNano())
}

func (l *regionLoss) readAccount(region int, accountID, consistencyToken string) *wire.Response {
	request := l.s.newRequest(consistencyToken)
	request.Operation, request.Account = wire.Operation_GET_ACCOUNT, accountID
	return l.s.callNode(l.s.drawServer(region), request)
}

// checkLostToken requires an error for the token of a write in the lost period, and none for its replacement.
func (l *regionLoss) checkLostToken() {
	period, region := l.s.cluster.Regions[l.region].Restore.LostPeriods[0], l.s.random.IntN(len(l.s.regions))
	writes := slices.Concat(l.rounds...)
	// Only a clock fault dates a write after the period.
	if last := writes[len(writes)-1]; l.mayBeLost(last) && (last.timestamp <= period.Until || len(l.s.options.Faults) == 1) {
		response := l.readAccount(region, l.accountIDs[1], last.token)
		replacement := token.FindReplacement(response.GetMessage())
		if replacement == "" || l.readAccount(region, l.accountIDs[1], replacement).GetCode() == wire.Code_RESTORED {
			failRun("a read with the token of the lost write %s returned {%v}, expected an error with a valid replacement", last.id, response)
		}
		l.s.counters["sim_restore_lost_tokens"]++
	}
}

// repeatWrites repeats the openings, then the deposits, and then the other writes in their order, each twice.
func (l *regionLoss) repeatWrites() {
	batches := make([][]*repeatedWrite, 2+len(l.rounds))
	for round, writes := range l.rounds {
		for _, write := range writes {
			batch := 2 + round
			switch {
			case !l.mayBeLost(write) && len(l.report.SummarizedPeriods) > 0 && uint64(epoch.Add(write.mintTime).UnixNano()) > write.timestamp:
				// An ID from a clock that is ahead of the ledger's is not recognized as summarized.
				l.addEffect(write)
				continue
			case write.operation.GetCreateAccount() != nil:
				batch = 0
			case write.isFunding():
				batch = 1
			}
			batches[batch] = append(batches[batch], write)
		}
	}
	for _, writes := range batches {
		results := l.executeWrites(l.region, writes)
		for index, second := range l.executeWrites(l.s.random.IntN(len(l.s.regions)), writes) {
			l.s.counters["sim_restore_repeats"]++
			if first := results[index]; checker.ParseResult(first) != checker.ParseResult(second) {
				failRun("two repeats of {%v} returned {%v} and {%v}", writes[index].operation, first, second)
			}
			l.checkRepeat(writes[index], second)
		}
	}
}

func (l *regionLoss) checkRepeat(write *repeatedWrite, result *pb.Result) {
	hasSummaries := len(l.report.SummarizedPeriods) > 0
	hasVoids := slices.ContainsFunc(l.report.Repairs, func(repair ledger.Repair) bool { return repair.Kind == ledger.RepairVoid })
	lacksParent := slices.Contains([]pb.Reason{pb.Reason_hold_closed, pb.Reason_hold_not_found, pb.Reason_payment_not_found},
		result.GetWrite().GetReason())
	switch {
	case result.GetWrite().GetStatus() == pb.Status_confirmed:
		l.addEffect(write)
	case hasSummaries && codes.Code(result.GetError().GetCode()) == codes.FailedPrecondition:
		if l.s.counters["sim_restore_summarized_ids"]++; !l.mayBeLost(write) {
			l.addEffect(write)
		}
	case l.mayBeLost(write) && lacksParent && (hasVoids || hasSummaries):
	default:
		failRun("after a restore, a repeat of the confirmed write {%v} returned {%v}", write.operation, result)
	}
}

func (l *regionLoss) addEffect(write *repeatedWrite) {
	for accountID, change := range write.balanceChanges {
		l.balances[accountID] += change
	}
}

// waitForEqualAudits also requires that every audit until then conserves money.
func (l *regionLoss) waitForEqualAudits() {
	s, audits := l.s, make([]*pb.Audit, len(l.s.regions))
	for deadline := s.now + recoveryTimeout; s.now < deadline; s.runFor(catchUpPollInterval) {
		for region := range audits {
			request := &wire.Request{Operation: wire.Operation_AUDIT}
			s.sendRequest(s.drawServer(region), request, server.DefaultTimeout, func(_ checker.Attempt, response *wire.Response) {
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

// checkAccount requires the expected balance, apart from any advance that is not repaid, and entries that add up to it.
func (l *regionLoss) checkAccount(region int, accountID string) {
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
	if expected := l.balances[accountID]; debt < 0 || entrySum-debt != expected {
		failRun("after a restore and repeated writes, %s has %d with an advance of %d in region %d, expected %d: %v",
			accountID, entrySum, debt, region, expected, page.GetEntries())
	}
	if response := l.readAccount(region, accountID, ""); len(response.Accounts) == 0 || response.Accounts[0].Balance != fmt.Sprint(entrySum) {
		failRun("after a restore, the entries of %s add up to %d in region %d, and a read returns {%v}", accountID, entrySum, region, response)
	}
}
