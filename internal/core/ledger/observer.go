package ledger

import (
	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/money"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

// Activity summarises an applied posting for the placement policy and for waiting debits.
type Activity struct {
	Account  postings.AccountKey
	Currency money.Currency
	// IsRefused marks a debit that was refused for lack of funds or rights. It is demand, but changed no share.
	IsRefused bool
	// HasPlacement is as in Account.
	HasPlacement bool
	// IsTransferCredit marks a credit that may follow later postings in its stream, since its transfer was confirmed earlier.
	IsTransferCredit bool
	// IsTransactionPart marks a debit whose timestamp another shard may have chosen.
	IsTransactionPart bool
	Origin            int
	Timestamp         cut.Timestamp
	// Change is the addition to the origin's share: negative for a debit, and positive for a credit.
	Change int64
	// Share is the origin's share before the posting. It may lack a net change that was applied seconds ago.
	Share int64
}

// Observer learns of the debits and credits of every origin. It is called during Apply, before payments are answered.
type Observer interface {
	ObserveActivity(activity Activity)
	// ObserveGrant is called when a grant raises this region's share of an account to share.
	ObserveGrant(account postings.AccountKey, share int64)
	// ObservePlacementChange is called when an account's rights regions change, and when one of its hints starts or expires.
	ObservePlacementChange(account postings.AccountKey)
}

// ShareObserver learns of every change of a share, apart from those of a cut with a net change.
type ShareObserver interface {
	Observer
	// ObserveAnyGrant is called for each grant, whichever regions it concerns.
	ObserveAnyGrant(account postings.AccountKey)
}

// SetObserver replaces the observer, which may be nil. It has no effect on the replicated state.
func (l *Ledger) SetObserver(observer ShareObserver) { l.observer = observer }

func (l *Ledger) notifyObserver(record *postings.Record) {
	if record.Kind == postings.KindGrant {
		l.observer.ObserveAnyGrant(record.Account)
		record.VisitChanges(record.Origin, func(region int, amount, _ int64) {
			if region == l.options.Region && amount > 0 {
				l.observer.ObserveGrant(record.Account, l.Accounts.GetStoredShare(record.Account, l.Accounts.GetRow(record.Account), region).AddAmount(amount).Clamp())
			}
		})
	}
	if record.Kind == postings.KindOpening || record.Kind == postings.KindGrant {
		return
	}
	activity := Activity{Account: record.Account, Origin: record.Origin, Timestamp: record.Timestamp, Change: record.GetShareChange()}
	switch record.Refusal {
	case pb.Reason_none:
	case pb.Reason_insufficient_funds, pb.Reason_rights_unavailable:
		if activity.Account, activity.IsRefused = l.Accounts.FindAccount(record.AccountID); !activity.IsRefused {
			return
		}
	default:
		return
	}
	if activity.Change != 0 {
		account := l.Accounts.GetRow(activity.Account)
		activity.Currency, activity.Share = account.GetCurrency(), max(0, l.Accounts.GetStoredShare(activity.Account, account, record.Origin).Clamp())
		activity.HasPlacement, activity.IsTransferCredit = account.HasPlacement(), record.Kind == postings.KindCredit
		activity.IsTransactionPart = record.IsTransactionPart()
		l.observer.ObserveActivity(activity)
	}
}

func (l *Ledger) notifyPlacementChange(key postings.AccountKey) {
	if l.observer != nil && !l.Accounts.IsForeign(key) {
		l.observer.ObservePlacementChange(key)
	}
}
