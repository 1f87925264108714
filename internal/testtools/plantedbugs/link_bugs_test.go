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
		{"refuse_early_without_probes", "", []substitution{{"core/link/silence.go", "waited >= UnreachableTimeout && ", "waited >= probedTimeout && "}}},
		{"ignore_probes_of_relays", "", []substitution{{"core/link/silence.go", " && t.IsReceiving(relay) && ", " && false && "}}},
	},
	"TestShardOutageLeavesOtherRegionsABoundedBacklog": {
		{"stream_without_cuts", "", []substitution{{"core/replication/suspension.go", "s.closedTime >= cutStallTimeout", "s.closedTime >= time.Hour"}}},
		{"net_change_without_cuts", "", []substitution{{"core/replication/suspension.go", "hasUselessBacklog := ", "hasUselessBacklog := false && "}}},
		{"resume_before_late_credits", "", []substitution{{"core/replication/suspension.go", "isStalled: closed > 0, ", ""}}},
	},
	"TestNarrowLinkIsBypassedThroughARelay": {
		{"never_bypass_a_link", "", []substitution{{"core/replication/narrow_link.go", "previous.originEnd); found {", "previous.originEnd); found && false {"}}},
		{"never_end_a_bypass", "", []substitution{{"core/replication/narrow_link.go", "r.turn.Now < incoming.lag.avoidanceEnds[origin]", "true"}}},
	},
	"TestNarrowLinkWithoutARelayCarriesNetChanges": {
		{"never_drain_a_link", "", []substitution{{"core/replication/replication.go", " && !r.isDraining(origin)", ""}}},
	},
	"TestPartitionLeavesFewLinksToReconnect": {
		{"search_all_nodes_in_a_partition", "", []substitution{{"core/link/link.go", " && t.searchesAllNodes(region)", ""}}},
		{"probe_relays_at_a_heal", "", []substitution{{"core/relay/relay.go", "n.turn.Now+reconnectTimeout", "0"}}},
		{"probe_relays_in_a_partition", "", []substitution{{"core/relay/relay.go", "len(frame.Path) > 2 && ", "false && "}}},
	},
	"TestArchiveWaitsForTheCatchUp": {
		{"mirror_during_a_catch_up", "", []substitution{{"core/shard/replica.go", "PostponesMirror = ", "PostponesMirror = false && "}}},
		{"seal_during_a_catch_up", "", []substitution{{"core/shard/leader.go", "PostponesSeal = ", "PostponesSeal = false && "}}},
	},
	"TestFoldTakesOnlyItsBudget": {
		{"fold_at_every_tick", "", []substitution{{"core/shard/copy.go", "s.turn.Backfill.OfferStep(s.runFoldStep)", "s.runFoldStep()"}}},
	},
	"TestShortStallIsNoNarrowLink": {
		{"take_a_stall_for_a_narrow_link", "", []substitution{{"core/replication/narrow_link.go", " && monitor.suspicionTime == 0 {", " && false {"}}},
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
