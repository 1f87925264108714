package outbox

import "woodhaven.example/escrowdb/internal/wire"

// maxSpareCount bounds the memory that a burst leaves in a spareList.
const maxSpareCount = 1 << 10

// spareList holds zeroed messages for reuse. A leader's own clients would otherwise cost two allocations per request.
type spareList[T any] []*T

func (s *spareList[T]) takeMessage() *T {
	last := len(*s) - 1
	if last < 0 {
		return new(T)
	}
	message := (*s)[last]
	(*s)[last], *s = nil, (*s)[:last]
	return message
}

func (s *spareList[T]) addMessages(messages []*T) {
	for _, message := range messages[:min(len(messages), maxSpareCount-len(*s))] {
		*message = *new(T)
		*s = append(*s, message)
	}
}

// NewCall returns an empty Call for an envelope.
func (o *Outbox) NewCall() *wire.Call { return o.spareCalls.takeMessage() }

// NewReply returns a Reply for an envelope.
func (o *Outbox) NewReply(id uint64, response *wire.Response) *wire.Reply {
	reply := o.spareReplies.takeMessage()
	reply.Id, reply.Response = id, response
	return reply
}

// ReleaseLocal reuses the Calls and Replies of a result of TakeLocal. Their requests and responses stay valid.
func (o *Outbox) ReleaseLocal(local *wire.Envelope) {
	o.spareCalls.addMessages(local.Calls)
	o.spareReplies.addMessages(local.Replies)
}
