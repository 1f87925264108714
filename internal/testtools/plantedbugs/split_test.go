package plantedbugs

func init() {
	const splitAlone, splitInPartitions = "split_shards", "split_shards,partition,catch_up"
	plantedBugs = append(plantedBugs,
		plantedBug{"split_before_credits_arrive", "split_shards,loss,local_delay", []substitution{
			{"core/shard/split.go", "t.credits.GetClosedTimestamp() == t.ledger.GetClock()", "true"},
		}},
		plantedBug{"write_during_pause", splitAlone, []substitution{
			{"core/ledger/split.go", "l.pendingSplit != nil || l.Accounts", "l.Accounts"},
			{"core/shard/write.go", "case l.ledger.GetPendingSplit() != nil:", "case false:"},
		}},
		plantedBug{"child_keeps_parent_totals", splitAlone, []substitution{
			{"core/ledger/split.go", "l.Audits.Totals.RestoreState(new(wire.LedgerState))", ""},
		}},
		plantedBug{"both_halves_count_late_postings", splitAlone, []substitution{{"core/ledger/ledger.go", "case isForeign:", "case false:"}}},
		plantedBug{"feed_lists_foreign_accounts", splitAlone, []substitution{
			{"core/shard/query/feed.go", "!r.ledger.Accounts.IsForeign(record.Account)", "true"},
		}},
		plantedBug{"replicate_across_shard_counts", splitInPartitions, []substitution{
			{"core/replica/dispatch.go", "h.decodeShardCount(message.ShardCount) != h.ShardCount", "false"},
		}},
		plantedBug{"net_change_sums_foreign_accounts", splitInPartitions, []substitution{
			{"core/ledger/netchange/builder.go", ", isForeign && posting.IsSummable():", ":"},
		}},
		plantedBug{"parent_continues_without_child", "split_shards,partition,pause,kill", []substitution{
			{"core/shard/split.go", "s.turn.Leaders[s.shard+shardCount].Term != 0", "true"},
		}},
	)
	scenarioBugs = append(scenarioBugs, plantedBug{"relay_sends_overlap_after_split", "", []substitution{
		{"core/replication/net_change_send.go", "if r.hasAvoidableOverlap(peer, origin) {", "if origin == r.turn.Region && r.hasAvoidableOverlap(peer, origin) {"},
	}})
	linkBugs["TestRegionIsRestoredFromANetChangeOfBeforeASplit"] = []plantedBug{
		{"split_commits_without_history", "", []substitution{{"operator/admin/split.go", "leader.GetLacksHistory() {", "false {"}}},
	}
	linkBugs["TestLockedRegionCatchesUpWithoutANetChange"] = []plantedBug{
		{"locked_region_adopts_net_change", "", []substitution{{"core/cut/planner.go", "if p.RefusesNetChanges && ", "if false && "}}},
		{"locked_region_gets_only_net_changes", "", []substitution{
			{"core/replication/net_change_send.go", "if r.turn.Cluster.RefusesNetChanges(", "if false && r.turn.Cluster.RefusesNetChanges("},
		}},
	}
	linkBugs["TestRestoreAfterASplitNeedsTheRestorePointsOfAllShards"] = []plantedBug{
		{"restore_mixes_totals_of_a_split", "", []substitution{{"operator/backup/planner.go", "counts[point] < shardCount", "counts[point] < 0"}}},
	}
}
