package workload

import "time"

// The kinds of operation in a card payment. A class names only Hold; its Settlement schedules the others.
const (
	Hold    Kind = "hold"
	Capture Kind = "capture"
	Void    Kind = "void"
	Refund  Kind = "refund"
)

// HoldTimeout is the timeout of every generated hold.
const HoldTimeout = time.Hour

// followUpKinds is in the order of a hold class's additional class names.
var followUpKinds = []Kind{Capture, Void, Refund}

// IsFollowUp reports whether an operation of this kind refers to the previous payment with its Sequence.
func (k Kind) IsFollowUp() bool { return k == Capture || k == Void || k == Refund }

// Settlement says what follows a hold. Delay after it, it is voided with probability VoidShare, and otherwise captured
// in full. With probability RefundShare, it is captured and refunded after another Delay.
type Settlement struct {
	Delay       time.Duration `yaml:"delay"`
	VoidShare   float64       `yaml:"void_share"`
	RefundShare float64       `yaml:"refund_share"`
}

func (v *validator) checkSettlement(field string, class Class) {
	settlement := class.Settlement
	if class.Kind != Hold {
		v.checkCondition(settlement == Settlement{}, "%s is set, but applies only to the kind hold", field)
		return
	}
	checkRange(v, field+".delay", settlement.Delay, time.Millisecond, MaxDelay)
	v.checkShare(field+".void_share", settlement.VoidShare)
	checkRange(v, field+".refund_share", settlement.RefundShare, 0, 1-settlement.VoidShare)
}

// listFollowUpClassNames returns the names that follow those of the classes and the hot accounts.
func (s *Spec) listFollowUpClassNames() (names []string) {
	for _, class := range s.Classes {
		if class.Kind == Hold {
			for _, kind := range followUpKinds {
				names = append(names, class.Name+"/"+string(kind))
			}
		}
	}
	return names
}

// scheduleSettlement queues the follow-ups of a hold, in the hold's region.
func (g *Generator) scheduleSettlement(hold Operation, random *source) {
	spec := g.workload.spec
	firstClass := len(spec.Classes) + 2*len(spec.HotAccounts)
	for _, class := range spec.Classes[:hold.Class] {
		if class.Kind == Hold {
			firstClass += len(followUpKinds)
		}
	}
	settlement, next := spec.Classes[hold.Class].Settlement, hold
	schedule := func(kindIndex int, hasFollowUp bool) {
		next.At, next.Kind, next.Class = next.At+settlement.Delay, followUpKinds[kindIndex], firstClass+kindIndex
		next.HasRetry, next.HasFollowUp = false, hasFollowUp
		g.pending.pushOperation(next)
	}
	switch draw := random.drawFloat(); {
	case draw < settlement.VoidShare:
		schedule(1, false)
	case draw < settlement.VoidShare+settlement.RefundShare:
		schedule(0, true)
		schedule(2, false)
	default:
		schedule(0, false)
	}
}
