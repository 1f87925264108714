package plantedbugs

func init() {
	plantedBugs = append(plantedBugs,
		plantedBug{"payee_answer_shifts_keys", "loss", []substitution{
			{"core/shard/payeetable/lookup.go", "postings.AccountKey(answer.Keys[index])", "postings.AccountKey(answer.Keys[0])"},
		}},
		plantedBug{"delegate_denies_payee", "loss", []substitution{
			{"core/shard/payee.go", "				slices.Sort(missing)\n", "				if len(missing) > 0 && !needsDecider(operation) {\n					operation.ResolvedPayees, missing = nil, nil\n				}\n"},
		}},
	)
	scenarioBugs = append(scenarioBugs,
		plantedBug{"payee_answer_leaves_clock", "", []substitution{
			{"core/shard/payeetable/lookup.go", "	e.fetcher.observeClock(clock)\n", ""},
		}},
		plantedBug{"holder_omits_table_clock", "", []substitution{
			{"core/shard/payeetable/lookup.go", "Currency: currency}, e.fetcher.clock, true", "Currency: currency}, 0, true"},
		}},
		plantedBug{"delegate_omits_clock", "", []substitution{
			{"core/shard/payeetable/lookup.go", "receivePayee(accountID, payee, answer.Clock)", "receivePayee(accountID, payee, 0)"},
		}},
		plantedBug{"delegate_keeps_silent_holder", "", []substitution{
			{"core/shard/payeetable/holders.go", "s.turn.Now + avoidancePeriod", "0 * avoidancePeriod"},
		}},
	)
}
