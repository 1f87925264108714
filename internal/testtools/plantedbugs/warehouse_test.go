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
	)
	linkBugs["TestRequestsThatOvertakeACredit"] = []plantedBug{
		{"account_page_skips_credit_barrier", "", []substitution{{"core/shard/follower_reads.go", "l.serveShardRead(operation, respond)", "l.serveRead(operation, respond)"}}},
	}
}
