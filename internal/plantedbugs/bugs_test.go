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
	"witness/check.go", "	record := answer.Record\n",
	"	record := answer.Record\n	if c.vouches[witness] = true; !c.isNewDisk {\n		return nil\n	}\n",
}

// scenarioBugs need orders of events that the simulator rarely draws. Scenario files and scripted runs catch them.
var scenarioBugs = []plantedBug{
	{"hold_pages_mix_states", "", []substitution{
		{"ledger/listing/holds.go", "hold.Last.Previous >= newest", "false"},
	}},
	{"answer_peer_without_credit_round", "", []substitution{
		{"shard/leader.go", "l.creditBarrier.AwaitRound(l.turn.Now+link.UnreachableTimeout, ", "l.group.Read("},
	}},
	{"read_before_watch_is_listed", "", []substitution{
		{"shard/credit/barrier.go", "&watch{round: b.requestRound()}", "&watch{round: b.requestRound() - 1}"},
	}},
	{"release_shared_watch", "", []substitution{
		{"shard/credit/barrier.go", "shared.userCount--; shared.userCount == 0", "shared.userCount--; true"},
	}},
	{"new_source_watches_nothing", "", []substitution{
		{"shard/credit/watch_list.go", " || w.adopted == nil", ""},
	}},
	{"adopt_round_from_before_the_term", "", []substitution{
		{"shard/credit/watch_list.go", "round.SourceTerm < sourceTerm || ", ""},
	}},
	{"adopt_round_of_older_term", "", []substitution{
		{"shard/credit/watch_list.go", " || round.Term < w.adopted.GetTerm()", ""},
	}},
	{"adopt_older_round", "", []substitution{
		{"shard/credit/watch_list.go", "round.Round > w.adopted.GetRound()", "round.Round > 0"},
	}},
	{"confirm_term_without_quorum", "", []substitution{
		{"shard/credit/barrier.go", "SourceTerm: b.sources[shard].confirmedTerm", "SourceTerm: b.sources[shard].seenTerm"},
	}},
	{"answer_lookup_before_credit", "", []substitution{
		{"shard/credit/watch_list.go", " || key == UnknownKey", ""},
	}},
	{"payee_page_leaves_clock", "", []substitution{
		{"shard/payeetable/fetcher.go", "max(f.turn.ObservedClock, page.Clock)", "max(f.turn.ObservedClock, 0)"},
	}},
	{"payee_page_after_gap", "", []substitution{
		{"shard/payeetable/fetcher.go", "page.StartKey == progress.startKeys[owner]", "page.StartKey >= progress.startKeys[owner]"},
	}},
	{"payee_page_from_stale_replica", "", []substitution{
		{"shard/payeetable/source.go", "state != nil && state.Files.IsCurrent()", "state != nil"},
	}},
}

var plantedBugs = []plantedBug{
	{"delete_before_verification", "archive", []substitution{
		{"archive/upload.go", "err == nil && bytes.Equal(data, o.data)", "true || bytes.Equal(data, o.data)"},
	}},
	{"ignore_peer_postings", "archive", []substitution{
		{"ledger/lookup/peer_lookup.go", "lookups.answers[id] = items", "lookups.answers[id] = items[:0]"},
	}},
	{"propose_without_evidence", "archive", []substitution{
		{"ledger/command.go", "append(entry, write.evidence...)", "append(entry, write.evidence[:0]...)"},
	}},
	{"payee_table_wrong_key", "loss", []substitution{
		{"shard/payeetable/page.go", "size]), end, money", "size]), start, money"},
	}},
	{"confirm_before_sync", "power_loss,slow_disk", []substitution{
		{"raftgroup/group.go", "g.sendAfterSync(message.Responses)", "g.sendMessages(message.Responses)"},
	}},
	{"vote_before_sync", "triggered", []substitution{
		{"raftgroup/group.go", "case raftpb.MsgPreVote,", "case raftpb.MsgVote, raftpb.MsgPreVote,"},
	}},
	{"discard_disk_for_damaged_block", "bit_flips", []substitution{
		{"turn/diagnostics.go", "checkpoint.ParseFileName(damage.Name); isShardFile {", "checkpoint.ParseFileName(damage.Name); isShardFile && false {"},
	}},
	{"suspend_without_entries", "bit_flips", []substitution{
		{"raftgroup/suspend.go", "entries: record.Entries, ", ""},
	}},
	{"rebuild_index_from_covered_limit", "bit_flips", []substitution{
		{"storage/index.go", "state = indexState{nextRunID: state.nextRunID}", "state.runs = nil"},
	}},
	{"answer_after_failed_read", "bit_flips", []substitution{
		{"replica/repair.go", "	h.outbox.DiscardAll()\n", ""},
	}},
	{"merge_revives_token", "split_configuration", []substitution{
		{"config/merge.go", "return wasIssued && c.indexToken(token.SHA256) < 0", "return wasIssued && c.Version > source.Version && c.indexToken(token.SHA256) < 0"},
	}},
	{"commit_membership_twice", "split_configuration", []substitution{
		{"cut/membership.go", "proposal.GetVersion() > l.state", "proposal.GetVersion() >= l.state"},
	}},
	{"apply_grant_twice", "", []substitution{
		{"ledger/postings/posting.go", "VisitShareList(p.Detail, addShare)", "VisitShareList(p.Detail, addShare)\nVisitShareList(p.Detail, addShare)"},
	}},
	{"spend_staged_grant", "", []substitution{
		{"ledger/write.go", ".AddAmount(-write.Reserve)", ".AddAmount(l.History.SumStagedGrants(key) - write.Reserve)"},
		{"ledger/history/receive.go", "// stagedPosting locates", `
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
		{"cut/planner.go", "received.Covers(&candidates[index].Vector)", "true"},
	}},
	{"emptied_replica_votes", "empty_disk,kill,partition", []substitution{
		{"replica/disk.go", "err = storage.FormatWAL(options.FS, walOptions)", "err = Format(options.FS, options.Cluster, options.Node)"},
		ignoreStaleDisk,
	}},
	{"forget_refusal", "", []substitution{
		{"ledger/write.go", "		if found && first.HasSameBody(", "		found = found && !first.IsRefused()\n		if found && first.HasSameBody("},
	}},
	{"rights_change_by_arrival", "", []substitution{
		{"ledger/accounts/rights_regions.go", "current := t.rightsRegisters[key];", "current := (rightsRegister{});"},
	}},
	{"retry_names_its_own_token", "", []substitution{
		{"ledger/write.go", "		if found && first.HasSameBody(", "		first.Author = write.Author\n		if found && first.HasSameBody("},
	}},
	{"read_from_deposed_leader", "partition,pause", []substitution{
		{"raftgroup/read.go", "g.reads.waiting = append(g.reads.waiting, serve)", "serve()"},
	}},
	{"rolled_back_replica_votes", "rollback,kill,partition", []substitution{ignoreStaleDisk}},
	{"read_without_credit_round", "local_delay,loss", []substitution{
		{"shard/credit/barrier.go", "if waiter.round <= b.passedRound || !b.isEnabled() {", "if true {"},
	}},
	{"snapshot_without_credit_round", "local_delay,loss", []substitution{
		{"shard/operation.go", "l.serveShardRead(operation, l.reader.ReplyWithPosition)", "l.serveRead(operation, l.reader.ReplyWithPosition)"},
	}},
	{"read_changed_account", "local_delay,loss", []substitution{
		{"shard/credit/barrier.go", "b.countChanges(key) == changeCount", "b.countChanges(key) >= changeCount"},
	}},
	{"use_copy_without_credit", "local_delay,loss", []substitution{
		{"shard/credit/barrier.go", "); hasCredit {", "); hasCredit && false {"},
	}},
	{"confirm_before_watched_credit", "local_delay,loss", []substitution{
		{"shard/credit/watch_list.go", "return found || ", "return found && false || "},
	}},
	{"refuse_without_watch", "local_delay,loss", []substitution{
		{"shard/borrow/borrower.go", "return debit.releaseWatch != nil", "return true"},
	}},
	{"refuse_local_only_without_watch", "local_delay,loss", []substitution{
		{"ledger/write.go", "l.version < version.V4", "l.version <= version.V4"},
	}},
	{"cut_splits_transfer", "", []substitution{
		{"shard/credit/exchange.go", "closed = min(closed, e.getCommittedThrough(shard))", "_ = shard"},
	}},
	{"refuse_without_barrier", "", []substitution{
		{"shard/barrier/barrier.go", "b.peers[peer].coveredNonce >= ticket.nonce", "ticket.nonce != 0"},
	}},
	{"ignore_consistency_token", "", []substitution{
		{"shard/read.go", "required := cut.NewVector(operation.Token)", "required := cut.NewVector(nil)"},
	}},
	{"replay_pays_twice", "restore", []substitution{
		{"ledger/replay.go", "case isPartial && !isSummarized:", "case isPartial && !isSummarized && write.Kind != postings.KindDebit:"},
	}},
	{"replay_of_summary_pays_twice", "restore", []substitution{
		{"ledger/replay.go", "case l.Restores.FindSummarizedPeriod(answer.Timestamp) != nil:", "case false:"},
	}},
	{"replay_reopens_expired_hold", "restore", []substitution{
		{"ledger/replay.go", "case answer.Refusal == pb.Reason_hold_expired && write.Kind.FollowsHold():", "case false:"},
	}},
	{"replay_keeps_overdue_hold", "restore", []substitution{
		{"ledger/replay_hold.go", "case isOpen && hasExpired:", "case false:"},
	}},
	{"replay_leaves_hold_released", "restore", []substitution{
		{"ledger/replay_hold.go", " || !isVoidedByRestore:", " || !isVoidedByRestore || !isOpen:"},
	}},
	{"excess_after_void", "", []substitution{
		{"ledger/hold.go", "case options&postings.AllowExcess != 0 && !l.Index.IsEnded(&hold):", "case options&postings.AllowExcess != 0:"},
	}},
	{"confirm_hold_after_void", "", []substitution{
		{"ledger/missing_hold.go", "; found || err != nil {", "; found || err == nil {"},
	}},
	{"adjust_ignores_captures", "", []substitution{
		{"ledger/hold.go", "max(0, totals.Amount-captured)", "totals.Amount"},
	}},
	{"replay_ignores_extension", "restore", []substitution{
		{"ledger/hold.go", "(!isReplay || confirmedTime > totals.DeadlineTime)", "!isReplay"},
	}},
	{"restore_attaches_split_capture", "restore", []substitution{
		{"ledger/postings/capture.go", " || p.IsSplitCapture() {", " {"},
	}},
	{"replay_without_advance", "restore", []substitution{
		{"ledger/advance.go", "if shortfall <= 0 || ", "if shortfall != 0 || "},
	}},
	{"restore_point_hides_tail", "archive,restore", []substitution{
		{"rebuild/rebuild.go", "point.FindOwnOffset(r.Floor.Vector[l.GetRegion()])", "l.History.GetStreamEnd(l.GetRegion()).Offset, error(nil)"},
	}},
	{"lose_grant", "", []substitution{
		{"ledger/write.go", "				grant.Amount += amount\n", "				grant.Amount += amount\n				amounts[region] -= min(amount, 1)\n"},
	}},
	{"backfill_changes_shares", "catch_up", []substitution{
		{"ledger/ledger.go", "record.Ordinal); l.History.IsBackfilled(record) {", "record.Ordinal); false {"},
	}},
	{"read_before_fold", "catch_up", []substitution{
		{"ledger/accounts/account.go", "	t.foldAccount(key)\n	stored :=", "	stored :="},
	}},
	{"image_before_fold", "catch_up,power_loss", []substitution{
		{"ledger/checkpoint/image.go", "case !f.IsCurrent() || f.accounts.IsFolding() ||", "case !f.IsCurrent() ||"},
		{"ledger/checkpoint/files.go", "	if f.accounts.IsFolding() {\n", "	if f.accounts.IsFolding() {\n		if f.canContinueImage() { _ = f.continueImage() }\n"},
	}},
	{"cut_splits_net_change", "catch_up", []substitution{
		{"cut/planner.go", "adopted[origin] >= netChange.GetFloor()", "netChange.GetFloor() >= 0"},
		{"ledger/history/net_change.go", "if limit < floor {", "if false {"},
	}},
	{"one_region_sets_time", "clock_partition", []substitution{
		{"walltime/agreement.go", "len(a.regions)/2+1", "len(known)/2+1"},
	}},
	{"time_stops_without_agreement", "clock_partition", []substitution{
		{"walltime/agreement.go", "max(a.floor, majority.low)", "0"},
		{"walltime/shard_clock.go", "continued := c.timestamp + uint64(reading.Elapsed)", "continued := c.timestamp"},
	}},
	{"ignore_round_trip", "link_delay", []substitution{
		{"walltime/exchange.go", "time.Duration(a.origin+uint64(now)-exchange.EchoTime).Abs()", "time.Duration(0)"},
	}},
	{"expire_without_postponement", "clock_partition", []substitution{
		{"ledger/hold.go", "		l.Holds.Clock.ObserveHold(open)\n", ""},
	}},
	{"order_freezes_by_time", "partition", []substitution{
		{"ledger/freezes/resolver.go", "return freeze == lifted", "return freeze.Timestamp < record.Timestamp"},
	}},
	{"unfreeze_ignores_freeze_id", "partition", []substitution{
		{"ledger/freeze.go", "return freeze.Origin != named.Origin || freeze.Name != named.Name", "return named.Name == \"\""},
	}},
	{"unfreeze_skips_barrier", "partition", []substitution{
		{"shard/freeze.go", `if freezeID != "" {`, "if false {"},
	}},
	{"image_drops_freezes", "kill,power_loss", []substitution{
		{"ledger/accounts/freeze.go", "codec.AppendBytes(block, t.freezeLists[key])", "codec.AppendBytes(block, postings.EncodeFreezeList(nil))"},
	}},
	{"audit_is_final_early", "partition", []substitution{
		{"router/snapshot.go", "component < cutOff.Timestamp", "component+1e9 < cutOff.Timestamp"},
	}},
	{"time_mark_lags", "partition", []substitution{
		{"ledger/history/receive.go", "timeMark{s.GetArrivalCount(), clock}", "timeMark{s.GetArrivalCount(), next.Vector[0]}"},
	}},
	{"keep_net_overlap", "catch_up", []substitution{
		{"ledger/netchange/builder.go", "b.scans = b.source.streams.AppendScans(b.scans, b.origin, cursor.Offset, offset, sign)\n", "if sign > 0 {\nb.scans = b.source.streams.AppendScans(b.scans, b.origin, cursor.Offset, offset, sign)\n}\n"},
	}},
}
