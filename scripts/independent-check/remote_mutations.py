#!/usr/bin/env python3
"""Shows that each rule of remote_check.py can fail, by planting one wrong answer at a time in a record.

Usage: remote_mutations.py RECORD_DIRECTORY. Exits with 1 if a rule that the record exercises has no mutation, or misses one.
"""
import contextlib
import copy
import io
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import remote_check
from ledger_api import Json
from remote_history import History, Interval, load_history, overlaps
from rules import check_counts, violation_counts


class Mutation(NamedTuple):
    """Sets the dotted field in each of calls to value, or to value(old value) if that is a function."""
    rules: str
    calls: list[Json]
    field: str
    value: Any


def add_number(difference: int) -> Callable[[str], str]:
    return lambda text: str(int(text) + difference)


def list_mutations(history: History) -> list[Mutation]:
    def find_read(label: str, path: str = "", condition: Callable[[Json], object] = bool) -> list[Json]:
        return [call for call in history.select_calls(label) if path in call["path"] and condition(call)][-1:]

    def find_write(path: str, condition: Callable[[Json], object] = bool, reason: str = "") -> list[Json]:
        """Returns all attempts of the first such write."""
        return next((history.attempts[write["id"]] for write in history.writes.values()
                     if write["path"].endswith(path) and write["response"]["reason"] == reason and condition(write)), [])

    def find_expectation(rule: str) -> list[Json]:
        return next(history.attempts[write["id"]] for write in history.writes.values() if rule in (write.get("expected") or []))

    def select_during(action: str, end_action: str, *labels: str) -> list[Json]:
        intervals = history.find_certain_intervals(action, end_action)
        return [call for label in labels for call in history.calls_by_label[label] if overlaps(call, intervals)]

    def refuse_with(reason: str) -> Callable[[Json], Json]:
        return lambda call: call | {"status": 402, "response": call["response"] | {"status": "refused", "reason": reason}}

    def confirm_call(call: Json) -> Json:
        return call | {"status": 200, "response": {"id": call["body"]["id"], "status": "confirmed", "reason": ""}}

    def has_timestamp(write: Json) -> bool:
        return "timestamp" in write["response"] and not overlaps(write, history.clock_lags)

    def find_item(label: str, field: str, condition: Callable[[Json], object]) -> list[Json]:
        return find_read(label, condition=lambda call: any(map(condition, call["response"][field])))

    def add_empty_copy(condition: Callable[[Json], object], **fields: str) -> Callable[[list[Json]], list[Json]]:
        """The copy of the first matching change or entry moves no money, so only a count can find it."""
        return lambda items: items + [next(filter(condition, items)) | {"amount": "0", "change_id": "copy"} | fields]

    def is_whole_replayable_deposit(item: Json) -> bool:
        return item["kind"] == "deposit" and item.get("id", item.get("payment_id")) in history.replayable_ids

    def find_debit_after_restart() -> list[Json]:
        """Returns a debit from the seconds in which a restarted peer already answers."""
        periods = [Interval(silence.end, outage.end, outage.target) for silence, outage in zip(history.silences, history.region_outages)]
        return find_write("/transfers", lambda write: overlaps(write, periods) and not overlaps(write, history.partitions + history.silences + history.restores))

    loss_snapshots = [call for call in select_during("destroy", "start", "snapshot") if call["status"] == 200
                      and all(call["end"] < history.find_restart_time(restore) for restore in history.restores)]
    ring_advances = remote_check.collect_ring_advances(history).sums
    lagging_deposit = find_write("/deposits", lambda write: "timestamp" in write["response"] and overlaps(write, history.clock_lags, write["owner"]))
    phase_reads = history.select_calls("balances")
    deposit, snapshot = find_write("-counter/deposits", lambda write: not overlaps(write, history.outages)), find_read("snapshot")
    merchant_read = find_read("account", "-merchant", lambda call: "token_write_id" in call)
    short_hold = find_write("/holds", lambda write: write["body"].get("timeout") == "4s" and not overlaps(write, history.clock_lags))
    late_captures = [call for call in history.calls_by_label["write"] if short_hold[0]["body"]["id"] in call["path"] and call["status"] == 402]
    feed_page = find_read("feed", condition=lambda call: len(call["response"]["changes"]) > 1)
    statement = find_read("statement", "-ring", lambda call: len(call["response"]["entries"]) > 1)
    return [
        Mutation("valid_answer", snapshot, "status", 500),
        Mutation("running_node_answers", snapshot, "status", 0),
        Mutation("deadline", snapshot, "end", lambda end: end + 2.4),
        Mutation("conflict", history.calls_by_label["conflict"][:1], "status", 200),
        Mutation("no_safety_alarm", find_read("status"), "response.alarms", ["the credit stream has forked"]),
        Mutation("no_safety_alarm", find_read("status"), "response.alarms", ["a peer's stream cannot be decoded, and is stopped"]),
        Mutation("fault_raises_alarm", history.select_calls("status"), "response.alarms", []),
        Mutation("explicit_outcome local_write_available", deposit, "status", 504),
        Mutation("single_outcome", find_read("repeat"), "", refuse_with("insufficient_funds")),
        Mutation("always_confirmed", deposit, "", refuse_with("account_frozen")),
        Mutation("lookup", find_read("lookup", "-counter"), "response.amount", add_number(1)),
        *(Mutation(rule, find_expectation(rule), "", refuse_with("hold_not_found"))
          for rule in ("account_unfrozen", "hold_lifecycle", "exact_rights")),
        *(Mutation(rule, find_expectation(rule), "", confirm_call) for rule in ("account_frozen", "invalid_payee")),
        Mutation("shares atomic_snapshot", snapshot, "response.accounts.0.balance", add_number(1)),
        Mutation("atomic_snapshot", loss_snapshots[:1], "response.accounts.0.balance", add_number(max(1, *ring_advances))),
        Mutation("read_bounds durability feed_rebuilds_account", phase_reads[-1:], "response.accounts.0.balance", add_number(-1)),
        Mutation("state_unchanged", [call for call in phase_reads if call["phase"] == phase_reads[0]["phase"]], "response.accounts.0.reference", "lost"),
        Mutation("monotonic_read token_read", merchant_read, "response.balance", "7"),
        Mutation("conservation equal_audits", find_read("audit", condition=lambda call: "phase" in call), "response.totals.0.balance_sum", add_number(1)),
        Mutation("equal_balance_audits", find_read("audit", condition=lambda call: "balances_phase" in call), "response.digest", lambda digest: "x" + digest[1:]),
        Mutation("no_overdraft", [call for call in history.calls_by_label["write"] if call["status"] == 402][-1:], "", confirm_call),
        Mutation("no_false_refusal", find_write("-relay/withdrawals"), "", refuse_with("insufficient_funds")),
        Mutation("valid_reason", find_write("-relay/withdrawals"), "", refuse_with("account_not_found")),
        Mutation("unavailable_needs_partition", find_write("/transfers", lambda write: not overlaps(write, history.outages)), "", refuse_with("rights_unavailable")),
        Mutation("unavailable_needs_partition", find_debit_after_restart(), "", refuse_with("rights_unavailable")),
        Mutation("isolated_region_debits isolated_region_audits",
                 [call for call in select_during("isolate", "heal", "write", "repeat", "audit") if call["path"].endswith(("transfers", "audit"))], "status", 504),
        Mutation("closed_until_opened", [call for call in select_during("destroy", "open", "write") if call["path"].endswith("deposits")], "", confirm_call),
        Mutation("retries_without_store", select_during("stop_store", "start_store", "repeat"), "status", 503),
        Mutation("retries_without_store", select_during("stop_store", "start_store", "repeat"), "label", "ignored"),
        Mutation("convergence", [call for call in history.select_calls("snapshot") if overlaps(call, history.partitions, margin_seconds=5)], "response.accounts.-1.balance", "0"),
        Mutation("captures_within_hold", find_write("/captures", lambda write: write["body"]["amount"] == 400), "body.amount", 1001),
        Mutation("refunds_within_payment", find_write("/refunds", reason="amount_exceeds_payment"), "", confirm_call),
        Mutation("expiry_not_early", short_hold, "body.timeout", "7s"),
        Mutation("expiry_not_late", short_hold, "body.timeout", "1s"),
        Mutation("no_capture_after_expiry", late_captures[-1:], "", confirm_call),
        Mutation("hold_state", find_read("hold"), "response.captured", add_number(1)),
        Mutation("date_not_ahead", find_write("/deposits", has_timestamp)[:1], "response.timestamp", add_number(2 * 10**9)),
        Mutation("date_not_behind", find_write("/deposits", has_timestamp)[:1], "response.timestamp", add_number(-2 * 10**9)),
        Mutation("date_not_behind", lagging_deposit, "response", lambda response: response | {"timestamp": str(10**18)}),
        Mutation("unique_change_ids equal_change_ids", feed_page, "response.changes",
                 lambda changes: [change | {"change_id": "same"} for change in changes]),
        Mutation("feed_exactly_once", find_item("feed", "changes", is_whole_replayable_deposit), "response.changes", add_empty_copy(is_whole_replayable_deposit)),
        Mutation("feed_exactly_once", feed_page, "response.changes", add_empty_copy(bool, id="us.restore-void-1")),
        *(Mutation(label + "_exactly_once", find_item(label, "entries", is_whole_replayable_deposit), "response.entries",
                   add_empty_copy(is_whole_replayable_deposit)) for label in ("entries", "statement")),
        Mutation("feed_exactly_once live_feed_exactly_once", feed_page, "response.changes", lambda changes: changes + changes[:1]),
        Mutation("entries_exactly_once", find_read("entries", condition=lambda call: call["response"]["entries"]), "response.entries", lambda entries: entries[1:]),
        Mutation("statement_exactly_once equal_statements running_balance", statement, "response.entries", lambda entries: entries[1:]),
        Mutation("statement_order", statement, "response.entries", lambda entries: entries[::-1]),
        Mutation("final_balance_stable", find_read("live_statement", condition=lambda call: call["response"]["final"]), "response.closing_balance", add_number(1)),
        Mutation("rule_exercised", history.calls_by_label["lookup"], "status", 504),
    ]


def replace_field(container: Any, keys: list[str], value: Any) -> Any:
    if not keys:
        return value(container) if callable(value) else value
    container, key = copy.copy(container), int(keys[0]) if isinstance(container, list) else keys[0]
    container[key] = replace_field(container[key], keys[1:], value)
    return container


def run_checks(history: History, checks: Sequence[Callable[[History], None]]) -> None:
    check_counts.clear()
    violation_counts.clear()
    with contextlib.redirect_stdout(io.StringIO()):
        for check in checks:
            check(history)


def find_missed_rules(history: History, checks: Sequence[Callable[[Any], None]], mutations: list[Mutation]) -> set[str]:
    """Returns the rules that history exercises, and that have no mutation or miss one. history may be of a subclass with the same constructor."""
    rules_by_check = {}
    for check in checks:
        run_checks(history, [check])
        # That rule depends on the counts of all others.
        rules_by_check[check] = {*check_counts, "rule_exercised"}
    run_checks(history, checks)
    exercised_rules, baseline_counts, mutated_rules, missed_rules = set(check_counts), violation_counts.copy(), set(), set()
    for mutation in (mutation for mutation in mutations if mutation.calls):
        rules, keys = set(mutation.rules.split()), mutation.field.split(".") if mutation.field else []
        replacements = {id(call): replace_field(call, keys, mutation.value) for call in mutation.calls}
        run_checks(type(history)([replacements.get(id(call), call) for call in history.calls], history.faults, history.repairs),
                   [check for check, check_rules in rules_by_check.items() if check_rules & rules])
        mutated_rules |= rules
        missed_rules |= rules & exercised_rules - set(violation_counts - baseline_counts)
    missed_rules |= exercised_rules - mutated_rules
    print(f"{len(exercised_rules) - len(missed_rules)} of {len(exercised_rules)} rules reported all of their mutations; missed: {sorted(missed_rules)}")
    return missed_rules


def main() -> None:
    history = load_history(Path(sys.argv[1]))
    sys.exit(bool(find_missed_rules(history, remote_check.CHECKS, list_mutations(history))))


if __name__ == "__main__":
    main()
