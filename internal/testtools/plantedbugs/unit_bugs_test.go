package plantedbugs

// unitTest names a test by its directory, which is relative to internal.
type unitTest struct{ directory, name string }

const (
	stubFile, feedFile, filterCheckFile = "core/ledger/accounts/stub.go", "core/router/feed.go", "core/ledger/lookup/filter_check.go"
	readDelayFile, answersFile          = "../client/read_delay.go", "core/pace/answers.go"
)

// unitBugs break the rules of one package. They are indexed by the test that catches them.
var unitBugs = map[unitTest][]plantedBug{
	{"core/replication", "TestOnlyASplitShardRestartsANetChangeThatItsPeerHasGrownInto"}: {
		{"origin_sends_overlap_after_split", "", []substitution{{"core/replication/net_change_send.go", "if r.hasAvoidableOverlap(peer, origin) {", "if false {"}}},
		{"restart_every_overlap", "", []substitution{{"core/replication/net_change_send.go", " || !r.ledger.Accounts.MayHaveForeignAccounts()", ""}}},
	},
	{"core/ledger/accounts", "TestCompactionChangesNoOwnedAccountAndNoChain"}: {
		{"stub_misses_late_postings", "", []substitution{{stubFile, "*stored = stub(account)", "_ = stored"}}},
		{"compaction_drops_opening_regions", "", []substitution{{stubFile, "size += 1 + len(t.getOpeningRegions(key))", ""}}},
		{"compaction_keeps_foreign_keys", "", []substitution{{stubFile, "return t.findStub(key) != nil })", "return false })"}}},
	},
	{"core/ledger/accounts", "TestAuditOfAChunkThatGrewBeforeItsCompaction"}: {
		{"compaction_keeps_cached_balances", "", []substitution{{stubFile, "t.digestCaches[owner][chunkIndex] = digestCache{}", ""}}},
	},
	{"core/ledger/lookup", "TestFilterCheckFailsExactlyIfASegmentOfClusterVersion4MissesAnID"}: {
		{"filter_check_counts_every_key", "", []substitution{{filterCheckFile, "case !period.contains(key):", "case !period.contains(key) && false:"}}},
		{"filter_check_reads_one_step", "", []substitution{{filterCheckFile, "case remainingCount == 0:", "case check.arrivalCount > 0:"}}},
	},
	{"core/shard/archiving", "TestUploadsAvoidTheNodeThatLeadsMostShards"}: {
		{"upload_from_the_busiest_node", "", []substitution{{"core/shard/archiving/uploader.go", "count := countLedShards(leaders, node)", "count := 0"}}},
	},
	{"core/router", "TestFeedPageHasTheOldestPaymentsOfAllShards"}: {
		{"feed_merges_the_first_shard_first", "", []substitution{{feedFile, "remainder[0]), getFirstTime(remainder[1:])", "remainder[0]), getFirstTime(remainder)"}}},
		{"feed_skips_omitted_changes", "", []substitution{{feedFile, "Positions[takenCounts[shard]])", "Positions[len(response.Feed.Payments)])"}}},
	},
	{"core/router", "TestFinalTimeOfAFeedPagePrecedesEveryChangeThatItOmits"}: {
		{"feed_is_final_past_an_omitted_change", "", []substitution{{feedFile, "remainder = remainder[1:] {", "remainder = nil {"}}},
		{"feed_is_final_past_a_shard", "", []substitution{{feedFile, "merged.FinalTimestamp = min(merged.FinalTimestamp, response.Feed.FinalTimestamp)", ""}}},
		{"feed_ends_before_omitted_changes", "", []substitution{{feedFile, " || takenCounts[shard] < len(response.Feed.Payments)", ""}}},
	},
	{"core/outbox", "TestGatewaySendsTheBatchesOfAllLeadersInOneTurn"}: {
		{"gateway_sends_each_batch_alone", "", []substitution{{"core/outbox/gateway.go", "lane.lastSendTime.Truncate(interval)", "lane.lastSendTime"}}},
	},
	{"../client", "TestGatewayPaceDelaysWritesOnlyAfterABurst"}: {
		{"pace_allows_no_burst", "", []substitution{{"../client/advice.go", "-(timing.GatewayBurstSize-1)*interval", "0*timing.GatewayBurstSize"}}},
		{"pace_allows_a_long_burst", "", []substitution{{"../client/advice.go", "-(timing.GatewayBurstSize-1)*interval", "-100*timing.GatewayBurstSize*interval"}}},
	},
	{"../client", "TestOnlyAccountReadsOfConcurrentCallersWaitForAWrite"}: {
		{"write_waits_behind_a_read", "", []substitution{{readDelayFile, "range reads {", "range reads[:1] {"}}},
		{"sequential_read_waits", "", []substitution{{readDelayFile, " || time.Since(n.overlapTime) > concurrencyPeriod", ""}}},
		{"full_read_batch_waits", "", []substitution{{readDelayFile, " || len(reads) >= timing.FullReadBatchSize", ""}}},
	},
	{"node/server", "TestReadResultsOnAGatewayWaitFromTheirCompletion"}: {
		{"read_result_waits_from_last_message", "", []substitution{{answersFile, "if a.IsGateway && a.BatchInterval > 0 {", "if false {"}}},
	},
	{"core/pace", "TestUrgentResultsDependOnTheRole"}: {
		{"gateway_delays_lookups", "", []substitution{{answersFile, "timing.GetGatewayReadDelay(GetReadKind(request), a.BatchInterval) == 0", "request.IsWrite()"}}},
	},
	{"core/pace", "TestOnlyAccountReadsOnALoadedGatewayAreDelayed"}: {
		{"gateway_delays_session_reads", "", []substitution{{answersFile, "request.Session != nil || ", ""}}},
		{"leader_delays_reads", "", []substitution{{answersFile, "if !p.state.IsGateway {", "if false {"}}},
	},
	{"node/httpio", "TestDelayedResponseJoinsTheNextOutput"}: {
		{"delayed_response_is_never_sent", "", []substitution{{"node/httpio/delayed_output.go", "r.delayTimer.Reset(maxDelay)", ""}}},
	},
}
