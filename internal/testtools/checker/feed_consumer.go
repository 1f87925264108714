package checker

import (
	"fmt"
	"math/big"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// FeedConsumer rebuilds accounts from the change feed alone, by the rules of docs/integrating.md. It accepts changes in
// any order, and from the feeds of several regions.
type FeedConsumer struct {
	regions   []string
	changeIDs map[string]bool
	accounts  map[string]*rebuiltAccount
}

type rebuiltAccount struct {
	currency      string
	balance, held big.Int
	// freezeChanges holds the freezes and unfreezes.
	freezeChanges []*pb.Payment
	// rightsChange is the opening or rights change whose regions hold.
	rightsChange *pb.Payment
	// closure is the one that holds, or nil.
	closure *pb.Payment
}

// NewFeedConsumer returns a consumer without accounts. regions is in the order of the configuration.
func NewFeedConsumer(regions []string) *FeedConsumer {
	return &FeedConsumer{regions: regions, changeIDs: map[string]bool{}, accounts: map[string]*rebuiltAccount{}}
}

func (c *FeedConsumer) getAccount(id string) *rebuiltAccount {
	if c.accounts[id] == nil {
		c.accounts[id] = new(rebuiltAccount)
	}
	return c.accounts[id]
}

// ApplyChanges applies the changes whose change_id is new.
func (c *FeedConsumer) ApplyChanges(changes []*pb.Payment) {
	for _, change := range changes {
		if !c.changeIDs[change.GetChangeId()] {
			c.changeIDs[change.GetChangeId()] = true
			c.applyChange(change)
		}
	}
}

func (c *FeedConsumer) applyChange(change *pb.Payment) {
	addAmount := func(sum *big.Int, amount int64) { sum.Add(sum, big.NewInt(amount)) }
	account := c.getAccount(change.GetAccountId())
	account.currency = change.GetCurrency()
	addAmount(&account.held, -change.GetReleased())
	if change.GetKind() == pb.PaymentKind_opening || change.GetKind() == pb.PaymentKind_rights_change {
		c.applyRightsRegions(account, change)
	}
	switch change.GetKind() {
	case pb.PaymentKind_opening, pb.PaymentKind_deposit:
		addAmount(&account.balance, change.GetAmount())
	case pb.PaymentKind_summary:
		addAmount(&account.balance, change.GetAmount())
		addAmount(&account.held, change.GetHeldChange())
	case pb.PaymentKind_hold:
		addAmount(&account.held, change.GetAmount())
	case pb.PaymentKind_hold_adjustment:
		addAmount(&account.held, change.GetHeldChange())
	case pb.PaymentKind_capture:
		addAmount(&account.held, change.GetExcess()-change.GetAmount())
		fallthrough
	case pb.PaymentKind_withdrawal, pb.PaymentKind_transfer, pb.PaymentKind_refund:
		addAmount(&account.balance, -change.GetAmount())
		for _, payee := range change.GetPayees() {
			addAmount(&c.getAccount(payee.GetTo()).balance, payee.GetAmount())
		}
	case pb.PaymentKind_freeze, pb.PaymentKind_unfreeze:
		account.freezeChanges = append(account.freezeChanges, change)
	case pb.PaymentKind_closure:
		if account.closure == nil || c.compareChanges(change, account.closure) > 0 {
			account.closure = change
		}
	default:
	}
}

// CompareAccount returns an error unless the changes so far give the currency, balance, held amount, freezes, rights regions and
// closure of actual.
func (c *FeedConsumer) CompareAccount(actual *pb.Account) error {
	const format = "currency %s, balance %s, held %s, frozen %t by %q, rights regions %q, closure %q to %q"
	account := c.getAccount(actual.GetId())
	freezeIDs := c.listFreezeIDs(account.freezeChanges)
	rebuilt := fmt.Sprintf(format, account.currency, &account.balance, &account.held, len(freezeIDs) > 0, freezeIDs, c.GetRightsRegions(actual.GetId()),
		account.closure.GetId(), account.closure.GetSuccessor())
	read := fmt.Sprintf(format, actual.GetCurrency(), actual.GetBalance(), actual.GetHeld(), actual.GetFrozen(), getSortedFreezeIDs(actual),
		actual.GetRightsRegions(), actual.GetClosure().GetId(), actual.GetClosure().GetSuccessor())
	if read != rebuilt {
		return fmt.Errorf("account %s has %s, and the feed gives %s", actual.GetId(), read, rebuilt)
	}
	return nil
}
