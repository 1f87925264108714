package borrow

import (
	"cmp"
	"fmt"
	"time"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/link"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/rights"
	"woodhaven.example/escrowdb/internal/shard/barrier"
	"woodhaven.example/escrowdb/internal/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

// A hint goes to the other regions hintSendCount times, hintRepeatInterval apart, in case a message is lost.
const (
	hintSendCount      = 3
	hintRepeatInterval = time.Second
	maxRepeatedHints   = 1 << 14
)

// Placer connects a shard's leader to its rights.Policy. It implements rights.Shard.
type Placer struct {
	Policy rights.Policy

	turn     *turn.Context
	ledger   *ledger.Ledger
	links    *link.Table
	borrower *Borrower
	lender   *Lender
	// repeats is in order of sendTime.
	repeats []repeatedHint
}

type repeatedHint struct {
	hint      *wire.Hint
	sendTime  time.Duration
	sentCount int
}

func newPlacer(borrower *Borrower, lender *Lender) *Placer {
	p := &Placer{turn: borrower.turn, ledger: borrower.ledger, links: borrower.links, borrower: borrower, lender: lender}
	name := cmp.Or(p.turn.Tuning.RightsPolicy, p.turn.Cluster.RightsPolicy)
	p.Policy = rights.New(name, rights.Options{Shard: p, Region: p.turn.Region, RegionCount: p.turn.RegionCount})
	p.Tick()
	p.ledger.SetObserver(p.Policy)
	return p
}

// GetView implements rights.Shard.
func (p *Placer) GetView(key ledger.AccountKey) rights.View { return p.borrower.getView(key) }

// PreloadViews implements rights.Shard.
func (p *Placer) PreloadViews(keys []ledger.AccountKey) { p.ledger.PrefetchRows(keys) }

// GetCurrency implements rights.Shard.
func (p *Placer) GetCurrency(key ledger.AccountKey) money.Currency { return p.ledger.GetCurrency(key) }

// GetProgress implements rights.Shard.
func (p *Placer) GetProgress(origin int) cut.Timestamp {
	if origin == p.turn.Region {
		return p.ledger.GetClock()
	}
	return p.ledger.GetCut().Vector[origin]
}

// Grant implements rights.Shard. A closed region keeps its rights for replays.
func (p *Placer) Grant(key ledger.AccountKey, amounts *rights.Amounts, reserve int64) {
	if p.turn.Cluster.IsClosed(p.turn.Region) {
		return
	}
	p.turn.Counters["pushes"]++
	p.lender.proposeGrant(key, amounts, reserve)
}

// Prefetch implements rights.Shard.
func (p *Placer) Prefetch(key ledger.AccountKey, donor int, amount int64) {
	p.borrower.sendRequest(key, donor, amount, barrier.PrefetchPriority)
}

// Tick runs the policy, and repeats the hints that are due.
func (p *Placer) Tick() {
	p.Policy.Rebalance(p.turn.Now)
	for len(p.repeats) > 0 && p.repeats[0].sendTime <= p.turn.Now {
		due := p.repeats[0]
		p.repeats[0], p.repeats = repeatedHint{}, p.repeats[1:]
		p.sendHint(due.hint, due.sentCount)
	}
}

// ServeHint applies a client's hint, and passes it to the other regions, which hold the rights that must move.
func (p *Placer) ServeHint(request *wire.Request) *wire.Response {
	key, _ := p.ledger.FindAccount([]byte(request.Account))
	hint := &wire.Hint{
		Account: uint32(key), Region: request.Hint.GetRegion(),
		Amount: request.Hint.GetAmount(), DurationSeconds: request.Hint.GetDurationSeconds(),
	}
	if len(p.repeats) >= maxRepeatedHints {
		return wire.NewFailure(wire.Code_OVERLOADED, fmt.Sprintf("shard %d is sending %d hints", p.ledger.GetShard(), maxRepeatedHints))
	}
	if !p.ReceiveHint(hint) {
		return wire.NewFailure(wire.Code_OVERLOADED,
			fmt.Sprintf("shard %d has hints for %d accounts", p.ledger.GetShard(), rights.MaxHintedAccounts))
	}
	p.turn.Counters["hints"]++
	p.sendHint(hint, 0)
	return new(wire.Response)
}

func (p *Placer) sendHint(hint *wire.Hint, sentCount int) {
	for peer := range p.turn.RegionCount {
		if peer != p.turn.Region {
			message := p.links.GetMessage(peer)
			message.Hints = append(message.Hints, hint)
		}
	}
	if sentCount++; sentCount < hintSendCount {
		p.repeats = append(p.repeats, repeatedHint{hint, p.turn.Now + hintRepeatInterval, sentCount})
	}
}

// ReceiveHint reports whether the policy has recorded hint.
func (p *Placer) ReceiveHint(hint *wire.Hint) bool {
	key := ledger.AccountKey(hint.Account)
	return p.ledger.HasAccount(key) && int(hint.Region) < p.turn.RegionCount && hint.Amount >= 0 && p.Policy.SetHint(key, rights.Hint{
		Region: int(hint.Region), Amount: hint.Amount, ExpiryTime: p.turn.Now + time.Duration(hint.DurationSeconds)*time.Second,
	})
}
