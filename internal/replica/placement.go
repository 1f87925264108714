package replica

import (
	"cmp"
	"math"
	"time"

	"woodhaven.example/escrowdb/internal/cut"
	"woodhaven.example/escrowdb/internal/ledger"
	"woodhaven.example/escrowdb/internal/money"
	"woodhaven.example/escrowdb/internal/rights"
	"woodhaven.example/escrowdb/internal/wire"
)

// A hint goes to the other regions hintSendCount times, hintRepeatInterval apart, in case a message is lost.
const (
	hintSendCount      = 3
	hintRepeatInterval = time.Second
	maxRepeatedHints   = 1 << 14
)

// prefetchPriority is the lowest, so a prefetch takes nothing from a waiting debit.
const prefetchPriority = math.MaxUint64

// placer connects a shard's leader to its rights.Policy. It implements rights.Shard.
type placer struct {
	*shardLeader
	policy rights.Policy
	// repeats is in order of sendTime.
	repeats []repeatedHint
}

type repeatedHint struct {
	hint      *wire.Hint
	sendTime  time.Duration
	sentCount int
}

func newPlacer(leader *shardLeader) *placer {
	p, host := &placer{shardLeader: leader}, leader.host
	name := cmp.Or(host.Tuning.RightsPolicy, host.Cluster.RightsPolicy)
	p.policy = rights.New(name, rights.Options{Shard: p, Region: host.region, RegionCount: host.regionCount})
	p.flush()
	leader.ledger.SetObserver(p.policy)
	return p
}

// GetView implements rights.Shard.
func (p *placer) GetView(key ledger.AccountKey) rights.View {
	view := rights.View{IsBorrowing: p.borrowing.isBorrowing(key)}
	for region := range p.host.regionCount {
		if region == p.host.region || p.links.getState(region) != linkUnreachable {
			view.Reachable[region], view.Shares[region] = true, p.ledger.GetShare(key, region)
		}
	}
	return view
}

// GetShare implements rights.Shard.
func (p *placer) GetShare(key ledger.AccountKey, region int) int64 {
	return p.ledger.EstimateShare(key, region)
}

// GetCurrency implements rights.Shard.
func (p *placer) GetCurrency(key ledger.AccountKey) money.Currency { return p.ledger.GetCurrency(key) }

// GetProgress implements rights.Shard.
func (p *placer) GetProgress(origin int) cut.Timestamp {
	if origin == p.host.region {
		return p.ledger.GetClock()
	}
	return p.ledger.GetCut().Vector[origin]
}

// Grant implements rights.Shard.
func (p *placer) Grant(key ledger.AccountKey, amounts *rights.Amounts, reserve int64) {
	p.host.counters["pushes"]++
	p.lending.proposeGrant(key, amounts, reserve)
}

// Prefetch implements rights.Shard.
func (p *placer) Prefetch(key ledger.AccountKey, donor int, amount int64) {
	p.borrowing.sendRequest(key, donor, amount, prefetchPriority)
}

func (p *placer) flush() {
	p.policy.Rebalance(p.host.now)
	for len(p.repeats) > 0 && p.repeats[0].sendTime <= p.host.now {
		due := p.repeats[0]
		p.repeats[0], p.repeats = repeatedHint{}, p.repeats[1:]
		p.sendHint(due.hint, due.sentCount)
	}
}

// serveHint applies a client's hint, and passes it to the other regions, which hold the rights that must move.
func (l *shardLeader) serveHint(operation *operation) {
	key, _ := l.ledger.FindAccount([]byte(operation.Account))
	hint := &wire.Hint{
		Account: uint32(key), Region: operation.Hint.GetRegion(),
		Amount: operation.Hint.GetAmount(), DurationSeconds: operation.Hint.GetDurationSeconds(),
	}
	switch {
	case len(l.placer.repeats) >= maxRepeatedHints:
		l.replyFailure(operation, wire.Code_OVERLOADED, "shard %d is sending %d hints", l.shard, maxRepeatedHints)
	case !l.placer.receiveHint(hint):
		l.replyFailure(operation, wire.Code_OVERLOADED, "shard %d has hints for %d accounts", l.shard, rights.MaxHintedAccounts)
	default:
		l.host.counters["hints"]++
		l.placer.sendHint(hint, 0)
		l.replyToCaller(operation, new(wire.Response))
	}
}

func (p *placer) sendHint(hint *wire.Hint, sentCount int) {
	for peer := range p.host.regionCount {
		if peer != p.host.region {
			message := p.links.getMessage(peer)
			message.Hints = append(message.Hints, hint)
		}
	}
	if sentCount++; sentCount < hintSendCount {
		p.repeats = append(p.repeats, repeatedHint{hint, p.host.now + hintRepeatInterval, sentCount})
	}
}

// receiveHint reports whether the policy has recorded hint.
func (p *placer) receiveHint(hint *wire.Hint) bool {
	key := ledger.AccountKey(hint.Account)
	return p.ledger.HasAccount(key) && int(hint.Region) < p.host.regionCount && hint.Amount >= 0 && p.policy.SetHint(key, rights.Hint{
		Region: int(hint.Region), Amount: hint.Amount, ExpiryTime: p.host.now + time.Duration(hint.DurationSeconds)*time.Second,
	})
}
