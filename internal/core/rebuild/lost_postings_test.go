package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostGrantIsNoFeedCorrection(t *testing.T) {
	grant := LostGrant{Recipient: 1, Amount: 5, Timestamp: 3, SpendTimestamp: 7}
	require.Zero(t, new(grant.newPosting()).GetFeedCorrection())
}
