package plantedbugs

func init() {
	const additionAlone = "add_region"
	plantedBugs = append(plantedBugs,
		plantedBug{"apply_posting_that_seed_page_includes", additionAlone, []substitution{
			{"core/ledger/history/seed.go", "s.seed.includesPosting(s.loadedSeed.positions[number], record)", "false"},
		}},
		plantedBug{"count_postings_that_seed_header_includes", additionAlone, []substitution{
			{"core/ledger/history/backfill.go", "isNetted || s.IsBeforeSeed(record)", "isNetted && !s.IsBeforeSeed(record)"},
		}},
		plantedBug{"seeded_backfill_skips_openings_and_holds", additionAlone, []substitution{
			{"core/ledger/history/backfill.go", "record.IsSummable() || isSeeded", "record.IsSummable() || isSeeded && false"},
		}},
		plantedBug{"barrier_ignores_added_region", additionAlone, []substitution{
			{"core/shard/barrier/barrier.go", "ticket.nonce || !b.links.IsMember(peer):", "ticket.nonce || peer >= b.turn.Cluster.GetInitialRegionCount():"},
		}},
	)
	linkBugs["TestAddedRegionAnswersRightlyWithoutTheEarlierHistory"] = []plantedBug{
		{"durable_in_region_without_stream_start", "", []substitution{
			{"core/ledger/history/coverage.go", "if s.LacksAnySeededHistory() {", "if false {"},
			{"core/shard/coverage.go", "&& !t.regionHasSeededHistory", "&& false"},
		}},
		{"refuse_unfreeze_without_seeded_history", "", []substitution{
			{"core/ledger/freeze.go", "result = Result{Outcome: HistoryMissing}", ""},
		}},
	}
	linkBugs["TestRegionIsAddedAfterARetirement"] = []plantedBug{
		{"added_region_waits_for_retired_history", "", []substitution{
			{"core/ledger/history/lifecycle.go", "!s.LacksSeededHistory(region) ||", "true ||"},
		}},
	}
	linkBugs["TestAddedRegionOpensOnlyOnceEveryMemberHasAcknowledgedIt"] = []plantedBug{
		{"open_without_every_member", "", []substitution{
			{"core/shard/addition.go", `cause != "" {`, `cause != "" && state != config.RegionMember {`},
			{"operator/admin/addition.go", "if region != added && !cluster", "if region != added && state == config.RegionMember || region != added && !cluster"},
		}},
	}
}
