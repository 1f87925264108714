package devcluster

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func sendFaultLine(t *testing.T, cluster *Cluster, line string) error {
	words := strings.Fields(line)
	return SendFault(t.Context(), cluster.directory, words[0], words[1:]...)
}

func TestLinkFaultsAccumulateUntilHeal(t *testing.T) {
	t.Parallel()
	cluster, _ := startReadyCluster(t, newTestOptions(t.TempDir()))
	for _, step := range []struct {
		fault        string
		blockedPairs []string
	}{
		{"isolate ap", []string{"us ap", "eu ap"}},
		{"block eu us", []string{"us ap", "eu ap", "us eu"}},
		{"heal", nil},
		{"partition us,ap eu", []string{"us eu", "eu ap"}},
		{"heal", nil},
		{"partition us eu", []string{"us eu"}},
		{"loss 100", []string{"us ap", "eu ap", "us eu"}},
		{"heal", nil},
	} {
		require.NoError(t, sendFaultLine(t, cluster, step.fault))
		for _, pair := range []string{"us eu", "us ap", "eu ap"} {
			from, to, _ := strings.Cut(pair, " ")
			id, _ := cluster.configuration.FindNode(to + "-1")
			baseURL := "http://" + cluster.configuration.GetNode(id).GetDialAddress(from)
			if slices.Contains(step.blockedPairs, pair) {
				require.False(t, isAnswering(t, baseURL, silenceDuration), "%s after %s", pair, step.fault)
			} else {
				require.True(t, isAnswering(t, baseURL, testTimeout), "%s after %s", pair, step.fault)
			}
		}
	}
}

func TestNodeFaults(t *testing.T) {
	t.Parallel()
	cluster, _ := startReadyCluster(t, newTestOptions(t.TempDir()))
	for _, name := range []string{"eu-2", "eu-witness"} {
		id, _ := cluster.configuration.FindNode(name)
		baseURL := "http://" + cluster.configuration.GetNode(id).PeerAddress
		require.NoError(t, sendFaultLine(t, cluster, "kill "+name))
		require.False(t, isAnswering(t, baseURL, testTimeout))
		require.ErrorContains(t, sendFaultLine(t, cluster, "pause "+name), "not running")
		require.NoError(t, sendFaultLine(t, cluster, "start "+name))
		require.True(t, isAnswering(t, baseURL, testTimeout))
		require.NoError(t, sendFaultLine(t, cluster, "pause "+name))
		waitUntil(t, func() bool { return !isAnswering(t, baseURL, silenceDuration) })
		require.NoError(t, sendFaultLine(t, cluster, "resume "+name))
		require.True(t, isAnswering(t, baseURL, testTimeout))
	}
}

func TestSlowedNodeAlternatesUntilTheNextSignal(t *testing.T) {
	t.Parallel()
	cluster, _ := startReadyCluster(t, newTestOptions(t.TempDir()))
	id, _ := cluster.configuration.FindNode("eu-2")
	baseURL := "http://" + cluster.configuration.GetNode(id).PeerAddress
	require.NoError(t, sendFaultLine(t, cluster, "slow eu-2 50"))
	if observed, err := procfs.NewProc(cluster.processes["eu-2"].current.Load().handle.Pid); err == nil {
		for _, isStopExpected := range []bool{true, false, true} {
			waitUntil(t, func() bool {
				statistics, err := observed.Stat()
				return err == nil && (statistics.State == "T") == isStopExpected
			})
		}
	}
	require.True(t, isAnswering(t, baseURL, testTimeout))
	require.NoError(t, sendFaultLine(t, cluster, "pause eu-2"))
	waitUntil(t, func() bool { return !isAnswering(t, baseURL, 2*throttlePeriod) })
	require.NoError(t, sendFaultLine(t, cluster, "slow eu-2 0"))
	require.True(t, isAnswering(t, baseURL, testTimeout))
}

func TestInvalidFaultsAreRejected(t *testing.T) {
	t.Parallel()
	cluster, _ := startReadyCluster(t, newTestOptions(t.TempDir()))
	for line, expected := range map[string]string{
		"reboot us-1":        `unknown action "reboot"`,
		"isolate":            "isolate has the arguments []",
		"heal us":            `heal has the arguments ["us"]`,
		"isolate xx":         `unknown region "xx"`,
		"partition us,eu eu": `region "eu" is given twice`,
		"block us us":        `region "us" is given twice`,
		"loss NaN":           `PERCENT is "NaN"`,
		"loss 101":           `PERCENT is "101"`,
		"slow us-1 96":       `PERCENT is "96", expected a number from 0 to 95`,
		"slow us-9 50":       `unknown node "us-9"`,
		"kill us-9":          `unknown node "us-9"`,
	} {
		require.ErrorContains(t, sendFaultLine(t, cluster, line), expected)
	}

	controlPath := filepath.Join(cluster.directory, controlFileName)
	info, err := os.Stat(controlPath)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	content, err := os.ReadFile(controlPath)
	require.NoError(t, err)
	var control controlFile
	require.NoError(t, json.Unmarshal(content, &control))
	require.NoError(t, os.WriteFile(controlPath, []byte(strings.Replace(string(content), control.Secret, "other", 1)), 0o600))
	require.ErrorContains(t, sendFaultLine(t, cluster, "heal"), "secret does not match")

	require.NoError(t, cluster.Stop())
	require.ErrorContains(t, sendFaultLine(t, cluster, "heal"), "no cluster is running")
}
