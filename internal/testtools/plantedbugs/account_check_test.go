package plantedbugs

var accountCheckBugs = []plantedBug{
	{"check_ignores_postings", "", []substitution{
		{"core/shard/borrow/account_check.go", "record.Timestamp > seen", "false"},
	}},
	{"check_needs_one_peer", "", []substitution{
		{"core/shard/barrier/account_check.go", "slices.Min(progress.answeredNonces)", "nonce"},
	}},
	{"check_without_credit_round", "", []substitution{
		{"core/shard/leader.go", "l.creditBarrier.AwaitRound(l.turn.Now+link.UnreachableTimeout, func() {\n\t\t\tl.borrower.", "l.group.Read(func() {\n\t\t\tl.borrower."},
	}},
}

var suspensionBugs = []plantedBug{
	{"suspended_queue_ignores_postings", "", []substitution{
		{"core/shard/borrow/drawdown.go", "!activity.IsRefused {\n\t\to.borrower.markChanged(queue)", "!activity.IsRefused {"},
	}},
	{"suspended_queue_ignores_barrier", "", []substitution{
		{"core/shard/borrow/suspension.go", "s.passedTicket.Precedes(suspended.ticket)", "true"},
	}},
}

func init() {
	plantedBugs, scenarioBugs = append(plantedBugs, accountCheckBugs...), append(scenarioBugs, suspensionBugs...)
}
