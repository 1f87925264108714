#!/usr/bin/env python3
"""Checks a record of operations.py against the documentation. Usage: operations_check.py RECORD_DIRECTORY. Exits with 1 on a violation."""
import itertools
import math
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

from ledger_api import Json, compute_effects, parse_nanoseconds
from operations_check_books import check_consumers, check_exports, check_feed_starts, check_past_balances
from operations_check_writes import (
    check_closures,
    check_durability,
    check_recovery_commands,
    check_repeats,
    check_transactions,
    check_whole_transactions,
)
from operations_history import OperationHistory, feature_counts, is_forwarding, is_repair, load_operation_history
from remote_check import LEDGER_ADVANCE_PATTERN, check_answers, check_availability, check_convergence, measurements, rebuild_accounts
from remote_history import overlaps
from rules import check_counts, require, violation_counts

# A record without these would satisfy some rules vacuously.
REQUIRED_RULES = ["account_closed", "account_frozen", "atomic_forwarding", "atomic_transaction", "conflict", "consumer_has_whole_feed", "durability", "final_balance",
                  "final_export", "final_listing", "follow_up_decided_once", "frozen_balance_constant", "listing_has_own_writes", "no_false_refusal",
                  "predicted_amounts", "replica_shows_write", "reservation_refuses_nothing", "seen_write_is_not_repeated", "shortfall_empties_payer", "successor_closed"]
REQUIRED_FEATURES = ["transactions with 8 payers", "remainders moved", "rights_unreachable", "two_regions confirmed", "two_regions refused", "concurrent closures",
                     "cycles", "forwarding transfers", "duplicates of a copy", "rewinds for invalid_field"]
REQUIRED_PARTITION_FEATURES = ["not_replicated"]
REQUIRED_RESTORE_FEATURES = ["rewinds for feed_restored"]
REQUIRED_REGION_LOSS_FEATURES = ["two_regions answers in a loss period"]
REQUIRED_REPLAY_FEATURES = ["lost transactions", "lost closures"]
REQUIRED_BACKFILL_FEATURES = ["summarized copies"]


def check_outcomes(history: OperationHistory) -> None:
    for write_id, attempts in history.attempts.items():
        require("explicit_outcome", write_id in history.writes, attempts[-1])
    for write in history.writes.values():
        fields = ["status", "reason", "transaction"] + ["timestamp"] * (write["id"] not in history.replayable_ids)
        for call in history.attempts[write["id"]]:
            if call["status"] in (200, 402):
                require("single_outcome", all(call["response"].get(field) == write["response"].get(field) for field in fields), write["response"], call)
        rule, reasons = write.get("expected") or ("valid_reason", ["", "insufficient_funds", "rights_unavailable"])
        require(rule, write["response"]["reason"] in reasons, write)
    for call in history.select_calls("lookup"):
        write = history.writes[call["path"].split("/")[-1]]
        require("lookup", all(call["response"].get(field) == write["response"].get(field) for field in ("id", "status", "reason", "transaction")), write["response"], call)


def check_funds(history: OperationHistory) -> None:
    for write in history.writes.values():
        reason = write["response"]["reason"]
        if not reason:
            for payer in (account for account, amount in compute_effects(write, history.writes).items() if amount < 0):
                balance = history.get_bounds(payer).get_maximum(dict.fromkeys(("start", "end"), math.nextafter(write["end"], math.inf)))
                require("no_overdraft", balance >= 0, payer, balance, write)
        elif reason == "rights_unavailable":
            require("unavailable_needs_partition", write["body"].get("local_only") or history.has_unreachable_peer(write), write)
        elif reason == "insufficient_funds" and "-solo" not in write["account"]:
            legs = write["body"].get("legs", [{"from": write["account"], "amount": write["body"].get("amount")}])
            payer = legs[write["response"].get("transaction", {}).get("refused_leg", 0)]["from"]
            balance = history.get_bounds(payer).get_minimum(write)
            require("no_false_refusal", balance < sum(leg.get("amount", 0) for leg in legs if leg["from"] == payer), payer, balance, write)


def check_reads(history: OperationHistory) -> None:
    for call in history.select_calls("account", "snapshot", "balances", "closure_group"):
        for account in call["response"].get("accounts", [call["response"]]):
            balance, held, shares = int(account["balance"]), int(account["held"]), [int(share) for share in account["rights"].values()]
            require("shares", min(*shares, held) >= 0 and sum(shares) == int(account["available"]) == balance - held, account)
            # Without a replay, a lost write that had no answer is decided anew. Until the opening, a repair may have advanced money.
            if not history.may_show_lost_writes(call) and not (overlaps(call, history.restores, margin_seconds=5) and "rule" not in call):
                # One client credits a vault, so a region that has its last write has all of them.
                bounds = history.get_bounds(account["id"], "" if "rule" in call else call["region"])
                require(call.get("rule", "read_bounds"), bounds.get_minimum(call) <= balance <= bounds.get_maximum(call),
                        account["id"], balance, bounds.get_minimum(call), bounds.get_maximum(call), call)
    for call in history.select_calls("audit"):
        require("conservation", all(total["balance_sum"] == total["net_inflow"] for total in call["response"]["totals"]), call)


def list_debited_payers(write: Json) -> set[str]:
    return {leg["from"] for leg in write["response"]["transaction"]["legs"] if int(leg["amount"])}


def check_feed(history: OperationHistory, region: str, feed: list[Json]) -> None:
    expected = {(account, write["id"]) for write in history.confirmed + history.unanswered_reversals
                for account in {write["account"]} | (list_debited_payers(write) if write["kind"] == "transactions" else set())}
    own_changes = [change for change in feed if change["kind"] != "duplicate" and not is_forwarding(change) and not (history.restores and is_repair(change["id"]))]
    counts = Counter((change["account_id"], change["id"]) for change in own_changes)
    # With summaries, a restore releases the open holds, and the replay reserves them again.
    released_ids = {change["related_id"] for change in feed if change["kind"] == "hold_void" and is_repair(change["id"])}
    repeated = [key for key, count in counts.items() if count > 1 + history.repaired_part_counts[key[1]] + (key[1] in released_ids)]
    missing = {key for key in expected - set(counts) if key[1] not in history.summarizable_ids}
    require("feed_exactly_once", set(counts) <= expected and not missing and not repeated, region, set(counts) - expected, missing, repeated)
    change_ids = Counter(change["change_id"] for change in feed)
    require("equal_change_ids", change_ids == Counter({change["change_id"] for change in history.feed}), region, change_ids.most_common(1))
    for change in own_changes:
        if (write := history.writes.get(change["id"])) and write["id"] not in history.replayable_ids and write["id"] not in released_ids:
            require("change_has_timestamp", parse_nanoseconds(change["time"]) == int(write["response"]["timestamp"]), region, change, write["response"])
    check_whole_transactions(history, feed, region)


def check_state(history: OperationHistory) -> None:
    rebuilt = {region: rebuild_accounts(feed) for region, feed in history.feeds.items()}
    for region, feed in history.feeds.items():
        check_feed(history, region, feed)
    for call in history.select_calls("balances"):
        for account in call["response"]["accounts"]:
            expected = sum(amount for _, amount in history.postings[account["id"]])
            require("durability", int(account["balance"]) == expected, call["region"], expected, account)
            fields = rebuilt[call["region"]][account["id"]]
            require("feed_rebuilds_account", all(int(account[field]) == value for field, value in fields.items()), call["region"], fields, account)
    audits = [call["response"] for call in history.select_calls("audit", phase="final")]
    require("equal_audits", audits == audits[:1] * len(history.regions), audits)
    if not history.repairs and not history.summarizable_ids:
        payment_count = sum(len(list_debited_payers(write)) if write["kind"] == "transactions"
                            else write["kind"] in ("deposits", "withdrawals", "transfers", "captures", "refunds") for write in history.confirmed)
        # The advances of a replay and their repayments are deposits and withdrawals of which no client has a record.
        payment_count += sum(bool(re.fullmatch(LEDGER_ADVANCE_PATTERN, change["id"])) for change in history.feed)
        require("audit_payment_count", int(audits[0]["payment_count"]) == payment_count, payment_count, audits[0])


def check_statements(history: OperationHistory) -> None:
    def get_key(write_id: str) -> str:
        """Only the sum of repairs, summaries and the writes that those may have is known."""
        return "" if is_repair(write_id) or write_id in history.summarizable_ids or history.summarizable_ids and "~" in write_id else write_id

    statements: dict[tuple[str, str], list[Json]] = defaultdict(list)
    for call in history.select_calls("statement"):
        statements[call["region"], call["response"]["account_id"]] += call["response"]["entries"]
    for (region, account), entries in statements.items():
        actual: Counter[str] = Counter()
        for entry in entries:
            actual[get_key(entry["payment_id"])] += int(entry["amount"])
        expected: Counter[str] = Counter()
        for write, amount in history.postings[account]:
            expected[get_key(write["id"])] += amount
        require("statement_exactly_once", actual == expected, region, account, {key for key in actual | expected if actual[key] != expected[key]})
        balances = list(itertools.accumulate(int(entry["amount"]) for entry in entries))
        require("running_balance", balances == [int(entry["balance"]) for entry in entries] and min(balances, default=0) >= 0, region, account)
        require("equal_statements", entries == statements[history.regions[0], account], region, account)


def check_coverage(history: OperationHistory) -> None:
    for rule in REQUIRED_RULES:
        require("rule_exercised", check_counts[rule] > 0, rule)
    for feature in (REQUIRED_FEATURES + REQUIRED_PARTITION_FEATURES * bool(history.partitions) + REQUIRED_RESTORE_FEATURES * bool(history.restores)
                    + REQUIRED_REGION_LOSS_FEATURES * (len(history.restores) == 1) + REQUIRED_REPLAY_FEATURES * bool(history.calls_by_label["replay"])
                    + REQUIRED_BACKFILL_FEATURES * (len(history.partitions) > 1 and bool(history.restores))):
        require("rule_exercised", feature_counts[feature] > 0, feature)


CHECKS: list[Callable[[OperationHistory], None]] = [
    check_answers, check_outcomes, check_funds, check_reads, check_availability, check_convergence, check_transactions, check_durability, check_recovery_commands,
    check_closures, check_repeats, check_past_balances, check_exports, check_consumers, check_feed_starts, check_state, check_statements, check_coverage]


def check_record(directory: Path) -> bool:
    """Returns whether the record has a violation."""
    history = load_operation_history(directory)
    for check in CHECKS:
        check(history)
    print("calls:", len(history.calls), "faults:", dict(Counter(fault.action for fault in history.faults)))
    print("outcomes:", dict(Counter(write["response"]["reason"] or "confirmed" for write in history.writes.values())))
    print("highest counters of a node:", dict(sorted(item for call in history.select_calls("status") for item in call["response"]["counters"].items())))
    print("features:", dict(sorted(feature_counts.items())))
    print("measurements:", measurements)
    print("checks:", dict(check_counts))
    print("violations:", dict(violation_counts))
    return bool(violation_counts)


if __name__ == "__main__":
    sys.exit(check_record(Path(sys.argv[1])))
