package router

import (
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

// refundListing serves a page of LIST_REFUNDS. A refund is posted on the account that it debits, so the listing looks the
// payment up, and then asks the shard of each payee in turn.
type refundListing struct {
	router   *Router
	request  *wire.Request
	deadline time.Duration
	done     func(response *wire.Response)

	payees []*pb.Payee
	page   wire.ListingPage
}

func (l *refundListing) start() {
	lookup := &wire.Request{Operation: wire.Operation_GET_PAYMENT, Account: l.request.Account, PaymentId: l.request.Terms.GetRelatedId()}
	l.callAccountShard(lookup, func(response *wire.Response) {
		if response.Payment.GetStatus() == pb.Status_confirmed {
			l.payees = response.Payment.Payees
		}
		l.readRefunds(l.request.Listing.GetPayeeIndex(), l.request.Listing.GetRefundCount())
	})
}

func (l *refundListing) callAccountShard(request *wire.Request, succeed func(response *wire.Response)) {
	l.router.CallAll([]int{l.router.turn.GetShard(request.Account)}, []*wire.Request{request}, l.deadline,
		func(responses []*wire.Response) { succeed(responses[0]) }, l.done)
}

// readRefunds fills the page from a payee on, without the first skippedCount refunds of that one.
func (l *refundListing) readRefunds(payeeIndex uint32, skippedCount uint64) {
	if int(payeeIndex) >= len(l.payees) {
		l.done(&wire.Response{Listing: &l.page})
		return
	}
	freeCount := int(l.request.PageSize) - len(l.page.Refunds)
	l.callAccountShard(&wire.Request{
		Operation: wire.Operation_READ_REFUNDS, Account: l.payees[payeeIndex].To, Payees: []*pb.Payee{{To: l.request.Account}},
		Terms: l.request.Terms, Token: l.request.Token,
		// One more refund tells whether there is a next page.
		PageStart: skippedCount, PageSize: uint32(freeCount) + 1,
	}, func(response *wire.Response) {
		refunds := response.Listing.GetRefunds()
		takenCount := min(freeCount, len(refunds))
		if l.page.Refunds = append(l.page.Refunds, refunds[:takenCount]...); len(refunds) <= freeCount && response.Listing.GetNext() == nil {
			l.readRefunds(payeeIndex+1, 0)
			return
		}
		l.page.Next = &wire.ListingPosition{PayeeIndex: payeeIndex, RefundCount: skippedCount + uint64(takenCount)}
		l.done(&wire.Response{Listing: &l.page})
	})
}
