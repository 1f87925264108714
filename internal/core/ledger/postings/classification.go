package postings

// IsExternal reports whether p moves money into or out of the ledger.
func (p *Posting) IsExternal() bool {
	return p.Kind == KindOpening || p.Kind == KindDeposit || p.Kind == KindWithdrawal ||
		p.Kind == KindSummaryDeposit || p.Kind == KindSummaryWithdrawal
}

// IsPayment reports whether the audit counts p as a payment.
func (p *Posting) IsPayment() bool {
	return p.Kind != KindCredit && p.Kind != KindOpening && p.GetBalanceChange() != 0 && p.Role != RoleCompletion && !p.IsSummary()
}

// IsEntry reports whether p appears in its account's entries and statements.
func (p *Posting) IsEntry() bool { return p.Kind == KindOpening || p.GetBalanceChange() != 0 }

// IsSummable reports whether all effects of p on its account are additions. A net change carries the others verbatim.
func (p *Posting) IsSummable() bool {
	return p.IsRefused() || p.Kind.IsSummable()
}

// IsSummable reports whether all effects of a confirmed posting of kind k are additions.
func (k Kind) IsSummable() bool {
	return k != KindOpening && k != KindRightsChange && k != KindHint && !k.ChangesFreezes()
}
