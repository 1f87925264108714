package plantedbugs

func init() {
	linkBugs["TestRestoreDiscardsAStagedNetChangeThatIsDatedAfterTheFence"] = []plantedBug{
		{"restore_waits_for_late_net_change", "", []substitution{{"core/replication/net_change_receive.go", "cluster.IsClosed(origin) || ", ""}}},
	}
}
