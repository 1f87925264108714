package node

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const module = "woodhaven.example/escrowdb/"

// TestGroupsImportDownward checks that a directory of internal imports only from itself and from those after it in groups.
func TestGroupsImportDownward(t *testing.T) {
	groups := []string{"testtools", "operator", "node", "core", "storage", "wire", "base"}
	groupPattern := regexp.MustCompile(module + `internal/(\w+)`)
	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../...").Output()
	require.NoError(t, err)
	for line := range strings.Lines(string(output)) {
		matches := groupPattern.FindAllStringSubmatch(line, -1)
		require.Contains(t, groups, matches[0][1], "add the package to a group of docs/architecture.md")
		for _, imported := range matches[1:] {
			require.GreaterOrEqual(t, slices.Index(groups, imported[1]), slices.Index(groups, matches[0][1]),
				"%s imports from internal/%s", strings.Fields(line)[0], imported[1])
		}
	}
}

// TestImportsPointDownward checks the layers within the server. A package may depend only on its own layer and
// on later ones. Tools and the SDK are in no layer, so the server cannot depend on them.
func TestImportsPointDownward(t *testing.T) {
	groupPrefix := regexp.MustCompile(`^internal/(core/|base/)?`)
	layers := map[string]int{}
	for layer, names := range []string{
		"node",
		"node/server node/transport node/console credentials storage/objectstore node/statementcsv",
		"node/httpio",
		"replica",
		"shard coordinator",
		"shard/admission shard/archiving shard/barrier shard/borrow shard/closure shard/credit shard/forward shard/payeetable shard/query shard/transaction replication",
		"link hub relay router shard/call proposal",
		"outbox turn",
		"storage/diskrepair raftgroup recreation restorepoint rights withdrawal witness",
		"background ledger",
		"ledger/audit ledger/checkpoint ledger/freezes ledger/listing",
		"ledger/holds ledger/lookup",
		"ledger/replaystate ledger/reservations",
		"ledger/history",
		"storage/archive ledger/accounts",
		"ledger/netchange",
		"ledger/postings",
		"balancing cut pace stream storage lateness waitqueue walltime",
		"annotation api api/escrowdb/v1 codec config fairqueue flatjson hostname ids jsonerror legs money protoscan spreadsheet servertiming prefetch slab rawio timing token version wire",
	} {
		for name := range strings.FieldsSeq(names) {
			layers[name] = layer
		}
	}
	output, err := exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, ".").Output()
	require.NoError(t, err)
	for line := range strings.Lines(string(output)) {
		if !strings.HasPrefix(line, module) {
			continue
		}
		var names []string
		for path := range strings.FieldsSeq(line) {
			if name, isOwn := strings.CutPrefix(path, module); isOwn {
				names = append(names, groupPrefix.ReplaceAllString(name, ""))
			}
		}
		for _, name := range names {
			require.Contains(t, layers, name, "%s imports a package that is in no layer", names[0])
			require.GreaterOrEqual(t, layers[name], layers[names[0]], "%s imports %s", names[0], name)
		}
	}
}
