package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/operator/backup"
	"woodhaven.example/escrowdb/internal/wire"
)

const restoreCutOffCount = 3

// checkCutOffs audits at the original timestamps of some writes.
func (l *regionLoss) checkCutOffs() {
	writes := slices.Concat(l.rounds...)
	for range restoreCutOffCount {
		l.s.checkCutOffAfterRestore(l.report, time.Unix(0, int64(drawElement(l.s.random, writes...).answer.Timestamp)))
	}
}

// checkCutOffAfterRestore requires an error in every region if cutOff is inside a summarized period. Otherwise the audits must
// balance, and the final ones must be equal.
func (s *simulation) checkCutOffAfterRestore(report *backup.RegionReport, cutOff time.Time) {
	expectedCode := wire.Code_OK
	if slices.ContainsFunc(report.SummarizedPeriods, func(period backup.SummarizedPeriod) bool {
		return period.After.Before(cutOff) && cutOff.Before(period.Until)
	}) {
		expectedCode = wire.Code_RESTORED
		s.counters["sim_restore_summarized_cut_offs"]++
	}
	var finalAudit *pb.Audit
	for region := range s.regions {
		var response *wire.Response
		for deadline := s.now + recoveryTimeout; s.now < deadline; s.runFor(statusPollInterval) {
			request := new(wire.Request)
			requireValid(s.regions[region].converter.ConvertGetAudit(&pb.GetAuditRequest{Time: timestamppb.New(cutOff)}, request))
			if response = s.callNode(s.drawEntryNode(region), request); response.GetAudit() != nil || response.GetCode() == wire.Code_RESTORED {
				break
			}
		}
		audit := response.GetAudit()
		isUnbalanced := slices.ContainsFunc(audit.GetTotals(), func(total *pb.CurrencyTotal) bool { return total.BalanceSum != total.NetInflow })
		if isUnbalanced || response.GetCode() != expectedCode {
			failRun("after a restore, region %d answers an audit at %v with {%v}, expected %v and no unbalanced total", region, cutOff, response, expectedCode)
		}
		if s.checkAccountsAfterRestore(region, cutOff, response); audit.GetFinal() {
			if finalAudit != nil && !proto.Equal(audit, finalAudit) {
				failRun("after a restore, region %d has the final audit {%v} at %v, and another has {%v}", region, audit, cutOff, finalAudit)
			}
			finalAudit = audit
		}
	}
}
