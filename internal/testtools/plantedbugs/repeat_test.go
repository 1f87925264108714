package plantedbugs

func init() {
	unitBugs[unitTest{"core/ledger/lookup", "TestRepeatOfAWriteThatTheFilterOmitsIsMatchedByItsOwner"}] = []plantedBug{
		{"repeat_trusts_incomplete_filter", "", []substitution{{"core/ledger/evidence.go", "if !match.IsFound && matchErr == nil", "if match.IsFound && matchErr == nil"}}},
	}
	unitBugs[unitTest{"testtools/sim", "TestNewWritesNeedNoStoreWhereAnotherAccountHasArchivedTheirName"}] = []plantedBug{
		{"filter_key_omits_account", "", []substitution{{"core/ledger/lookup/wide_key.go", "k.Hash, accountHash)", "k.Hash, accountHash&0)"}}},
		{"filter_is_not_rebuilt", "", []substitution{{"core/shard/archiving/worker.go", "version.V7 && w.ledger.Index.HasRebuildStep()", "version.V7 && false"}}},
	}
	plantedBugs = append(plantedBugs,
		plantedBug{"repeat_is_decided_anew", "", []substitution{
			{"core/ledger/repeat.go", "case match.IsFound:", "case match.IsFound && !match.IsConfirmed:"},
		}},
		plantedBug{"any_region_selects_prefix", "", []substitution{
			{"core/shard/prefix.go", "if l.turn.GetOwner(operation.PaymentId) != l.turn.Region || !isFollowUp &&", "if !isFollowUp &&"},
			{"core/shard/prefix.go", "l.turn.ClusterVersion < version.V7:", "l.turn.ClusterVersion < version.V7 || l.turn.GetOwner(operation.PaymentId) != l.turn.Region:"},
		}},
		plantedBug{"match_is_not_recorded", "", []substitution{
			{"core/ledger/repeat.go", "if l.version < version.V7 && !write.IsMatch() {", "if l.version >= version.V6 {"},
		}},
		plantedBug{"hold_ignores_foreign_tombstone", "", []substitution{
			{"core/ledger/repeat.go", "case (match.HasTombstone ||", "case false && (match.HasTombstone ||"},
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
		plantedBug{"refusal_prevents_tombstone", "", []substitution{
			{"core/ledger/missing_hold.go", "&& record.IsRefused() &&", "&& record.IsMatch() &&"},
		}},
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
