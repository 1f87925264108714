package checker

import (
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// maxFreezesPerRegion is the documented limit on an account's freezes with one prefix.
const maxFreezesPerRegion = 64

// RecordLiftedFreezes records the lifted_freeze_ids of an answer to a write.
func (c *Checker) RecordLiftedFreezes(index WriteIndex, liftedIDs []string) {
	if len(liftedIDs) == 0 {
		return
	}
	namedID := c.terms[index].RelatedID
	if len(liftedIDs) > 1 || c.getWrite(index).getKind() != pb.PaymentKind_unfreeze || (namedID != "" && namedID != liftedIDs[0]) {
		c.violations.addViolation(RuleFreeze, "%s, with freeze_id %q: it lifted %q", c.describeWrite(index), namedID, liftedIDs)
	}
}

// freezeHistory holds the freezes and unfreezes of one account that were not refused.
type freezeHistory struct {
	*checkPass
	freezes, unfreezes []WriteIndex
}

// checkFreezes checks an account's writes against the freezes and unfreezes that must have decided them.
func (p *checkPass) checkFreezes(account AccountIndex) {
	history := freezeHistory{checkPass: p}
	for _, index := range p.writesByAccount.get(account) {
		switch write := p.getWrite(WriteIndex(index)); {
		case write.outcome.isRefusal():
		case write.getKind() == pb.PaymentKind_freeze:
			history.freezes = append(history.freezes, WriteIndex(index))
		case write.getKind() == pb.PaymentKind_unfreeze:
			history.unfreezes = append(history.unfreezes, WriteIndex(index))
		}
	}
	p.addRestrictedDebits(history.freezes, history.mayBeLifted)
	for _, rawIndex := range p.writesByAccount.get(account) {
		index := WriteIndex(rawIndex)
		switch write := p.getWrite(index); {
		case write.account != account || write.flags&flagOtherLegRefused != 0:
		case write.outcome == Confirmed && history.countCertainFreezes(index) > 0 && p.mustNeedFunds(index):
			p.found.addViolation(RuleFreeze, "%s: the account was frozen", p.describeWrite(index))
		case write.outcome == AccountFrozen && (!p.mayNeedFunds(index) || history.countPossibleFreezes(index) == 0):
			p.reportFalseRefusal(index, "no freeze applied to it")
		case write.outcome == TooManyFreezes &&
			(write.getKind() != pb.PaymentKind_freeze || history.countPossibleFreezes(index) < maxFreezesPerRegion):
			p.reportFalseRefusal(index, "it was no freeze above the limit")
		case write.getKind() == pb.PaymentKind_unfreeze:
			history.checkUnfreeze(index)
		case write.outcome == FreezeIDRequired || write.outcome == FreezeNotFound:
			p.reportFalseRefusal(index, "it is no unfreeze")
		}
	}
}

func (h *freezeHistory) checkUnfreeze(index WriteIndex) {
	unfreeze := h.getWrite(index)
	terms, isNamed := h.terms[index]
	var freeze *writeRecord
	if slices.Contains(h.freezes, terms.Related) {
		freeze = h.getWrite(terms.Related)
	}
	switch outcome := unfreeze.outcome; {
	case outcome == Confirmed && isNamed && (freeze == nil || freeze.sentAt > unfreeze.answeredAt):
		h.found.addViolation(RuleFreeze, "%s: the account had no freeze %q", h.describeWrite(index), terms.RelatedID)
	case outcome == Confirmed && !isNamed && h.countCertainFreezes(index) > 1:
		h.found.addViolation(RuleFreeze, "%s: it has no freeze_id, and the account had several freezes", h.describeWrite(index))
	case outcome == FreezeIDRequired && (isNamed || h.countPossibleFreezes(index) < 2):
		h.reportFalseRefusal(index, "it was not ambiguous")
	case outcome == FreezeNotFound && (!isNamed || (freeze != nil && freeze.outcome == Confirmed && freeze.answeredAt < unfreeze.sentAt)):
		h.reportFalseRefusal(index, "it named no freeze, or one that was confirmed before the request")
	}
}

// isAppliedBefore reports whether the region that decides second had certainly applied first when second was sent.
func (p *checkPass) isAppliedBefore(first WriteIndex, second *writeRecord) bool {
	at, visible := p.getVisibleTime(first, int(second.owner))
	return visible && at < second.sentAt
}

// countCertainFreezes counts the freezes that the write at index met, and that no unfreeze can have lifted.
func (h *freezeHistory) countCertainFreezes(index WriteIndex) (count int) {
	for _, freeze := range h.freezes {
		if h.isAppliedBefore(freeze, h.getWrite(index)) && !h.mayBeLifted(freeze, index) {
			count++
		}
	}
	return count
}

// mayBeLifted returns false if each unfreeze names another freeze, was answered before freeze was sent, or was sent after the write at
// index was answered.
func (h *freezeHistory) mayBeLifted(freeze, index WriteIndex) bool {
	return slices.ContainsFunc(h.unfreezes, func(other WriteIndex) bool {
		unfreeze := h.getWrite(other)
		terms, isNamed := h.terms[other]
		return other != index && (!isNamed || terms.Related == freeze) && unfreeze.sentAt <= h.getWrite(index).answeredAt &&
			(unfreeze.outcome != Confirmed || unfreeze.answeredAt >= h.getWrite(freeze).sentAt)
	})
}

// countPossibleFreezes counts the freezes that the write at index can have met, and that were not certainly lifted before.
func (h *freezeHistory) countPossibleFreezes(index WriteIndex) (count int) {
	write := h.getWrite(index)
	for _, freeze := range h.freezes {
		if h.getWrite(freeze).sentAt <= write.answeredAt && !slices.ContainsFunc(h.unfreezes, func(unfreeze WriteIndex) bool {
			terms, isNamed := h.terms[unfreeze]
			isLifting := terms.Related == freeze || (!isNamed && h.isAppliedBefore(freeze, h.getWrite(unfreeze)))
			return isLifting && h.isAppliedBefore(unfreeze, write)
		}) {
			count++
		}
	}
	return count
}
