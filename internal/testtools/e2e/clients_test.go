//go:build external

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// externalDirectory pins grpcurl and the OpenAPI generator. .ci/run installs the latter with `npm ci`.
const externalDirectory = "testdata/external"

// runProgram returns the standard output of a program that must succeed.
func runProgram(t *testing.T, directory string, environment []string, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	var diagnostics strings.Builder
	command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), environment...), &diagnostics
	output, err := command.Output()
	require.NoError(t, err, "%s: %s%s", name, output, &diagnostics)
	return string(output)
}

// generateNodeClient returns the path of a module that it generates from the OpenAPI document of the node at url.
// The tests share that module.
func generateNodeClient(t *testing.T, url string) string {
	directory := filepath.Join(workDirectory, "node-client")
	clientPath := filepath.Join(directory, "api.mjs")
	if _, err := os.Stat(clientPath); err == nil {
		return clientPath
	}
	runProgram(t, externalDirectory, nil, "node_modules/.bin/swagger-typescript-api", "generate",
		"--path", url+"/openapi.json", "--output", directory, "--js", "--name", "api")
	require.NoError(t, os.Rename(filepath.Join(directory, "api.js"), clientPath))
	return clientPath
}

func TestGeneratedNodeClientReadsTheBooks(t *testing.T) {
	c := getSharedCluster(t)
	arguments := []string{"books.js", generateNodeClient(t, c.endpoints.Regions["us"].Nodes[0].HTTP), newID("us"), newID("eu")}
	for _, region := range regions {
		arguments = append(arguments, c.endpoints.Regions[region].Nodes[0].HTTP)
	}
	runProgram(t, externalDirectory, []string{"TOKEN=" + c.endpoints.Token}, "node", arguments...)
}

func TestGeneratedNodeClientPlacesRightsAndLiftsFreezesWithinItsScopes(t *testing.T) {
	c := getSharedCluster(t)
	var environment []string
	for _, scope := range []string{"funding", "payments", "freezes"} {
		environment = append(environment, strings.ToUpper(scope)+"="+c.runCommandLine(t, "token create "+scope+" --expires 1h --scope "+scope))
	}
	url := c.endpoints.Regions["us"].Nodes[0].HTTP
	runProgram(t, externalDirectory, environment, "node", "access_flow.js", generateNodeClient(t, url), url, newID("us"))
}

func TestGeneratedNodeClientRunsTheCardFlow(t *testing.T) {
	c := getSharedCluster(t)
	url, payer, payee := c.endpoints.Regions["us"].Nodes[0].HTTP, newID("us"), newID("eu")
	clientPath := generateNodeClient(t, url)
	runProgram(t, externalDirectory, []string{"TOKEN=" + c.endpoints.Token}, "node", "card_flow.js", clientPath, url, payer, payee)
	c.requireBalances(t, map[string]int64{payer: 2, payee: exactAmount - 2})
}

func TestGrpcurlRunsTheCardFlowThroughReflection(t *testing.T) {
	c := getSharedCluster(t)
	payer, payee := newID("us"), newID("eu")
	values := strings.NewReplacer("PAYER", payer, "PAYEE", payee, "AMOUNT", formatAmount(exactAmount))
	for _, step := range []struct{ method, request, expected string }{
		{"CreateAccount", `{"id": "PAYER", "currency": "USD", "opening_balance": "AMOUNT"}`, "confirmed"},
		{"CreateAccount", `{"id": "PAYEE", "currency": "USD"}`, "confirmed"},
		{"CreateHold", `{"account_id": "PAYER", "id": "us.hold", "to": "PAYEE", "amount": "AMOUNT", "timeout": "600s"}`, "confirmed"},
		{"GetAccount", `{"id": "PAYER"}`, `"held": "AMOUNT"`},
		{"CaptureHold", `{"account_id": "PAYER", "hold_id": "us.hold", "id": "us.capture", "amount": "AMOUNT"}`, "confirmed"},
		{"VoidHold", `{"account_id": "PAYER", "hold_id": "us.hold", "id": "us.void"}`, "hold_closed"},
		{"Refund", `{"account_id": "PAYEE", "id": "us.refund", "payer": "PAYER", "payment_id": "us.capture", "amount": "2"}`, "confirmed"},
	} {
		output := runProgram(t, externalDirectory, nil, "go", "tool", "grpcurl", "-plaintext", "-max-time", "30",
			"-H", "Authorization: Bearer "+c.endpoints.Token, "-d", values.Replace(step.request),
			c.endpoints.Regions["us"].Nodes[0].GRPC, "escrowdb.v1.Ledger/"+step.method)
		require.Contains(t, output, values.Replace(step.expected), step.method)
	}
	c.requireBalances(t, map[string]int64{payer: 2, payee: exactAmount - 2})
}

// examplePattern matches a shell block, and a JSON block if one follows it directly.
var examplePattern = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:\n```json\n(.*?)```)?")

// TestExamplesInTheDocs runs each page's shell blocks in one shell. The fields of a JSON block must be in the last line
// of the output of the shell block above it. It needs bash, curl and jq.
func TestExamplesInTheDocs(t *testing.T) {
	const separator = "--- end of example ---"
	c, directory := getSharedCluster(t), t.TempDir()
	binaryPath, err := buildBinary()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(c.directory, filepath.Join(directory, "data")))
	require.NoError(t, os.WriteFile(filepath.Join(directory, ".curlrc"), []byte("silent\nshow-error\nfail-with-body\n"), 0o600))
	environment := []string{
		"CURL_HOME=" + directory, "XDG_CACHE_HOME=" + directory,
		fmt.Sprintf("PATH=%s%c%s", filepath.Dir(binaryPath), os.PathListSeparator, os.Getenv("PATH")),
	}
	for _, page := range []string{"integrating.md", "transactions.md", "closures.md", "warehouses.md", "api.md", "cli.md"} {
		text, err := os.ReadFile(filepath.Join(moduleRoot, "docs", page))
		require.NoError(t, err)
		examples, script := examplePattern.FindAllStringSubmatch(string(text), -1), ""
		require.NotEmpty(t, examples, page)
		for _, example := range examples {
			script += example[1] + "echo '" + separator + "'\n"
		}
		outputs := strings.Split(runProgram(t, directory, environment, "bash", "-euo", "pipefail", "-c", script), separator)
		for index, example := range examples {
			if example[2] != "" {
				lines := strings.Split(strings.TrimSpace(outputs[index]), "\n")
				var expected, actual jsonObject
				require.NoError(t, json.Unmarshal([]byte(example[2]), &expected), example[2])
				require.NoError(t, json.Unmarshal([]byte(lines[len(lines)-1]), &actual), outputs[index])
				require.Subset(t, actual, expected, "%s: %s", page, example[1])
			}
		}
	}
}
