package workload

import "slices"

// ReadKind is the request with which a Reaction reads the payee.
type ReadKind uint8

// The kinds of read.
const (
	NoRead ReadKind = iota
	AccountRead
	SnapshotRead
	EntriesRead
	StatementRead
)

// OnConfirmation is what another client does with a transfer's payee as soon as the transfer is confirmed. That client
// has no consistency token.
type OnConfirmation struct {
	Read  PayeeReads  `yaml:"read"`
	Spend PayeeSpends `yaml:"spend"`
}

// PayeeReads holds the shares of transfers whose payee is read in the confirming region, by request.
type PayeeReads struct {
	Account   float64 `yaml:"account"`
	Snapshot  float64 `yaml:"snapshot"`
	Entries   float64 `yaml:"entries"`
	Statement float64 `yaml:"statement"`
}

// PayeeSpends holds the shares of transfers whose payee pays the credit back.
type PayeeSpends struct {
	SameRegion  float64 `yaml:"same_region"`
	LocalOnly   float64 `yaml:"local_only"`
	OtherRegion float64 `yaml:"other_region"`
}

// Reaction is one transfer's draw from OnConfirmation. A runner executes it at the transfer's first confirmation.
type Reaction struct {
	Read                  ReadKind
	HasSpend, IsLocalOnly bool
	SpendRegion           uint8
	SpendClass            uint16
}

// HasReactions reports whether any class sets on_confirmation.
func (s *Spec) HasReactions() bool {
	return slices.ContainsFunc(s.Classes, func(class Class) bool { return class.OnConfirmation != OnConfirmation{} })
}

// GetSpendAmount leaves one unit of a credit. Otherwise a read that has neither the credit nor its spend would equal one
// that has both.
func GetSpendAmount(creditAmount int64) int64 { return max(creditAmount-1, 1) }

// NewSpend returns the transfer by which the payee of o spends its credit.
func (o *Operation) NewSpend() Operation {
	region := int(o.Reaction.SpendRegion)
	return Operation{
		Kind: Transfer, Sequence: o.Sequence, Class: int(o.Reaction.SpendClass), Account: o.Payee, Payee: o.Account,
		Amount: GetSpendAmount(o.Amount), Region: region, Owner: region, IsLocalOnly: o.Reaction.IsLocalOnly,
	}
}

func (v *validator) checkOnConfirmation(field string, class Class) {
	read, spend := class.OnConfirmation.Read, class.OnConfirmation.Spend
	v.checkCondition(class.Kind == Transfer || class.OnConfirmation == OnConfirmation{},
		"%s is set, but applies only to the kind transfer", field)
	checkShares := func(field string, shares ...float64) {
		var sum float64
		for _, share := range shares {
			sum += share
		}
		v.checkCondition(slices.Min(shares) >= 0 && sum <= 1+roundingError,
			"%s has the shares %v, expected none below 0 and a sum of at most 1", field, shares)
	}
	checkShares(field+".read", read.Account, read.Snapshot, read.Entries, read.Statement)
	checkShares(field+".spend", spend.SameRegion, spend.LocalOnly, spend.OtherRegion)
}

func (s *Spec) listSpendClassNames() (names []string) {
	for _, class := range s.Classes {
		if class.OnConfirmation.Spend != (PayeeSpends{}) {
			names = append(names, class.Name+"/spend")
		}
	}
	return names
}

func (g *Generator) drawReaction(payment *Operation, random *source) Reaction {
	if payment.Class >= len(g.classes) || g.workload.spec.Classes[payment.Class].OnConfirmation == (OnConfirmation{}) {
		return Reaction{}
	}
	shares := &g.workload.spec.Classes[payment.Class].OnConfirmation
	read, spend := shares.Read, shares.Spend
	reaction := Reaction{SpendRegion: uint8(payment.Region), SpendClass: uint16(g.classes[payment.Class].spendClass)}
	draw := random.drawFloat()
	for index, share := range []float64{read.Account, read.Snapshot, read.Entries, read.Statement} {
		if draw -= share; draw < 0 {
			reaction.Read = AccountRead + ReadKind(index)
			break
		}
	}
	draw = random.drawFloat()
	reaction.HasSpend, reaction.IsLocalOnly = draw < spend.LocalOnly+spend.SameRegion+spend.OtherRegion, draw < spend.LocalOnly
	if draw >= spend.LocalOnly+spend.SameRegion {
		reaction.SpendRegion = uint8(random.drawOtherIndex(len(g.workload.options.Regions), payment.Region))
	}
	return reaction
}
