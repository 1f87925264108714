package wire

// IsWrite reports whether the request opens an account or makes a payment.
func (r *Request) IsWrite() bool {
	return r.Operation == Operation_OPEN || r.PaymentId != "" && r.Operation != Operation_GET_PAYMENT
}

// IsFreezeChange reports whether the request is a freeze or an unfreeze.
func (r *Request) IsFreezeChange() bool {
	return r.Operation == Operation_FREEZE || r.Operation == Operation_UNFREEZE
}

// ListsRegions reports whether the confirmation of the request waits for the regions to apply it, and lists those that have.
func (r *Request) ListsRegions() bool { return r.IsFreezeChange() || r.Operation == Operation_CLOSE }

// EnsureTerms returns Terms, which it allocates if the request has none.
func (r *Request) EnsureTerms() *Terms {
	if r.Terms == nil {
		r.Terms = new(Terms)
	}
	return r.Terms
}

// RecordsTokenName reports whether the ledger stores who made the request.
func (r *Request) RecordsTokenName() bool {
	return r.Operation == Operation_OPEN || r.Operation == Operation_DEPOSIT || r.Operation == Operation_SET_RIGHTS_REGIONS || r.ListsRegions()
}

// SetTokenName names the API token that authenticated the request, if RecordsTokenName.
func (r *Request) SetTokenName(name string) {
	if r.RecordsTokenName() {
		r.EnsureTerms().TokenName = name
	}
}

// IsBarrierRead reports whether the request is a client's read of one account that waits for the credit barrier.
func (r *Request) IsBarrierRead() bool {
	return r.Operation == Operation_GET_ACCOUNT && r.Session == nil && !r.AllowPendingCredits
}

// NeedsPrefix reports whether the request has match_any_region, and no leader has selected its prefix yet.
func (t *Terms) NeedsPrefix() bool { return t != nil && t.MatchAnyRegion && !t.IsPrefixSelected }
