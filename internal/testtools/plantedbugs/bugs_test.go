package plantedbugs

// substitution replaces the only occurrence of original in a file, whose path is relative to internal.
type substitution struct{ path, original, replacement string }

type plantedBug struct {
	name string
	// faults restricts the simulator to the kinds of fault that can expose the bug. Empty means all kinds.
	faults        string
	substitutions []substitution
}

var ignoreStaleDisk = substitution{
	"core/witness/check.go", "	record := answer.Record\n",
	"	record := answer.Record\n	if c.vouches[witness] = true; !c.isNewDisk {\n		return nil\n	}\n",
}

// scenarioBugs need orders of events that the simulator rarely draws. Scenario files and scripted runs catch them.
var scenarioBugs = []plantedBug{
	{"oldest_debit_takes_every_credit", "", []substitution{
		{"core/shard/borrow/recent_debits.go", "maxRecentDebits = 32", "maxRecentDebits = 0"},
	}},
	{"refuse_despite_overdue_holds", "", []substitution{
		{"core/shard/borrow/review.go", " && !hasOverdueHolds && ", " && (!hasOverdueHolds || true) && "},
	}},
	{"barrier_hides_overdue_holds", "", []substitution{
		{"core/shard/barrier/barrier.go", " OverdueDeadline: b.ledger.GetOverdueDeadline(),", ""},
	}},
	{"light_clients_starve_the_queue", "", []substitution{
		{"core/shard/admission/queue.go", "q.bypassCount++", ""},
	}},
	{"batch_counts_as_a_light_client", "", []substitution{
		{"core/shard/admission/classifier.go", "if outstandingCount >= min(", "if false && outstandingCount >= min("},
	}},
	{"backlog_delays_other_clients", "", []substitution{
		{"core/shard/admission/queue.go", "client{operation.Caller, operation.Client, ", "client{call.Caller{}, 0, "},
	}},
	{"review_every_waiting_debit", "", []substitution{
		{"core/shard/borrow/review.go", "shortQueueLength = 64", "shortQueueLength = 1 << 30"},
	}},
	{"read_token_omits_other_regions", "", []substitution{
		{"core/shard/session.go", "if origin != r.turn.Region {", "if origin < 0 {"},
	}},
	{"session_read_skips_arrivals", "", []substitution{
		{"core/shard/session_waiters.go", "}, required.ArrivalCount)", "}, 0)"},
	}},
	{"restore_ignores_record", "", []substitution{
		{"operator/backup/recorded_write.go", "isAnswered && !isSame {", "isAnswered && !isSame && false {"},
	}},
	{"token_of_released_hold_stays_valid", "", []substitution{
		{"base/config/consistency_token.go", "{ return period.HasSummaries }", "{ return false }"},
	}},
	{"withdraw_while_leases_run", "", []substitution{
		{"core/withdrawal/planner.go", "} else if occupiedCount < limit {", "} else {"},
	}},
	{"withdraw_during_the_last_leaders_leases", "", []substitution{
		{"core/withdrawal/planner.go", "nextPlanTime: now + leasePeriodCount*period", "nextPlanTime: now"},
	}},
	{"withdraw_without_a_quorum", "", []substitution{
		{"core/replica/withdrawal.go", "group.ConfirmQuorum(", "func(done func()) { done() }("},
	}},
	{"route_to_a_stalling_gateway", "", []substitution{
		{"core/balancing/weights.go", "workShare + lostShareFactor*lostShare", "workShare + 0*lostShare"},
	}},
	{"route_to_a_silent_gateway", "", []substitution{
		{"core/balancing/weights.go", "receivedReport{report, now + p.reportTimeout}", "receivedReport{report, now + 100*p.reportTimeout}"},
	}},
	{"busy_shard_gets_no_more_gateways", "", []substitution{
		{"core/replica/host.go", "h.isGateway && request.Account != \"\"", "false"},
	}},
	{"weigh_gateways_before_all_have_reported", "", []substitution{
		{"core/balancing/weights.go", "now < p.startTime+p.reportTimeout", "false"},
	}},
	{"withdraw_without_capacity", "", []substitution{
		{"core/withdrawal/planner.go", "work > utilization*", "work > 100*utilization*"},
	}},
	{"freezes_delay_elections", "", []substitution{
		{"core/raftgroup/election.go", " && g.Node.IsOverloaded()", ""},
	}},
	{"defer_appends_behind_a_stalled_follower", "", []substitution{
		{"core/raftgroup/deferral.go", "isLate := uncommitted >= 0 && ", "isLate := false && "},
	}},
	{"poll_an_idle_payee_table", "", []substitution{
		{"core/shard/payeetable/fetcher.go", "idleDelay = 500 * time.Millisecond", "idleDelay = 100 * time.Millisecond"},
	}},
	{"hand_back_to_slow_node", "", []substitution{
		{"core/raftgroup/leader_choice.go", "return g.isAvoided(preferred) && ", "return false && "},
	}},
	{"slow_leader_needs_idle_successor", "", []substitution{
		{"core/raftgroup/leader_choice.go", "|| isBusy && ", "|| (isBusy || true) && "},
	}},
	{"move_leaders_in_overload", "", []substitution{
		{"core/replica/lateness.go", " || t.meter.IsBusy() && t.isLatenessCommon()", ""},
	}},
	{"move_between_equally_slow_nodes", "", []substitution{
		{"core/lateness/meter.go", "share >= 2*other+slowShare", "share > other"},
	}},
	{"replace_the_only_slow_replica", "", []substitution{
		{"core/recreation/slow.go", "len(slow) > config.ReplicaCount/2", "len(slow) > 0"},
	}},
	{"move_slow_replica_to_slow_spare", "", []substitution{
		{"core/recreation/slow.go", "!spare.report.Lateness.GetIsSlow() && lateness.IsClearlyWorse(p.getState(moved).getLateShare(), spare.getLateShare()) && ", ""},
	}},
	{"cancel_copy_from_slow_node", "", []substitution{
		{"core/recreation/plan.go", "&& !isStillSlower &&", "&& (!isStillSlower || true) &&"},
	}},
	{"count_own_work_as_stall", "", []substitution{
		{"core/lateness/meter.go", "2*cpuTime < elapsed", "true"},
	}},
	{"hold_pages_mix_states", "", []substitution{
		{"core/ledger/listing/holds.go", "hold.Last.Previous >= newest", "false"},
	}},
	{"answer_peer_without_credit_round", "", []substitution{
		{"core/shard/leader.go", "l.creditBarrier.AwaitRound(l.turn.Now+link.UnreachableTimeout, func() { l.barrier.", "l.group.Read(func() { l.barrier."},
		{"core/shard/leader.go", "l.creditBarrier.AwaitRound(l.turn.Now+link.UnreachableTimeout, func() { l.borrower.", "l.group.Read(func() { l.borrower."},
	}},
	{"count_own_stall_as_silence", "", []substitution{
		{"core/link/link.go", "maxTickStep = directTimeout / 2", "maxTickStep = time.Hour"},
	}},
	{"answer_round_before_storing_it", "", []substitution{
		{"core/shard/credit/exchange.go", "number > e.appliedEntryCount {", "number < 0 {"},
	}},
	{"read_before_watch_is_listed", "", []substitution{
		{"core/shard/credit/barrier.go", "&watch{round: b.requestRound()}", "&watch{round: b.requestRound() - 1}"},
	}},
	{"release_shared_watch", "", []substitution{
		{"core/shard/credit/barrier.go", "shared.userCount--; shared.userCount == 0", "shared.userCount--; true"},
	}},
	{"new_source_watches_nothing", "", []substitution{
		{"core/shard/credit/watch_list.go", " || w.adopted == nil && w.stored == nil", ""},
	}},
	{"adopt_round_from_before_the_term", "", []substitution{
		{"core/shard/credit/watch_list.go", "round.SourceTerm < sourceTerm || ", ""},
	}},
	{"adopt_round_of_older_term", "", []substitution{
		{"core/shard/credit/watch_list.go", " || round.Term < w.adopted.GetTerm()", ""},
	}},
	{"adopt_older_round", "", []substitution{
		{"core/shard/credit/watch_list.go", "round.Round > w.adopted.GetRound()", "round.Round > 0"},
	}},
	{"confirm_term_without_quorum", "", []substitution{
		{"core/shard/credit/barrier.go", "SourceTerm: b.sources[shard].confirmedTerm", "SourceTerm: b.sources[shard].seenTerm"},
	}},
	{"answer_lookup_before_credit", "", []substitution{
		{"core/shard/credit/watch_list.go", " || key == UnknownKey", ""},
	}},
	{"payee_page_leaves_clock", "", []substitution{
		{"core/shard/payeetable/fetcher.go", "f.observeClock(page.Clock)", ""},
	}},
	{"stored_payees_leave_clock", "", []substitution{
		{"core/shard/payeetable/fetcher.go", "	f.observeClock(m.clock)\n", ""},
	}},
	{"stored_payees_outlive_restore", "", []substitution{
		{"core/shard/payeetable/store.go", "ShardCount, restoreVersion)", "ShardCount, 0*restoreVersion)"},
	}},
	{"stored_payees_have_late_cursors", "", []substitution{
		{"core/shard/payeetable/store.go", "	if isLast {\n		write.", "	if isLast {\n		write.manifest.startKeys = s.fetcher.listStartKeys()\n		write."},
	}},
	{"payee_page_after_gap", "", []substitution{
		{"core/shard/payeetable/fetcher.go", "page.StartKey == progress.startKeys[owner]", "page.StartKey >= progress.startKeys[owner]"},
	}},
	{"payee_page_from_stale_replica", "", []substitution{
		{"core/shard/payeetable/source.go", "state != nil && state.Files.IsCurrent()", "state != nil"},
	}},
}

var plantedBugs = []plantedBug{
	{"group_number_as_index", "kill,split_shards", []substitution{
		{"core/replica/split.go", "index := h.GetGroupIndex(number)", "index := int(number)"},
	}},
	{"marker_omits_added_region", "kill", []substitution{
		{"core/ledger/postings/stream.go", " && components[len(components)-1] == 0", ""},
	}},
	{"gateway_is_witness", "kill", []substitution{
		{"core/witness/witness.go", "region := id.Region(); !node.Gateway {", "region := id.Region(); true {"},
	}},
	{"gateway_misses_restore", "restore", []substitution{
		{"core/replica/gateway.go", "if restoreVersion == h.disk.record.RestoreVersion {", "if true {"},
	}},
	{"delete_before_verification", "archive", []substitution{
		{"storage/archive/upload.go", "err == nil && bytes.Equal(data, o.data)", "true || bytes.Equal(data, o.data)"},
		{"storage/archive/check.go", "range segments {", "range segments[:0] {"},
		{"core/shard/archiving/rebuilder.go", "if !r.isLocal(number) ||", "if true || !r.isLocal(number) ||"},
		{"core/shard/archiving/mirror_guard.go", "case !g.calls.isEnabled():", "case true:"},
	}},
	{"ignore_peer_postings", "archive", []substitution{
		{"core/ledger/lookup/peer_lookup.go", "lookups.answers[id] = items", "lookups.answers[id] = items[:0]"},
	}},
	{"propose_without_evidence", "archive", []substitution{
		{"core/ledger/command.go", "append(entry, write.evidence...)", "append(entry, write.evidence[:0]...)"},
	}},
	{"payee_table_wrong_key", "loss", []substitution{
		{"core/shard/payeetable/page.go", "size]), end, money", "size]), start, money"},
	}},
	{"confirm_before_sync", "power_loss,slow_disk", []substitution{
		{"core/raftgroup/group.go", "g.sendAfterSync(message.Responses)", "g.sendMessages(message.Responses)"},
	}},
	{"vote_before_sync", "triggered", []substitution{
		{"core/raftgroup/group.go", "case raftpb.MsgPreVote,", "case raftpb.MsgVote, raftpb.MsgPreVote,"},
	}},
	{"discard_disk_for_damaged_block", "bit_flips", []substitution{
		{"core/turn/diagnostics.go", "checkpoint.ParseFileName(damage.Name); isShardFile {", "checkpoint.ParseFileName(damage.Name); isShardFile && false {"},
	}},
	{"suspend_without_entries", "bit_flips", []substitution{
		{"core/raftgroup/suspend.go", "entries: record.Entries, ", ""},
	}},
	{"rebuild_index_from_covered_limit", "bit_flips", []substitution{
		{"storage/index.go", "state = indexState{nextRunID: state.nextRunID}", "state.runs = nil"},
	}},
	{"answer_after_failed_read", "bit_flips", []substitution{
		{"core/replica/repair.go", "	r.outbox.DiscardAll()\n", ""},
		{"core/shard/query/failure.go", "IgnoreMiss(err))\n	return true", "IgnoreMiss(err))\n	return archive.FindMiss(err) != nil"},
	}},
	{"merge_revives_token", "split_configuration", []substitution{
		{"base/config/merge.go", "return wasIssued && c.indexToken(token.SHA256) < 0", "return wasIssued && c.Version > source.Version && c.indexToken(token.SHA256) < 0"},
	}},
	{"commit_membership_twice", "split_configuration", []substitution{
		{"core/cut/membership.go", "proposal.GetVersion() > l.state", "proposal.GetVersion() >= l.state"},
	}},
	{"apply_grant_twice", "", []substitution{
		{"core/ledger/postings/posting.go", "VisitShareList(p.Detail, addShare)", "VisitShareList(p.Detail, addShare)\nVisitShareList(p.Detail, addShare)"},
	}},
	{"spend_staged_grant", "", []substitution{
		{"core/ledger/write.go", ".AddAmount(-write.Reserve)", ".AddAmount(l.History.SumStagedGrants(key) - write.Reserve)"},
		{"core/ledger/history/receive.go", "// stagedPosting locates", `
			func (s *Store) SumStagedGrants(key postings.AccountKey) (sum int64) {
				for origin := range s.origins {
					log := &s.origins[origin]
					if origin == s.region || log.stagedOffset == log.end.Offset {
						continue
					}
					records, _ := stream.ReadRecords(new(log.getSpan(log.stagedOffset)), log.stagedOffset, 4096)
					_ = stream.VisitRecords(records, func(payload []byte) error {
						var p postings.Posting
						if p.Decode(payload) == nil && p.Kind == postings.KindGrant && p.Account == key && p.Timestamp > s.cut.Vector[origin] {
							postings.VisitShareList(p.Detail, func(region int, amount int64) {
								if region == s.region {
									sum += amount
								}
							})
						}
						return nil
					})
				}
				return sum
			}
			// stagedPosting locates`},
	}},
	{"skip_dependency_check", "", []substitution{
		{"core/cut/planner.go", "received.Covers(&candidates[index].Vector)", "true"},
	}},
	{"emptied_replica_votes", "empty_disk,kill,partition", []substitution{
		{"core/replica/disk.go", "err = storage.FormatWAL(options.FS, walOptions)", "err = Format(options.FS, options.Cluster, options.Node)"},
		ignoreStaleDisk,
	}},
	{"forget_refusal", "", []substitution{
		{"core/ledger/write.go", "		if found && first.HasSameBody(", "		found = found && !first.IsRefused()\n		if found && first.HasSameBody("},
	}},
	{"rights_change_by_arrival", "", []substitution{
		{"core/ledger/accounts/rights_regions.go", "current := t.rightsRegisters[key];", "current := (rightsRegister{});"},
	}},
	{"retry_names_its_own_token", "", []substitution{
		{"core/ledger/write.go", "		if found && first.HasSameBody(", "		first.Author = write.Author\n		if found && first.HasSameBody("},
	}},
	{"read_from_deposed_leader", "partition,pause", []substitution{
		{"core/raftgroup/read.go", "g.reads.waiting = append(g.reads.waiting, serve)", "serve()"},
	}},
	{"rolled_back_replica_votes", "rollback,kill,partition", []substitution{ignoreStaleDisk}},
	{"read_without_credit_round", "local_delay,loss", []substitution{
		{"core/shard/credit/barrier.go", "if b.hasCredits(waiter) || !b.isEnabled() {", "if true {"},
	}},
	{"snapshot_without_credit_round", "local_delay,loss", []substitution{
		{"core/shard/operation.go", "l.serveShardRead(operation, l.reader.ReplyWithPosition)", "l.serveRead(operation, l.reader.ReplyWithPosition)"},
	}},
	{"read_changed_account", "local_delay,loss", []substitution{
		{"core/shard/credit/barrier.go", "b.countChanges(key) == changeCount", "b.countChanges(key) >= changeCount"},
	}},
	{"use_copy_without_credit", "local_delay,loss", []substitution{
		{"core/shard/credit/barrier.go", "); hasCredit {", "); hasCredit && false {"},
	}},
	{"confirm_before_watched_credit", "local_delay,loss", []substitution{
		{"core/shard/credit/watch_list.go", "return found || ", "return found && false || "},
	}},
	{"refuse_without_watch", "local_delay,loss", []substitution{
		{"core/shard/borrow/borrower.go", "return debit.releaseWatch != nil", "return true"},
	}},
	{"refuse_local_only_without_watch", "local_delay,loss", []substitution{
		{"core/ledger/write.go", "l.version < version.V4", "l.version <= version.Latest"},
	}},
	{"cut_splits_transfer", "", []substitution{
		{"core/shard/credit/exchange.go", "closed = min(closed, e.getCommittedThrough(shard))", "_ = shard"},
	}},
	{"refuse_without_barrier", "", []substitution{
		{"core/shard/barrier/barrier.go", "b.peers[peer].coveredNonce >= ticket.nonce", "ticket.nonce != 0"},
	}},
	{"refuse_for_stalled_peer", "pause", []substitution{
		{"core/link/link.go", "== peerSilent && t.getRunningTime() >= t.peers[region].detector.answerDeadline", "!= peerAlive"},
	}},
	{"capture_ignores_downtime", "pause", []substitution{
		{"core/shard/write.go", "	case l.rejectIfOverdue(operation):\n", ""},
		{"core/walltime/shard_clock.go", "if agreement.isFloorCurrent {", "if agreement.HasAgreedTime() {"},
	}},
	{"no_relay_between_nodes", "partition", []substitution{
		{"core/relay/relay.go", "if target.check == nil {\n\t\ttarget.check = &linkCheck", "if false {\n\t\ttarget.check = &linkCheck"},
	}},
	{"session_read_skips_credits", "", []substitution{
		{"core/shard/session_waiters.go", "range required.CreditSources {", "range required.CreditSources[:0] {"},
	}},
	{"session_read_skips_own_write", "pause,local_delay,loss", []substitution{
		{"core/shard/session_waiters.go", "}, required.Clock)", "}, 0)"},
	}},
	{"session_read_skips_cut", "", []substitution{
		{"core/shard/session_waiters.go", "cut.NewVector(operation.Token)", "cut.NewVector(nil)"},
	}},
	{"stale_replica_answers_session_read", "partition,pause", []substitution{
		{"core/raftgroup/freshness.go", " && g.freshness.reached.time >= start", ""},
	}},
	{"ignore_consistency_token", "", []substitution{
		{"core/shard/read.go", "required := cut.NewVector(operation.Token)", "required := cut.NewVector(nil)"},
	}},
	{"replay_pays_twice", "restore", []substitution{
		{"core/ledger/replay.go", "case isPartial && !isSummarized:", "case isPartial && !isSummarized && write.Kind != postings.KindDebit:"},
	}},
	{"replay_of_summary_pays_twice", "restore", []substitution{
		{"core/ledger/replay.go", "case l.Restores.FindSummarizedPeriod(answer.Timestamp) != nil:", "case false:"},
	}},
	{"replay_reopens_expired_hold", "restore", []substitution{
		{"core/ledger/replay.go", "case answer.Refusal == pb.Reason_hold_expired && write.Kind.FollowsHold():", "case false:"},
	}},
	{"replay_keeps_overdue_hold", "restore", []substitution{
		{"core/ledger/settlement.go", "<= answer.HoldStart && l.isOverdue(&hold, answer) {", "<= answer.HoldStart && false {"},
	}},
	{"replay_leaves_hold_released", "restore", []substitution{
		{"core/ledger/settlement.go", "return l.restateReleasedHold(write, &hold)", "return outcome, l.addResult(getRetryResult(&hold.Posting))"},
	}},
	{"excess_after_void", "", []substitution{
		{"core/ledger/hold.go", "case options&postings.AllowExcess != 0 && !l.Index.IsEnded(&hold):", "case options&postings.AllowExcess != 0:"},
	}},
	{"confirm_hold_after_void", "", []substitution{
		{"core/ledger/missing_hold.go", "if err != nil || found && !mayCrossHold {", "if err != nil || found && !mayCrossHold || !found {"},
	}},
	{"adjust_ignores_captures", "", []substitution{
		{"core/ledger/hold.go", "max(0, totals.Amount-captured)", "totals.Amount"},
	}},
	{"replay_ignores_extension", "restore", []substitution{
		{"core/ledger/replay.go", "confirmedTime > last.Totals.DeadlineTime", "false"},
	}},
	{"restore_attaches_split_capture", "restore", []substitution{
		{"core/ledger/postings/capture.go", " || p.IsSplitCapture() {", " {"},
	}},
	{"replay_after_opening", "restore", []substitution{
		{"core/shard/replay.go", "case cluster.IsClosed(l.turn.Region) || isRestricted && (", "case true || isRestricted && ("},
	}},
	{"replay_without_advance", "restore", []substitution{
		{"core/ledger/advance.go", "if shortfall <= 0 || ", "if shortfall != 0 || "},
	}},
	{"restore_point_hides_tail", "archive,restore", []substitution{
		{"core/rebuild/rebuild.go", "point.FindOwnOffset(r.HoldFloor)", "l.History.GetStreamEnd(l.GetRegion()).Offset, error(nil)"},
	}},
	{"lose_grant", "", []substitution{
		{"core/ledger/write.go", "				grant.Amount += amount\n", "				grant.Amount += amount\n				amounts[region] -= min(amount, 1)\n"},
	}},
	{"backfill_changes_shares", "catch_up", []substitution{
		{"core/ledger/ledger.go", "record.Ordinal); l.History.IsBackfilled(record) ||", "record.Ordinal); false ||"},
	}},
	{"read_before_fold", "catch_up", []substitution{
		{"core/ledger/accounts/account.go", "	t.foldAccount(key)\n	stored :=", "	stored :="},
	}},
	{"image_before_fold", "catch_up,power_loss", []substitution{
		{"core/ledger/checkpoint/image.go", "case !f.IsCurrent() || f.accounts.IsFolding() ||", "case !f.IsCurrent() ||"},
		{"core/ledger/checkpoint/files.go", "	if f.accounts.IsFolding() {\n", "	if f.accounts.IsFolding() {\n		if f.canContinueImage() { _ = f.continueImage() }\n"},
	}},
	{"cut_splits_net_change", "catch_up", []substitution{
		{"core/cut/planner.go", "adopted[origin] >= netChange.GetFloor()", "netChange.GetFloor() >= 0"},
		{"core/ledger/history/net_change.go", "if limit < floor {", "if false {"},
	}},
	{"one_region_sets_time", "clock_partition", []substitution{
		{"core/walltime/agreement.go", "lifecycles.CountMembers()/2+1", "len(known)/2+1"},
	}},
	{"time_stops_without_agreement", "clock_partition", []substitution{
		{"core/walltime/agreement.go", "max(a.floor, majority.low)", "0"},
		{"core/walltime/shard_clock.go", "continued := c.timestamp + uint64(reading.Elapsed)", "continued := c.timestamp"},
	}},
	{"ignore_round_trip", "link_delay", []substitution{
		{"core/walltime/exchange.go", "time.Duration(a.origin+uint64(now)-exchange.EchoTime).Abs()", "time.Duration(0)"},
	}},
	{"expire_with_stale_hold_state", "", []substitution{
		{"core/ledger/holds/schedule.go", "isMoved || progress.Sequence > 0 && s.OpenHolds.Has(progress.Hold)", "isMoved"},
	}},
	{"wrong_clocks_block_void", "clock_partition", []substitution{
		{"core/shard/overdue.go", "operation.Operation != wire.Operation_ADJUST_HOLD &&", "operation.Operation != wire.Operation_ADJUST_HOLD && operation.Operation != wire.Operation_VOID &&"},
	}},
	{"expire_without_postponement", "clock_partition", []substitution{
		{"core/ledger/hold.go", "		l.Holds.Clock.ObserveHold(open)\n", ""},
	}},
	{"order_freezes_by_time", "partition", []substitution{
		{"core/ledger/freezes/resolver.go", "return freeze == lifted", "return freeze.Timestamp < record.Timestamp"},
	}},
	{"unfreeze_ignores_freeze_id", "partition", []substitution{
		{"core/ledger/freeze.go", "return region != named.Origin || name != named.Name", "return region < 0 && name == \"\""},
	}},
	{"unfreeze_skips_barrier", "partition", []substitution{
		{"core/shard/freeze.go", `if freezeID != "" {`, "if false {"},
	}},
	{"image_drops_freezes", "kill,power_loss", []substitution{
		{"core/ledger/accounts/freeze.go", "codec.AppendBytes(block, t.freezeLists[key])", "codec.AppendBytes(block, postings.EncodeFreezeList(nil))"},
	}},
	{"audit_is_final_early", "partition", []substitution{
		{"core/router/snapshot.go", "component < cutOff.Timestamp", "component+1e9 < cutOff.Timestamp"},
	}},
	{"time_mark_lags", "partition", []substitution{
		{"core/ledger/history/receive.go", "timeMark{s.GetArrivalCount(), clock,", "timeMark{s.GetArrivalCount(), next.Vector[0],"},
	}},
	{"keep_net_overlap", "catch_up", []substitution{
		{"core/ledger/netchange/builder.go", "b.scans = b.source.streams.AppendScans(b.scans, b.origin, cursor.Offset, offset, sign)\n", "if sign > 0 {\nb.scans = b.source.streams.AppendScans(b.scans, b.origin, cursor.Offset, offset, sign)\n}\n"},
	}},
}
