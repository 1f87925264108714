package payeetable

import (
	"slices"
	"time"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/cut"
	"woodhaven.example/escrowdb/internal/core/ledger"
	"woodhaven.example/escrowdb/internal/core/outbox"
	"woodhaven.example/escrowdb/internal/wire"
)

const (
	// holderTimeout is several round trips within a region, and still leaves a payment time for a second attempt.
	holderTimeout = 8 * time.Millisecond
	// A saturated delegate gathers the queries of saturatedRoundCount rounds, since its stalls would delay every commit.
	saturatedRoundCount = 2
)

// delegate resolves payees for leaders. It asks the holder of a payee's slice, and another one if that is late. After a miss it asks a
// follower of the payee's shard, which also has the newest accounts.
type delegate struct {
	turn    Environment
	outbox  *outbox.Outbox
	holders holderSelector
	lookups map[string]*lookup
	// unsent wait for the first query. The last ones were sent at sendTime.
	unsent   []*lookup
	sendTime time.Duration
	// fresh has the lookups that are younger than holderTimeout, and repeated the others. Both are in order, and include some that have ended.
	fresh, repeated []*lookup
	// answers has at most one element per leader's node.
	answers []*delegateAnswer
}

// lookup is the search for one account.
type lookup struct {
	accountID string
	leaders   []*delegateAnswer
	startTime time.Duration
	// holder got the last query. It is this node before the first.
	holder                     config.NodeID
	hasAskedFollower, hasEnded bool
}

// delegateAnswer gathers the results for one node, so that those of one query cost it one packet.
type delegateAnswer struct {
	node config.NodeID
	// message is nil while there is no result. It leaves when pendingCount is 0, or else at sendTime.
	message      *wire.PayeeAnswer
	pendingCount int
	sendTime     time.Duration
}

func newDelegate(environment Environment, messages *outbox.Outbox, source *fetcher) delegate {
	return delegate{
		turn: environment, outbox: messages, lookups: map[string]*lookup{},
		holders: holderSelector{turn: environment, fetcher: source, states: map[config.NodeID]holderState{}},
	}
}

func (d *delegate) getAnswer(node config.NodeID) *delegateAnswer {
	index := slices.IndexFunc(d.answers, func(answer *delegateAnswer) bool { return answer.node == node })
	if index < 0 {
		index, d.answers = len(d.answers), append(d.answers, &delegateAnswer{node: node})
	}
	return d.answers[index]
}

// openAnswer returns the next message to node.
func (d *delegate) openAnswer(node config.NodeID) *wire.PayeeAnswer {
	answer := d.getAnswer(node)
	if answer.message == nil {
		// The results must be in time for the leader's next round, even if one holder is late.
		answer.message, answer.sendTime = &wire.PayeeAnswer{IsDelegated: true}, d.turn.Now+d.turn.Tuning.RoundInterval*2/3
	}
	return answer.message
}

func (d *delegate) startLookup(leader config.NodeID, accountID string) {
	answer, started := d.getAnswer(leader), d.lookups[accountID]
	if started == nil {
		started = &lookup{accountID: accountID, holder: d.turn.Node}
		d.lookups[accountID], d.unsent = started, append(d.unsent, started)
	}
	started.leaders, answer.pendingCount = append(started.leaders, answer), answer.pendingCount+1
}

// askHolder reports whether the slice of l has a holder other than the last one.
func (d *delegate) askHolder(l *lookup) bool {
	holder, found := d.holders.selectHolder(l.accountID)
	if found = found && holder != l.holder; found {
		d.sendQuery(l, holder)
	}
	return found
}

// askFollower ends l if it has asked a follower of its shard before, or if there is none.
func (d *delegate) askFollower(l *lookup) {
	if follower, found := d.holders.selectFollower(d.turn.GetShard(l.accountID), l.holder); found && !l.hasAskedFollower {
		l.hasAskedFollower = true
		d.sendQuery(l, follower)
	} else {
		d.finishWithoutPayee(l)
	}
}

func (d *delegate) sendQuery(l *lookup, node config.NodeID) {
	d.turn.Counters["payee_holder_lookups"]++
	l.holder = node
	appendToQuery(d.outbox.GetUnpacedEnvelope(node), l.accountID, false)
}

func (d *delegate) finishWithoutPayee(l *lookup) {
	d.finishLookup(l, func(answer *wire.PayeeAnswer) { answer.MissingIds = append(answer.MissingIds, l.accountID) })
}

func (d *delegate) finishLookup(l *lookup, addResult func(answer *wire.PayeeAnswer)) {
	delete(d.lookups, l.accountID)
	l.hasEnded = true
	for _, answer := range l.leaders {
		answer.pendingCount--
		addResult(d.openAnswer(answer.node))
	}
}

func (d *delegate) receivePayee(accountID string, payee ledger.Payee, clock cut.Timestamp) {
	if l := d.lookups[accountID]; l != nil {
		d.finishLookup(l, func(answer *wire.PayeeAnswer) { appendPayee(answer, accountID, payee, clock) })
	}
}

func (d *delegate) receiveMiss(from config.NodeID, accountID string) {
	if l := d.lookups[accountID]; l != nil && l.holder == from {
		d.askFollower(l)
	}
}

func (d *delegate) flush() {
	if len(d.unsent) > 0 && d.turn.IsDue(d.sendTime+time.Duration(d.turn.Saturation*float64(saturatedRoundCount*d.turn.Tuning.LoadedRoundInterval))) {
		for _, l := range d.unsent {
			if l.startTime, d.fresh = d.turn.Now, append(d.fresh, l); !l.hasEnded && !d.askHolder(l) {
				d.askFollower(l)
			}
		}
		d.unsent, d.sendTime = nil, d.turn.Now
	}
	// A lookup is repeated only once. In an overload, more would add to it, and so would an early resort to the payees' leaders.
	for len(d.fresh) > 0 && (d.fresh[0].hasEnded || d.turn.IsDue(d.fresh[0].startTime+holderTimeout)) {
		oldest := d.fresh[0]
		if d.fresh[0], d.fresh = nil, d.fresh[1:]; !oldest.hasEnded {
			d.turn.Counters["payee_holder_timeouts"]++
			d.holders.avoidNode(oldest.holder)
			if d.repeated = append(d.repeated, oldest); !oldest.hasAskedFollower && !d.askHolder(oldest) {
				d.askFollower(oldest)
			}
		}
	}
	for len(d.repeated) > 0 && (d.repeated[0].hasEnded || d.turn.Now >= d.repeated[0].startTime+delegateTimeout) {
		oldest := d.repeated[0]
		if d.repeated[0], d.repeated = nil, d.repeated[1:]; !oldest.hasEnded {
			d.holders.avoidNode(oldest.holder)
			d.finishWithoutPayee(oldest)
		}
	}
	d.answers = slices.DeleteFunc(d.answers, func(answer *delegateAnswer) bool {
		if message := answer.message; message != nil && len(message.AccountIds)+len(message.MissingIds) == 0 {
			answer.message = nil
		} else if message != nil && (answer.pendingCount == 0 || d.turn.IsDue(answer.sendTime)) {
			envelope := d.outbox.GetUnpacedEnvelope(answer.node)
			envelope.PayeeAnswers, answer.message = append(envelope.PayeeAnswers, message), nil
		}
		return answer.pendingCount == 0
	})
}
