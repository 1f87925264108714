package plantedbugs

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// linkBugs break the rules for the links between regions. They are indexed by the test of the simulator that catches them.
var linkBugs = map[string][]plantedBug{
	"TestDebitRightAfterAHealIsNotRefused": {
		{"refuse_early_without_probes", "", []substitution{{"core/link/silence.go", "waited >= UnreachableTimeout", "waited >= probedTimeout"}}},
		{"ignore_probes_of_relays", "", []substitution{{"core/link/silence.go", "if t.IsReceiving(relay) && ", "if false && "}}},
	},
	"TestDebitFromBeforeAPartitionReservesNoLocalRights": {
		{"reserve_for_a_lost_lender", "", []substitution{{"core/shard/borrow/borrower.go", "maxCutGapFactor = 3", "maxCutGapFactor = 3000"}}},
	},
}

func TestEveryLinkSubstitutionAppliesOnce(t *testing.T) {
	for _, bug := range slices.Concat(slices.Collect(maps.Values(linkBugs))...) {
		t.Run(bug.name, func(t *testing.T) { require.NotEmpty(t, applySubstitutions(t, bug)) })
	}
}
