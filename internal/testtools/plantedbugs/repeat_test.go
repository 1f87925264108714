package plantedbugs

func init() {
	plantedBugs = append(plantedBugs,
		plantedBug{"repeat_is_decided_anew", "", []substitution{
			{"core/ledger/repeat.go", "case match.IsFound:", "case match.IsFound && !match.IsConfirmed:"},
		}},
		plantedBug{"hold_ignores_foreign_tombstone", "", []substitution{
			{"core/ledger/repeat.go", "case match.HasTombstone &&", "case false && match.HasTombstone &&"},
		}},
		plantedBug{"follow_up_ignores_unreachable_owner", "", []substitution{
			{"core/shard/prefix.go", "				failure = response\n", ""},
		}},
		plantedBug{"duplicate_names_last_arrival", "", []substitution{
			{"core/ledger/lookup/duplicate.go", "case compareCopies(other, own) < 0:", "case compareCopies(other, own) != 0:"},
		}},
		plantedBug{"duplicate_counts_later_arrivals", "", []substitution{
			{"core/ledger/lookup/duplicate.go", "postings.Link(candidate) >= own.link", "postings.Link(candidate) == own.link"},
		}},
	)
	scenarioBugs = append(scenarioBugs,
		plantedBug{"repeat_ignores_refusal", "", []substitution{
			{"core/ledger/repeat.go", "case match.IsFound:", "case match.IsConfirmed:"},
		}},
		plantedBug{"repeat_lacks_archived_evidence", "", []substitution{
			{"core/ledger/evidence.go", "if write.MatchAnyRegion {", "if false {"},
		}},
		plantedBug{"page_repeats_write_before_duplicate", "", []substitution{
			{"core/shard/query/feed.go", "case number < s.listedCount:", "case number < s.listedCount && false:"},
		}},
	)
}
