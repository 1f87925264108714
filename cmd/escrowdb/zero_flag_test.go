package main

import (
	"context"
	"regexp"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	pb "woodhaven.example/escrowdb/api/escrowdb/v1"
	"woodhaven.example/escrowdb/client/clienttest"
)

func TestStatementSendsTheZeroTime(t *testing.T) {
	requests := make(chan *pb.GetStatementRequest, 1)
	cluster := startScriptedCluster(t, func(_ string, node *clienttest.Node) {
		node.HandleUnary = func(_ context.Context, request any) (any, error) {
			requests <- request.(*pb.GetStatementRequest)
			return &pb.Statement{}, nil
		}
	})
	_, err := cluster.runCommand(t, "account statement us.a --end 0001-01-01")
	require.NoError(t, err)
	request := <-requests
	require.Nil(t, request.GetStartTime())
	require.Equal(t, time.Time{}, request.GetEndTime().AsTime())

	_, err = cluster.runCommand(t, "account statement us.a --start 0001-01-01")
	require.NoError(t, err)
	request = <-requests
	require.Equal(t, time.Time{}, request.GetStartTime().AsTime())
	require.Nil(t, request.GetEndTime())
}

func TestZeroFlagValueDoesNotSelectTheDefault(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv(endpointsVariable, "")
	const bench = "bench --endpoints missing.json --workload peak "
	for line, expected := range map[string]string{
		"deposit us.a 1 --endpoints=":                          `--endpoints is ""`,
		"deposit us.a 1 --data-dir=":                           `--data-dir is ""`,
		"account create us.a --currency USD --rights-regions=": `--rights-regions is ""`,
		"restore us --fence=":                                  `--fence is ""`,
		"audit --region=":                                      `--region is ""`,
		"account entries us.a --page-size 0":                   "--page-size is 0",
		"init --hosts missing --shards 0":                      "--shards is 0",
		bench + "--accounts 0":                                 "--accounts is 0",
		bench + "--rate 0.0":                                   "--rate is 0",
		bench + "--batch-interval 0":                           "--batch-interval is 0s",

		bench + "--seed 0 --audit-interval 0 --surge-start 0":    "missing.json",
		"deposit us.a 1 --reference= --consistency-token=":       "no cluster selected",
		"account create us.a --currency USD --opening-balance 0": "no cluster selected",
		"import accounts.csv --expect-count 0 --check=false":     "no cluster selected",
	} {
		t.Run(line, func(t *testing.T) {
			_, err := runCommandLine(t, line)
			require.ErrorContains(t, err, expected)
		})
	}
}

func TestHoldLastsSevenDaysByDefault(t *testing.T) {
	requests := make(chan *pb.CreateHoldRequest, 100)
	cluster := startScriptedCluster(t, func(_ string, node *clienttest.Node) {
		node.HandleOperation = func(batch *pb.OperationBatch, operation *pb.Operation) *pb.Result {
			requests <- operation.GetCreateHold()
			return clienttest.Confirm(batch, operation)
		}
	})
	_, err := cluster.runCommand(t, "hold create us.a us.b 1")
	require.NoError(t, err)
	require.Equal(t, 7*24*time.Hour, (<-requests).GetTimeout().AsDuration())
}

func TestExpectedCountIsDecimal(t *testing.T) {
	flags := newImportCommand().Flags()
	require.NoError(t, flags.Set("expect-count", "00000010"))
	require.Equal(t, "10", flags.Lookup("expect-count").Value.String())
}

func TestFlagWhoseHelpGivesZeroAMeaningAcceptsIt(t *testing.T) {
	var names []string
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].Flags().VisitAll(func(flag *pflag.Flag) {
			if zeroFlagTexts[getFlagKind(flag)] != "" && regexp.MustCompile(`[;,] 0 `).MatchString(flag.Usage) {
				names = append(names, flag.Name)
			}
		})
	}
	require.Contains(t, names, "recreate-after")
	require.Subset(t, flagsWithValidZero, names)

	_, err := runCommandLine(t, "node --config missing.json --name us-1 --data-dir unused --recreate-after 0")
	require.ErrorContains(t, err, "missing.json")
}
