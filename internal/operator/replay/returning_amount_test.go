package replay

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A hold of 100 has a timeout of 10 s and a capture of 40. A returning_amount above what it has released would be advanced without funding.
func TestReturningAmountOfAHoldIsOnlyWhatItHasReleased(t *testing.T) {
	formatRequest := func(request string, timestamp time.Duration) string {
		return fmt.Sprintf(`{"request":%s,"answer":%s}`, request, formatConfirmation(int(timestamp)))
	}
	for name, test := range map[string]struct {
		keepsOpen      bool
		withdrawalTime time.Duration
		expected       int64
	}{
		"ended by the capture":      {withdrawalTime: 3 * time.Second, expected: 60},
		"open at the last debit":    {keepsOpen: true, withdrawalTime: 3 * time.Second, expected: 0},
		"expired at the last debit": {keepsOpen: true, withdrawalTime: 12 * time.Second, expected: 60},
	} {
		writes := parseLines(t,
			formatRequest(`{"create_hold":{"account_id":"us.a","id":"eu.hold","to":"us.b","amount":"100","timeout":"10s"}}`, time.Second),
			formatRequest(fmt.Sprintf(`{"capture_hold":{"account_id":"us.a","id":"eu.capture","hold_id":"eu.hold","amount":"40","keep_open":%t}}`, test.keepsOpen), 2*time.Second),
			formatLine("withdraw", "us.cash", 60, formatConfirmation(int(test.withdrawalTime))))
		hold, histories := writes[0], listHoldHistories(writes)
		require.Len(t, histories, 1, name)
		setReturningAmounts(writes[:2], map[writeKey]*holdHistory{hold.getKey(): histories[0]}, map[string]*Write{"us.a": writes[2]})
		require.NotNil(t, hold.message.ReturningAmount, name)
		require.Equal(t, test.expected, hold.message.GetReturningAmount(), name)
	}
}
