package postings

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
