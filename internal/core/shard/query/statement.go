package query

import (
	"cmp"
	"strings"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/core/ledger/listing"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// statementStepSize is the budget of a statement's step, which takes under a millisecond.
const statementStepSize = 4096

type runningStatement struct {
	*listing.Statement
	operation *call.Operation
	// query has all its defaults filled in.
	query *wire.StatementQuery
}

// StartStatement serves a statement or a past balance.
func (r *Reader) StartStatement(operation *call.Operation) {
	key, _ := r.ledger.Accounts.FindAccount([]byte(operation.Account))
	requested := operation.Statement
	switch {
	case !r.RequireHistory(operation):
		return
	case requested.GetPostingCount() > r.ledger.Accounts.GetPostingCount(key):
		r.reply.SendFailure(operation, wire.Code_INVALID, "invalid page_token: it is past the history of account %q", operation.Account)
		return
	case requested.GetPostingCount() == 0:
		if requested = r.fixPeriod(key, requested); operation.NewestFirst {
			requested.FirstTimestamp = requested.End
		}
	}
	// Start and End are exclusive cut-offs.
	failure := cmp.Or(checkCutOff(r.ledger, requested.End-1, "time or end_time"), checkCutOff(r.ledger, max(requested.Start, 1)-1, "start_time"))
	if failure != nil {
		r.reply(operation, failure)
		return
	}
	query := listing.StatementQuery{
		Account: key, PostingCount: requested.PostingCount, Start: requested.Start, End: requested.End, NewestFirst: operation.NewestFirst,
		First: postings.SortKey{Timestamp: requested.FirstTimestamp, Origin: int(requested.FirstOrigin), Offset: requested.FirstOffset},
	}
	if operation.PageSize > 0 {
		// One more entry tells where the next page starts.
		query.Limit = int(operation.PageSize) + 1
	}
	statement := runningStatement{r.ledger.Listings.StartStatement(query, &r.summaries), operation, requested}
	isDone := false
	r.schedulePage(operation, func() (_ bool, err error) {
		if !isDone {
			isDone, err = statement.RunStep(statementStepSize)
		}
		if isDone && err == nil {
			err = r.replyWithStatement(statement, int(operation.PageSize))
		}
		return !isDone || err != nil, err
	}, func() bool {
		// The last settled record starts the next page.
		entryCount := statement.CountSettledRecords() - 1
		return entryCount > 0 && r.replyWithStatement(statement, entryCount) == nil
	})
}

// fixPeriod returns the query of a statement's first page, with what must stay the same on later pages.
func (r *Reader) fixPeriod(key postings.AccountKey, requested *wire.StatementQuery) *wire.StatementQuery {
	query := &wire.StatementQuery{
		Start: requested.GetStart(), End: requested.GetEnd(), FirstTimestamp: requested.GetStart(),
		PostingCount: r.ledger.Accounts.GetPostingCount(key),
	}
	if query.End == 0 {
		query.End = max(query.Start, r.ledger.GetClock()+1)
	}
	query.Final = r.ledger.History.GetCutFloor() >= query.End-1
	return query
}

// replyWithStatement sends nothing if it fails.
func (r *Reader) replyWithStatement(statement runningStatement, maxEntryCount int) error {
	accountID, query := statement.operation.Account, statement.query
	key, _ := r.ledger.Accounts.FindAccount([]byte(accountID))
	page := &wire.StatementPage{Statement: &pb.Statement{
		AccountId: accountID, Currency: r.ledger.Accounts.GetCurrency(key).String(),
		StartTime: describeTime(query.Start), EndTime: describeTime(query.End), Final: query.Final,
		OpeningBalance: statement.Opening.String(), ClosingBalance: statement.Closing.String(),
	}}
	balance, byteCount := statement.BeforePage, 0
	for index, record := range statement.Records {
		if first := record.GetSortKey(); index == maxEntryCount || byteCount >= wire.MaxPageBytes {
			if statement.operation.NewestFirst {
				first = statement.Records[index-1].GetSortKey()
			}
			page.Next = &wire.StatementQuery{
				Start: query.Start, End: query.End, PostingCount: query.PostingCount, Final: query.Final,
				FirstTimestamp: first.Timestamp, FirstOrigin: uint32(first.Origin), FirstOffset: first.Offset,
			}
			break
		}
		entry, err := r.describeEntry(record)
		if err != nil {
			return err
		}
		if statement.operation.NewestFirst {
			entry.Balance, balance = new(balance.String()), balance.AddAmount(-entry.Amount)
		} else {
			balance = balance.AddAmount(entry.Amount)
			entry.Balance = new(balance.String())
		}
		if strings.HasPrefix(entry.GetBalance(), "-") && r.ledger.Restores.MayPrecedeFunding(record.Timestamp) {
			entry.Balance = nil
		}
		page.Statement.Entries, byteCount = append(page.Statement.Entries, entry), byteCount+entry.SizeVT()
	}
	r.reply(statement.operation, &wire.Response{Statement: page})
	return nil
}
