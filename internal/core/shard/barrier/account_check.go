package barrier

import (
	"slices"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/postings"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// maxCheckedAccounts bounds the accounts of one barrier. The others wait for its cuts.
	maxCheckedAccounts = 1024
	// While the barrier of an account's last check is pending, the next check needs checkTicketCount further requests, which pay for its bytes.
	checkTicketCount = 3 * barrierTicketCount
)

// Progress lets a barrier pass for one account before the cuts that cover its answers, which take two cut intervals
// and the slowest link (journal/refusal-latency.md).
//
// A barrier names accounts, and the applied cut's component for the peer. The peer returns those on which it has confirmed no
// later posting. Once every peer has returned an account, the shard has all of its postings from before the barrier.
type Progress struct {
	// requestedNonce is that of the last barrier that names the account, and passedNonce the lowest of answeredNonces.
	requestedNonce, passedNonce uint64
	// ticketCount counts the requests since that check.
	ticketCount int
	// answeredNonces is indexed by peer.
	answeredNonces []uint64
}

// CountRequest takes each request that starts to wait on the account.
func (p *Progress) CountRequest() { p.ticketCount++ }

// GetTicket returns ticket for a request that needs only the postings of the account.
func (p *Progress) GetTicket(ticket Ticket) Ticket {
	ticket.hasPassed = ticket.nonce <= p.passedNonce
	return ticket
}

// RequestCheck makes the barrier of ticket name the account with key, unless it has started.
func (b *Barrier) RequestCheck(ticket Ticket, key postings.AccountKey, progress *Progress) {
	if b.HasStarted(ticket) || progress.requestedNonce == ticket.nonce || len(b.accounts) >= maxCheckedAccounts || b.turn.ClusterVersion < version.V6 {
		return
	}
	if progress.ticketCount >= checkTicketCount || progress.requestedNonce <= max(progress.passedNonce, b.GetLastPassedTicket().nonce) {
		progress.requestedNonce, progress.ticketCount, b.accounts = ticket.nonce, 0, append(b.accounts, uint32(key))
	}
}

func (b *Barrier) queueCheck(region int) {
	if peer := &b.peers[region]; len(b.accounts) > 0 {
		check := &wire.AccountCheck{Nonce: b.lastNonce, SeenTimestamp: b.ledger.History.GetCut().Vector[region], Accounts: b.accounts}
		if count := len(peer.unsentChecks); count > 0 && len(peer.unsentChecks[count-1].Accounts)+len(b.accounts) <= maxCheckedAccounts {
			// A later barrier serves the accounts of an unsent one too.
			check.Accounts, peer.unsentChecks = slices.Concat(peer.unsentChecks[count-1].Accounts, b.accounts), peer.unsentChecks[:count-1]
		}
		peer.unsentChecks = append(peer.unsentChecks, check)
	}
}

// QueueCheckAnswer sends answer to peer in the same way as the answer to a nonce.
func (b *Barrier) QueueCheckAnswer(peer int, answer *wire.AccountCheck) {
	b.peers[peer].unsentCheckAnswers = append(b.peers[peer].unsentCheckAnswers, answer)
}

// RecordCheckAnswer notes that peer has returned the account of progress for nonce. It reports whether a barrier has thereby passed.
func (b *Barrier) RecordCheckAnswer(peer int, nonce uint64, progress *Progress) bool {
	if nonce < b.firstNonce || nonce > b.lastNonce {
		return false
	}
	if progress.answeredNonces == nil {
		progress.answeredNonces = make([]uint64, len(b.peers))
	}
	progress.answeredNonces[peer], progress.answeredNonces[b.turn.Region] = max(progress.answeredNonces[peer], nonce), b.lastNonce
	for region := range b.peers {
		if !b.links.IsMember(region) {
			progress.answeredNonces[region] = b.lastNonce
		}
	}
	earlierNonce := progress.passedNonce
	progress.passedNonce = slices.Min(progress.answeredNonces)
	return progress.passedNonce > earlierNonce
}
