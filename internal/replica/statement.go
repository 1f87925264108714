package replica

import (
	"slices"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// statementStepSize is the budget of a statement's step, which takes a few milliseconds.
	statementStepSize    = 20_000
	maxRunningStatements = 64
)

// statementRunner serves statements and past balances. Those that need more than one step take turns, one per tick.
type statementRunner struct {
	*shardLeader
	cache   ledger.SummaryCache
	running []runningStatement
}

type runningStatement struct {
	*ledger.Statement
	operation *operation
	// query has all its defaults filled in.
	query *wire.StatementQuery
}

func (l *shardLeader) startStatement(operation *operation) {
	runner := &l.statements
	key, _ := l.ledger.FindAccount([]byte(operation.Account))
	requested := operation.Statement
	switch {
	case !l.requireHistory(operation):
		return
	case slices.ContainsFunc(runner.running, func(s runningStatement) bool { return s.operation.callID == operation.callID }):
		return
	case len(runner.running) >= maxRunningStatements:
		l.replyFailure(operation, wire.Code_OVERLOADED, "shard %d is computing %d statements", l.shard, maxRunningStatements)
		return
	case requested.GetPostingCount() > l.ledger.GetPostingCount(key):
		l.replyFailure(operation, wire.Code_INVALID, "invalid page_token: it is past the history of account %q", operation.Account)
		return
	case requested.GetPostingCount() == 0:
		requested = l.fixPeriod(key, requested)
	}
	query := ledger.StatementQuery{
		Account: key, PostingCount: requested.PostingCount, Start: requested.Start, End: requested.End,
		First: ledger.SortKey{Timestamp: requested.FirstTimestamp, Origin: int(requested.FirstOrigin), Offset: requested.FirstOffset},
	}
	if operation.PageSize > 0 {
		// One more entry tells where the next page starts.
		query.Limit = int(operation.PageSize) + 1
	}
	runner.runStep(runningStatement{l.ledger.StartStatement(query, &runner.cache), operation, requested})
}

// fixPeriod returns the query of a statement's first page, with what must stay the same on later pages.
func (l *shardLeader) fixPeriod(key ledger.AccountKey, requested *wire.StatementQuery) *wire.StatementQuery {
	query := &wire.StatementQuery{
		Start: requested.GetStart(), End: requested.GetEnd(), FirstTimestamp: requested.GetStart(),
		PostingCount: l.ledger.GetPostingCount(key),
	}
	if query.End == 0 {
		query.End = max(query.Start, l.ledger.GetClock()+1)
	}
	query.Final = slices.Min(l.ledger.GetCut().Vector[:l.host.regionCount]) >= query.End-1
	return query
}

func (r *statementRunner) handleTick() {
	r.running = slices.DeleteFunc(r.running, func(s runningStatement) bool { return r.isExpired(s.operation) })
	if len(r.running) > 0 {
		next := r.running[0]
		r.running = slices.Delete(r.running, 0, 1)
		r.runStep(next)
	}
}

func (r *statementRunner) runStep(statement runningStatement) {
	done, err := statement.RunStep(statementStepSize)
	if r.host.recordFailure(err); done {
		r.replyToCaller(statement.operation, &wire.Response{Statement: r.describeStatement(statement)})
	} else {
		r.running = append(r.running, statement)
	}
}

func (r *statementRunner) describeStatement(statement runningStatement) *wire.StatementPage {
	accountID, query := statement.operation.Account, statement.query
	key, _ := r.ledger.FindAccount([]byte(accountID))
	page := &wire.StatementPage{Statement: &pb.Statement{
		AccountId: accountID, Currency: r.ledger.GetCurrency(key).String(),
		StartTime: describeTime(query.Start), EndTime: describeTime(query.End), Final: query.Final,
		OpeningBalance: statement.Opening.String(), ClosingBalance: statement.Closing.String(),
	}}
	balance, byteCount := statement.BeforePage, 0
	for index, record := range statement.Records {
		if first := record.GetSortKey(); index == int(statement.operation.PageSize) || byteCount >= maxPageBytes {
			page.Next = &wire.StatementQuery{
				Start: query.Start, End: query.End, PostingCount: query.PostingCount, Final: query.Final,
				FirstTimestamp: first.Timestamp, FirstOrigin: uint32(first.Origin), FirstOffset: first.Offset,
			}
			break
		}
		entry := r.describeEntry(record)
		balance = balance.AddAmount(entry.Amount)
		entry.Balance = new(balance.String())
		page.Statement.Entries, byteCount = append(page.Statement.Entries, entry), byteCount+entry.SizeVT()
	}
	return page
}
