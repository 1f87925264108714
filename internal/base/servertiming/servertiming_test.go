package servertiming

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestParseInvertsFormatAndSkipsOtherMetrics(t *testing.T) {
	timing := &pb.Timing{Node: "us-4", GatewayUs: 4210, ForwardUs: 1900, RoundUs: 1, ReplicationUs: 3000, ReplyUs: 1_234_567}
	text := Format(timing)
	require.Equal(t, `node;desc="us-4", gateway;dur=4.21, forward;dur=1.9, round;dur=0.001, replication;dur=3, barrier;dur=0, reply;dur=1234.567`, text)
	require.True(t, proto.Equal(timing, Parse("proxy;dur=7, "+text+", barrier;dur=NaN, barrier;dur=-1")))
	require.Nil(t, Parse("proxy;dur=7"))
	require.Nil(t, Parse(""))
}
