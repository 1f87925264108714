package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/ids"
)

// RuleRepeat covers the writes with match_any_region.
const RuleRepeat Rule = "repeat"

// Message is a write with match_any_region that may be sent under any prefix. Which of its IDs are in use is known only at the end, when
// RecordCopy passes them to the other rules as ordinary writes.
type Message struct {
	// MayPrecedeVersion7 means that a region may serve it without match records, and post no tombstone beside a refusal.
	MayPrecedeVersion7 bool
	// write has IDs without a prefix, which start with the dot.
	write  Write
	parent *Message
	// sentAt is that of the first attempt, and confirmedAt that of the first confirmation, or 0.
	sentAt, confirmedAt time.Duration
	answers             []messageAnswer
	// copies has the outcome under each prefix that has one, and indexes those that the other rules know.
	copies  map[string]*pb.Payment
	indexes map[string]WriteIndex
}

type messageAnswer struct {
	attempt Attempt
	prefix  string
	result  *pb.Result
}

// RecordMessage records a message before its first attempt. write.ID is a name that no other write has. parent is the hold or payment
// that it follows, or nil.
func (c *Checker) RecordMessage(write Write, parent *Message, sentAt time.Duration) *Message {
	write.ID = "." + write.ID
	c.messages = append(c.messages, &Message{write: write, parent: parent, sentAt: sentAt, copies: map[string]*pb.Payment{}, indexes: map[string]WriteIndex{}})
	return c.messages[len(c.messages)-1]
}

// GetWrite returns the message's write under prefix.
func (m *Message) GetWrite(prefix string) Write {
	write := m.write
	if write.ID = prefix + write.ID; write.Terms != nil {
		write.Terms = new(*write.Terms)
	}
	if m.parent != nil {
		write.Terms.RelatedID, write.Terms.Related = prefix+m.parent.write.ID, m.parent.indexes[prefix]
	} else if write.Kind == pb.PaymentKind_hold {
		write.Terms.RelatedID = write.ID
	}
	return write
}

// IsAnswered reports whether an attempt has had a final answer.
func (m *Message) IsAnswered() bool { return len(m.answers) > 0 }

// RecordMessageResult records one attempt of m under prefix.
func (c *Checker) RecordMessageResult(m *Message, prefix string, attempt Attempt, result *pb.Result) Outcome {
	c.checkDeadline(attempt)
	outcome := ParseResult(result)
	if _, name := ids.Split(result.GetWrite().GetId()); outcome.IsFinal() && "."+name == m.write.ID {
		m.answers = append(m.answers, messageAnswer{attempt, prefix, result})
	} else if outcome != Unknown {
		c.violations.addViolation(RuleRepeat, "%s%s got {%v}", prefix, m.write.ID, result)
	}
	if outcome == Confirmed && m.confirmedAt == 0 {
		m.confirmedAt = attempt.AnsweredAt
	}
	return outcome
}

// RecordCopy records a payment that a lookup without match_any_region has found for m, once no attempt is in flight. Those of a parent must
// precede those of its follow-ups.
func (c *Checker) RecordCopy(m *Message, lookup Attempt, payment *pb.Payment) {
	prefix, _ := ids.Split(payment.GetId())
	if m.copies[prefix] = payment; payment.GetKind() == pb.PaymentKind_hold && payment.GetReason() == pb.Reason_hold_closed {
		return // The void may have another prefix. CheckRepeats requires one.
	}
	if m.parent != nil && m.parent.indexes[prefix] == 0 && (payment.GetStatus() == pb.Status_refused || !m.write.Terms.AllowMissing) {
		if !deniesParent(payment) {
			c.violations.addViolation(RuleRepeat, "{%v} follows nothing under its prefix", payment)
		}
		return
	}
	index, outcome := c.RecordWrite(m.GetWrite(prefix), m.sentAt), ParseStatus(payment.GetStatus(), payment.GetReason())
	m.indexes[prefix] = index
	for _, answer := range m.answers {
		if answer.result.GetWrite().GetId() == payment.GetId() {
			c.RecordResult(index, answer.attempt, answer.result)
		}
	}
	c.RecordLegs(index, outcome, payment.GetTransaction())
	c.RecordLookup(index, lookup, outcome)
}

func deniesParent(followUp *pb.Payment) bool {
	return followUp.GetReason() == pb.Reason_hold_not_found || followUp.GetReason() == pb.Reason_payment_not_found
}

// listConfirmedCopies returns them by timestamp and region.
func (c *Checker) listConfirmedCopies(m *Message) (copies []*pb.Payment) {
	for _, prefix := range c.options.Regions {
		if m.copies[prefix].GetStatus() == pb.Status_confirmed {
			copies = append(copies, m.copies[prefix])
		}
	}
	slices.SortStableFunc(copies, func(a, b *pb.Payment) int { return a.GetTime().AsTime().Compare(b.GetTime().AsTime()) })
	return copies
}

// listEarlyVoids returns, by hold, the confirmed voids that have found no confirmed hold with their prefix, and so have left a tombstone.
func (c *Checker) listEarlyVoids() map[*Message][]*pb.Payment {
	voids := map[*Message][]*pb.Payment{}
	for _, m := range c.messages {
		for _, void := range c.listConfirmedCopies(m) {
			if prefix, _ := ids.Split(void.GetId()); void.GetKind() == pb.PaymentKind_hold_void {
				if hold := m.parent.copies[prefix]; hold.GetStatus() != pb.Status_confirmed || hold.GetTime().AsTime().After(void.GetTime().AsTime()) {
					voids[m.parent] = append(voids[m.parent], void)
				}
			}
		}
	}
	return voids
}

// mayLackTombstone reports whether an early void of the hold m has followed a refusal of m, possibly below cluster version 7.
func (m *Message) mayLackTombstone(void *pb.Payment) bool {
	prefix, _ := ids.Split(void.GetId())
	return m.MayPrecedeVersion7 && m.copies[prefix] != nil && m.copies[prefix].GetTime().AsTime().Before(void.GetTime().AsTime())
}

// CheckRepeats follows the last RecordCopy. feeds has, by region, the whole feed of each that is a member.
func (c *Checker) CheckRepeats(feeds map[int][]*pb.Payment) {
	earlyVoids := c.listEarlyVoids()
	for _, m := range c.messages {
		c.checkMessageAnswers(m)
		c.checkMessageCopies(m, earlyVoids)
	}
	for _, region := range slices.Sorted(maps.Keys(feeds)) {
		c.checkDuplicates(region, feeds[region], earlyVoids)
	}
}

func (c *Checker) checkMessageAnswers(m *Message) {
	firstAnswerIDs := map[string]string{}
	for _, answer := range m.answers {
		write := answer.result.GetWrite()
		prefix, _ := ids.Split(write.GetId())
		firstAnswerIDs[answer.prefix] = cmp.Or(firstAnswerIDs[answer.prefix], write.GetId())
		switch stored := m.copies[prefix]; {
		case stored == nil || stored.GetReason() != write.GetReason() || stored.GetTime().AsTime().UnixNano() != int64(write.GetTimestamp()):
			c.violations.addViolation(RuleRepeat, "%s%s got {%v}, but that ID has {%v}", answer.prefix, m.write.ID, write, stored)
		case (m.parent == nil || !m.MayPrecedeVersion7) && prefix != answer.prefix && m.copies[answer.prefix] != nil:
			c.violations.addViolation(RuleRepeat, "the request of {%v} was also answered with {%v}", m.copies[answer.prefix], write)
		case !m.MayPrecedeVersion7 && write.GetId() != firstAnswerIDs[answer.prefix]:
			c.violations.addViolation(RuleRepeat, "%s%s was answered with %s, and then with {%v}", answer.prefix, m.write.ID, firstAnswerIDs[answer.prefix], write)
		}
	}
}

func (c *Checker) checkMessageCopies(m *Message, earlyVoids map[*Message][]*pb.Payment) {
	confirmed := c.listConfirmedCopies(m)
	for _, prefix := range slices.Sorted(maps.Keys(m.copies)) {
		stored := m.copies[prefix]
		missesParent := deniesParent(stored) || slices.Contains(earlyVoids[m.parent], stored)
		originalID := ""
		if slices.Index(confirmed, stored) > 0 {
			originalID = confirmed[0].GetId()
		}
		switch {
		case missesParent && m.parent.confirmedAt != 0 && m.parent.confirmedAt < m.sentAt:
			c.violations.addViolation(RuleRepeat, "{%v} has missed what it follows, which was confirmed at %v", stored, m.parent.confirmedAt)
		case stored.GetKind() == pb.PaymentKind_hold && stored.GetReason() == pb.Reason_hold_closed && len(earlyVoids[m]) == 0:
			c.violations.addViolation(RuleRepeat, "no void has preceded {%v}", stored)
		case stored.GetDuplicateOf() != originalID || !stored.GetMatchAnyRegion():
			c.violations.addViolation(RuleRepeat, "{%v} should have match_any_region, and the duplicate_of %q", stored, originalID)
		}
	}
}

func getDuplicateID(write *pb.Payment) string {
	return write.GetAccountId() + "/duplicate/" + write.GetId()
}

// checkDuplicates requires exactly the expected duplicate changes, each after the writes that it is about. It also requires that region
// has confirmed no copy after another, or an early void, had arrived there.
func (c *Checker) checkDuplicates(region int, feed []*pb.Payment, earlyVoids map[*Message][]*pb.Payment) {
	report := func(format string, arguments ...any) {
		c.violations.addViolation(RuleRepeat, "the feed of "+c.options.Regions[region]+" "+format, arguments...)
	}
	positions, surplus := map[string]int{}, map[string]*pb.Payment{}
	for index, change := range feed {
		if _, isRepeated := positions[change.GetChangeId()]; isRepeated && change.GetKind() == pb.PaymentKind_duplicate {
			report("repeats {%v}", change)
		}
		if positions[change.GetChangeId()] = index; change.GetKind() == pb.PaymentKind_duplicate {
			surplus[change.GetChangeId()] = change
		}
	}
	requireDuplicate := func(write *pb.Payment, suffix string, relatedIDs []string) {
		changeID := getDuplicateID(write) + suffix
		change := surplus[changeID]
		if delete(surplus, changeID); change.GetId() != write.GetId() || !slices.Contains(relatedIDs, change.GetRelatedId()) ||
			positions[changeID] < positions[write.GetChangeId()] || change.GetTime().AsTime().Before(write.GetTime().AsTime()) {
			report("has {%v}, expected a duplicate of one of %q after {%v}", change, relatedIDs, write)
		}
	}
	for _, m := range c.messages {
		var earlierIDs []string
		certainVoids := slices.DeleteFunc(slices.Clone(earlyVoids[m]), m.mayLackTombstone)
		confirmed := c.listConfirmedCopies(m)
		for _, stored := range confirmed {
			if len(earlierIDs) > 0 {
				requireDuplicate(stored, "", earlierIDs)
			}
			for _, void := range earlyVoids[m] {
				if suffix := "/" + void.GetRelatedId(); slices.Contains(certainVoids, void) || surplus[getDuplicateID(stored)+suffix] != nil {
					requireDuplicate(stored, suffix, []string{void.GetRelatedId()})
				}
			}
			earlierIDs = append(earlierIDs, stored.GetId())
		}
		own := m.copies[c.options.Regions[region]]
		for _, other := range slices.Concat(confirmed, certainVoids) {
			if own.GetStatus() == pb.Status_confirmed && positions[other.GetChangeId()] < positions[own.GetChangeId()] {
				report("has {%v} before its own {%v}", other, own)
			}
		}
	}
	if len(surplus) > 0 {
		report("has %d false duplicates, such as {%v}", len(surplus), surplus[slices.Min(slices.Collect(maps.Keys(surplus)))])
	}
}
