package bench

import (
	"time"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

// deadlineSlack is the time past a timeout that Options.CheckDeadlines allows. It is below responseGrace, so that a
// unary request that its node never answers is a violation.
const deadlineSlack = 400 * time.Millisecond

// Observer lets a caller align faults with the load. Its methods are called on one goroutine, and must not block.
type Observer interface {
	// ObserveLoadStart is called once the accounts are open.
	ObserveLoadStart()
	// ObserveConfirmation is called for each confirmed payment, but not for its duplicates.
	ObserveConfirmation(confirmation Confirmation)
	// ObserveStall is called after the load, with CheckDeadlines, for each stall of this process.
	ObserveStall(description string)
}

// Confirmation describes a confirmed payment of the load.
type Confirmation struct {
	Region string
	// PayeeID is empty unless the payment is a transfer.
	AccountID, PayeeID      string
	ScheduledAt, AnsweredAt time.Time
	CrossRegion             bool
}

func (d *dispatcher) notifyObserver(item *request) {
	if d.Observer == nil || item.schedule.IsRetry {
		return
	}
	confirmation := Confirmation{
		Region: d.regions[item.attempt.Region], AccountID: d.workload.GetAccountID(int(item.write.Account)),
		ScheduledAt: d.epoch.Add(d.metrics.start + item.schedule.At), AnsweredAt: d.epoch.Add(item.attempt.AnsweredAt),
		CrossRegion: item.result.GetWrite().GetCrossRegion(),
	}
	if item.write.Kind == pb.PaymentKind_transfer {
		confirmation.PayeeID = d.workload.GetAccountID(int(item.write.Payee))
	}
	d.Observer.ObserveConfirmation(confirmation)
}

// getCheckedTimeout returns the timeout to which the checker holds an attempt of item, or 0. The SDK retries by
// itself, so its own timeout is the only one that can be observed. Reactions use it with every Interface.
func (d *dispatcher) getCheckedTimeout(item *request) time.Duration {
	switch {
	case !d.CheckDeadlines || d.metrics == nil:
		return 0
	case d.Interface == InterfaceSDK || item.isReaction:
		return attemptTimeout + responseGrace
	default:
		return attemptTimeout
	}
}
