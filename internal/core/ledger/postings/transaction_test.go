package postings

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/internal/base/legs"
)

func newTestTransaction() *pb.Transaction {
	return &pb.Transaction{RightsUnreachable: true, Legs: []*pb.LegOutcome{
		{From: "us.a", To: "us.x", RequestedAmount: 1 << 62, UpTo: true, Currency: "USD"},
		{From: "us.b", To: "us.x", RemainderOf: new(uint32(0)), UpTo: true, Amount: 7, Currency: "USD"},
		{From: "us.c", To: "us.y", RequestedAmount: 2, UpTo: true, Currency: "EUR"},
	}}
}

func TestTransactionSurvivesItsEncoding(t *testing.T) {
	confirmed, refused := newTestTransaction(), legs.CopyRequest(newTestTransaction())
	refused.RefusedLeg = new(uint32(0))
	confirmedBytes, refusedBytes := AppendTransaction(nil, confirmed, 0, true), AppendTransaction(nil, refused, 0, false)
	require.True(t, proto.Equal(confirmed, (&Posting{Transaction: confirmedBytes}).DecodeTransaction()))
	require.True(t, proto.Equal(refused, (&Posting{Transaction: refusedBytes}).DecodeTransaction()))

	require.True(t, hasSameLegs(confirmedBytes, refusedBytes))
	confirmed.Legs[1].Amount++
	require.False(t, hasSameLegs(confirmedBytes, AppendTransaction(nil, confirmed, 0, true)))
	refused.Legs[2].UpTo = false
	require.False(t, hasSameLegs(confirmedBytes, AppendTransaction(nil, refused, 0, false)))
}

func TestOnlyTheFirstPartIsRecordedWithoutAnAmount(t *testing.T) {
	transaction := newTestTransaction()
	var descriptions []string
	for _, record := range (&Posting{Transaction: AppendTransaction(nil, transaction, 0, true)}).ListTransactionRecords(transaction, 9, 0) {
		require.EqualValues(t, 9, record.Timestamp)
		descriptions = append(descriptions, fmt.Sprintf("%s %d %t %t", record.OwnerID, record.Amount, record.IsTransactionPart(), record.IsDelivered()))
	}
	require.Equal(t, []string{"us.a 0 true false", "us.b 7 true true", "us.x 7 false true"}, descriptions)
}
