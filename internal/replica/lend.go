package replica

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/rights"
	"woodhaven.example/escrowdb/internal/wire"
)

// grantLifetime is how long a grant counts against requests that were sent before their sender had seen it.
const grantLifetime = 3 * time.Second

// lending answers other regions' borrow requests. Requests are repeated until the rights arrive, so each is reduced
// by the grants that are still on their way to its sender.
type lending struct {
	*shardLeader
	// recent is in order of proposal, and recentByAccount indexes it.
	recent          []*grant
	recentByAccount map[ledger.AccountKey][]*grant
}

type grant struct {
	account ledger.AccountKey
	amounts rights.Amounts
	// timestamp is 0 until the grant is applied.
	timestamp cut.Timestamp
	time      time.Duration
}

func newLending(leader *shardLeader) lending {
	return lending{shardLeader: leader, recentByAccount: map[ledger.AccountKey][]*grant{}}
}

// receiveRequest grants rights to peer, which has applied this region's postings up to seen.
func (l *lending) receiveRequest(peer int, request *wire.BorrowRequest, seen cut.Timestamp) {
	key, amount := ledger.AccountKey(request.Account), request.Amount
	if !l.ledger.HasAccount(key) || amount <= 0 {
		return
	}
	for _, earlier := range l.recentByAccount[key] {
		if earlier.timestamp == 0 || earlier.timestamp > seen {
			amount = max(0, amount-earlier.amounts[peer])
		}
	}
	reserve := l.borrowing.getReserveAgainst(key, peer, request.Priority)
	if amount = min(amount, l.ledger.GetShare(key, l.host.region)-reserve); amount > 0 {
		var amounts rights.Amounts
		amounts[peer] = amount
		l.proposeGrant(key, &amounts, reserve)
	}
}

// proposeGrant grants amounts, as far as the local share exceeds reserve when the command is applied.
func (l *lending) proposeGrant(key ledger.AccountKey, amounts *rights.Amounts, reserve int64) {
	proposed, open := &grant{account: key, amounts: *amounts, time: l.host.now}, l.proposer.getOpenProposal()
	open.entry, open.grants = ledger.AppendGrant(open.entry, key, amounts[:], reserve), append(open.grants, proposed)
	l.recent, l.recentByAccount[key] = append(l.recent, proposed), append(l.recentByAccount[key], proposed)
}

func (l *lending) finishGrant(applied *grant, result ledger.GrantResult) {
	// The ledger serves the regions in order, until the share is used up.
	remaining := result.Amount
	for region, amount := range &applied.amounts {
		applied.amounts[region] = min(amount, remaining)
		remaining -= applied.amounts[region]
	}
	applied.timestamp = result.Timestamp
	if result.Amount > 0 {
		l.host.counters["grants"]++
	}
	if queue := l.borrowing.queuesByKey[applied.account]; queue != nil {
		l.borrowing.markDue(queue)
	}
}

func (l *lending) handleTick() {
	for len(l.recent) > 0 && l.host.now-l.recent[0].time > grantLifetime {
		account := l.recent[0].account
		l.recent[0], l.recent = nil, l.recent[1:]
		if l.recentByAccount[account] = slices.Delete(l.recentByAccount[account], 0, 1); len(l.recentByAccount[account]) == 0 {
			delete(l.recentByAccount, account)
		}
	}
}
