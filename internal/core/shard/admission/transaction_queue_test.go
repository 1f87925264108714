package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/shard/call"
	"woodhaven.example/escrowdb/internal/core/turn"
	"woodhaven.example/escrowdb/internal/wire"
)

func TestTransactionHoldsItsSlotUntilItsAnswerOrMaxSlotAge(t *testing.T) {
	clock := new(turn.Clock)
	queue := NewTransactionQueue(clock)
	newTransaction := func(client uint32) *call.Operation {
		return &call.Operation{Request: &wire.Request{Client: client}, Deadline: 10 * maxQueueDelay}
	}
	var batch []*call.Operation
	for index := range 4 * transactionWindowSize {
		batch = append(batch, newTransaction(1))
		require.Equal(t, index < transactionWindowSize, queue.AdmitTransaction(batch[index]) == Serve)
	}
	require.Empty(t, queue.ReleaseTransactions())

	light := newTransaction(2)
	require.Equal(t, Serve, queue.AdmitTransaction(light), "a client without a backlog bypasses the queue")
	for _, answered := range []*call.Operation{light, batch[0], batch[0]} {
		queue.ReleaseSlot(answered)
	}
	require.Equal(t, batch[transactionWindowSize:][:1], queue.ReleaseTransactions())

	clock.Now = maxSlotAge
	require.Len(t, queue.ReleaseTransactions(), transactionWindowSize)
	queue.ReleaseSlot(batch[1])
	require.Empty(t, queue.ReleaseTransactions(), "a late answer frees no second slot")

	clock.Now = maxQueueDelay
	require.Equal(t, Reject, queue.AdmitTransaction(newTransaction(1)))
}
