package e2e

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

// exactAmount is the lowest integer that a float64 cannot hold.
const exactAmount = 9007199254740993

func (c *devCluster) getJSON(t *testing.T, region, path string) jsonObject {
	t.Helper()
	response := c.sendHTTP(t, httpRequest{region: region, path: path})
	require.Equal(t, http.StatusOK, response.statusCode, "%s: %v", path, response.body)
	return response.body
}

// readFeed returns the changes in us from cursor to the end, and the next cursor.
func (c *devCluster) readFeed(t *testing.T, cursor string, pageSize int32) (changes []*pb.Payment, next string) {
	t.Helper()
	for {
		page, err := c.clients["us"].ListChanges(newContext(t), &pb.ListChangesRequest{Cursor: cursor, PageSize: pageSize})
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.GetChanges()), int(pageSize))
		if changes, cursor = append(changes, page.GetChanges()...), page.GetNextCursor(); !page.GetHasMore() {
			return changes, cursor
		}
	}
}

func TestEveryWriteRouteIsIdempotentAndExact(t *testing.T) {
	c := getSharedCluster(t)
	_, cursor := c.readFeed(t, client.LatestCursor, 1)
	payer, payee := newID("us"), c.openAccount(t, "us", 0)
	payerPath := "/v1/accounts/" + payer
	writes := []httpRequest{
		{path: "/v1/accounts", body: jsonObject{"id": payer, "currency": "USD", "opening_balance": exactAmount}},
		{path: payerPath + "/deposits", body: jsonObject{"id": "us.deposit", "amount": 3 * exactAmount}},
		{path: payerPath + "/withdrawals", body: jsonObject{"id": "us.withdrawal", "amount": exactAmount}},
		{path: payerPath + "/transfers", body: jsonObject{"id": "us.transfer", "to": payee, "amount": exactAmount}},
		{path: payerPath + "/holds", body: jsonObject{"id": "us.hold", "to": payee, "amount": 2 * exactAmount, "timeout": "600s"}},
		{path: payerPath + "/holds/us.hold/adjustments", body: jsonObject{"id": "us.adjustment", "amount": 2 * exactAmount, "timeout": "900s"}},
		{path: payerPath + "/holds/us.absent/voids", body: jsonObject{"id": "us.early-void", "allow_missing": true}},
		{path: payerPath + "/holds/us.hold/captures", body: jsonObject{"id": "us.capture", "amount": exactAmount, "keep_open": true}},
		{path: payerPath + "/holds/us.hold/voids", body: jsonObject{"id": "us.void"}},
		{path: "/v1/accounts/" + payee + "/refunds", body: jsonObject{
			"id": "us.refund", "payer": payer, "payment_id": "us.capture", "amount": exactAmount,
		}},
		{path: payerPath + "/freezes", body: jsonObject{"id": "us.freeze"}},
		{path: payerPath + "/unfreezes", body: jsonObject{"id": "us.unfreeze", "freeze_id": "us.freeze"}},
	}
	for _, write := range writes {
		write.body["reference"], write.body["metadata"] = "=1+1 für", jsonObject{"reason": "none", "b": "2"}
		// eu forwards the first attempt to us.
		token := c.requireConfirmed(t, write.withRegion("eu"))
		require.Equal(t, token, c.requireConfirmed(t, write.withRegion("us")), write.path)
		require.Equal(t, token, c.requireConfirmed(t, write.withRegion("eu")), write.path)
		write.body = maps.Clone(write.body)
		write.body["metadata"] = jsonObject{"reason": "none"}
		for _, region := range []string{"us", "eu"} {
			require.Equal(t, http.StatusConflict, c.sendHTTP(t, write.withRegion(region)).statusCode, write.path)
		}
	}

	exact := formatAmount(exactAmount)
	require.Subset(t, c.getJSON(t, "eu", payerPath), jsonObject{
		"balance": formatAmount(2 * exactAmount), "held": "0", "frozen": false, "reference": "=1+1 für",
		"metadata": jsonObject{"reason": "none", "b": "2"},
	})
	require.Subset(t, c.getJSON(t, "eu", payerPath+"/holds/us.hold"),
		jsonObject{"state": "voided", "captured": exact, "released": exact, "remaining": "0"})
	require.Subset(t, c.getJSON(t, "eu", payerPath+"/payments/us.capture"),
		jsonObject{"kind": "capture", "amount": exact, "related_id": "us.hold"})
	require.Equal(t, exact, c.getJSON(t, "eu", "/v1/accounts/"+payee+"/balance?time=9999-01-01T00:00:00Z")["balance"])
	var entries []string
	for _, entry := range c.getJSON(t, "eu", "/v1/accounts/"+payee+"/entries")["entries"].([]any) {
		entries = append(entries, fmt.Sprint(entry.(jsonObject)["kind"], " ", entry.(jsonObject)["amount"]))
	}
	require.Equal(t, []string{"opening 0", "transfer " + exact, "capture " + exact, "refund -" + exact}, entries)
	changes, _ := c.readFeed(t, cursor, 3)
	require.Len(t, changes, len(writes)+1)

	rows := c.getStatementCSV(t, "eu", payee)
	require.Len(t, rows, 7)
	require.Equal(t, []string{
		"refund", "us.refund", payer, "us.capture", "'=1+1 für", `{"b":"2","reason":"none"}`, "USD", "-" + exact, exact,
	}, rows[5][1:10])
	require.Equal(t, []string{"closing_balance", exact}, []string{rows[6][1], rows[6][9]})
}

func (c *devCluster) getStatementCSV(t *testing.T, region, accountID string) [][]string {
	url := c.endpoints.Regions[region].Nodes[0].HTTP + "/v1/accounts/" + accountID + "/statement.csv"
	request, err := http.NewRequestWithContext(newContext(t), http.MethodGet, url, nil)
	require.NoError(t, err)
	download := func(token string, expectedStatus int) []byte {
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Request-Timeout": {"30s"}}
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, expectedStatus, response.StatusCode, "%s", body)
		return body
	}
	download("wrong", http.StatusUnauthorized)
	rows, err := csv.NewReader(strings.NewReader(string(download(c.endpoints.Token, http.StatusOK)))).ReadAll()
	require.NoError(t, err)
	return rows
}

// submitAll sends operations together, and returns their results and errors.
func submitAll(ctx context.Context, ledger *client.Client, operations []*pb.Operation) ([]*pb.Result, []error) {
	results, errs := make([]*pb.Result, len(operations)), make([]error, len(operations))
	var pending sync.WaitGroup
	pending.Add(len(operations))
	ledger.Submit(ctx, operations, client.SubmitOptions{}, func(index int, result *pb.Result, err error) {
		results[index], errs[index] = result, err
		pending.Done()
	})
	pending.Wait()
	return results, errs
}

func TestDuplicatesWithinOneBatch(t *testing.T) {
	c := getSharedCluster(t)
	payer, payee := newID("us"), c.openAccount(t, "us", 0)
	for _, template := range []string{
		`"create_account": {"id": "PAYER", "currency": "USD", "opening_balance": 100`,
		`"deposit": {"account_id": "PAYER", "id": "us.deposit", "amount": 1`,
		`"withdraw": {"account_id": "PAYER", "id": "us.withdrawal", "amount": 2`,
		`"transfer": {"account_id": "PAYER", "id": "us.transfer", "to": "PAYEE", "amount": 4`,
		`"create_hold": {"account_id": "PAYER", "id": "us.hold", "to": "PAYEE", "amount": 40`,
		`"adjust_hold": {"account_id": "PAYER", "id": "us.adjustment", "hold_id": "us.hold", "amount": 50`,
		`"capture_hold": {"account_id": "PAYER", "id": "us.capture", "hold_id": "us.hold", "amount": 16, "keep_open": true`,
		`"void_hold": {"account_id": "PAYER", "id": "us.void", "hold_id": "us.hold"`,
		`"refund": {"account_id": "PAYEE", "id": "us.refund", "payer": "PAYER", "payment_id": "us.capture", "amount": 8`,
		`"freeze_account": {"account_id": "PAYER", "id": "us.freeze"`,
		`"unfreeze_account": {"account_id": "PAYER", "id": "us.unfreeze"`,
	} {
		var operations []*pb.Operation
		for _, reference := range []string{"a", "a", "b", "b"} {
			text := strings.NewReplacer("PAYER", payer, "PAYEE", payee).Replace(`{` + template + `, "reference": "` + reference + `"}}`)
			operations = append(operations, new(pb.Operation))
			require.NoError(t, protojson.Unmarshal([]byte(text), operations[len(operations)-1]))
		}
		results, errs := submitAll(newContext(t), c.clients["us"], operations)
		// A batch is not ordered, so either body may win.
		winner := 2 * slices.Index([]bool{errs[0] == nil, errs[2] == nil}, true)
		require.GreaterOrEqual(t, winner, 0, "%s: %v", template, errs)
		for offset := range 2 {
			require.Equal(t, client.Confirmed, results[winner+offset].GetWrite().GetStatus(), template)
			require.Equal(t, results[winner].GetWrite().GetConsistencyToken(), results[winner+offset].GetWrite().GetConsistencyToken())
			require.ErrorIs(t, errs[2-winner+offset], client.ErrConflict, template)
		}
	}
	c.requireBalances(t, map[string]int64{payer: 87, payee: 12})
}

func TestHoldsExpireOnAnIdleCluster(t *testing.T) {
	const holdCount = 3000
	c := getSharedCluster(t)
	payer, payee := c.openAccount(t, "us", 0), c.openAccount(t, "us", 0)
	c.requireConfirmed(t, newPayment("us", payer, "deposits", holdCount))
	operations := make([]*pb.Operation, holdCount)
	for index := range operations {
		operations[index] = &pb.Operation{Request: &pb.Operation_CreateHold{CreateHold: &pb.CreateHoldRequest{
			AccountId: payer, Id: fmt.Sprint("us.h", index), To: payee, Amount: 1, Timeout: durationpb.New(time.Second),
		}}}
	}
	results, errs := submitAll(newContext(t), c.clients["us"], operations)
	require.NoError(t, errors.Join(errs...))
	require.Equal(t, client.Confirmed, results[holdCount-1].GetWrite().GetStatus())
	waitUntil(t, "the holds have expired", func() bool { return c.getJSON(t, "us", "/v1/accounts/"+payer)["held"] == "0" })
	c.requireBalances(t, map[string]int64{payer: holdCount, payee: 0})
	require.Equal(t, "expired", c.getJSON(t, "af", "/v1/accounts/"+payer+"/holds/us.h7")["state"])
	c.requireRefused(t, newPayment("us", payer, "holds/us.h7/captures", 1), "hold_expired")
	require.Equal(t, http.StatusNotFound, c.sendHTTP(t,
		httpRequest{region: "af", path: "/v1/accounts/" + payer + "/holds/us.absent"}).statusCode)
}

func TestFreezeStatementAndFeedAcrossAPartition(t *testing.T) {
	c := getSharedCluster(t)
	account, ctx, ledger := c.openAccount(t, "us", 100), newContext(t), c.clients["us"]
	c.waitForConvergence(t)
	_, cursor := c.readFeed(t, client.LatestCursor, 1)
	c.applyFault(t, "isolate af")
	c.requireConfirmed(t, newPayment("af", account, "deposits", 7))
	c.requireConfirmed(t, newPayment("us", account, "withdrawals", 30))
	freeze, err := ledger.FreezeAccount(ctx, account)
	require.NoError(t, err)
	require.Contains(t, freeze.GetRegions().GetPending(), "af")
	require.Contains(t, freeze.GetRegions().GetApplied(), "us")
	for _, region := range freeze.GetRegions().GetApplied() {
		c.requireRefused(t, newPayment(region, account, "withdrawals", 1), "account_frozen")
	}
	provisional, err := ledger.GetStatement(ctx, &pb.GetStatementRequest{AccountId: account, PageSize: 1})
	require.NoError(t, err)
	require.False(t, provisional.GetFinal())
	changes, cursor := c.readFeed(t, cursor, 100)
	require.Len(t, changes, 2)

	c.applyFault(t, "heal")
	c.waitForConvergence(t)
	lastPage, err := ledger.GetStatement(ctx, &pb.GetStatementRequest{AccountId: account, PageToken: provisional.GetNextPageToken()})
	require.NoError(t, err)
	require.Equal(t, "70", lastPage.GetEntries()[0].GetBalance(), "later pages show the history as the first did")
	var final *pb.Statement
	waitUntil(t, "the statement is final", func() bool {
		final, err = ledger.GetStatement(ctx, &pb.GetStatementRequest{AccountId: account, EndTime: provisional.GetEndTime()})
		return err == nil && final.GetFinal()
	})
	require.Equal(t, "77", final.GetClosingBalance())
	require.Len(t, final.GetEntries(), 3)
	balance, err := ledger.GetBalance(ctx, account, final.GetEntries()[0].GetTime().AsTime())
	require.NoError(t, err)
	require.Equal(t, "100", balance.GetBalance())
	changes, _ = c.readFeed(t, cursor, 100)
	require.Len(t, changes, 1)
	require.EqualValues(t, 7, changes[0].GetAmount())
	waitUntil(t, "every region has applied the freeze", func() bool {
		repeated, err := ledger.FreezeAccount(ctx, account, client.WithID(freeze.GetId()))
		return err == nil && len(repeated.GetRegions().GetApplied()) == len(regions)
	})
	c.requireRefused(t, newPayment("af", account, "withdrawals", 1), "account_frozen")
}

func TestImportIsIdempotentAndNamesConflicts(t *testing.T) {
	const accountCount = 5000
	c := getSharedCluster(t)
	prefix, path := strings.TrimPrefix(newID("us"), "us."), filepath.Join(t.TempDir(), "accounts.csv")
	runImport := func(lastRow string) (string, error) {
		text := []byte("id,currency,opening_balance\n")
		for index := range accountCount {
			text = fmt.Appendf(text, "%s.%s-%d,USD,%d\n", regions[index%len(regions)], prefix, index, index)
		}
		require.NoError(t, os.WriteFile(path, append(text, lastRow...), 0o600))
		command := newCommand(t, "import", "--data-dir", c.directory, "--json", path)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	before, lastID := c.waitForConvergence(t).GetAccountCount(), newID("eu")
	output, err := runImport(lastID + ",USD,12.50\n")
	require.Error(t, err)
	require.Contains(t, output, `line 5002, column 3: opening_balance is "12.50"`)
	require.Equal(t, before, c.waitForConvergence(t).GetAccountCount())
	for range 2 {
		output, err = runImport(fmt.Sprint(lastID, ",USD,", exactAmount, "\n"))
		require.NoError(t, err, output)
		require.Contains(t, output, `"confirmed_count": 5001`)
	}
	output, err = runImport(lastID + ",USD,1\n")
	require.Error(t, err)
	require.Contains(t, output, "line 5002, column 1: account")
	require.Equal(t, before+accountCount+1, c.requireBalances(t,
		map[string]int64{lastID: exactAmount, "af." + prefix + "-4999": 4999}).GetAccountCount())
}
