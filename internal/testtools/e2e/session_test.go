package e2e

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSessionReadsInEveryInterface(t *testing.T) {
	c := getSharedCluster(t)
	payerID, payeeID := c.openAccount(t, "us", 1000), c.openAccount(t, "us", 0)
	sessionToken := c.requireConfirmed(t, newTransfer("us", payerID, payeeID, 7))
	for _, region := range []string{"us", "eu"} {
		for accountID, expected := range map[string]string{payerID: "993", payeeID: "7"} {
			response := c.sendHTTP(t, httpRequest{region: region, path: "/v1/accounts/" + accountID + "?consistency=session", consistencyToken: sessionToken})
			require.Equal(t, expected, response.body["balance"], response.body)
			sessionToken = response.body["consistency_token"].(string)
		}
	}
	response := c.sendHTTP(t, httpRequest{region: "us", path: "/v1/accounts/" + newID("us") + "?consistency=session"})
	require.Equal(t, http.StatusNotFound, response.statusCode)
	for query, expected := range map[string]string{
		"consistency=eventual": "expected linearizable or session", "consistency=session&allow_pending_credits=true": "omit it",
	} {
		require.Contains(t, c.sendHTTP(t, httpRequest{region: "us", path: "/v1/accounts/" + payerID + "?" + query}).body["message"], expected)
	}

	endpoints := filepath.Join(c.directory, "endpoints.json")
	output, err := newCommand(t, "account", "get", payeeID, "--endpoints", endpoints, "--consistency", "session", "--consistency-token", sessionToken).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `(?s)USD +7 .*CONSISTENCY TOKEN\nv2\.`, string(output))
	for _, name := range []string{"sdk", "grpc", "json"} {
		output, err := newCommand(t, "bench", "--endpoints", endpoints, "--workload", "merchant", "--accounts", "200", "--rate", "200", "--duration", "1s",
			"--interface", name, "--read-consistency", "session").CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Regexp(t, `(?m)^violations +0$`, string(output))
	}
}
