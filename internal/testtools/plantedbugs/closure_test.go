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
			{"operator/replay/closure.go", "r.sendOnce(writes, false)", "r.sendOnce(nil, false)"},
		}},
	)
	scenarioBugs = append(scenarioBugs, plantedBug{"closed_region_forwards", "", []substitution{
		{forwarder, " && !f.Cluster.IsClosed(f.Region) {", " {"},
	}})
	const plan, schedule, restriction = "operator/replay/forwarding_plan.go", "operator/replay/forwarding_schedule.go", "operator/replay/restriction.go"
	const history = "operator/replay/account_history.go"
	linkBugs["TestReplayOfACreditAfterARestrictionThatItsRegionHadNotApplied"] = []plantedBug{
		{"replay_forwards_more_than_the_deficit", "", []substitution{{"operator/replay/flow.go", "pullFlow(sink, -n.excesses[sink])", "pullFlow(sink, math.MaxInt32)"}}},
		{"replay_prefers_the_later_successor", "", []substitution{{plan, "sourceDeadline != 0 {", "sourceDeadline != 0 && route.isPresent {"}}},
	}
	linkBugs["TestReplayForwardsEarlierCreditsWithoutAnotherRegionsRestriction"] = []plantedBug{
		{"second_replay_forwards_later_credit", "", []substitution{{plan, "missing.addTransfer(transfer.payerID, transfer.payeeID, -transfer.amount)", "_ = transfer"}}},
	}
	linkBugs["TestReplayForwardsUnderNoClosureThatItsRegionHadLacked"] = []plantedBug{
		{"replay_forwards_to_ambiguous_successor", "", []substitution{{restriction, "return next.region == h.region || next.timestamp <=", "return true || next.timestamp <="}}},
	}
	linkBugs["TestReplayRepeatsTheLostForwardingTransfers"] = []plantedBug{
		{"replay_dates_releases_anew", "", []substitution{{history, "if hold.hold.region == history.region {", "if false {"}}},
		{"replay_reverses_nothing", "", []substitution{{plan, "amount > 0 && closure != nil {", "amount > 0 && closures[pair] != nil {"}}},
		{"replay_plans_no_inflow", "", []substitution{{"operator/replay/returning_amount.go", "max(0, inflows[debit.Account])", "0"}}},
	}
	linkBugs["TestReplayForwardsAllCreditsBeforeALostRestriction"] = []plantedBug{
		{"replayed_freeze_precedes_forwarding", "", []substitution{{schedule, "share.findState(timestamp)", "share.findState(endOfTime)"}}},
	}
	linkBugs["TestReplayPassesNoRestrictionThatItsRegionHadApplied"] = []plantedBug{
		{"replay_passes_applied_freeze", "", []substitution{{restriction, "case next.isFreeze && len(lifting) == 0, ", "case "}}},
		{"replay_passes_applied_closure", "", []substitution{{restriction, "compareRestrictions(next, closure) > 0:", "false:"}}},
	}
}
