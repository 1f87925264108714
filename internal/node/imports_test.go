package node

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestImportsPointDownward checks the layers of docs/architecture.md. A package may depend only on its own layer and
// on later ones. Tools and the SDK are in no layer, so the server cannot depend on them.
func TestImportsPointDownward(t *testing.T) {
	const module = "woodhaven.example/escrowdb/"
	layers := map[string]int{}
	for layer, names := range []string{
		"node",
		"server transport console credentials objectstore statementcsv",
		"replica",
		"shard coordinator",
		"shard/archiving shard/barrier shard/borrow shard/credit shard/forward shard/payeetable shard/query replication",
		"link router shard/call shard/proposal",
		"outbox turn",
		"diskrepair raftgroup recreation restorepoint rights witness",
		"background ledger",
		"ledger/audit ledger/checkpoint ledger/freezes ledger/listing",
		"ledger/holds ledger/lookup",
		"ledger/replaystate",
		"ledger/history",
		"archive ledger/accounts",
		"ledger/netchange",
		"ledger/postings",
		"cut pace stream storage walltime",
		"annotation api api/escrowdb/v1 codec config flatjson ids jsonerror money protoscan rawio token version wire",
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
				names = append(names, strings.TrimPrefix(name, "internal/"))
			}
		}
		for _, name := range names {
			require.Contains(t, layers, name, "%s imports a package that is in no layer", names[0])
			require.GreaterOrEqual(t, layers[name], layers[names[0]], "%s imports %s", names[0], name)
		}
	}
}
