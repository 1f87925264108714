package payeetable

import (
	"slices"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxAnswerPageCount is the number of pages in flight for one request.
	maxAnswerPageCount = 32
	// pagesPerStep is the number of pages that take about as long to encode as one takes to insert.
	pagesPerStep = 6
	// An answer with more than maxLiveAccountCount accounts takes the bulk connection, so that it delays no Raft message.
	maxLiveAccountCount = 64
)

// source answers the requests of other nodes from this node's replicas.
type source struct {
	outbox     *outbox.Outbox
	findLedger FindLedgerFunc
	// answers has at most one element per node and shard. They take turns.
	answers []*answer
}

// answer is the remainder of the answer to a request.
type answer struct {
	node  config.NodeID
	shard int
	// startKeys has the next key of each owner that has accounts to send.
	startKeys []postings.AccountKey
	pageCount int
	isBulk    bool
}

// findCurrentLedger returns nil unless the node has a replica of shard whose accounts are complete up to its clock.
func (s *source) findCurrentLedger(shard int) *ledger.Ledger {
	if state := s.findLedger(shard); state != nil && state.Files.IsCurrent() {
		return state
	}
	return nil
}

func (s *source) receiveRequest(from config.NodeID, request *wire.PayeeRequest) {
	next, accountCount := &answer{node: from, shard: int(request.Shard)}, 0
	state := s.findCurrentLedger(next.shard)
	if state == nil {
		return
	}
	for _, key := range request.StartKeys {
		if count := state.Accounts.CountAccountsFrom(postings.AccountKey(key)); count > 0 {
			next.startKeys, accountCount = append(next.startKeys, postings.AccountKey(key)), accountCount+count
		}
	}
	s.answers = slices.DeleteFunc(s.answers, func(previous *answer) bool { return previous.node == from && previous.shard == next.shard })
	if next.isBulk = accountCount > maxLiveAccountCount; accountCount == 0 {
		s.sendPage(next, &wire.PayeePage{IsLast: true})
	} else {
		s.answers = append(s.answers, next)
	}
}

// runStep is a background.Step.
func (s *source) runStep() (hasMore bool) {
	for count := 0; count < pagesPerStep && len(s.answers) > 0; count++ {
		next := s.answers[0]
		s.answers = s.answers[1:]
		if state := s.findCurrentLedger(next.shard); state != nil {
			page := next.takePage(state)
			if s.sendPage(next, page); !page.IsLast {
				s.answers = append(s.answers, next)
			}
		}
	}
	return len(s.answers) > 0
}

func (a *answer) takePage(state *ledger.Ledger) *wire.PayeePage {
	page := &wire.PayeePage{StartKey: uint32(a.startKeys[0]), Clock: state.GetClock()}
	if page.Accounts, a.startKeys[0] = encodeAccounts(state, a.startKeys[0]); !state.Accounts.HasAccount(a.startKeys[0]) {
		a.startKeys = a.startKeys[1:]
	}
	a.pageCount++
	page.IsLast = len(a.startKeys) == 0 || a.pageCount == maxAnswerPageCount
	return page
}

func (s *source) sendPage(to *answer, page *wire.PayeePage) {
	page.Shard = uint32(to.shard)
	envelope := s.outbox.GetEnvelope(to.node, to.isBulk)
	envelope.PayeePages = append(envelope.PayeePages, page)
}
