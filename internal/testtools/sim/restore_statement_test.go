package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestBalanceInsideASummarizedPeriodIsNotAnswered(t *testing.T) {
	t.Parallel()
	f := startReplayFixture(t)
	first := f.confirmWrite(formatUnitDeposit("us.first")).answer.Timestamp
	f.runFor(time.Second)
	last := f.confirmWrite(formatUnitDeposit("us.last")).answer.Timestamp
	f.summarizeAndRestore()
	f.runFor(5 * time.Second)
	convertTimestamp := func(timestamp uint64) *timestamppb.Timestamp { return timestamppb.New(time.Unix(0, int64(timestamp))) }
	before, inside, after := convertTimestamp(first-uint64(5*time.Second)), convertTimestamp(first+1), convertTimestamp(last+uint64(10*time.Second))
	for _, region := range []int{regionUS, regionEU} {
		converter, request := f.regions[region].converter, new(wire.Request)
		require.NoError(t, converter.ConvertGetBalance(&pb.GetBalanceRequest{AccountId: "us.a", Time: inside}, request))
		require.Equal(t, wire.Code_RESTORED, f.callNode(f.drawServer(region), request).GetCode())
		for period, expectedCode := range map[[2]*timestamppb.Timestamp]wire.Code{
			{nil, inside}: wire.Code_RESTORED, {inside, after}: wire.Code_RESTORED, {nil, before}: wire.Code_OK, {before, after}: wire.Code_OK, {}: wire.Code_OK,
		} {
			request = new(wire.Request)
			require.NoError(t, converter.ConvertGetStatement(&pb.GetStatementRequest{AccountId: "us.a", StartTime: period[0], EndTime: period[1]}, request))
			require.Equal(t, expectedCode, f.callNode(f.drawServer(region), request).GetCode(), "period %v in region %d", period, region)
		}
	}
}
