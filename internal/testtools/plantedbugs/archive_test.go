package plantedbugs

func init() {
	const planner, retirementPlanner = "core/shard/archiving/planner.go", "operator/admin/retire.go"
	scenarioBugs = append(scenarioBugs, plantedBug{"upload_waits_for_a_dead_follower", "", []substitution{
		{planner, "if !p.isUploaderFixed && !p.hasUploaderFailed {", "if true {"},
	}})
	linkBugs["TestOnlyARegionThatFindsAllArchivedIDsBecomesASuccessor"] = []plantedBug{
		{"successor_skips_the_archive_check", "", []substitution{{retirementPlanner, "p.checkSuccessorArchive(view), ", ""}}},
		{"retire_during_the_archive_check", "", []substitution{{retirementPlanner, "if uncheckedCount > 0 {", "if false {"}}},
		{"old_segment_counts_as_complete", "", []substitution{{planner, "p.turn.ClusterVersion >= version.V6", "p.turn.ClusterVersion >= version.V5"}}},
	}
}
