package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
)

func TestFeedConsumerRebuildsFreezesInEitherOrder(t *testing.T) {
	const freeze, unfreeze = pb.PaymentKind_freeze, pb.PaymentKind_unfreeze
	var changes []*pb.Payment
	for index, step := range []struct {
		change      *pb.Payment
		expectedIDs []string
	}{
		{&pb.Payment{Id: "us.f1", Kind: freeze, OrderedByTime: new(true)}, []string{"us.f1"}},
		{&pb.Payment{Id: "eu.u1", Kind: unfreeze, OrderedByTime: new(true)}, nil},
		{&pb.Payment{Id: "eu.f0", Kind: freeze, OrderedByTime: new(true)}, []string{"eu.f0"}},
		{&pb.Payment{Id: "us.f2", Kind: freeze, OrderedByTime: new(true)}, []string{"eu.f0", "us.f2"}},
		{&pb.Payment{Id: "eu.u2", Kind: unfreeze}, []string{"eu.f0", "us.f2"}},
		{&pb.Payment{Id: "us.f3", Kind: freeze}, []string{"eu.f0", "us.f2", "us.f3"}},
		{&pb.Payment{Id: "eu.u3", Kind: unfreeze, LiftedFreezeIds: []string{"us.f2"}}, []string{"us.f3"}},
		{&pb.Payment{Id: "eu.u4", Kind: unfreeze, LiftedFreezeIds: []string{"us.f3"}}, nil},
		{&pb.Payment{Id: "us.f4", Kind: freeze, OrderedByTime: new(true)}, []string{"us.f4"}},
		{&pb.Payment{Id: "us.f5", Kind: freeze, OrderedByTime: new(true)}, []string{"us.f4", "us.f5"}},
		{&pb.Payment{Id: "eu.u5", Kind: unfreeze, RelatedId: "us.f5", LiftedFreezeIds: []string{"us.f5"}}, []string{"us.f4"}},
	} {
		step.change.ChangeId, step.change.Time = step.change.Id, &timestamppb.Timestamp{Seconds: int64(index)}
		changes = append(changes, step.change)
		expected := &pb.Account{Balance: "0", Held: "0", Frozen: len(step.expectedIDs) > 0}
		for _, id := range step.expectedIDs {
			expected.Freezes = append(expected.Freezes, &pb.Freeze{Id: id})
		}
		for range 2 {
			consumer := NewFeedConsumer([]string{"us", "eu"})
			consumer.ApplyChanges(changes)
			require.NoError(t, consumer.CompareAccount(expected), step.change.Id)
			slices.Reverse(changes)
		}
	}
}
