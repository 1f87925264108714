package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestTimingDoesNotDependOnTheOffsetBetweenClocks(t *testing.T) {
	const ms = time.Millisecond
	for _, offset := range []time.Duration{0, time.Hour, -90 * ms} {
		times := new(CallTimes)
		(&Envelope{Calls: []*Call{{}, {Times: times}}}).StampDepartures(104 * ms)
		times.StampArrival(offset+105*ms).StampCommit(offset+108*ms, offset+113*ms)
		(&Envelope{Replies: []*Reply{{}, {Times: times.StampAnswer(offset + 119*ms)}}}).StampDepartures(offset + 126*ms)
		expected := &pb.Timing{GatewayUs: 4000, ForwardUs: 2000, RoundUs: 3000, ReplicationUs: 5000, BarrierUs: 6000}
		require.True(t, proto.Equal(expected, times.ComputeTiming(100*ms, 127*ms)), offset)
	}
	localRead := new(CallTimes).StampArrival(101 * ms).StampAnswer(110 * ms)
	require.True(t, proto.Equal(&pb.Timing{GatewayUs: 1000, BarrierUs: 9000}, localRead.ComputeTiming(100*ms, 110*ms)))
}
