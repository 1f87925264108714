package plantedbugs

func init() {
	plantedBugs = append(plantedBugs,
		plantedBug{"debit_spends_reservation", "partition", []substitution{
			{"core/ledger/write.go", "if !l.Reservations.IsEmpty() && l.Reservations.SubtractReserved(", "if false && l.Reservations.SubtractReserved("},
		}},
		plantedBug{"grant_takes_reservation", "partition", []substitution{
			{"core/ledger/write.go", "l.getSpendableShare(key).AddAmount(-reserve)", "l.Accounts.GetLocalShare(key, l.Accounts.GetRow(key)).AddAmount(-reserve)"},
		}},
		plantedBug{"checkpoint_drops_reservations", "kill,power_loss", []substitution{
			{"core/ledger/state.go", "l.Reservations.ReplaceAll(state.Reservations)", "l.Reservations.ReplaceAll(nil)"},
		}},
		plantedBug{"release_active_reservation", "partition,pause", []substitution{
			{"core/shard/transaction/participant.go", " && response.Reservation == nil {", " {"},
		}},
		plantedBug{"keep_abandoned_reservation", "kill", []substitution{
			{"core/shard/transaction/participant.go", "p.ProposeRelease(key, stored.PaymentName, stored.Id)", ""},
		}},
		plantedBug{"cut_splits_transaction", "partition", []substitution{
			{"core/ledger/transaction.go", "		owner := write.Payees[", "		if record.PayerID != string(write.AccountID) {\n			record.Timestamp += 30e6\n		}\n		owner := write.Payees["},
		}},
		plantedBug{"shortfall_without_proof", "partition", []substitution{
			{"core/shard/transaction.go", "} else if operation.LocalOnly {", "} else {"},
		}},
		plantedBug{"local_shortfall_is_unmarked", "partition", []substitution{
			{"core/ledger/transaction.go", "reservation.RightsUnreachable || write.LocalOnly", "reservation.RightsUnreachable"},
		}},
		plantedBug{"pending_read_lacks_part", "local_delay,pause", []substitution{
			{"core/shard/transaction.go", "case reservations.IsEmpty(), ", "case true, "},
		}},
		plantedBug{"feed_lists_parts_at_their_arrival", "local_delay", []substitution{
			{"core/ledger/posting_order.go", "if l.version < version.V7 ||", "if l.version >= version.V7 ||"},
		}},
		plantedBug{"token_omits_later_payers", "partition,pause", []substitution{
			{"node/server/convert_token.go", "legs.ListChangedAccounts(transaction.Legs), true", "legs.ListChangedAccounts(transaction.Legs[:1]), true"},
		}},
		plantedBug{"restore_splits_transaction", "restore", []substitution{
			{"core/ledger/transaction.go", "reachedShards = append(reachedShards, owner.Shard)\n		} else if", "reachedShards = append(reachedShards, owner.Shard)\n		}\n		if"},
		}},
	)
	scenarioBugs = append(scenarioBugs,
		plantedBug{"decision_precedes_reservation", "", []substitution{
			{"core/shard/transaction/decider.go", "d.ObservedClock = max(d.ObservedClock, response.Reservation.GetClock())", ""},
		}},
		plantedBug{"copy_precedes_session_token", "", []substitution{
			{"core/shard/read.go", " && cut.NewVector(operation.Token)[l.turn.Region] <= l.ledger.GetClock():", ":"},
		}},
		plantedBug{"reply_ignores_reservation", "", []substitution{
			{"core/ledger/progress.go", "return !l.Reservations.IsUnsettled(posting.Account)", "return true"},
		}},
		plantedBug{"remainder_skips_yielded_payer", "", []substitution{
			{"core/shard/transaction/decider.go", "&& !p.hasAmounts })", "&& p.state != payerReserved })"},
		}},
		plantedBug{"remainder_keeps_stale_amount", "", []substitution{
			{"core/shard/transaction/decider.go", "p.state == payerReserved && p.demand != demand {", "p.state == payerReserved && p.demand != demand && false {"},
		}},
	)
	for testName, bugs := range map[string][]plantedBug{
		"TestRestrictionOfAnEmptyPayerWaitsForItsTransaction": {
			{"empty_payer_reserves_nothing", "", []substitution{{"core/ledger/transaction.go", "|| l.version >= version.V7) {", "|| l.version > version.Latest) {"}}},
		},
		"TestRepeatedReservationIsRefusedAgain": {
			{"store_refused_reservation", "", []substitution{{"core/ledger/transaction.go", "result.Refusal == pb.Reason_none && (", "("}}},
		},
		"TestFeedHasThePartsOfABusyPayerInOrder": {
			{"feed_passes_pending_part", "", []substitution{{"core/shard/query/feed_order.go", "if r.ledger.Reservations.HasReservationBefore(", "if false && r.ledger.Reservations.HasReservationBefore("}}},
		},
		"TestFeedHasAWriteThatFollowsAnOpenReservation": {
			{"feed_ends_before_confirmed_write", "", []substitution{{"core/shard/transaction.go", "= l.ledger.Reservations.GetLatestTimestamp()", "= 0"}}},
		},
		"TestFinalTimeOfAReaderThatIsBehindReachesItsStart": {
			{"final_time_ignores_start", "", []substitution{{"core/shard/query/feed.go", "min(scan.startTimestamp-1, present)", "min(0, present)"}}},
		},
		"TestSessionReadHasEveryOldPartOrFails": {
			{"session_read_ignores_reservation", "", []substitution{{"core/shard/session.go", "case !hasOld:", "case !hasOld || true:"}}},
		},
		"TestEveryAnswerOfARefusedTransactionHasOneCrossRegion": {
			{"decision_counts_unused_borrow", "", []substitution{{"core/shard/write.go", "operation.Operation != wire.Operation_TRANSACTION && l.deferred", "l.deferred"}}},
		},
		"TestRefusedTransactionReturnsItsRights": {
			{"refusal_keeps_borrowed_rights", "", []substitution{{"core/shard/transaction.go", "l.placer.ReturnRights(operation.Account, operation.Terms.GetRelatedId(), terms.GetId())", ""}}},
		},
		"TestRetryOfATransactionNeedsNoShardOfAPayee": {
			{"retry_awaits_every_credit", "", []substitution{{"core/shard/write.go", "if !found || !operation.IsWrite() {", "if !found || true {"}}},
		},
		"TestRefundToALaterPayerNeedsNoShardOfTheFirst": {
			{"lookup_always_asks_decider", "", []substitution{{"core/shard/transaction.go", " || l.ledger.History.GetCut().Vector[l.turn.Region] >= response.Timestamp {", " {"}}},
		},
		"TestSweepMovesNoLessThanTheLowestBalance": {
			{"shortfall_omits_drawdown", "", []substitution{{"core/shard/borrow/shortfall.go", " + max(0, b.getDrawdown(debit))", ""}}},
		},
		"TestSweepEmptiesAnAccountDuringAStreamOfDebits": {
			{"debits_overtake_a_sweep", "", []substitution{{"core/shard/borrow/shortfall.go", "if d.operation.Shortfall == nil ||", "if true ||"}}},
			{"local_debits_overtake_a_sweep", "", []substitution{{"core/shard/borrow/borrower.go", "first = queue.exclusiveDebit", ""}}},
		},
		"TestOverdraftIsNotRefusedWhileItsMoneyMovesBetweenThePayers": {
			{"refusal_trusts_stale_shortfall", "", []substitution{{"core/shard/transaction/refusal.go", "if !check.hadSurplus ||", "if true ||"}}},
			{"bound_omits_debits", "", []substitution{{"core/ledger/balance_bound.go", "bound = bound.AddAmount(fall)", ""}}},
		},
		"TestUncoveredOverdraftIsRefusedDuringAStreamOfSmallCredits": {
			{"any_credit_restarts_a_transaction", "", []substitution{{"core/shard/transaction/refusal.go", " || check.surplus < check.shortfall", ""}}},
		},
		"TestUncoveredOverdraftIsRefusedDespiteAHighTurnover": {
			{"bound_ignores_recent_mark", "", []substitution{{"core/shard/transaction.go", "terms.GetRecentMark()", "terms.GetHistoryMark()"}}},
		},
		"TestSweepEmptiesAnAccountDuringAStreamOfLocalTransactions": {
			{"local_reservations_overtake_a_sweep", "", []substitution{{"core/shard/transaction/participant.go", "return operation.LocalOnly &&", "return false &&"}}},
		},
		"TestRefusedTransactionReturnsItsRightsAfterALeaderChange": {
			{"new_leader_ignores_loans", "", []substitution{{"core/shard/borrow/borrower.go", "borrower.loadLoans()", ""}}},
		},
		"TestConfirmedTransactionReturnsNoRights": {
			{"confirmation_returns_rights", "", []substitution{{"core/shard/borrow/unused_rights.go", "case found && !part.IsRefused():", "case false:"}}},
		},
		"TestFeedFromLatestHasEveryPartThatIsCommittedAfterItsStart": {
			{"latest_passes_pending_part", "", []substitution{{"core/shard/query/feed.go", "arrivalCount = operation.ArrivalPosition", ""}}},
		},
		"TestShortfallInAPartitionLeavesNoKnownMoney": {
			{"shortfall_ignores_unreachable_share", "", []substitution{{"core/shard/borrow/shortfall.go", "&& b.hasUnreachableShare(debit)", "&& false"}}},
		},
		"TestRepeatedReservationPassesTheWriteThatItBlocks": {
			{"defer_stored_reservation", "", []substitution{{"core/shard/transaction/participant.go", "return stored != nil && stored.Id ==", "return false && stored.Id =="}}},
		},
		"TestAbandonedReservationIsReleasedDuringAnotherShardsOutage": {
			{"release_needs_every_shard", "", []substitution{{"core/shard/transaction/participant.go", "if response.CreditOffset == nil {", "if true {"}}},
		},
	} {
		linkBugs[testName] = bugs
	}
	linkBugs["TestRemoteFreezeWaitsForAReservation"] = []plantedBug{
		{"marker_hides_reservation", "", []substitution{
			{"core/ledger/receive.go", "cmp.Or(l.Reservations.FindUnsettledTimestamp(), ", "cmp.Or(0, "},
		}},
	}
}
