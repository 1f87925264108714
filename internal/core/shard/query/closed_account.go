package query

import (
	"cmp"
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// The limits of a pb.ClosedAccountPage keep the response to a batch of them within 4 MiB.
const maxListedClosedAccounts, maxClosedAccountPostings = 10_000, 128

func (r *Reader) replyWithClosedAccountPage(operation *call.Operation, page *pb.ClosedAccountPage) {
	r.reply(operation, &wire.Response{Code: wire.Code_NOT_FOUND, ReplayOutcome: pb.ReplayOutcome_unanswered, ClosedAccountPage: page})
}

// getLocalFunds returns an account's share in this region, less its debt to it.
func (r *Reader) getLocalFunds(key postings.AccountKey) int64 {
	return r.ledger.Accounts.GetLocalShare(key, r.ledger.Accounts.GetRow(key)).AddAmount(-r.ledger.Restores.GetDebt(key)).Clamp()
}

// ReplyWithClosedAccounts serves a pb.ClosedAccountQuery with lists_accounts. It reads no history.
func (r *Reader) ReplyWithClosedAccounts(operation *call.Operation) {
	query, table := operation.Replay.ClosedAccountQuery, r.ledger.Accounts
	floor := postings.Link(r.ledger.History.FindTimeFloor(query.Since))
	var keys []postings.AccountKey
	for key := range table.IterateClosed() {
		if uint64(key) >= query.PageStart && !table.IsForeign(key) && (table.GetRow(key).GetNewest() > floor || r.getLocalFunds(key) != 0) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	page := &pb.ClosedAccountPage{HasClosures: table.HasClosures()}
	if len(keys) > maxListedClosedAccounts {
		keys, page.NextPageStart = keys[:maxListedClosedAccounts], uint64(keys[maxListedClosedAccounts])
	}
	for _, key := range keys {
		page.AccountIds = append(page.AccountIds, string(table.GetAccountID(key)))
	}
	r.replyWithClosedAccountPage(operation, page)
}

// ReplyWithAccountHistory serves any other pb.ClosedAccountQuery.
func (r *Reader) ReplyWithAccountHistory(operation *call.Operation) {
	r.scheduleRead(operation, func() (hasMore bool, err error) {
		page := new(pb.ClosedAccountPage)
		if key, exists := r.ledger.Accounts.FindAccount([]byte(operation.Account)); exists {
			err = r.describeHistory(page, key, operation.Replay.ClosedAccountQuery)
		}
		if err == nil {
			r.replyWithClosedAccountPage(operation, page)
		}
		return false, err
	})
}

// describeHistory reads the postings of a closed account, newest first, until all others precede query.Since.
func (r *Reader) describeHistory(page *pb.ClosedAccountPage, key postings.AccountKey, query *pb.ClosedAccountQuery) error {
	table := r.ledger.Accounts
	page.Currency, page.Funds, page.Timestamp = table.GetCurrency(key).String(), r.getLocalFunds(key), r.ledger.GetClock()
	if !table.GetRow(key).IsClosed() {
		return nil
	}
	if query.PageStart == 0 {
		if err := r.describeRestrictions(page, key); err != nil {
			return err
		}
	}
	var floor postings.Link
	if table.KeepsClosuresSince(key, query.Since) {
		floor = postings.Link(r.ledger.History.FindTimeFloor(query.Since))
	}
	const batchSize = 16
	cursor := r.ledger.Listings.NewPostingCursor(key, query.PageStart, true)
	for count, next := 0, table.GetRow(key).GetNewest(); next > floor; count++ {
		ordinal, record, err := cursor.ReadPosting(batchSize)
		if record == nil {
			return err
		}
		if count == maxClosedAccountPostings {
			page.NextPageStart = ordinal
			break
		}
		if next = record.Previous; record.Timestamp > query.Since || record.Kind == postings.KindClosure {
			r.describeEvent(page, record)
		}
	}
	return nil
}

// describeRestrictions adds the closures and the freezes that the account table has, which may precede the postings that are read.
func (r *Reader) describeRestrictions(page *pb.ClosedAccountPage, key postings.AccountKey) error {
	for _, closure := range r.ledger.Accounts.ListClosures(key) {
		event := r.newAccountEvent(closure.Origin, closure.Name, closure.Timestamp)
		event.DueTimestamp, event.OtherAccountId, page.Closures = closure.DecisionTime, closure.SuccessorID, append(page.Closures, event)
	}
	freezes, err := r.ledger.Freezes.ListFreezes(key)
	for _, freeze := range freezes {
		page.Freezes = append(page.Freezes, r.newAccountEvent(freeze.Origin, freeze.Name, freeze.Timestamp))
	}
	return err
}

func (r *Reader) newAccountEvent(origin int, storedName string, timestamp uint64) *pb.AccountEvent {
	return &pb.AccountEvent{Id: postings.FormatID(r.turn.Cluster, origin, storedName), Region: r.turn.Cluster.Regions[origin].Name, Timestamp: timestamp}
}

// describeEvent adds record to the lists of page that it belongs to.
func (r *Reader) describeEvent(page *pb.ClosedAccountPage, record *postings.Record) {
	event := r.newAccountEvent(record.Origin, record.PaymentName.String(), record.Timestamp)
	for _, lifted := range record.GetLiftedFreezes() {
		freeze := r.newAccountEvent(lifted.Origin, lifted.Name, lifted.Timestamp)
		page.Freezes, event.RelatedIds = append(page.Freezes, freeze), append(event.RelatedIds, freeze.Id)
	}
	record.VisitChanges(record.Origin, func(region int, share, _ int64) {
		if region == r.turn.Region {
			event.Amount += share
		}
	})
	if record.Kind == postings.KindCredit {
		event.OtherAccountId = string(record.Detail)
	}
	switch {
	case len(event.RelatedIds) > 0:
		page.Unfreezes = append(page.Unfreezes, event)
	case record.Kind == postings.KindClosure:
		event.DueTimestamp, event.OtherAccountId, page.Closures = record.GetDecisionTime(), string(record.Detail), append(page.Closures, event)
	case record.Kind == postings.KindOpening || record.CompletesOpening():
		page.OpeningTimestamp = cmp.Or(page.OpeningTimestamp, record.Timestamp)
	case record.IsForwarding() && record.Origin == r.turn.Region:
		record.VisitPayees(func(payeeID []byte, _ int64) { event.OtherAccountId = string(payeeID) })
		page.Forwardings = append(page.Forwardings, event)
	case event.Amount <= 0 || record.Role == postings.RoleAdvance || record.IsRestoreVoid():
	case record.Kind == postings.KindGrant && r.turn.Cluster.IsClosed(record.Origin):
		// It has funded a debit, or moved money that the replay treats as one amount.
	default:
		if record.Kind == postings.KindExpiry {
			event.DueTimestamp = record.GetProgress().Hold.Deadline
		}
		if record.Kind.FollowsHold() {
			event.RelatedIds = []string{r.formatID(record, record.GetRelatedName())}
		}
		page.Credits = append(page.Credits, event)
	}
}
