package plantedbugs

var hubBugs = []plantedBug{
	{"read_ignores_uncommitted_credit", "local_delay,loss", []substitution{
		{"core/shard/credit/barrier.go", " && !b.credits.hasUncommittedCredit(waiter.key)", ""},
	}},
	{"read_before_credits_arrive", "local_delay,loss", []substitution{
		{"core/shard/credit/barrier.go", "if end.Offset <= b.credits.peers[shard].proposed.Offset {", "if true {"},
	}},
	{"snapshot_before_credits_commit", "local_delay,loss", []substitution{
		{"core/shard/credit/barrier.go", " && waiter.key != UnknownKey", ""},
	}},
}

var hubScenarioBugs = []plantedBug{
	{"answer_round_without_quorum", "", []substitution{
		{"core/shard/credit/exchange.go", "	e.log.Read(func() {\n		if e.unconfirmedCount--", "	func(serve func()) { serve() }(func() {\n		if e.unconfirmedCount--"},
	}},
	{"confirmation_waits_for_hub", "", []substitution{
		{"core/shard/credit/exchange.go", "peer.awaitedOffset > peer.acknowledged)", "false)"},
	}},
	{"direct_credits_overtake_hub", "", []substitution{
		{"core/shard/credit/exchange.go", "if peer.indirectOffset > peer.sender.GetAcknowledged() {", "if false {"},
	}},
	{"hub_switch_repeats_nothing", "", []substitution{
		{"core/hub/client.go", "participant.RepeatMessages()", "_ = participant"},
	}},
	{"silent_hub_stays_selected", "", []substitution{
		{"core/hub/selector.go", "penalty += suspectPenalty", "penalty += 0"},
	}},
}

func init() {
	plantedBugs, scenarioBugs = append(plantedBugs, hubBugs...), append(scenarioBugs, hubScenarioBugs...)
}
