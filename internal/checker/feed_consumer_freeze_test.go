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
		change   *pb.Payment
		isFrozen bool
	}{
		{&pb.Payment{Id: "us.f1", Kind: freeze, OrderedByTime: new(true)}, true},
		{&pb.Payment{Id: "eu.u1", Kind: unfreeze, OrderedByTime: new(true)}, false},
		{&pb.Payment{Id: "us.f2", Kind: freeze, OrderedByTime: new(true)}, true},
		{&pb.Payment{Id: "eu.u2", Kind: unfreeze}, true},
		{&pb.Payment{Id: "us.f3", Kind: freeze}, true},
		{&pb.Payment{Id: "eu.u3", Kind: unfreeze, LiftedFreezeIds: []string{"us.f2"}}, true},
		{&pb.Payment{Id: "eu.u4", Kind: unfreeze, LiftedFreezeIds: []string{"us.f3"}}, false},
	} {
		step.change.ChangeId, step.change.Time = step.change.Id, &timestamppb.Timestamp{Seconds: int64(index)}
		changes = append(changes, step.change)
		for range 2 {
			consumer := NewFeedConsumer([]string{"us", "eu"})
			consumer.ApplyChanges(changes)
			require.NoError(t, consumer.CompareAccount(&pb.Account{Balance: "0", Held: "0", Frozen: step.isFrozen}), step.change.Id)
			slices.Reverse(changes)
		}
	}
}
