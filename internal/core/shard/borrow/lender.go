package borrow

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/proposal"
	"woodhaven.example/escrowdb/internal/core/rights"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// requestReorderMargin is how far a peer's marker must be past a grant before the grant is forgotten, since the marker
	// can overtake a request.
	requestReorderMargin = cut.Timestamp(time.Second)
	// A peer that has not seen the answer to a request after maxUnseenAge gets no more of that account until it has. Its
	// waiting debits and their retries would otherwise add up to the whole balance.
	maxUnseenAge = cut.Timestamp(time.Second)
	// maxUnseenGrants bounds the grants that are kept for one peer.
	maxUnseenGrants = 1 << 16
)

// Lender answers other regions' borrow requests. Requests are repeated until the rights arrive, so each is reduced
// by the grants that its sender has not seen. A request whose unseen grants are not all known gets nothing: its sender
// could not apply a new grant before those anyway. The exception is the last maxUnseenAge of the earlier terms' postings, which no
// peer has seen right after a handover. A grant among those may be repeated once, which only moves more rights than were needed.
type Lender struct {
	turn     Environment
	ledger   *ledger.Ledger
	borrower *Borrower
	proposer *proposal.Proposer
	// proposed lists the grants that are not applied yet.
	proposed []*grant
	// unseen is indexed by peer.
	unseen []unseenGrants
}

// unseenGrants holds every grant of this term to one peer with a timestamp above floor.
type unseenGrants struct {
	floor cut.Timestamp
	// queue is in order of proposal, and byAccount indexes it.
	queue     []*grant
	byAccount map[postings.AccountKey][]*grant
}

type grant struct {
	account postings.AccountKey
	amounts rights.Amounts
	// timestamp is 0 until the grant is applied.
	timestamp   cut.Timestamp
	isRequested bool
}

func newLender(borrower *Borrower, proposer *proposal.Proposer) *Lender {
	unseen := make([]unseenGrants, borrower.turn.RegionCount)
	floor := max(borrower.ledger.History.GetLatest(borrower.turn.Region), maxUnseenAge) - maxUnseenAge
	for peer := range unseen {
		unseen[peer] = unseenGrants{floor: floor, byAccount: map[postings.AccountKey][]*grant{}}
	}
	return &Lender{turn: borrower.turn, ledger: borrower.ledger, borrower: borrower, proposer: proposer, unseen: unseen}
}

// ReceiveRequest grants rights to peer, which has applied this region's postings up to seen.
func (l *Lender) ReceiveRequest(peer int, request *wire.BorrowRequest, seen cut.Timestamp) {
	l.borrower.recordPeerRequest(peer, request, seen)
	l.answerRequest(peer, request, seen)
}

func (l *Lender) answerRequest(peer int, request *wire.BorrowRequest, seen cut.Timestamp) {
	key, amount := postings.AccountKey(request.Account), request.Amount
	if !l.ledger.Accounts.HasAccount(key) || amount <= 0 || seen < l.unseen[peer].floor {
		return
	}
	// A closed region keeps its rights for replays. A closed peer borrows only for its own, whose grant may be lost.
	isRepayment := request.Priority == debtPriority && l.turn.Cluster.IsRepaying(l.turn.Region)
	if cluster := l.turn.Cluster; cluster.IsClosed(l.turn.Region) && !cluster.IsClosed(peer) && !isRepayment {
		return
	}
	for _, earlier := range l.unseen[peer].byAccount[key] {
		switch {
		case earlier.timestamp == 0 || earlier.amounts[peer] == 0:
		case earlier.timestamp <= seen:
			continue
		case earlier.isRequested && earlier.timestamp+maxUnseenAge < l.ledger.GetClock():
			return
		}
		amount = max(0, amount-earlier.amounts[peer])
	}
	if request.IsIdleOnly {
		amount = min(amount, l.borrower.getIdleRights(key))
	}
	reserve := l.borrower.getReserveAgainst(key, peer, request.Priority)
	if amount = min(amount, l.ledger.Accounts.GetShare(key, l.turn.Region)-reserve); amount > 0 {
		var amounts rights.Amounts
		amounts[peer] = amount
		l.proposeGrant(key, &amounts, reserve).isRequested = true
	}
}

// proposeGrant grants amounts, as far as the local share exceeds reserve when the command is applied.
func (l *Lender) proposeGrant(key postings.AccountKey, amounts *rights.Amounts, reserve int64) *grant {
	proposed, open := &grant{account: key, amounts: *amounts}, l.proposer.OpenCommand()
	open.Entry, l.proposed = ledger.AppendGrant(open.Entry, key, amounts[:], reserve), append(l.proposed, proposed)
	for peer := range l.unseen {
		if unseen := &l.unseen[peer]; amounts[peer] > 0 {
			unseen.queue, unseen.byAccount[key] = append(unseen.queue, proposed), append(unseen.byAccount[key], proposed)
		}
	}
	return proposed
}

// FinishGrants takes the results of the last entry.
func (l *Lender) FinishGrants(results []ledger.GrantResult) {
	for index, result := range results {
		l.finishGrant(l.proposed[index], result)
	}
	l.proposed = slices.Delete(l.proposed, 0, len(results))
}

func (l *Lender) finishGrant(applied *grant, result ledger.GrantResult) {
	// The ledger serves the regions in order, until the share is used up.
	remaining := result.Amount
	for region, amount := range &applied.amounts {
		applied.amounts[region] = min(amount, remaining)
		remaining -= applied.amounts[region]
	}
	applied.timestamp = result.Timestamp
	if result.Amount > 0 {
		l.turn.Counters["grants"]++
	}
	if queue := l.borrower.queuesByKey.getItem(applied.account); queue != nil {
		l.borrower.markDue(queue)
	}
}

// Tick forgets the grants that their receivers have applied.
func (l *Lender) Tick() {
	for peer := range l.unseen {
		l.unseen[peer].dropSeen(peer, l.ledger.History.GetMarker(peer).Vector[l.turn.Region])
	}
}

// dropSeen forgets the grants that peer, which has applied this region's postings up to seen, accounts for.
func (u *unseenGrants) dropSeen(peer int, seen cut.Timestamp) {
	for len(u.queue) > 0 {
		oldest := u.queue[0]
		if oldest.amounts[peer] > 0 {
			if oldest.timestamp == 0 || (oldest.timestamp+requestReorderMargin > seen && len(u.queue) <= maxUnseenGrants) {
				return
			}
			u.floor = oldest.timestamp
		}
		u.queue[0], u.queue = nil, u.queue[1:]
		if grants := u.byAccount[oldest.account]; len(grants) > 1 {
			u.byAccount[oldest.account] = grants[1:]
		} else {
			delete(u.byAccount, oldest.account)
		}
	}
}
