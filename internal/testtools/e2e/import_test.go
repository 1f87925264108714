package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportedFrozenAccountIsRefusedInEveryRegion(t *testing.T) {
	c, frozenID, activeID, path := getSharedCluster(t), newID("us"), newID("eu"), filepath.Join(t.TempDir(), "accounts.csv")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil,
		"\uFEFFid,currency,opening_balance,frozen,reference,metadata\r\n%s,HUF,123456,TRUE,Kovács,\"{\"\"tier\"\":\"\"gold\"\"}\"\r\n"+
			"\uFEFFID;Currency;Opening Balance\r\n%s;HUF;44\r\n", frozenID, activeID), 0o600))
	runImport := func(total string) (string, error) {
		command := newCommand(t, "import", "--data-dir", c.directory, path, "--expect-count", "2", "--expect-total", total)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	accountCount := c.waitForConvergence(t).GetAccountCount()
	output, err := runImport("HUF=123501")
	require.Error(t, err)
	require.Contains(t, output, "the HUF total is 123500 minor units, expected 123501")
	require.Equal(t, accountCount, c.waitForConvergence(t).GetAccountCount())

	for range 2 {
		output, err = runImport("HUF=123500")
		require.NoError(t, err, output)
		require.Regexp(t, `HUF +2 +1 +123500 +1235\.00\n`, output)
		for _, region := range regions {
			c.requireRefused(t, newPayment(region, frozenID, "withdrawals", 1), "account_frozen")
		}
	}
	c.requireConfirmed(t, newPayment("eu", activeID, "withdrawals", 1))
	c.requireBalances(t, map[string]int64{frozenID: 123456, activeID: 43})
	require.Subset(t, c.sendHTTP(t, httpRequest{region: "af", path: "/v1/accounts/" + frozenID}).body,
		jsonObject{"frozen": true, "reference": "Kovács", "metadata": jsonObject{"tier": "gold"}})
}
