package checker

import (
	"math"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// checkLocalRefusals checks the local_only refusals of an account against a lower bound on their region's share: the
// credits made there, less the debits made there. Clients cannot see grants, so the bound holds only with
// Options.StaticRights, and only until the account's first debit that may borrow.
func (p *checkPass) checkLocalRefusals(account AccountIndex) {
	var regions regionMask
	firstBorrowAt := time.Duration(math.MaxInt64)
	for _, index := range p.writesByAccount.get(account) {
		switch write := p.getWrite(WriteIndex(index)); {
		case write.account != account || !p.mayNeedFunds(WriteIndex(index)):
		case write.flags&flagLocalOnly == 0:
			firstBorrowAt = min(firstBorrowAt, write.sentAt)
		case write.outcome == RightsUnavailable:
			regions |= 1 << write.owner
		}
	}
	for region := range p.options.Regions {
		if regions&(1<<region) == 0 {
			continue
		}
		p.timeline.reset(scopeShare, 0, 0)
		for _, index := range p.writesByAccount.get(account) {
			write := p.getWrite(WriteIndex(index))
			mayFollowGrant := write.outcome.isRefusal() && write.answeredAt >= firstBorrowAt
			if int(write.owner) == region && write.getKind() != pb.PaymentKind_opening && !mayFollowGrant {
				p.addWrite(WriteIndex(index), account)
			}
		}
		p.sweepTimeline(func() string { return p.options.GetAccountID(account) })
	}
}
