package netchange

import (
	"errors"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// ErrOwnershipUnknown means that a Builder cannot tell yet which postings of a range are on foreign accounts, whose sums and totals a net change
// omits. The same call succeeds once the shard has applied an opening, or has received a backfill.
var ErrOwnershipUnknown = errors.New("the shard has been split, and cannot tell which postings of the range are its own")

// IgnoreUnknownOwnership returns err, or nil if that is ErrOwnershipUnknown.
func IgnoreUnknownOwnership(err error) error {
	if errors.Is(err, ErrOwnershipUnknown) {
		return nil
	}
	return err
}

func (b *Builder) isForeign(posting *postings.Posting) (bool, error) {
	switch accounts := b.source.accounts; {
	case !accounts.MayHaveForeignAccounts():
		return false, nil
	case posting.IsRefused():
		return accounts.IsForeignID(posting.AccountID), nil
	case accounts.HasAccount(posting.Account):
		return accounts.IsForeign(posting.Account), nil
	case posting.Kind == postings.KindOpening:
		if b.isForeignOpening == nil {
			b.isForeignOpening = map[postings.AccountKey]bool{}
		}
		b.isForeignOpening[posting.Account] = accounts.IsForeignID(posting.AccountID)
	}
	isForeign, isKnown := b.isForeignOpening[posting.Account]
	if !isKnown {
		return false, ErrOwnershipUnknown
	}
	return isForeign, nil
}
