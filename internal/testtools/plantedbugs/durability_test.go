package plantedbugs

func init() {
	plantedBugs = append(plantedBugs,
		plantedBug{"staged_posting_counts_as_durable", "", []substitution{
			{"core/ledger/history/coverage.go", "Cut: s.cut.Vector[origin]", "Cut: s.origins[origin].latest"},
		}},
		plantedBug{"refusal_ignores_durability", "", []substitution{
			{"core/shard/durability.go", "response.Code != wire.Code_OK ||", "response.Code != wire.Code_OK || response.Reason != pb.Reason_none ||"},
		}},
	)
	scenarioBugs = append(scenarioBugs,
		plantedBug{"net_change_counts_as_durable", "", []substitution{
			{"core/ledger/history/coverage.go", "log.filledCount < len(log.ranges)", "log.filledCount < 0"},
		}},
		plantedBug{"durability_ignores_payee_shards", "", []substitution{
			{"core/shard/durability.go", "response.Reason == pb.Reason_none && ", "false && "},
		}},
	)
}
