package replica

import (
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

// newFollowerAck returns the answer of a node of region to a status from the node from.
func newFollowerAck(region int, from config.NodeID, shard uint32) *wire.RegionMessage {
	return &wire.RegionMessage{Shard: shard, FromRegion: uint32(region), ToRegion: uint32(from.Region()), IsFollowerAck: true}
}

// EncodeStatusAcknowledgements returns the envelope that answers the statuses in payload, a message from a node of another region, or nil
// if it has none. A driver sends it while no Host takes its inputs, since that region would take silence for a partition, and refuse debits.
func EncodeStatusAcknowledgements(cluster *config.Cluster, self, from config.NodeID, payload []byte) []byte {
	var received wire.Envelope
	if received.UnmarshalVTUnsafe(payload) != nil {
		return nil
	}
	answer := &wire.Envelope{ConfigurationVersion: cluster.Version, RestoreVersion: cluster.Regions[self.Region()].Restore.Version}
	for _, message := range received.RegionMessages {
		if message.Status != nil {
			ack := newFollowerAck(self.Region(), from, message.Shard)
			ack.RestoreVersion, answer.RegionMessages = answer.RestoreVersion, append(answer.RegionMessages, ack)
		}
	}
	if len(answer.RegionMessages) == 0 {
		return nil
	}
	return wire.Marshal(answer)
}
