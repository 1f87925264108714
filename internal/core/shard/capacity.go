package shard

import (
	"cmp"
	"fmt"

	"woodhaven.example/escrowdb/internal/base/version"
	"woodhaven.example/escrowdb/internal/core/ledger/history"
	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/wire"
)

// These are fractions of the history's capacity. The rest is for other regions' postings, expiries and markers.
const historyAlarmFraction, historyFullFraction = 0.5, 15.0 / 16

// checkHistoryCapacity runs at every tick.
func (l *Leader) checkHistoryCapacity() {
	capacity := history.MaxCapacity
	if l.turn.ClusterVersion < version.V6 {
		capacity = history.NarrowCapacity
	}
	capacity.ArrivalCount = cmp.Or(l.turn.Tuning.ArrivalLimit, capacity.ArrivalCount)
	fraction := l.ledger.History.GetUsedFraction(capacity)
	if l.isHistoryFull = fraction >= historyFullFraction; fraction >= historyAlarmFraction {
		l.turn.RaiseAlarm(fmt.Sprintf("shard %d has used %d percent of its history's capacity", l.shard, int(100*fraction)))
	}
}

// rejectForFullHistory still answers the retry of a decided write.
func (l *Leader) rejectForFullHistory(operation *call.Operation) {
	if operation.Operation == wire.Operation_SET_HINT || !l.replyFromHistory(operation) {
		l.reply.SendFailure(operation, wire.Code_UNAVAILABLE, "the history of shard %d is full; see the alarms of its leader", l.shard)
	}
}
