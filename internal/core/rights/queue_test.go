package rights

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/internal/core/ledger/postings"
)

func TestDelayQueueMatchesSliceModel(t *testing.T) {
	random, queue := rand.New(rand.NewPCG(1, 0)), newDelayQueue(10)
	var expected []delayedAccount
	for now := range time.Duration(300) {
		due := queue.appendDue(nil, now)
		queue.visitDue(now, func(account postings.AccountKey, region int) {
			require.Equal(t, delayedAccount{account: account, region: int32(region), dueTime: now}, expected[0])
			require.Equal(t, account, due[0])
			expected, due = expected[1:], due[1:]
		})
		require.Empty(t, due)
		for range random.IntN(1 + int(now)/2) {
			account, region := postings.AccountKey(random.IntN(2000)), random.Int32N(regionCount)
			require.True(t, queue.add(account, int(region)))
			if index := slices.IndexFunc(expected, func(entry delayedAccount) bool { return entry.account == account }); index >= 0 {
				expected[index].region = region
			} else {
				expected = append(expected, delayedAccount{account: account, region: region, dueTime: now + queue.delay})
			}
		}
		require.Len(t, expected, queue.countEntries())
	}
	require.Greater(t, len(queue.ring), minQueueCapacity)
}
