package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// secretPattern matches a token, or the first line of a private key.
var secretPattern = regexp.MustCompile(`(escrow_\w+)|BEGIN PRIVATE KEY-----\n(.+)`)

// listSecrets returns the tokens and keys in the credentials of the cluster in directory.
func listSecrets(t *testing.T, directory string) (secrets []string) {
	for _, pattern := range []string{"*.*", "nodes/*"} {
		paths, err := filepath.Glob(filepath.Join(directory, "credentials", pattern))
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			for _, match := range secretPattern.FindAllStringSubmatch(string(content), -1) {
				secrets = append(secrets, match[1]+match[2])
			}
		}
	}
	require.GreaterOrEqual(t, len(secrets), 8, "expected three tokens, the authority's key and a key per node")
	return secrets
}

func requireNoSecretInLogs(t *testing.T, directory string, secrets []string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.log"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotEmpty(t, content, path)
		for index, secret := range secrets {
			require.False(t, strings.Contains(string(content), secret), "%s contains secret %d", path, index)
		}
	}
}

func (c *devCluster) readControlFile(t *testing.T) (control struct{ Address, Secret string }) {
	content, err := os.ReadFile(filepath.Join(c.directory, "control.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &control))
	return control
}

func TestDevClusterChecksAndNeverLogsSecrets(t *testing.T) {
	cluster := getSharedCluster(t)
	control, token := cluster.readControlFile(t), cluster.endpoints.Token
	sendRequest := func(method, url, header string) int {
		request, err := http.NewRequestWithContext(newContext(t), method, url, strings.NewReader(token))
		require.NoError(t, err)
		request.Header.Set("Authorization", header)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	// Clients put secrets in the wrong places too.
	node, console := cluster.endpoints.Regions["us"].Nodes[0].HTTP, "http://"+control.Address
	for _, header := range []string{"", token, "Basic " + token, "Bearer " + token + "x", "Bearer " + control.Secret + "x"} {
		for _, url := range []string{node + "/v1/accounts", console + "/v1/accounts", console + "/dev/regions/eu/v1/accounts", console + "/dev/faults"} {
			require.Equal(t, http.StatusUnauthorized, sendRequest(http.MethodPost, url+"?token="+token, header), url)
		}
		require.Equal(t, http.StatusUnauthorized, sendRequest(http.MethodGet, console+"/console/api/cluster", header))
	}
	require.Equal(t, http.StatusUnauthorized, sendRequest(http.MethodGet, node+"/v1/status", "Bearer "+control.Secret))
	require.Equal(t, http.StatusNotFound, sendRequest(http.MethodPost, node+"/dev/faults", "Bearer "+token))
	require.Equal(t, http.StatusBadRequest, sendRequest(http.MethodPost, node+"/v1/accounts", "Bearer "+token))
	require.Equal(t, http.StatusBadRequest, sendRequest(http.MethodPost, console+"/dev/faults", "Bearer "+control.Secret))
	require.Equal(t, http.StatusOK, sendRequest(http.MethodGet, console+"/dev/regions/eu/v1/status", "Bearer "+control.Secret))
	requireNoSecretInLogs(t, cluster.directory, append(listSecrets(t, cluster.directory), control.Secret))
}
