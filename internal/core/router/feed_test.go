package router

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/config"
	"woodhaven.example/escrowdb/internal/wire"
)

const defaultReceiveLimit = 4 << 20

// Each shard returns at least one payment, whatever its share of the page's bytes.
func TestFeedPageOfManyShardsFitsTheDefaultReceiveLimit(t *testing.T) {
	responses := make([]*wire.Response, config.MaxShardCount)
	for shard := range responses {
		payment := &pb.Payment{Reference: strings.Repeat("r", 4500)}
		responses[shard] = &wire.Response{Feed: &wire.FeedPage{Payments: [][]byte{wire.Marshal(payment)}, Positions: []uint64{0, 1}}}
	}
	page := mergeFeedPages(responses, 10000)
	require.Less(t, page.SizeVT(), defaultReceiveLimit)
	require.True(t, page.HasMore)
	var advancedCount uint64
	for _, position := range page.Positions {
		advancedCount += position
	}
	require.Len(t, page.Payments, int(advancedCount))
}

func TestFeedPageHasTheOldestPaymentsOfAllShards(t *testing.T) {
	newResponse := func(times ...*timestamppb.Timestamp) *wire.Response {
		page := &wire.FeedPage{Positions: []uint64{0}, FinalTimestamp: 4e9}
		for index, decisionTime := range times {
			page.Payments = append(page.Payments, wire.Marshal(&pb.Payment{Amount: decisionTime.Seconds*10 + int64(decisionTime.Nanos), Time: decisionTime}))
			page.Positions = append(page.Positions, uint64(index+1))
		}
		return &wire.Response{Feed: page}
	}
	page := mergeFeedPages([]*wire.Response{
		newResponse(&timestamppb.Timestamp{Seconds: 1, Nanos: 5}, &timestamppb.Timestamp{Seconds: 3}), newResponse(),
		newResponse(&timestamppb.Timestamp{Seconds: 1, Nanos: 2}, &timestamppb.Timestamp{Seconds: 2}),
	}, 3)
	var amounts []int64
	for _, payment := range page.DecodePayments() {
		amounts = append(amounts, payment.Amount)
	}
	require.Equal(t, []int64{12, 15, 20}, amounts)
	require.Equal(t, []uint64{1, 0, 2}, page.Positions)
	require.EqualValues(t, 3e9-1, page.FinalTimestamp, "the next page has a payment of second 3")
}

// A shard lists its changes in the order of their arrival, so one of another region can follow a later one.
func TestFinalTimeOfAFeedPagePrecedesEveryChangeThatItOmits(t *testing.T) {
	newResponse := func(finalTimestamp uint64, seconds ...int64) *wire.Response {
		page := &wire.FeedPage{Positions: []uint64{0}, FinalTimestamp: finalTimestamp}
		for index, second := range seconds {
			page.Payments = append(page.Payments, wire.Marshal(&pb.Payment{Time: &timestamppb.Timestamp{Seconds: second}}))
			page.Positions = append(page.Positions, uint64(index+1))
		}
		return &wire.Response{Feed: page}
	}
	page := mergeFeedPages([]*wire.Response{newResponse(9e9, 3, 5, 2), newResponse(9e9, 4)}, 2)
	require.Equal(t, []uint64{1, 1}, page.Positions)
	require.EqualValues(t, 2e9-1, page.FinalTimestamp)
	require.True(t, page.HasMore)

	page = mergeFeedPages([]*wire.Response{newResponse(1e9), newResponse(9e9, 4)}, 2)
	require.EqualValues(t, 1e9, page.FinalTimestamp, "a shard without changes bounds the final time too")
	require.False(t, page.HasMore)
}
