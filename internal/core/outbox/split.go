package outbox

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

// fragmentTimeout is how long an incomplete field is kept without a further fragment.
const fragmentTimeout = 10 * time.Second

// splitEnvelope divides payload, the encoding of envelope, into envelopes with at most sizeLimit bytes of its fields each.
//
// Every element of a repeated field is a message that tolerates loss and reordering by itself, so the parts are independent.
// Each repeats the fields that describe the sender. One field above sizeLimit, such as a large snapshot, travels in fragments.
func splitEnvelope(envelope *wire.Envelope, payload []byte, sizeLimit int) (parts [][]byte) {
	header := wire.Marshal(&wire.Envelope{
		Disk: envelope.Disk, WallTime: envelope.WallTime, CanLead: envelope.CanLead, ConfigurationVersion: envelope.ConfigurationVersion,
		ConfigurationDigest: envelope.ConfigurationDigest, MembershipVersion: envelope.MembershipVersion, RestoreVersion: envelope.RestoreVersion,
		ClusterVersion: envelope.ClusterVersion, BatchIntervalUs: envelope.BatchIntervalUs, SaturationPercent: envelope.SaturationPercent,
		ShardCount: envelope.ShardCount, RegionCount: envelope.RegionCount, CommittedRegionCount: envelope.CommittedRegionCount, IsSettled: envelope.IsSettled,
		CallSendTime: envelope.CallSendTime, CallReceiverTime: envelope.CallReceiverTime,
	})
	for len(payload) > 0 {
		fields := payload[:measureFields(payload, sizeLimit)]
		if payload = payload[len(fields):]; len(fields) <= sizeLimit {
			parts = append(parts, slices.Concat(header, fields))
			continue
		}
		fragment := &wire.Fragment{FieldHash: xxhash.Sum64(fields), FieldSize: uint64(len(fields))}
		for fragment.Data = range slices.Chunk(fields, sizeLimit) {
			parts = append(parts, slices.Concat(header, wire.Marshal(&wire.Envelope{Fragment: fragment})))
			fragment.Offset += uint64(len(fragment.Data))
		}
	}
	return parts
}

// measureFields returns the size of the leading fields of a valid encoding that fit in sizeLimit, and at least of the first.
func measureFields(encoded []byte, sizeLimit int) (size int) {
	for size < len(encoded) {
		_, _, fieldSize := protowire.ConsumeField(encoded[size:])
		if size > 0 && size+fieldSize > sizeLimit {
			break
		}
		size += fieldSize
	}
	return size
}

// Assembler holds the incomplete field of each sender. Only live envelopes have fields that large, so a sender's
// fragments arrive in order unless the network fails. A resend of the same field continues after what has arrived.
type Assembler map[config.NodeID]partialField

type partialField struct {
	hash        uint64
	data        []byte
	receiveTime time.Duration
}

// addFragment returns the encoded field if fragment completes it, and otherwise nil.
func (a Assembler) addFragment(from config.NodeID, fragment *wire.Fragment, now time.Duration) []byte {
	var data []byte
	if a[from].hash == fragment.FieldHash {
		data = a[from].data
	}
	if fragment.Offset != uint64(len(data)) {
		return nil
	}
	if data = append(data, fragment.Data...); uint64(len(data)) < fragment.FieldSize {
		a[from] = partialField{fragment.FieldHash, data, now}
		return nil
	}
	delete(a, from)
	return data
}

// DropExpired forgets the fields whose fragments have stopped arriving.
func (a Assembler) DropExpired(now time.Duration) {
	maps.DeleteFunc(a, func(_ config.NodeID, field partialField) bool { return now-field.receiveTime >= fragmentTimeout })
}

func (o *Outbox) sendEnvelope(lane *outboxLane, envelope *wire.Envelope) {
	parts := [][]byte{wire.Marshal(envelope)}
	if len(parts[0]) > o.turn.Tuning.EnvelopeSize {
		parts = splitEnvelope(envelope, parts[0], o.turn.Tuning.EnvelopeSize)
		o.turn.Counters["envelopes_split"]++
	}
	for _, part := range parts {
		o.sendPayload(lane, part)
	}
}

func (o *Outbox) sendPayload(lane *outboxLane, payload []byte) {
	o.network.Send(lane.peer.node, lane.isBulk, payload)
	o.turn.Counters["messages_sent"]++
}

// DecodeEnvelope includes the field that the envelope's fragment completes. The result refers to payload.
func (a Assembler) DecodeEnvelope(from config.NodeID, payload []byte, now time.Duration, counters turn.Counters) (*wire.Envelope, error) {
	envelope, err := wire.DecodeEnvelope(payload)
	if err != nil || envelope.Fragment == nil {
		return envelope, err
	}
	counters["fragments_received"]++
	return envelope, envelope.UnmarshalVTUnsafe(a.addFragment(from, envelope.Fragment, now))
}
