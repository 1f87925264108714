package plantedbugs

func init() {
	const retirementAlone = "retire_region"
	plantedBugs = append(plantedBugs,
		plantedBug{"successor_forgets_retired_ids", retirementAlone, []substitution{
			{"core/ledger/lookup/inherited.go", "return find(region, name)", "return false, nil"},
		}},
		plantedBug{"grant_to_stopped_region", retirementAlone, []substitution{
			{"core/ledger/retirement.go", "state == config.RegionDraining", "state.IsRetiring()"},
			{"core/shard/borrow/drain.go", "return p.turn.Lifecycles.GetHome(p.ledger.History.GetLifecycles().GetHome(region))",
				"if p.isRetiring() { return p.turn.Lifecycles.GetHome(region) }; return region"},
		}},
		plantedBug{"seal_before_last_rights_move", retirementAlone, []substitution{
			{"operator/admin/retire.go", "unmetCondition = p.findRemainingShares(view)", ""},
		}},
		plantedBug{"retirement_delays_convergence", retirementAlone, []substitution{
			{"core/replication/replication.go", "[origin].State.IsCommitted() && !r.ledger.History.NeedsSeed()",
				"[origin].State.IsCommitted() && !r.ledger.History.NeedsSeed() && !r.ledger.History.GetLifecycles()[origin].State.IsRetiring()"},
		}},
		plantedBug{"sealed_region_adds_cuts", retirementAlone, []substitution{
			{"core/coordinator/coordinator.go", " || c.GetFinalCut() != nil {", " {"},
		}},
		plantedBug{"statement_waits_for_retired_region", retirementAlone, []substitution{
			{"core/ledger/history/store.go", "timestamp < s.lifecycles[region].FinalTimestamp", "true"},
		}},
	)
	linkBugs["TestSuccessorsAnswerTheRetriesAndFollowUpsOfARetiredRegion"] = []plantedBug{
		{"successor_restarts_refund_sequence", "", []substitution{
			{"core/ledger/lookup/followup.go", "if postings.IsInheritedName(sibling.GetRelatedName()) {", "if false {"},
		}},
	}
	linkBugs["TestStoppingRegionCatchesUpWithoutANetChange"] = []plantedBug{
		{"stopping_region_sends_net_change", "", []substitution{{"core/replication/net_change_send.go", "if !isEnding && ", "if (isEnding || true) && "}}},
	}
	linkBugs["TestCommittedRetirementSettlesHoldsAndWaitsForAPartition"] = []plantedBug{
		{"stopped_region_decides_writes", "", []substitution{
			{"core/ledger/retirement.go", "l.HasStoppedWrites() || state.IsRetiring()", "state.IsRetiring()"},
		}},
		{"stop_with_open_holds", "", []substitution{
			{"core/ledger/retirement.go", "l.CountOwnHolds(1) == 0", "true"},
		}},
		{"retire_before_history_arrives", "", []substitution{
			{"operator/admin/retire.go", "if region != p.Region && !new(", "if region < 0 && !new("},
		}},
	}
}
