package e2e

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
)

var measuresRepeats = flag.Bool("measure-repeats", false, "print the latency of writes with match_any_region through each interface")

// messageSender sends to eu a deposit of 1, or with a holdID a void with allow_missing.
type messageSender func(id, holdID string, matches bool)

func (c *devCluster) listMessageSenders(ctx context.Context, t *testing.T, node pb.LedgerClient, accountID string) map[string]messageSender {
	requireConfirmed := func(response *pb.WriteResponse, err error) {
		require.NoError(t, err)
		require.Equal(t, pb.Status_confirmed, response.Status)
	}
	return map[string]messageSender{
		"sdk": func(id, holdID string, matches bool) {
			options := []client.CallOption{client.WithID(id), client.WithAllowMissing()}
			if matches {
				options = append(options, client.WithMatchAnyRegion())
			}
			if holdID == "" {
				requireConfirmed(c.clients["eu"].Deposit(ctx, accountID, 1, options...))
			} else {
				requireConfirmed(c.clients["eu"].VoidHold(ctx, accountID, holdID, options...))
			}
		},
		"grpc": func(id, holdID string, matches bool) {
			if holdID == "" {
				requireConfirmed(node.Deposit(ctx, &pb.DepositRequest{AccountId: accountID, Id: id, Amount: 1, MatchAnyRegion: matches}))
			} else {
				requireConfirmed(node.VoidHold(ctx, &pb.VoidHoldRequest{AccountId: accountID, Id: id, HoldId: holdID, AllowMissing: true, MatchAnyRegion: matches}))
			}
		},
		"json": func(id, holdID string, matches bool) {
			path, body := "/deposits", jsonObject{"id": id, "amount": "1", "match_any_region": matches}
			if holdID != "" {
				path, body = "/holds/"+holdID+"/voids", jsonObject{"id": id, "allow_missing": true, "match_any_region": matches}
			}
			require.Equal(t, http.StatusOK, c.sendHTTP(t, httpRequest{region: "eu", path: "/v1/accounts/" + accountID + path, body: body}).statusCode)
		},
		"cli": func(id, holdID string, matches bool) {
			line := "deposit " + accountID + " 1"
			if holdID != "" {
				line = "hold void --allow-missing " + accountID + " " + holdID
			}
			c.runCommandLine(t, fmt.Sprintf("%s --id %s --region eu --match-any-region=%t", line, id, matches))
		},
	}
}

func TestMeasureRepeats(t *testing.T) {
	if !*measuresRepeats {
		t.Skip("needs -measure-repeats")
	}
	const sampleCount = 15
	c := getSharedCluster(t)
	accountID, shopID := c.openAccount(t, "us", 1_000_000), c.openAccount(t, "us", 0)
	require.NoError(t, client.CallNode(t.Context(), c.endpoints, c.endpoints.Regions["eu"].Nodes[0].GRPC, func(ctx context.Context, node pb.LedgerClient) error {
		for interfaceName, send := range c.listMessageSenders(ctx, t, node, accountID) {
			formatID := func(region, kind string, index int) string {
				return fmt.Sprint(region, ".", interfaceName, "-", kind, index)
			}
			for index := range sampleCount {
				_, err := c.clients["us"].Deposit(ctx, accountID, 1, client.WithID(formatID("us", "seen", index)), client.WithMatchAnyRegion())
				require.NoError(t, err)
				for _, region := range []string{"us", "eu"} {
					_, err = c.clients[region].CreateHold(ctx, accountID, shopID, 1, time.Hour, client.WithID(formatID(region, region+"-hold", index)), client.WithMatchAnyRegion())
					require.NoError(t, err)
				}
			}
			c.waitForConvergence(t)
			line := interfaceName + ", p50 in ms:"
			for _, kind := range []string{"plain", "new", "seen", "eu-hold", "us-hold", "no-hold"} {
				var latencies []time.Duration
				for index := range sampleCount {
					id, holdID := formatID("eu", kind, index), ""
					if kind == "eu-hold" || kind == "us-hold" || kind == "no-hold" {
						id, holdID = id+"-void", id
					}
					startTime := time.Now()
					send(id, holdID, kind != "plain")
					latencies = append(latencies, time.Since(startTime))
				}
				slices.Sort(latencies)
				line += fmt.Sprintf(" %s %.1f", kind, latencies[sampleCount/2].Seconds()*1000)
			}
			t.Log(line)
		}
		return nil
	}))
}
