package query

import (
	"woodhaven.example/escrowdb/internal/core/ledger/listing"
	"woodhaven.example/escrowdb/internal/core/ledger/lookup"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/storage/archive"
	"woodhaven.example/escrowdb/internal/wire"
)

// refundsPerStep bounds one step to about half a millisecond of index lookups.
const refundsPerStep = 128

// ReplyWithHolds serves LIST_HOLDS.
func (r *Reader) ReplyWithHolds(operation *call.Operation) {
	key, _ := r.ledger.Accounts.FindAccount([]byte(operation.Account))
	scan := r.ledger.Listings.StartHoldScan(key)
	if position := operation.Listing; position != nil {
		scan = listing.HoldScan{ArrivalCount: position.ArrivalCount, Ordinal: min(position.Ordinal, scan.Ordinal), UnlistedAmount: position.UnlistedAmount}
	}
	page, firstOrdinal := new(wire.ListingPage), scan.Ordinal
	hasRoom := func() bool { return len(page.Holds) < int(operation.PageSize) }
	sendPage := func() {
		if !scan.IsDone() {
			page.Next = &wire.ListingPosition{ArrivalCount: scan.ArrivalCount, Ordinal: scan.Ordinal, UnlistedAmount: scan.UnlistedAmount}
		}
		r.reply(operation, &wire.Response{Listing: page})
	}
	if !scan.IsDone() && !r.RequireHistory(operation) {
		return
	}
	r.schedulePage(operation, func() (bool, error) {
		// A net change may have been applied since the last step.
		if !scan.IsDone() && !r.RequireHistory(operation) {
			return false, nil
		}
		err := r.ledger.Listings.ContinueHoldScan(key, &scan, func(hold *lookup.Hold) bool {
			page.Holds = append(page.Holds, r.DescribeHold(hold))
			return hasRoom()
		})
		if err != nil || !scan.IsDone() && hasRoom() && firstOrdinal-scan.Ordinal < maxPostingsPerPage {
			return true, err
		}
		sendPage()
		return false, nil
	}, func() bool {
		if scan.Ordinal < firstOrdinal {
			sendPage()
		}
		return scan.Ordinal < firstOrdinal
	})
}

// ReplyWithRefunds serves READ_REFUNDS. A page that ends early has an empty Next.
func (r *Reader) ReplyWithRefunds(operation *call.Operation) {
	origin := r.turn.GetOwner(operation.Terms.GetRelatedId())
	if len(operation.Payees) != 1 {
		r.reply.SendFailure(operation, wire.Code_INVALID, "READ_REFUNDS has %d payers, expected 1", len(operation.Payees))
		return
	}
	if origin != r.turn.Region && !r.RequireHistory(operation) {
		return
	}
	key, _ := r.ledger.Accounts.FindAccount([]byte(operation.Account))
	page := new(wire.ListingPage)
	r.schedulePage(operation, func() (bool, error) {
		for range refundsPerStep {
			var record postings.Record
			sequence := operation.PageStart + uint64(len(page.Refunds)) + 1
			found, err := r.ledger.Index.FindRefund(key, origin, operation.Payees[0].To, r.getRelatedName(operation), sequence, &record)
			if err != nil {
				return false, r.prefetchRefunds(operation, key, sequence, err)
			}
			if found {
				page.Refunds = append(page.Refunds, r.DescribePayment(&record))
			}
			if !found || len(page.Refunds) >= int(operation.PageSize) {
				r.reply(operation, &wire.Response{Listing: page})
				return false, nil
			}
		}
		return true, nil
	}, func() bool {
		if len(page.Refunds) == 0 {
			return false
		}
		page.Next = new(wire.ListingPosition)
		r.reply(operation, &wire.Response{Listing: page})
		return true
	})
}

// prefetchRefunds looks up the refunds of the page that follow sequence, whose lookup has failed with err, so that they are fetched together.
func (r *Reader) prefetchRefunds(operation *call.Operation, key postings.AccountKey, sequence uint64, err error) error {
	origin, last := r.turn.GetOwner(operation.Terms.GetRelatedId()), min(sequence+refundsPerStep, operation.PageStart+uint64(operation.PageSize))
	for next := sequence + 1; next <= last && archive.FindMiss(err) != nil; next++ {
		found, nextErr := r.ledger.Index.FindRefund(key, origin, operation.Payees[0].To, r.getRelatedName(operation), next, new(postings.Record))
		if err = archive.SelectError(err, nextErr); !found && nextErr == nil {
			break
		}
	}
	return err
}

func (r *Reader) getRelatedName(operation *call.Operation) string {
	return r.turn.GetStoredName(operation.Terms.GetRelatedId(), r.ledger.History.GetLifecycles())
}
