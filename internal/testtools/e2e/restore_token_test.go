package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/token"
)

func TestClientsPassOnTokensAfterTheRestoreOfARegion(t *testing.T) {
	c := startRecordingCluster(t)
	accountID := c.openAccount(t, "us", 0)
	survivingToken := c.requireConfirmed(t, newPayment("us", accountID, "deposits", 1))
	c.waitForConvergence(t)
	c.applyRegionFault(t, "kill", "eu")
	lostToken := c.requireConfirmed(t, newPayment("us", accountID, "deposits", 10))
	c.applyRegionFault(t, "kill", "us")
	c.removeDisks(t, "us-1", "us-2", "us-3")
	c.applyRegionFault(t, "start", "eu")
	c.requireSuccess(t, "restore", "us", "--accept-data-loss", "--full-history")
	openClient := func(region, consistencyToken string) *client.Client {
		ledger, err := client.New(c.endpoints, client.Options{Region: region, Timeout: operationTimeout, AttemptTimeout: operationTimeout})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, ledger.Close()) })
		require.NoError(t, ledger.MergeConsistencyToken(consistencyToken))
		return ledger
	}
	closedClient := openClient("us", lostToken)
	_, err := closedClient.GetAccount(newContext(t), accountID)
	require.ErrorIs(t, err, client.ErrRestored)
	require.NoError(t, closedClient.MergeConsistencyToken(survivingToken), "the region is still closed")

	c.requireSuccess(t, "open", "us", "--accept-data-loss")
	later, err := openClient("us", "").Deposit(newContext(t), accountID, 100)
	require.NoError(t, err)
	laterToken, err := token.Parse(later.GetConsistencyToken())
	require.NoError(t, err)

	for _, region := range []string{"us", "eu"} {
		shared := openClient(region, later.GetConsistencyToken())
		require.NoError(t, shared.MergeConsistencyToken(survivingToken))
		_, err := shared.GetAccount(newContext(t), accountID)
		require.NoError(t, err)
		require.NoError(t, shared.MergeConsistencyToken(lostToken))

		source := openClient("us", lostToken)
		_, err = source.GetPayment(newContext(t), accountID, later.GetId(), client.WithConsistencyToken(""))
		require.NoError(t, err)
		for _, reader := range []*client.Client{shared, openClient(region, source.GetConsistencyToken()), source} {
			_, err = reader.GetAccount(newContext(t), accountID)
			require.ErrorIs(t, err, client.ErrRestored)
			require.Equal(t, pb.ErrorCause_token_lost, client.GetErrorDetails(err).GetCause())
			replacement, err := token.Parse(reader.GetConsistencyToken())
			require.NoError(t, err)
			require.True(t, replacement.Covers(laterToken.Positions[0]), "the replacement covers the payment of the lookup")
			account, err := reader.GetAccount(newContext(t), accountID)
			require.NoError(t, err)
			require.Equal(t, "101", account.GetBalance())
		}
	}
}
