package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"woodhaven.example/escrowdb/client"
	"woodhaven.example/escrowdb/internal/testtools/porttest"
)

// deployment is one region that was set up as docs/deployment.md describes, with one directory in place of each host.
type deployment struct {
	t          *testing.T
	directory  string
	endpoints  *client.Endpoints
	httpClient *http.Client
	processes  map[string]*exec.Cmd
	// prepareNode, if set, changes the command of each node before it starts.
	prepareNode func(command *exec.Cmd)
}

var deployedNodes = []string{"us-1", "us-2", "us-3", "us-witness"}

func (d *deployment) getPath(elements ...string) string {
	return filepath.Join(d.directory, filepath.Join(elements...))
}

// runCLI returns the standard output, or an error that holds the standard error.
func (d *deployment) runCLI(arguments string) (string, error) {
	var errorOutput strings.Builder
	command := newCommand(d.t, strings.Fields(arguments)...)
	command.Dir, command.Stderr = d.directory, &errorOutput
	command.Env = append(os.Environ(), "ESCROWDB_ENDPOINTS="+d.getPath("cluster", "endpoints.json"))
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("escrowdb %s: %w: %s", arguments, err, &errorOutput)
	}
	return strings.TrimSpace(string(output)), err
}

func (d *deployment) requireCLI(arguments string) string {
	d.t.Helper()
	output, err := d.runCLI(arguments)
	require.NoError(d.t, err)
	return output
}

func (d *deployment) installFile(node, path string) {
	content, err := os.ReadFile(d.getPath("cluster", path))
	require.NoError(d.t, err)
	require.NoError(d.t, os.MkdirAll(filepath.Dir(d.getPath(node, path)), 0o700))
	require.NoError(d.t, os.WriteFile(d.getPath(node, path), content, 0o600))
}

func formatNodeCommand(node string) string {
	return fmt.Sprintf("node --config %s/cluster.json --name %[1]s --data-dir %[1]s/data", node)
}

func (d *deployment) startNode(node string) {
	logFile, err := os.OpenFile(d.getPath(node+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(d.t, err)
	defer logFile.Close()
	command := newCommand(d.t, strings.Fields(formatNodeCommand(node))...)
	command.Dir, command.Stdout, command.Stderr = d.directory, logFile, logFile
	if d.prepareNode != nil {
		d.prepareNode(command)
	}
	require.NoError(d.t, command.Start())
	d.processes[node] = command
}

func (d *deployment) stopNode(node string) {
	command := d.processes[node]
	delete(d.processes, node)
	require.NoError(d.t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(d.t, command.Wait())
}

// sendGet returns the status code 0 if there is no answer.
func (d *deployment) sendGet(url, token string) (statusCode int, body string) {
	request, err := http.NewRequestWithContext(newContext(d.t), http.MethodGet, url, nil)
	require.NoError(d.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := d.httpClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(d.t, err)
	return response.StatusCode, string(content)
}

func (d *deployment) waitUntilReady() {
	for _, node := range d.endpoints.Regions["us"].Nodes {
		waitUntil(d.t, node.Name+" is ready", func() bool {
			_, body := d.sendGet(node.HTTP+"/v1/status", d.endpoints.Token)
			return strings.Contains(body, `"ready":true`)
		})
	}
}

func startDeployment(t *testing.T, initFlags ...string) *deployment {
	directory, err := os.MkdirTemp(workDirectory, "deployment-")
	require.NoError(t, err)
	removeUnlessFailed(t, directory)
	d := &deployment{t: t, directory: directory, processes: map[string]*exec.Cmd{}}
	t.Cleanup(func() {
		for _, command := range d.processes {
			_, _ = command.Process.Kill(), command.Wait()
		}
	})
	hosts := strings.Repeat("us 127.0.0.1 tls peer_port=%d http_port=%d grpc_port=%d\n", 3) + "us 127.0.0.1 witness peer_port=%d\n"
	require.NoError(t, os.WriteFile(d.getPath("hosts.txt"), fmt.Appendf(nil, hosts, porttest.ListFreePorts(t, 10)...), 0o600))
	d.requireCLI("init --hosts hosts.txt --output-dir cluster " + strings.Join(initFlags, " "))
	for _, node := range deployedNodes {
		for _, path := range []string{"cluster.json", "credentials/ca.pem", "credentials/nodes/" + node + ".pem"} {
			d.installFile(node, path)
		}
		d.requireCLI(formatNodeCommand(node) + " --format")
	}
	for _, node := range deployedNodes {
		d.startNode(node)
	}
	d.endpoints, err = client.LoadEndpoints(d.getPath("cluster", "endpoints.json"))
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM([]byte(d.endpoints.CACertificate)))
	d.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	d.waitUntilReady()
	return d
}

func TestDeploymentWithTLSRotatesCredentials(t *testing.T) {
	d := startDeployment(t)
	nodes := d.endpoints.Regions["us"].Nodes
	requireStatus := func(expected int, url, token string) string {
		t.Helper()
		statusCode, body := d.sendGet(url, token)
		require.Equal(t, expected, statusCode, "%s: %s", url, body)
		return body
	}
	requireStatus(http.StatusBadRequest, strings.Replace(nodes[0].HTTP, "https:", "http:", 1)+"/healthz", "")
	requireStatus(http.StatusUnauthorized, nodes[0].HTTP+"/metrics", "")
	requireStatus(http.StatusOK, nodes[0].HTTP+"/metrics", d.endpoints.Token)
	requireStatus(http.StatusNotFound, nodes[0].HTTP+"/dev/static/controls.js", d.endpoints.Token)
	report := requireStatus(http.StatusOK, nodes[0].HTTP+"/console/api/cluster", d.endpoints.Token)
	require.Equal(t, len(nodes), strings.Count(report, `"report":`), report)
	require.NotContains(t, report, "extension")

	// A new token works on every node as soon as the command returns. A revoked one stops working, also in an open client.
	applicationEndpoints := *d.endpoints
	applicationEndpoints.Token = d.requireCLI("token create checkout --scope write")
	require.Regexp(t, `checkout +write`, d.requireCLI("token list"))
	ledger, err := client.New(&applicationEndpoints, client.Options{Region: "us", Timeout: operationTimeout})
	require.NoError(t, err)
	defer ledger.Close()
	_, err = ledger.CreateAccount(newContext(t), "us.alice", "USD", 100)
	require.NoError(t, err)
	for _, node := range nodes {
		requireStatus(http.StatusOK, node.HTTP+"/v1/accounts/us.alice", applicationEndpoints.Token)
	}
	d.requireCLI("token revoke checkout")
	d.requireCLI("token revoke checkout") // A repeat checks the confirmations again.
	for _, node := range nodes {
		requireStatus(http.StatusUnauthorized, node.HTTP+"/v1/accounts/us.alice", applicationEndpoints.Token)
	}
	_, err = ledger.Withdraw(newContext(t), "us.alice", 1)
	require.ErrorContains(t, err, "token")
	for arguments, expected := range map[string]string{
		"token revoke admin":                  "authenticates this command",
		"token revoke unknown":                `no token is named "unknown"`,
		"token create read --scope read":      `a token named "read" exists`,
		"token create other --scope everyone": `scope is "everyone"`,
		"certificate revoke 12":               "expected 40 lower-case hexadecimal digits",
	} {
		_, err := d.runCLI(arguments)
		require.ErrorContains(t, err, expected)
	}

	const certificatePath = "credentials/nodes/us-1.pem"
	secrets := append(listSecrets(t, d.getPath("cluster")), applicationEndpoints.Token)
	revokeCommand := regexp.MustCompile(`certificate revoke \w+`).FindString(d.requireCLI("certificate reissue us-1 --config cluster/cluster.json"))
	// us-1 stops serving when it learns of the revocation, so it confirms only if the command reaches it before its peers do.
	output, _ := d.runCLI(revokeCommand)
	require.Contains(t, output, "Updated the revoked certificates in "+d.getPath("cluster", "application-endpoints.json"))
	requireStatus(0, nodes[0].HTTP+"/healthz", "")
	require.Contains(t, requireStatus(http.StatusOK, nodes[1].HTTP+"/v1/status", d.endpoints.Token), strings.Fields(revokeCommand)[2])
	d.stopNode("us-1")
	output, err = d.runCLI(revokeCommand)
	require.Contains(t, output, "us-1 has not confirmed")
	require.ErrorContains(t, err, "is unconfirmed on [us-1]")
	d.installFile("us-1", certificatePath)
	d.startNode("us-1")
	d.waitUntilReady()
	d.requireCLI(revokeCommand)
	require.Contains(t, requireStatus(http.StatusOK, nodes[0].HTTP+"/v1/accounts/us.alice", d.endpoints.Token), `"100"`)
	requireStatus(http.StatusUnauthorized, nodes[0].HTTP+"/v1/accounts/us.alice", applicationEndpoints.Token)

	for _, node := range deployedNodes {
		d.stopNode(node)
	}
	requireNoSecretInLogs(t, d.directory, append(secrets, listSecrets(t, d.getPath("cluster"))...))
}
