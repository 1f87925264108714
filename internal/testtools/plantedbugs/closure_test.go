package plantedbugs

func init() {
	const forwarder = "core/shard/closure/forwarder.go"
	plantedBugs = append(plantedBugs,
		plantedBug{"closed_account_pays", "partition", []substitution{
			{"core/ledger/write.go", "if account.IsClosed() && ", "if false && "},
		}},
		plantedBug{"last_arriving_closure_holds", "partition", []substitution{
			{"core/ledger/accounts/closure.go", "slices.Insert(closures, index, next)", "slices.Insert(closures, 0, next)"},
		}},
		plantedBug{"forward_frozen_account", "partition", []substitution{
			{"core/ledger/accounts/closure.go", " && !account.IsFrozen() {", " {"},
			{"core/ledger/closure.go", " || l.Accounts.GetRow(key).IsFrozen() {", " {"},
		}},
		plantedBug{"forward_reserved_money", "partition", []substitution{
			{"core/ledger/closure.go", "l.getSpendableShare(key).Clamp()", "l.Accounts.GetShare(key, l.options.Region)"},
		}},
		plantedBug{"forward_around_a_cycle", "partition", []substitution{
			{forwarder, `case next == "" || isLater ||`, `case next != "-" || isLater ||`},
		}},
		plantedBug{"every_account_of_a_cycle_keeps_its_money", "partition", []substitution{
			{forwarder, `|| isLater ||`, `|| isLater && false ||`},
		}},
		plantedBug{"cut_splits_forwarding", "partition", []substitution{
			{forwarder, "f.SendCredits(result.SuccessorShard)", ""},
		}},
		plantedBug{"image_drops_closure", "kill,power_loss", []substitution{
			{"core/ledger/accounts/closure.go", "t.closures.encoded[key] = append([]byte{}, reader.ReadBytes()...)", "reader.ReadBytes()"},
		}},
		plantedBug{"closure_accepts_closed_successor", "partition", []substitution{
			{"core/ledger/closure.go", "len(write.Derived) > 0 {", "len(write.Derived) > 1 {"},
		}},
		plantedBug{"replay_forwards_nothing", "restore", []substitution{
			{"operator/replay/closure.go", "hasProgress := true; hasProgress;", "hasProgress := false; hasProgress;"},
		}},
	)
	scenarioBugs = append(scenarioBugs, plantedBug{"closed_region_forwards", "", []substitution{
		{forwarder, "if !f.Cluster.IsClosed(f.Region) {", "if true {"},
	}}, plantedBug{"second_replay_forwards_later_credit", "", []substitution{
		{"core/ledger/closure.go", "getAmount(command.Account)-command.KeptAmount", "getAmount(command.Account)"},
	}})
	const deficit, lateRestriction = "operator/replay/deficit.go", "core/shard/closure/late_restriction.go"
	linkBugs["TestReplayOfACreditAfterARestrictionThatItsRegionHadNotApplied"] = []plantedBug{
		{"replay_forwards_more_than_the_deficit", "", []substitution{{deficit, "min(route.source.KeptAmount, deficits[route.targetID])", "route.source.KeptAmount"}}},
		{"replay_prefers_the_later_successor", "", []substitution{{"operator/replay/closure.go", "r.forwardAllExcept(isExcepted);", "r.forwardAllExcept(isUnfunded);"}}},
	}
	linkBugs["TestReplayFundsEveryDebitAmongConcurrentClosures"] = []plantedBug{
		{"replay_forwards_to_ambiguous_successor", "", []substitution{{forwarder, " && !f.hasAmbiguousSuccessor(accountID)", ""}}},
	}
	linkBugs["TestReplayForwardsAllCreditsBeforeALostRestriction"] = []plantedBug{
		{"replayed_freeze_precedes_forwarding", "", []substitution{{"operator/replay/closure.go", "ends[write] = true", "ends[write] = false"}}},
	}
	linkBugs["TestReplayPassesNoRestrictionThatItsRegionHadApplied"] = []plantedBug{
		{"replay_passes_applied_freeze", "", []substitution{{lateRestriction, "wasApplied(freeze.Origin, freeze.Timestamp) || ", ""}}},
		{"replay_passes_applied_closure", "", []substitution{{lateRestriction, "if wasApplied(closure.Origin, closure.Timestamp) {", "if false {"}}},
	}
}
