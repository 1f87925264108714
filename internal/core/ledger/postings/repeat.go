package postings

import pb "woodhaven.example/escrowdb/api/escrowdb/v1"

// RefusalMatched is the Posting.Refusal of a match record. It is no value of the API, and needs version.V7.
const RefusalMatched pb.Reason = -1

// IsMatch reports whether p is a match record: the request with its ID and body has the outcome of the same name under the prefix of
// MatchedRegion. It is stored like a refusal, and so has no effect and is in no list.
//
// A match record that leads to its own prefix replaces an earlier one that is part of a cycle. The write is then decided under that ID.
func (p *Posting) IsMatch() bool { return p.Refusal == RefusalMatched }

// IsRepeatedBy reports whether repeat, whose prefix may be another, has the body of p, or of the write of which p is a part.
func (p *Posting) IsRepeatedBy(repeat *Posting) bool {
	first, repeat := p.OmitPrefix(), repeat.OmitPrefix()
	return first.IsPartial() && first.IsPartOf(repeat) || first.HasSameBody(repeat)
}

// OmitPrefix returns p without what depends on the region that has decided it, so that HasSameBody and IsPartOf compare it with a write
// under another prefix.
func (p *Posting) OmitPrefix() *Posting {
	neutral := *p
	if related := p.GetRelatedName(); IsInheritedName(related) {
		_, name := SplitStoredName(0, related)
		neutral.ReplaceRelatedName(name)
	}
	neutral.Transaction = omitOutcome(p.Transaction) // Each region computes the amounts of legs with up_to anew.
	return &neutral
}

// MayHaveDuplicate reports whether p can complete a pair of writes with MatchAnyRegion that have crossed.
func (p *Posting) MayHaveDuplicate() bool { return p.MatchAnyRegion || p.Kind == KindRecorded }
