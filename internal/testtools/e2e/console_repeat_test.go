//go:build external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
)

func TestConsoleNamesTheOriginalOfADuplicate(t *testing.T) {
	c := getSharedCluster(t)
	accountID := c.openAccount(t, "us", 100)
	heal := c.isolateRegion(t, "eu")
	for _, region := range []string{"us", "eu"} {
		_, err := c.clients[region].Deposit(newContext(t), accountID, 500, client.WithID(region+".rrn"), client.WithMatchAnyRegion())
		require.NoError(t, err)
	}
	heal()
	b := openNodeConsole(t, c, "account="+accountID+"&payer="+accountID+"&payment=eu.rrn")
	b.waitForText("#entries", `deposit eu\.rrn, a duplicate of us\.rrn`)
	b.waitForText("#payment-details", `duplicate of\s*us\.rrn`)
	b.findPayment(accountID, "ap.rrn")
	b.waitForText("#payment-message", `has no payment ap\.rrn, but has us\.rrn`)
}
