package fairqueue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientsAreServedInTurnAndInOrder(t *testing.T) {
	var queue Queue[byte, string]
	for _, item := range []string{"a1", "a2", "a3", "a4", "b1", "c1", "c2"} {
		queue.AddItem(item[0], item)
	}
	require.Equal(t, 3, queue.CountClients())
	require.Equal(t, []string{"c1", "c2"}, queue.ListItems('c'))
	var taken []string
	for queue.CountItems() > 0 {
		taken = append(taken, queue.TakeItem())
	}
	require.Equal(t, []string{"a1", "b1", "c1", "a2", "c2", "a3", "a4"}, taken)
	require.Empty(t, queue.byClient)
	require.Zero(t, queue.CountClients())
}
