package outbox

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

const testEnvelopeSize = 1000

func newSnapshotEnvelope(value byte) *wire.Envelope {
	snapshot := &wire.RaftSnapshot{State: bytes.Repeat([]byte{value}, 3*testEnvelopeSize)}
	return &wire.Envelope{RaftMessages: []*wire.RaftMessage{{Snapshot: snapshot}}}
}

// mergeParts returns everything that receiver decodes from parts.
func mergeParts(t *testing.T, receiver Assembler, parts ...[]byte) *wire.Envelope {
	merged := new(wire.Envelope)
	for _, part := range parts {
		envelope, err := receiver.DecodeEnvelope(0, part, 0, turn.Counters{})
		require.NoError(t, err)
		envelope.Fragment = nil
		proto.Merge(merged, envelope)
	}
	return merged
}

func TestPartsHoldTheWholeEnvelopeAndEachDescribesTheSender(t *testing.T) {
	envelope := newSnapshotEnvelope(1)
	envelope.Disk, envelope.WallTime, envelope.CanLead, envelope.ConfigurationVersion = &wire.DiskPosition{Sequence: 5}, 6, true, 7
	for id := range uint64(500) {
		envelope.Replies = append(envelope.Replies, &wire.Reply{Id: id})
	}
	envelope.RegionMessages = []*wire.RegionMessage{{Shard: 1}, {Replies: envelope.Replies}, {Shard: 2}}
	parts := splitEnvelope(envelope, wire.Marshal(envelope), testEnvelopeSize)
	require.True(t, proto.Equal(envelope, mergeParts(t, Assembler{}, parts...)))
	for _, part := range parts {
		require.Less(t, len(part), testEnvelopeSize+128)
		decoded := mergeParts(t, Assembler{}, part)
		require.Equal(t, []any{uint64(5), int64(6), true, uint64(7)},
			[]any{decoded.Disk.GetSequence(), decoded.WallTime, decoded.CanLead, decoded.ConfigurationVersion})
	}
}

// A scalar field that is added to Envelope must be repeated in every part, unless it is listed here as a message.
func TestEveryPartRepeatsEveryScalarFieldThatIsNoMessage(t *testing.T) {
	messageFields := []protoreflect.Name{"refuted_rollback_nonce", "configuration", "requests_node_report"}
	maxValues := map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.Uint32Kind: uint32(math.MaxUint16), protoreflect.Uint64Kind: uint64(math.MaxUint32),
		protoreflect.Fixed64Kind: uint64(math.MaxUint64), protoreflect.Sfixed64Kind: int64(math.MaxInt64),
	}
	header := new(wire.Envelope)
	fields := header.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message() == nil && !field.IsList() && !slices.Contains(messageFields, field.Name()) {
			require.Contains(t, maxValues, field.Kind(), field.Name())
			header.ProtoReflect().Set(field, protoreflect.ValueOf(maxValues[field.Kind()]))
		}
	}
	envelope := newSnapshotEnvelope(1)
	proto.Merge(envelope, header)
	for _, part := range splitEnvelope(envelope, wire.Marshal(envelope), testEnvelopeSize) {
		require.Less(t, len(part), testEnvelopeSize+128)
		require.Equal(t, header.String(), mergeParts(t, Assembler{}, part).String())
	}
}

func TestFragmentsTolerateLossDuplicationAndReordering(t *testing.T) {
	envelope, other, receiver := newSnapshotEnvelope(1), newSnapshotEnvelope(2), Assembler{}
	parts := splitEnvelope(envelope, wire.Marshal(envelope), testEnvelopeSize)
	otherParts := splitEnvelope(other, wire.Marshal(other), testEnvelopeSize)
	require.Empty(t, mergeParts(t, receiver, otherParts[0], parts[0], parts[1], parts[1], otherParts[2], parts[3]).RaftMessages)
	require.True(t, proto.Equal(envelope, mergeParts(t, receiver, parts[0], parts[2], parts[3])), "the resend lacks only what has arrived")
	require.Empty(t, receiver)

	mergeParts(t, receiver, parts[0])
	receiver.DropExpired(fragmentTimeout)
	require.Empty(t, receiver)
}
