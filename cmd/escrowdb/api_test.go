package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/client/clienttest"
	"woodhaven.example/escrowdb/internal/base/money"
)

// scriptedCluster has one scripted node in each of the regions us and eu.
type scriptedCluster struct {
	directory string
	nodes     map[string]*clienttest.Node
}

func startScriptedCluster(t *testing.T, configure func(region string, node *clienttest.Node)) *scriptedCluster {
	t.Helper()
	cluster := &scriptedCluster{directory: t.TempDir(), nodes: map[string]*clienttest.Node{}}
	endpoints := &client.Endpoints{Token: clienttest.Token, Regions: map[string]client.RegionEndpoints{}}
	for _, region := range []string{"us", "eu"} {
		cluster.nodes[region] = &clienttest.Node{Name: region + "-1"}
		configure(region, cluster.nodes[region])
		maps.Copy(endpoints.Regions, clienttest.StartNodes(t, region, cluster.nodes[region]).Regions)
	}
	require.NoError(t, endpoints.Save(filepath.Join(cluster.directory, "endpoints.json")))
	return cluster
}

func (c *scriptedCluster) runCommand(t *testing.T, line string) (string, error) {
	t.Helper()
	return runCommandLine(t, line, "--data-dir", c.directory)
}

func TestWriteCommandsSelectRegionAndRequest(t *testing.T) {
	type received struct {
		region    string
		operation *pb.Operation
	}
	requests := make(chan received, 100)
	cluster := startScriptedCluster(t, func(region string, node *clienttest.Node) {
		node.HandleOperation = func(batch *pb.OperationBatch, operation *pb.Operation) *pb.Result {
			requests <- received{region, operation}
			return clienttest.Confirm(batch, operation)
		}
	})
	for _, test := range []struct{ line, region, expected string }{
		{"account create eu.a --currency EUR --opening-balance 7", "eu", `"create_account":{"id":"eu.a","currency":"EUR","opening_balance":"7",`},
		{"account create eu.a --currency EUR --reference r --metadata k=a=b", "eu", `"reference":"r","metadata":{"k":"a=b"}`},
		{"hold create us.a eu.b 5 --expires-in 10m", "us", `"to":"eu.b","amount":"5","timeout":"600s"`},
		{"hold capture us.a eu.h 5 --keep-open --region us", "us", `"hold_id":"eu.h","id":"eu.`},
		{"hold adjust us.a eu.h 7 --id eu.j --expires-in 1h", "eu", `"hold_id":"eu.h","id":"eu.j","amount":"7","timeout":"3600s"`},
		{"hold adjust us.a eu.h 7 --id eu.j --local-only", "eu", `"amount":"7","timeout":null,"local_only":true`},
		{"hold capture us.a eu.h eu.b 5 eu.c 1 --allow-excess", "eu", `"allow_excess":true,"payees":[{"to":"eu.b","amount":"5"},{"to":"eu.c"`},
		{"hold void us.a eu.h --allow-missing", "eu", `"allow_missing":true`},
		{"hold void us.a eu.h", "eu", `"void_hold":{"account_id":"us.a","hold_id":"eu.h","id":"eu.`},
		{"refund us.b us.a eu.p 5 --id eu.r", "eu", `"account_id":"us.b","id":"eu.r","payer":"us.a","payment_id":"eu.p","amount":"5"`},
		{"account freeze us.a", "us", `"freeze_account":{"account_id":"us.a","id":"us.`},
		{"account close us.a --successor eu.b", "us", `"successor":"eu.b"`},
		{"account unfreeze us.a", "us", `"unfreeze_account":{"account_id":"us.a","id":"us.`},
		{"account unfreeze us.a --freeze-id eu.f", "us", `"freeze_id":"eu.f"`},
		{"deposit eu.a 5", "eu", `"deposit":{"account_id":"eu.a","id":"eu.`},
		{"deposit eu.a 5 --region us", "us", `"deposit":{"account_id":"eu.a","id":"us.`},
		{"withdraw eu.a 5 --id us.k1 --local-only", "us", `"id":"us.k1","amount":"5","local_only":true`},
		{"transfer eu.a us.b 5 --id us.k1 --region eu", "eu", `"id":"us.k1","to":"us.b","amount":"5","payees":[]`},
		{"transfer us.a us.b 5 eu.c 6", "us", `"payees":[{"to":"us.b","amount":"5"},{"to":"eu.c","amount":"6"}]`},
	} {
		output, err := cluster.runCommand(t, test.line)
		require.NoError(t, err, test.line)
		require.Contains(t, output, "confirmed")
		request := <-requests
		require.Equal(t, test.region, request.region, test.line)
		encoded, err := json.Marshal(apiJSON{request.operation})
		require.NoError(t, err)
		require.Contains(t, string(encoded), test.expected)
	}
}

func TestPrintedTokenCoversThePassedToken(t *testing.T) {
	const passedToken, responseToken = "v2.c0000000a.r1.t0000000000000020", "v2.c0000000a.r0.t0000000000000010"
	cluster := startScriptedCluster(t, func(_ string, node *clienttest.Node) {
		node.HandleOperation = func(_ *pb.OperationBatch, operation *pb.Operation) *pb.Result {
			if operation.GetGetPayment() != nil {
				return &pb.Result{Response: &pb.Result_Payment{Payment: &pb.Payment{Status: client.Confirmed, ConsistencyToken: responseToken}}}
			}
			return clienttest.NewWriteResult(&pb.WriteResponse{Status: client.Confirmed, ConsistencyToken: responseToken})
		}
	})
	for _, line := range []string{"account create us.a --currency USD", "deposit us.a 5", "hold void us.a us.h", "payment us.a us.p --json"} {
		output, err := cluster.runCommand(t, line+" --consistency-token "+passedToken)
		require.NoError(t, err, line)
		require.Contains(t, output, passedToken, line)
		require.Contains(t, output, responseToken, line)
	}
}

func TestRefusalAndUnknownOutcomeFail(t *testing.T) {
	cluster := startScriptedCluster(t, func(region string, node *clienttest.Node) {
		node.HandleOperation = func(*pb.OperationBatch, *pb.Operation) *pb.Result {
			if region == "eu" {
				return clienttest.NewErrorResult(codes.Unavailable, "no leader")
			}
			return clienttest.NewWriteResult(&pb.WriteResponse{Id: "us.k1", Status: client.Refused, Reason: pb.Reason_insufficient_funds})
		}
	})
	output, err := cluster.runCommand(t, "withdraw us.a 5 --json")
	require.EqualError(t, err, "us.k1 was refused: insufficient_funds")
	require.JSONEq(t, `{"id": "us.k1", "status": "refused", "reason": "insufficient_funds", "consistency_token": "", "cross_region": false,
		"timestamp": "0", "lifted_freeze_ids": [], "replicated_regions": []}`, output)

	output, err = cluster.runCommand(t, "withdraw eu.a 5 --json --timeout 50ms")
	var document map[string]string
	require.NoError(t, json.Unmarshal([]byte(output), &document))
	require.Equal(t, "unknown", document["status"])
	require.ErrorContains(t, err, "run the same command with --id "+document["id"])
}

func TestAPICommandsRejectBadInput(t *testing.T) {
	cluster := startScriptedCluster(t, func(string, *clienttest.Node) {})
	for line, expected := range map[string]string{
		"deposit us.a 12.50":                            `AMOUNT is "12.50", expected a whole number of minor units`,
		"deposit us.a 0":                                `AMOUNT is "0"`,
		"deposit us.a 9223372036854775808":              "from 1 to 9223372036854775807",
		"deposit alice 1":                               `ID "alice": expected <region>.<name>`,
		"deposit xx.alice 1":                            `prefix "xx"`,
		"deposit us.a 1 --id=":                          `--id is ""`,
		"deposit us.a 1 --timeout 0s":                   "--timeout is 0s",
		"transfer us.a us.b 1 us.c":                     "got 4 arguments",
		"account get us.a us.b --allow-pending-credits": "applies to one account, got 2",
		"account get us.a --consistency-token x":        `consistency_token "x"`,
		"cluster wait --timeout 0s":                     "--timeout is 0s",
		"hold create us.a us.b 1 --expires-in 0":        "--expires-in is 0s",
		"audit --region xx":                             `region is "xx"`,
	} {
		_, err := cluster.runCommand(t, line)
		require.ErrorContains(t, err, expected, line)
	}
}

func TestReadCommandsPrintTables(t *testing.T) {
	account := &pb.Account{
		Id: "us.a", Currency: "USD", Balance: "9", Held: "0", Available: "9", Rights: map[string]string{"us": "8", "eu": "1"},
	}
	cluster := startScriptedCluster(t, func(_ string, node *clienttest.Node) {
		node.HandleOperation = func(_ *pb.OperationBatch, operation *pb.Operation) *pb.Result {
			if operation.GetGetAccount() != nil {
				return &pb.Result{Response: &pb.Result_Account{Account: account}}
			}
			payment := &pb.Payment{Id: "us.k1", Status: client.Confirmed, Kind: pb.PaymentKind_deposit, Amount: 5}
			return &pb.Result{Response: &pb.Result_Payment{Payment: payment}}
		}
		node.HandleUnary = func(_ context.Context, request any) (any, error) {
			list, isList := request.(*pb.ListEntriesRequest)
			if !isList {
				return &pb.BatchGetAccountsResponse{Accounts: []*pb.Account{account, {Id: "us.b"}}}, nil
			}
			if list.GetPageToken() == "" {
				return &pb.ListEntriesResponse{Entries: []*pb.Entry{{PaymentId: "us.first", Amount: 9}}, NextPageToken: "p2"}, nil
			}
			return &pb.ListEntriesResponse{Entries: []*pb.Entry{{PaymentId: "us.second", Amount: -2}}}, nil
		}
	})
	for line, expected := range map[string]string{
		"account get us.a":           `us\.a +USD +9 +0 +9 +eu=1 us=8\n$`,
		"account get us.a us.b":      `us\.a .*\nus\.b `,
		"account entries us.a":       `us\.first .* \+9 .*\n.*--page-token=p2`,
		"account entries us.a --all": `us\.first .*\n.*us\.second .* -2 `,
		"payment us.a us.k1":         `us\.k1 +confirmed +- +deposit +5 `,
	} {
		output, err := cluster.runCommand(t, line)
		require.NoError(t, err, line)
		require.Regexp(t, expected, output)
	}
}

func TestAuditCommand(t *testing.T) {
	for _, test := range []struct{ digest, balanceSum, expectedOutput, expectedError string }{
		{"same", "10", "Digests agree in 2 of 2 regions", ""},
		{"other", "10", "Digests differ", ""},
		{"same", "11", "The audit failed", "region eu, currency USD: balance_sum 11 differs from net_inflow 10"},
	} {
		cluster := startScriptedCluster(t, func(region string, node *clienttest.Node) {
			audit := &pb.Audit{Digest: "same", Totals: []*pb.CurrencyTotal{{Currency: "USD", BalanceSum: "10", NetInflow: "10"}}}
			if region == "eu" {
				audit.Digest, audit.Totals[0].BalanceSum = test.digest, test.balanceSum
			}
			node.HandleUnary = func(context.Context, any) (any, error) { return audit, nil }
		})
		output, err := cluster.runCommand(t, "audit")
		require.Contains(t, output, test.expectedOutput)
		if test.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.EqualError(t, err, test.expectedError)
		}

		cluster.nodes["eu"].Stop()
		_, err = cluster.runCommand(t, "audit --region us")
		require.NoError(t, err)
		output, err = cluster.runCommand(t, "audit --json --timeout 50ms")
		require.ErrorContains(t, err, "region eu: no answer")
		require.Contains(t, output, `"digests_agree": false`)
	}
}

func TestStatusCommandShowsUnreachableNodes(t *testing.T) {
	cluster := startScriptedCluster(t, func(_ string, node *clienttest.Node) {
		node.HandleUnary = func(context.Context, any) (any, error) {
			return &pb.NodeStatus{
				Ready: true, Alarms: []string{"clock skew"}, Replicas: []*pb.ReplicaStatus{{Group: "shard-0", Role: "leader"}},
				Peers: []*pb.PeerRegionStatus{
					{Region: "eu", Link: "relayed", LagSeconds: 0.5},
					{Region: "ap", Link: "direct", LagSeconds: 0.2, HistoryBacklogBytes: 1, HistoryLagSeconds: 600, HistorySecondsLeft: 90},
				},
			}, nil
		}
	})
	cluster.nodes["eu"].Stop()
	output, err := cluster.runCommand(t, "status --timeout 1m")
	require.NoError(t, err)
	require.Regexp(t, `eu-1 +eu +unreachable`, output)
	require.Regexp(t, `us-1 +us +ready +1 +shard-0 +eu=0\.5s\(relayed\) ap=0\.2s\(history: 600s behind, 90s left\)`, output)
	require.Regexp(t, `us-1 +clock skew`, output)
	_, err = cluster.runCommand(t, "status --region eu")
	require.EqualError(t, err, "no node answered")
}

func FuzzParseMinorUnits(f *testing.F) {
	for _, text := range []string{"1250", "007", "12.50", "1e3", "0x10", "1_000", "+1", "-1", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		amount, err := money.ParseAmount("AMOUNT", text, 1)
		if err != nil {
			require.ErrorContains(t, err, fmt.Sprintf("AMOUNT is %q", text))
			return
		}
		require.Equal(t, strings.TrimLeft(text, "0"), strconv.FormatInt(amount, 10))
	})
}
