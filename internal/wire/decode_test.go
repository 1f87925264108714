package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func encodeCallsAndReplies(count int) []byte {
	envelope := &Envelope{WallTime: 1, RaftMessages: []*RaftMessage{{Group: 1}}}
	for index := range uint64(count) {
		request := &Request{Operation: Operation_TRANSFER, Account: "us.payer", PaymentId: "us.payment", Amount: 1, Payees: []*pb.Payee{{To: "us.payee", Amount: 1}}}
		envelope.Calls = append(envelope.Calls, &Call{Id: index, TimeoutMs: 1, Request: request})
		envelope.Replies = append(envelope.Replies, &Reply{Id: index, Response: &Response{Timestamp: index}})
	}
	return Marshal(envelope)
}

func FuzzDecodeEnvelope(f *testing.F) {
	f.Add(encodeCallsAndReplies(3))
	f.Add(Marshal(&Envelope{Calls: []*Call{{Id: 1}, {Request: &Request{}}}, Replies: []*Reply{{Id: 1}, {Response: &Response{}}}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if actual, err := DecodeEnvelope(payload); err == nil {
			expected := new(Envelope)
			require.NoError(t, expected.UnmarshalVTUnsafe(payload))
			require.True(t, proto.Equal(expected, actual), "decoded %v, expected %v", actual, expected)
		}
	})
}

func TestDecodeEnvelopeAllocatesOnlyThePayeeOfACall(t *testing.T) {
	const callCount = 100
	payload := encodeCallsAndReplies(callCount)
	require.Less(t, testing.AllocsPerRun(10, func() {
		envelope, err := DecodeEnvelope(payload)
		require.NoError(t, err)
		require.Len(t, envelope.Calls, callCount)
	}), callCount+20.0)
}

func BenchmarkDecodeEnvelope(b *testing.B) {
	payload := encodeCallsAndReplies(32)
	for name, decode := range map[string]func() error{
		"generated": func() error { return new(Envelope).UnmarshalVTUnsafe(payload) },
		"slots":     func() error { _, err := DecodeEnvelope(payload); return err },
	} {
		b.Run(name, func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				require.NoError(b, decode())
			}
		})
	}
}
