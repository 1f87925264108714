package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// Partition is part Index of Count parts of the accounts. The zero value has all.
type Partition struct{ Index, Count int }

// String returns the value of the parameter partition.
func (p Partition) String() string {
	if p.Count == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", p.Index, p.Count)
}

// hasAccount follows the formula in docs/warehouses.md.
func (p Partition) hasAccount(accountID string) bool {
	index := new(big.Int).SetUint64(xxhash.Sum64String(accountID))
	return index.Rsh(index.Mul(index, big.NewInt(int64(p.Count))), 64).Int64() == int64(p.Index)
}

// AccountListing is all pages of the accounts of a partition at a time, in any region.
type AccountListing struct {
	Region    string
	Partition Partition
	// ChangeCount is the number of changes that the feed had given before the first request, or 0 if the feed is of another region.
	ChangeCount int
	Pages       []*pb.ListAccountsResponse
}

// balanceBounds has the least and the greatest balance that a page may show, and the final one.
type balanceBounds struct {
	currency                string
	least, greatest, actual big.Int
	isOpened, isRequired    bool
}

// computeBounds returns the bounds at cutOff, by account. The first ChangeCount changes must be included. The credit of one from
// another region need not be, since the payee's shard may apply its cut later than the payer's.
func (l *AccountListing) computeBounds(changes []*pb.Payment, cutOff time.Time) map[string]*balanceBounds {
	bounds := map[string]*balanceBounds{}
	for index, change := range changes {
		if change.GetTime().AsTime().After(cutOff) {
			continue
		}
		consumer := NewFeedConsumer(nil)
		consumer.applyChange(change)
		for accountID, account := range consumer.accounts {
			if bounds[accountID] == nil {
				bounds[accountID] = new(balanceBounds)
			}
			b, amount := bounds[accountID], &account.balance
			isRequired := index < l.ChangeCount && (accountID == change.GetAccountId() || strings.HasPrefix(change.GetId(), l.Region+"."))
			if b.actual.Add(&b.actual, amount); isRequired || amount.Sign() < 0 {
				b.least.Add(&b.least, amount)
			}
			if isRequired || amount.Sign() > 0 {
				b.greatest.Add(&b.greatest, amount)
			}
			if change.GetKind() == pb.PaymentKind_opening {
				b.currency, b.isOpened, b.isRequired = change.GetCurrency(), true, isRequired
			}
		}
	}
	maps.DeleteFunc(bounds, func(accountID string, b *balanceBounds) bool {
		return !b.isOpened || !l.Partition.hasAccount(accountID)
	})
	return bounds
}

// checkAccounts requires each account at most once. Final pages must have exactly the accounts and balances of the feed up to their time.
func (l *AccountListing) checkAccounts(changes []*pb.Payment) error {
	cutOff, isFinal := l.Pages[0].GetTime().AsTime(), true
	subject := fmt.Sprintf("partition %q of the accounts in region %s at %v", l.Partition, l.Region, cutOff)
	remainder := l.computeBounds(changes, cutOff)
	for index, page := range l.Pages {
		if !page.GetTime().AsTime().Equal(cutOff) || page.GetFinal() && !isFinal {
			return fmt.Errorf("page %d of %s has another time, or is final after one that is not", index, subject)
		}
		isFinal = page.GetFinal()
		for _, account := range page.GetAccounts() {
			b := remainder[account.GetId()]
			if delete(remainder, account.GetId()); b == nil {
				return fmt.Errorf("%s has {%v}, which is repeated, of another partition or opened later", subject, account)
			}
			balance, isNumber := new(big.Int).SetString(account.GetBalance(), 10)
			if !isNumber || account.GetCurrency() != b.currency || balance.Sign() < 0 || balance.Cmp(&b.least) < 0 || balance.Cmp(&b.greatest) > 0 ||
				isFinal && balance.Cmp(&b.actual) != 0 {
				return fmt.Errorf("%s has {%v} with final %t, and the feed gives %s %v, or %v to %v if it is not final",
					subject, account, isFinal, b.currency, &b.actual, &b.least, &b.greatest)
			}
		}
	}
	if maps.DeleteFunc(remainder, func(_ string, b *balanceBounds) bool { return !isFinal && !b.isRequired }); len(remainder) > 0 {
		return fmt.Errorf("%s, with final %t, lacks %d accounts, such as %s", subject, isFinal, len(remainder), slices.Min(slices.Collect(maps.Keys(remainder))))
	}
	return nil
}

// CompareWithAudit returns an error unless the pages have the account count and the sums of audit.
func (l *AccountListing) CompareWithAudit(audit *pb.Audit) error {
	var accountCount uint64
	sums := map[string]*big.Int{}
	addAmount := func(currency, text string, sign int64) {
		amount, _ := new(big.Int).SetString(text, 10)
		sums[currency] = amount.Add(amount.Mul(amount, big.NewInt(sign)), cmp.Or(sums[currency], new(big.Int)))
	}
	for _, page := range l.Pages {
		accountCount += uint64(len(page.GetAccounts()))
		for _, account := range page.GetAccounts() {
			addAmount(account.GetCurrency(), account.GetBalance(), 1)
		}
	}
	for _, total := range audit.GetTotals() {
		addAmount(total.GetCurrency(), total.GetNetInflow(), -1)
	}
	if maps.DeleteFunc(sums, func(_ string, sum *big.Int) bool { return sum.Sign() == 0 }); len(sums) > 0 || accountCount != audit.GetAccountCount() {
		return fmt.Errorf("region %s lists %d accounts, whose sums differ by %v from the audit {%v}", l.Region, accountCount, sums, audit)
	}
	return nil
}
