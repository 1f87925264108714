package plantedbugs

func init() {
	plantedBugs = append(plantedBugs,
		plantedBug{"checkpoint_supersedes_later_entries", "", []substitution{
			{"storage/wal_base.go", "other.position.isBefore(record.position)", "other.position.isBefore(record.position) || true"},
		}},
	)
}
