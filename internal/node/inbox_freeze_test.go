package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/wire"
)

func TestFullInboxTakesABoundedNumberOfFreezes(t *testing.T) {
	queue := newInbox()
	countAccepted := func(operation wire.Operation) (count int) {
		for queue.addSubmission(&submission{requests: []*wire.Request{{Operation: operation}}}) {
			count++
		}
		return count
	}
	require.Equal(t, maxQueuedRequestCount, countAccepted(wire.Operation_DEPOSIT))
	require.Equal(t, freezeAllowance, countAccepted(wire.Operation_FREEZE))
}
