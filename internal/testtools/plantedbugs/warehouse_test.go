package plantedbugs

func init() {
	const pastBalances, accountPage, listing = "core/ledger/audit/past_balances.go", "core/shard/query/account_page.go", "core/router/account_listing.go"
	plantedBugs = append(plantedBugs,
		plantedBug{"past_balance_excludes_its_time", "", []substitution{{pastBalances, "record.Timestamp <= p.cutOff", "record.Timestamp < p.cutOff"}}},
		plantedBug{"past_balance_ignores_new_arrivals", "", []substitution{
			{pastBalances, "	history := p.auditor.history\n", "	history := p.auditor.history\n	if len(p.chunks[0]) > 0 {\n		p.examinedCount = history.GetArrivalCount()\n	}\n"},
		}},
		plantedBug{"account_page_is_final_early", "", []substitution{
			{accountPage, "r.ledger.History.GetCutFloor() >= cutOff", "r.ledger.History.GetCut().Vector[r.turn.Region] >= cutOff"},
		}},
		plantedBug{"listing_restarts_in_upper_half", "split_shards", []substitution{
			{listing, "LastHash: top.LastHash, FirstKey: top.FirstKey})", "LastHash: top.LastHash})"},
		}},
		plantedBug{"feed_is_final_beyond_its_position", "", []substitution{
			{"core/shard/query/feed.go", "page.HasMore, page.FinalTimestamp = true, r.ledger.History.FindFinalTimestamp(index)", "page.HasMore = true"},
		}},
		plantedBug{"feed_is_final_during_backfill", "partition,catch_up", []substitution{
			{"core/ledger/history/time_mark.go", "missing.Size > 0 {", "missing.Size > 1<<60 {"},
		}},
		plantedBug{"partition_ignores_split", "split_shards", []substitution{
			{"core/router/feed.go", "r.turn.GetShardMap().GetShardOfRange(firstRange + index)", "firstRange + index"},
		}},
		plantedBug{"rewind_ignores_final_time", "restore", []substitution{
			{"node/server/feed.go", "min(position.GetFeedFinal(), ", "min(position.GetFeedFinal()+1e10, "},
		}},
	)
	linkBugs["TestRewindPrecedesAFinalChangeThatIsSummarized"] = []plantedBug{
		{"rewind_ignores_summaries", "", []substitution{
			{"operator/backup/planner.go", "min(period.UnchangedUntil, start.After)", "max(period.UnchangedUntil, start.After)"},
		}},
	}
	linkBugs["TestRewindPrecedesAFinalChangeThatABackupLacks"] = []plantedBug{
		{"rewind_ignores_lost_writes", "", []substitution{{"operator/backup/planner.go", "period.UnchangedUntil = period.After", "period.UnchangedUntil = period.Until"}}},
	}
	linkBugs["TestRequestsThatOvertakeACredit"] = []plantedBug{
		{"account_page_skips_credit_barrier", "", []substitution{{"core/shard/follower_reads.go", "l.serveShardRead(operation, respond)", "l.serveRead(operation, respond)"}}},
	}
}
