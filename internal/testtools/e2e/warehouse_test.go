package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/base/ids"
	"woodhaven.example/escrowdb/internal/operator/exporter"
)

func TestBalancesAtATimeAreEqualInEveryInterface(t *testing.T) {
	c, ctx := getSharedCluster(t), newContext(t)
	payerID, payeeID := c.openAccount(t, "us", 1000), c.openAccount(t, "eu", 5)
	c.requireConfirmed(t, newTransfer("us", payerID, payeeID, 100))
	cutOff := c.getJSON(t, "us", "/v1/accounts?page_size=1")["time"].(string)
	c.requireConfirmed(t, newTransfer("us", payerID, payeeID, 30))
	laterID := c.openAccount(t, "us", 7)

	path := filepath.Join(t.TempDir(), "balances.csv")
	var result exporter.Result
	require.NoError(t, json.Unmarshal([]byte(c.runCommandLine(t, "export "+path+" --json --region af --at "+cutOff)), &result))
	require.True(t, result.Final && result.Audited)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	rows := strings.Fields(string(content))[1:]
	require.Len(t, rows, result.AccountCount)
	require.Subset(t, rows, []string{payerID + ",USD,900", payeeID + ",USD,105"})
	require.NotContains(t, string(content), laterID)
	require.Equal(t, string(content), c.runCommandLine(t, "export - --region us --at "+cutOff)+"\n")

	var jsonRows, sdkRows []string
	for index := range 3 {
		for pageToken := ""; ; {
			page := c.getJSON(t, "eu", fmt.Sprintf("/v1/accounts?time=%s&partition=%d/3&page_token=%s", url.QueryEscape(cutOff), index, pageToken))
			for _, account := range page["accounts"].([]any) {
				jsonRows = append(jsonRows, fmt.Sprint(account.(jsonObject)["id"], ",", account.(jsonObject)["currency"], ",", account.(jsonObject)["balance"]))
			}
			if pageToken = page["next_page_token"].(string); pageToken == "" {
				break
			}
		}
	}
	require.ElementsMatch(t, rows, jsonRows)
	reader := c.newScopedClient(t, "warehouse", "--scope read")
	for page, err := range reader.IterateAccounts(ctx, &pb.ListAccountsRequest{Time: timestamppb.New(result.Time)}) {
		require.NoError(t, err)
		require.True(t, page.GetFinal())
		for _, account := range page.GetAccounts() {
			sdkRows = append(sdkRows, account.GetId()+","+account.GetCurrency()+","+account.GetBalance())
		}
	}
	require.ElementsMatch(t, rows, sdkRows)

	future := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	page := c.getJSON(t, "us", "/v1/accounts?page_size=1&time="+future)
	require.Equal(t, false, page["final"])
	pageToken := page["next_page_token"].(string)
	for query, field := range map[string]string{
		"partition=8/8": "partition", "page_size=10001": "page_size", "page_token=x": "page_token",
		"partition=0/2&page_token=" + pageToken: "partition", "time=2020-01-01T00:00:00Z&page_token=" + pageToken: "time",
	} {
		answer := c.sendHTTP(t, httpRequest{region: "us", path: "/v1/accounts?" + query})
		require.Equal(t, http.StatusBadRequest, answer.statusCode, query)
		require.Equal(t, field, answer.body["details"].(jsonObject)["field"], query)
	}
	output, err := newCommand(t, "export", path, "--data-dir", c.directory, "--region", "us", "--at", future).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "is in the future")
	unchanged, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, content, unchanged)
}

func TestPartitionsOfTheFeedBecomeFinalAndContinueInAnotherRegion(t *testing.T) {
	const partitionCount = 3
	c := getSharedCluster(t)
	start, expected := time.Now().UTC().Format(time.RFC3339Nano), map[string]bool{}
	for range 12 {
		expected[c.openAccount(t, "us", 1)] = true
	}
	endTime, listed := time.Now(), map[string]bool{}
	var cursors [partitionCount]string
	for index := range cursors {
		partition := fmt.Sprintf("%d/%d", index, partitionCount)
		first := c.getJSON(t, "us", "/v1/changes?page_size=1&partition="+partition+"&start_time="+start)
		for _, change := range first["changes"].([]any) {
			listed[change.(jsonObject)["account_id"].(string)] = true
		}
		for page, err := range c.clients["us"].FollowChangesFrom(newContext(t), &pb.ListChangesRequest{Cursor: first["next_cursor"].(string)}) {
			require.NoError(t, err)
			require.Equal(t, partition, page.GetPartition())
			for _, change := range page.GetChanges() {
				require.Equal(t, index, ids.GetShard(change.GetAccountId(), partitionCount))
				listed[change.GetAccountId()] = true
			}
			if cursors[index] = page.GetNextCursor(); page.GetFinalTime().AsTime().After(endTime) {
				break
			}
		}
	}
	require.Subset(t, listed, expected)

	require.Contains(t, c.sendHTTP(t, httpRequest{region: "us", path: "/v1/changes?partition=1/3&cursor=" + cursors[0]}).body["message"], "issued for partition 0/3")
	laterID := c.openAccount(t, "eu", 1)
	cursor := cursors[ids.GetShard(laterID, partitionCount)]
	answer := c.sendHTTP(t, httpRequest{region: "eu", path: "/v1/changes?cursor=" + cursor})
	require.Equal(t, http.StatusBadRequest, answer.statusCode)
	rewind := answer.body["details"].(jsonObject)["rewind"].(jsonObject)
	_, err := c.clients["eu"].ListChanges(newContext(t), &pb.ListChangesRequest{Cursor: cursor})
	require.Equal(t, rewind["time"], client.GetErrorDetails(err).GetRewind().GetTime().AsTime().Format(time.RFC3339Nano))
	output := c.runCommandLine(t, fmt.Sprintf("changes --region eu --partition %d/3 --cursor=%s", ids.GetShard(laterID, partitionCount), rewind["cursor"]))
	require.Contains(t, output, laterID)
	for accountID := range expected {
		require.NotContains(t, output, accountID)
	}
}
