package postings

// kindTraits is a set of properties of a Kind. A kind has only those that traitsByKind lists, so a new one inherits no behaviour.
type kindTraits uint8

const (
	traitRequested        kindTraits = 1 << iota // see Posting.IsRequested
	traitSummable                                // see Kind.IsSummable
	traitFoundByOwnerOnly                        // see Record.IsFoundByOwnerOnly
	traitRefusalsInDigest                        // see Kind.HasRefusalsInDigest

	writeTraits = traitRequested | traitRefusalsInDigest
)

// traitsByKind ends with the highest kind that this release decodes.
var traitsByKind = [...]kindTraits{
	KindOpening:           traitRequested | traitFoundByOwnerOnly,
	KindDeposit:           writeTraits | traitSummable | traitFoundByOwnerOnly,
	KindWithdrawal:        writeTraits | traitSummable | traitFoundByOwnerOnly,
	KindDebit:             writeTraits | traitSummable | traitFoundByOwnerOnly,
	KindCredit:            traitSummable | traitFoundByOwnerOnly,
	KindGrant:             traitSummable | traitFoundByOwnerOnly,
	KindHold:              writeTraits | traitSummable,
	KindCapture:           writeTraits | traitSummable,
	KindVoid:              writeTraits | traitSummable,
	KindExpiry:            traitSummable,
	KindRefund:            writeTraits | traitSummable,
	KindFreeze:            writeTraits,
	KindUnfreezeAll:       writeTraits,
	KindSummaryCredit:     traitSummable,
	KindSummaryDebit:      traitSummable,
	KindRecorded:          writeTraits | traitSummable,
	KindSummaryDeposit:    traitSummable,
	KindSummaryWithdrawal: traitSummable,
	KindUnfreeze:          writeTraits,
	KindAdjustment:        writeTraits | traitSummable,
	KindRightsChange:      writeTraits,
	KindHint:              0,
	KindClosure:           writeTraits,
}

func (k Kind) hasTrait(trait kindTraits) bool { return traitsByKind[k]&trait != 0 }

// ChangesHolds reports whether k is a hold or follows one.
func (k Kind) ChangesHolds() bool { return k == KindHold || k.FollowsHold() }

// IsExternal reports whether p moves money into or out of the ledger.
func (p *Posting) IsExternal() bool {
	return p.Kind == KindOpening || p.Kind == KindDeposit || p.Kind == KindWithdrawal ||
		p.Kind == KindSummaryDeposit || p.Kind == KindSummaryWithdrawal
}

// IsPayment reports whether the audit counts p as a payment.
func (p *Posting) IsPayment() bool {
	return p.Kind != KindCredit && p.Kind != KindOpening && p.GetBalanceChange() != 0 && p.Role != RoleCompletion && !p.IsSummary() &&
		!p.IsForwarding()
}

// IsEntry reports whether p appears in its account's entries and statements.
func (p *Posting) IsEntry() bool { return p.Kind == KindOpening || p.GetBalanceChange() != 0 }

// IsSummable reports whether all effects of p on its account are additions. A net change carries the others verbatim.
func (p *Posting) IsSummable() bool {
	return p.IsRefused() || p.Kind.IsSummable()
}

// IsSummable reports whether all effects of a confirmed posting of kind k are additions.
func (k Kind) IsSummable() bool { return k.hasTrait(traitSummable) }
