package wire

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/protoscan"
)

// Field numbers of Envelope.calls, Envelope.replies, Call.request and Reply.response.
const (
	callsFieldNumber    = 5
	repliesFieldNumber  = 6
	requestFieldNumber  = 4
	responseFieldNumber = 2
)

type callSlot struct {
	call    Call
	request Request
	payees  [1]*pb.Payee
}

type replySlot struct {
	reply    Reply
	response Response
}

// DecodeEnvelope is UnmarshalVTUnsafe with one allocation for all calls and their requests, and one for all replies and their responses.
func DecodeEnvelope(payload []byte) (*Envelope, error) {
	envelope, callCount, replyCount := new(Envelope), protoscan.CountFields(payload, callsFieldNumber), protoscan.CountFields(payload, repliesFieldNumber)
	if callCount+replyCount < 2 {
		return envelope, envelope.UnmarshalVTUnsafe(payload)
	}
	calls, replies := make([]callSlot, callCount), make([]replySlot, replyCount)
	envelope.Calls, envelope.Replies = make([]*Call, 0, callCount), make([]*Reply, 0, replyCount)
	// The generated decoder fills a message field that is already set.
	decodeCall := func(body []byte) error {
		slot := &calls[len(envelope.Calls)]
		if envelope.Calls = append(envelope.Calls, &slot.call); hasField(body, requestFieldNumber) {
			slot.call.Request, slot.request.Payees = &slot.request, slot.payees[:0]
		}
		return slot.call.UnmarshalVTUnsafe(body)
	}
	decodeReply := func(body []byte) error {
		slot := &replies[len(envelope.Replies)]
		if envelope.Replies = append(envelope.Replies, &slot.reply); hasField(body, responseFieldNumber) {
			slot.reply.Response = &slot.response
		}
		return slot.reply.UnmarshalVTUnsafe(body)
	}
	return envelope, protoscan.VisitElements(payload, callsFieldNumber, decodeCall, func(field []byte) error {
		return protoscan.VisitElements(field, repliesFieldNumber, decodeReply, envelope.UnmarshalVTUnsafe)
	})
}

func hasField(body []byte, number protowire.Number) bool {
	return protoscan.FindField(body, number) == number
}
