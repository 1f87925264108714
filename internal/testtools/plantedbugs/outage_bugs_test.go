package plantedbugs

func init() {
	scenarioBugs = append(scenarioBugs, []plantedBug{
		{"all_leaders_in_one_zone", "", []substitution{
			{"base/config/placement.go", "c.ClusterVersion >= version.V6", "c.ClusterVersion < version.V6"},
		}},
		{"overdue_debit_takes_every_credit", "", []substitution{
			{"core/shard/borrow/recent_debits.go", "smallDebitFactor = 2", "smallDebitFactor = 0"},
		}},
		{"failover_region_has_no_larger_reserve", "", []substitution{
			{"core/rights/ordinary.go", "outageRate = 0.05", "outageRate = 0.0"},
		}},
		{"cold_replica_keeps_leading", "", []substitution{
			{"core/raftgroup/leader_choice.go", "!g.warmUp.isWarmingUp || len(successors) == 0", "true"},
		}},
		{"catch_up_in_one_burst", "", []substitution{
			{"core/raftgroup/catch_up.go", "catchUpBytesPerTick = 32 << 10", "catchUpBytesPerTick = 32 << 20"},
		}},
		{"catch_up_ignores_the_write_rate", "", []substitution{
			{"core/raftgroup/catch_up.go", "p.allowance += catchUpFactor * size", "p.allowance += 0 * size"},
		}},
		{"catch_up_delays_the_quorum", "", []substitution{
			{"core/raftgroup/catch_up.go", "otherCount >= len(g.log.members.Voters)/2", "otherCount >= 0"},
		}},
		{"handover_resets_the_priority_of_debits", "", []substitution{
			{"core/shard/operation.go", " WaitedMs: received.WaitedMs,", ""},
		}},
	}...)
}
