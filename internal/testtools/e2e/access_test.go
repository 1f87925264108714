package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// runCommandLine returns the standard output of a command that must succeed.
func (c *devCluster) runCommandLine(t *testing.T, line string) string {
	t.Helper()
	var diagnostics strings.Builder
	command := newCommand(t, append(strings.Fields(line), "--data-dir", c.directory, "--timeout", operationTimeout.String())...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	require.NoError(t, err, "%s: %s%s", line, output, &diagnostics)
	return strings.TrimSpace(string(output))
}

// newScopedClient creates a token, and returns a client of region us that has it.
func (c *devCluster) newScopedClient(t *testing.T, name, flags string) *client.Client {
	endpoints := *c.endpoints
	endpoints.Token = c.runCommandLine(t, "token create "+name+" "+flags)
	ledger, err := client.New(&endpoints, client.Options{Region: "us", Timeout: operationTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ledger.Close()) })
	return ledger
}

func TestScopesLimitTokensAndTheAuditorSeesTheirNames(t *testing.T) {
	c, ctx, accountID := getSharedCluster(t), newContext(t), newID("us")
	treasury, compliance := c.newScopedClient(t, "treasury", "--scope funding --expires 1h"), c.newScopedClient(t, "compliance", "--scope freezes,payments")
	require.Regexp(t, `treasury +funding +\w+ +\d{4}-`, c.runCommandLine(t, "token list"))
	cursor := c.waitForFeedEnd(t)

	_, err := treasury.CreateAccount(ctx, accountID, "USD", 100, client.WithFrozen())
	require.NoError(t, err)
	_, err = compliance.Deposit(ctx, accountID, 9e18)
	require.ErrorContains(t, err, "has scope payments,freezes, and this operation requires scope funding")
	_, err = treasury.UnfreezeAccount(ctx, accountID)
	require.ErrorContains(t, err, "requires scope freezes")
	// The ID's owner is another region, and the retry has another token.
	for _, ledger := range []*client.Client{treasury, c.clients["ap"]} {
		response, err := ledger.Deposit(ctx, accountID, 5, client.WithID("eu.deposit"))
		require.NoError(t, err)
		require.Equal(t, "treasury", response.GetTokenName())
	}
	require.Regexp(t, `us\.opening-freeze +\S+ +treasury`, c.runCommandLine(t, "account get "+accountID))
	_, err = compliance.UnfreezeAccount(ctx, accountID, client.WithID("us.unfreeze"))
	require.NoError(t, err)

	c.waitForConvergence(t)
	require.Regexp(t, `eu\.deposit .* treasury`, c.runCommandLine(t, "payment "+accountID+" eu.deposit"))
	require.Regexp(t, `opening .* treasury\n.* deposit .* treasury`, c.runCommandLine(t, "account entries "+accountID+" --region af"))
	require.Regexp(t, `(?s) opening [^\n]*treasury\n.* unfreeze [^\n]*compliance`, c.runCommandLine(t, "changes --region af --cursor "+cursor))

	c.runCommandLine(t, "token revoke treasury")
	var history struct{ Changes []map[string]any }
	require.NoError(t, json.Unmarshal([]byte(c.runCommandLine(t, "cluster history --json --region af")), &history))
	var lines []string
	for _, change := range history.Changes {
		if line := fmt.Sprint(change["token_name"], ": ", change["description"]); strings.Contains(line, `"treasury"`) {
			lines = append(lines, line)
		}
	}
	require.Regexp(t, `^admin: create token "treasury" \(\w+\) with scope funding until \S+;admin: revoke token "treasury" \(\w+\)$`, strings.Join(lines, ";"))
}

// waitForFeedEnd returns the cursor after all changes so far in region af.
func (c *devCluster) waitForFeedEnd(t *testing.T) string {
	c.waitForConvergence(t)
	return c.sendHTTP(t, httpRequest{region: "af", path: "/v1/changes?cursor=latest"}).body["next_cursor"].(string)
}

func TestPayrollWithRightsRegionsIsPaidWhileARegionIsIsolated(t *testing.T) {
	const employeeCount, salary = 200, 300_000
	c, ctx, path := getSharedCluster(t), newContext(t), filepath.Join(t.TempDir(), "accounts.csv")
	opened, imported, changed, unchanged, employee := newID("us"), newID("us"), newID("us"), newID("us"), newID("us")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "id,currency,opening_balance,rights_regions\n%s,USD,%d,us\n%s,USD,%[2]d,\n%[4]s,USD,%[2]d,\n%[5]s,USD,0,\n",
		imported, employeeCount*salary, changed, unchanged, employee), 0o600))
	c.runCommandLine(t, "import "+path)
	c.runCommandLine(t, fmt.Sprintf("account create %s --currency USD --opening-balance %d --rights-regions us,eu", opened, employeeCount*salary))
	c.runCommandLine(t, "account rights-regions "+changed+" us --id af.change")
	waitUntil(t, "the rights have returned to us", func() bool {
		account, err := c.clients["us"].GetAccount(ctx, changed)
		return err == nil && account.GetRights()["us"] == account.GetBalance()
	})
	require.Regexp(t, `RIGHTS REGIONS\n\S+ +us eu`, c.runCommandLine(t, "account get "+opened))

	c.applyFault(t, "isolate af")
	defer c.waitForConvergence(t)
	defer c.applyFault(t, "heal")
	for payer, isFullyPaid := range map[string]bool{opened: true, imported: true, changed: true, unchanged: false} {
		operations, outcomes := make([]*pb.Operation, employeeCount), make(chan pb.Status, employeeCount)
		for index := range operations {
			operations[index] = &pb.Operation{Request: &pb.Operation_Transfer{Transfer: &pb.TransferRequest{AccountId: payer, To: employee, Amount: salary}}}
		}
		c.clients["us"].Submit(ctx, operations, client.SubmitOptions{}, func(_ int, result *pb.Result, _ error) { outcomes <- result.GetWrite().GetStatus() })
		paidCount := 0
		for range employeeCount {
			if <-outcomes == client.Confirmed {
				paidCount++
			}
		}
		require.Equal(t, isFullyPaid, paidCount == employeeCount, "%s paid %d of %d", payer, paidCount, employeeCount)
	}
}
