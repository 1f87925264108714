#!/usr/bin/env python3
"""Checks a record of remote_record.py against docs/guarantees.md. Usage: remote_check.py RECORD_DIRECTORY. Exits with 1 on a violation."""
import bisect
import itertools
import math
import re
import sys
from collections import Counter, defaultdict
from datetime import datetime
from functools import partial
from pathlib import Path

from ledger_api import SAFETY_ALARM_PATTERN, Json, collect_postings, compute_effects, normalize_time
from remote_clients import ACCOUNT_MARKER, RING_BALANCE
from remote_history import CLOCK_TOLERANCE_SECONDS, CONVERGENCE_SECONDS, STARTUP_SECONDS, BalanceBounds, History, Interval, RunningSum, load_history, overlaps
from remote_session import RETRYABLE_STATUSES
from rules import check_counts, require, violation_counts

# The timeout of 2 s, and the 400 ms that the guarantees allow.
DEADLINE_SECONDS = 2.4
# A deposit may fail for this long after one node of its region has stopped.
FAILOVER_SECONDS = 3
# A resumed node first works through the requests that queued during its pause.
RESUME_SECONDS = 0.2
# Matches the IDs of a replay's advances, and of all repayments. No report lists them. The rule durability requires that they cancel out.
LEDGER_ADVANCE_PATTERN = r"[^.]+\.restore-(advance|repayment)-\d+"
# These rules apply only to certain answers. A record without such answers would satisfy them vacuously.
REQUIRED_RULES = [
    "account_frozen", "account_unfrozen", "atomic_snapshot", "conflict", "conservation", "durability", "exact_rights", "expiry_not_early",
    "final_balance_stable", "hold_lifecycle", "hold_state", "invalid_payee", "live_feed_exactly_once", "lookup", "monotonic_read", "no_false_refusal",
    "refunds_within_payment", "token_read",
]

measurements: dict[str, object] = {}


def check_answers(history: History) -> None:
    for call in (call for call in history.calls if "command" not in call):
        expected = {"write": [200, 402], "repeat": [200, 402], "conflict": [409], "setup": [200, 404]}.get(call["label"], [200])
        expected = [*call.get("expected_statuses", expected)]
        follows_restore = any(restore.start < call["end"] for restore in history.restores)
        if follows_restore and (call["label"] == "live_feed" or call.get("token_write_id") in history.replayable_ids):
            expected.append(400)
        if call["status"] not in RETRYABLE_STATUSES:
            require("conflict" if call["label"] == "conflict" else "valid_answer", call["status"] in expected, call)
        if overlaps(call, history.pauses, call["node"], margin_seconds=RESUME_SECONDS):
            continue
        if call["status"] == 0:
            require("running_node_answers", overlaps(call | {"start": call["idle_since"]}, history.outages, call["node"], call["region"]), call)
        else:
            require("deadline", call["end"] - call["start"] < DEADLINE_SECONDS, call["end"] - call["start"], call)
    for call in history.select_calls("status"):
        require("no_safety_alarm", not re.search(SAFETY_ALARM_PATTERN + "|quarantine|damaged", str(call["response"]["alarms"])), call)


def check_outcomes(history: History) -> None:
    for write_id, attempts in history.attempts.items():
        require("explicit_outcome", write_id in history.writes, attempts[-1])
    for write in history.writes.values():
        fields = ["status", "reason"] + ["timestamp"] * ("timestamp" in write["response"] and write["id"] not in history.replayable_ids)
        for call in history.attempts[write["id"]]:
            if call["status"] in (200, 402):
                # A node of an earlier release omits the timestamp.
                require("single_outcome", all(call["response"].get(field) in (None, write["response"][field]) for field in fields), write["response"], call)
        if write.get("expected"):
            require(write["expected"][0], write["response"]["reason"] in write["expected"][1], write)
        elif write["kind"] in ("accounts", "deposits", "freezes", "unfreezes") or write["account"].endswith("-reserve"):
            require("always_confirmed", write["status"] == 200, write)
    for call in history.select_calls("lookup"):
        if (write_id := call["path"].split("/")[-1]) not in history.writes:
            continue
        write = history.writes[write_id]
        expected = {field: write["response"][field] for field in ("id", "status", "reason")}
        if write["status"] == 200:
            expected |= {field: str(value) if field == "amount" else value for field, value in write["body"].items() if field in ("amount", "reference", "metadata")}
        require("lookup", is_subset(expected, call["response"]), expected, call)


def is_advance(history: History, account: str, payment_id: str) -> bool:
    """Returns whether payment_id is an advance or a repayment that the repairs of account explain."""
    repairs = [repair for repair in history.repairs if repair["account_id"] == account and repair["kind"] in ("advance", "debit")]
    return any((repair["kind"], repair["id"]) == ("advance", payment_id) or re.fullmatch(LEDGER_ADVANCE_PATTERN, payment_id) for repair in repairs)


def collect_ring_advances(history: History) -> RunningSum:
    """Returns the advances and repayments of the ring accounts by their time."""
    entries = {(call["response"]["account_id"], entry["payment_id"]): entry for call in history.select_calls("statement") if "-ring" in call["path"]
               for entry in call["response"]["entries"] if is_advance(history, call["response"]["account_id"], entry["payment_id"])}
    return RunningSum((datetime.fromisoformat(normalize_time(entry["time"])[:-3] + "+00:00").timestamp(), int(entry["amount"])) for entry in entries.values())


def list_ring_surpluses(history: History, advances: RunningSum, call: Json) -> list[int]:
    """Returns the outstanding advances at each cut that call can have read. Only a restored region that has started publishes any."""
    restart_times = [restart_time for restore in history.restores
                     if (restart_time := history.find_restart_time(restore)) < call["end"] and call["start"] < restore.end + CONVERGENCE_SECONDS]
    if not restart_times:
        return [0]
    has_caught_up = max(restart_times) + STARTUP_SECONDS + CONVERGENCE_SECONDS < call["start"]
    first_index = bisect.bisect_left(advances.times, call["start"] - CONVERGENCE_SECONDS) if has_caught_up else 0
    return advances.sums[first_index:bisect.bisect_right(advances.times, call["end"] + CLOCK_TOLERANCE_SECONDS) + 1]


def check_reads(history: History) -> None:
    advances = collect_ring_advances(history)
    reads = defaultdict(list)
    for call in history.select_calls("account", "snapshot", "balances"):
        accounts = call["response"].get("accounts", [call["response"]])
        for account in accounts:
            shares, held = [int(share) for share in account["rights"].values()], int(account["held"])
            require("shares", min(*shares, held) >= 0 and sum(shares) == int(account["available"]) == int(account["balance"]) - held, account)
        if call["label"] == "snapshot":
            ring = [int(account["balance"]) for account in accounts if "-ring" in account["id"]]
            surplus = sum(ring) - RING_BALANCE * len(ring)
            require("atomic_snapshot", surplus in list_ring_surpluses(history, advances, call), surplus, call)
        # Between a restore and its replay, writes are missing, and a repair may have advanced money.
        if overlaps(call, history.restores, call["region"]):
            continue
        for account in accounts:
            reads[call["region"], account["id"]].append((call, int(account["balance"])))
    for (region, account), observations in reads.items():
        bounds = BalanceBounds(history.postings[account], partial(history.compute_visible_time, region=region))
        for call, balance in observations:
            require("read_bounds", bounds.get_minimum(call) <= balance <= bounds.get_maximum(call),
                    account, balance, bounds.get_minimum(call), bounds.get_maximum(call), call)
        if account.endswith(("-merchant", "-counter")):
            check_growing_account(history, account, observations)
    for call in history.select_calls("audit"):
        totals = call["response"]["totals"]
        require("conservation", bool(totals) and all(total["balance_sum"] == total["net_inflow"] for total in totals), call)


def check_growing_account(history: History, account: str, observations: list[tuple[Json, int]]) -> None:
    """Checks one region's reads of an account that has a single source of credits, until its first debit."""
    first_debit_time = min((write["start"] for write, amount in history.postings[account] if amount < 0), default=math.inf)
    observations = sorted((item for item in observations if item[0]["end"] < first_debit_time), key=lambda item: item[0]["end"])
    end_times = [call["end"] for call, _ in observations]
    maxima = list(itertools.accumulate((balance for _, balance in observations), max, initial=0))
    credits = RunningSum((write["end"], amount) for write, amount in history.postings[account])
    for call, balance in observations:
        require("monotonic_read", balance >= maxima[bisect.bisect_left(end_times, call["start"])], account, balance, call)
        if write := history.writes.get(call.get("token_write_id", "")):
            require("token_read", balance >= credits.get_sum_before(write["start"]) + write["body"]["amount"], write["start"], call)


def check_funds(history: History) -> None:
    bounds = {account: BalanceBounds(changes, lambda write: write["end"]) for account, changes in history.postings.items()}
    for write in history.writes.values():
        reason = write["response"]["reason"]
        if write["status"] == 200:
            balance = bounds[write["account"]].get_maximum(dict.fromkeys(("start", "end"), math.nextafter(write["end"], math.inf)))
            require("no_overdraft", balance >= 0, balance, write)
        elif reason == "rights_unavailable":
            peer_outages = [outage for outage in history.silences + history.restores if outage.target != write["owner"]]
            require("unavailable_needs_partition", overlaps(write, history.partitions + peer_outages), write)
        elif reason == "insufficient_funds" and not re.search("-card|-holder", write["account"]):
            balance = bounds[write["account"]].get_minimum(write)
            require("no_false_refusal", balance < -compute_effects(write, history.writes)[write["account"]], balance, write)
        if reason and not write.get("expected") and write["kind"] in ("withdrawals", "transfers", "holds"):
            require("valid_reason", reason in ("insufficient_funds", "rights_unavailable"), write)


def check_availability(history: History) -> None:
    failovers = [Interval(fault.start, fault.end + FAILOVER_SECONDS, fault.target.split("-")[0]) for fault in history.faults if fault.action == "kill"]
    failovers += [Interval(start, end + FAILOVER_SECONDS, node.split("-")[0]) for start, end, node in history.pauses]
    for call in history.calls_by_label["write"]:
        is_local_write = call["path"].endswith(("-counter/deposits", "-reserve/withdrawals")) and not call["expected"]
        if is_local_write and not overlaps(call, failovers + history.outages + history.restores, call["region"], call["node"]):
            require("local_write_available", call["status"] == 200, call)
    for start, end, region in (interval for interval in history.find_certain_intervals("isolate", "heal") if interval.target in history.regions):
        for rule, calls in (("isolated_region_debits", (write for write in history.confirmed if write["kind"] == "transfers")),
                            ("isolated_region_audits", history.select_calls("audit"))):
            require(rule, any(call["region"] == region and start < call["start"] and call["end"] < end for call in calls), region, start)
    for start, end, region in history.find_certain_intervals("destroy", "open"):
        # A write that began before the region's isolation may have survived, and then has its answer.
        loss_time = next((partition.start for partition in history.find_certain_intervals("isolate", "heal") if partition.start < start < partition.end), start)
        replay_times = [call["start"] for call in history.calls_by_label["replay"]] + [fault.start for fault in history.faults if fault.action == "replay"]
        replay_time = min((time for time in replay_times if start < time), default=end)
        for call in history.calls_by_label["write"]:
            write_id = call["body"]["id"]
            # Another region answers the retry of a write that the replay has brought back.
            is_replayed = call["region"] != region and replay_time < call["end"] and write_id in history.writes and history.writes[write_id]["end"] < call["start"]
            if write_id.startswith(region + ".") and not is_replayed and start < call["start"] and call["end"] < end and loss_time < history.attempts[write_id][0]["start"]:
                require("closed_until_opened", call["status"] in RETRYABLE_STATUSES, call)
    # Another region must be able to read its store.
    for start, end, region in history.find_certain_intervals("stop_store", "start_store"):
        other_outages = [outage for outage in history.find_intervals("stop_store", "start_store") if outage.target != region]
        if any(outage.start < start + 1 and end < outage.end + 1 for outage in other_outages):
            continue
        retries = [call for call in history.calls_by_label["repeat"] if start < call["start"] and call["end"] < end
                   and not overlaps(call, history.outages + history.disconnections + other_outages, margin_seconds=1)]
        statuses = Counter(call["status"] for call in retries)
        measurements[f"statuses of retries while only the store of {region} was down"] = dict(statuses)
        has_own_retry = any(call["region"] == region and call["body"]["id"].startswith(region + ".") for call in retries)
        require("retries_without_store", has_own_retry and set(statuses) <= {200, 402}, region, statuses)


def check_convergence(history: History) -> None:
    """Measures from the start of each heal to each region's first snapshot with all deposits that were confirmed before it."""
    for heal in (fault for fault in history.faults if fault.action == "heal" and not overlaps(fault._asdict(), history.restores)):
        expected = {account: sum(amount for write, amount in changes if write["end"] < heal.start)
                    for account, changes in history.postings.items() if account.endswith("-counter")}
        for region in history.regions:
            seconds = min((call["end"] - heal.start for call in history.select_calls("snapshot") if call["region"] == region
                           and all(int(account["balance"]) >= expected.get(account["id"], 0) for account in call["response"]["accounts"])), default=math.inf)
            measurements[f"seconds until {region} converged after the heal at {heal.start:.0f}"] = round(seconds, 2)
            require("convergence", seconds < CONVERGENCE_SECONDS, region, seconds, heal)


def collect_follow_ups(history: History) -> dict[str, list[Json]]:
    follow_ups = defaultdict(list)
    for write in history.writes.values():
        if write["kind"] in ("captures", "voids", "refunds"):
            follow_ups[write["body"].get("payment_id") or write["parts"][3]].append(write)
    return follow_ups


def sum_confirmed_amounts(writes: list[Json], end_time: float = math.inf) -> int:
    return sum(write["body"].get("amount", 0) for write in writes if write["status"] == 200 and write["start"] < end_time)


def check_follow_ups(history: History) -> None:
    follow_ups = collect_follow_ups(history)
    for write_id, writes in follow_ups.items():
        original = history.writes[write_id]
        rule = "captures_within_hold" if original["kind"] == "holds" else "refunds_within_payment"
        require(rule, sum_confirmed_amounts(writes) <= sum_confirmed_amounts([original]), original)
        if "timeout" not in original["body"]:
            continue
        timeout = float(original["body"]["timeout"].removesuffix("s"))
        expiry_time = min((write["end"] for write in writes if write["response"]["reason"] == "hold_expired"), default=math.inf)
        require("expiry_not_early", expiry_time > original["start"] + timeout - CLOCK_TOLERANCE_SECONDS, expiry_time, original)
        for write in writes:
            require("valid_reason", write["response"]["reason"] in ("", "hold_expired"), write)
            if write["status"] == 200:
                require("no_capture_after_expiry", write["start"] < expiry_time, expiry_time, write)
                tolerance = history.compute_clock_tolerance(original | {"end": write["end"]}, write["owner"])
                require("expiry_not_late", write["start"] < original["end"] + timeout + tolerance, original["end"], write)
    for call in history.select_calls("hold"):
        hold = history.writes[call["response"]["id"]]
        captured = sum_confirmed_amounts(follow_ups[hold["id"]], call["start"])
        closed_state = "voided" if any(write["kind"] == "voids" for write in follow_ups[hold["id"]]) else "captured"
        state = {"3600s": "open", None: closed_state}.get(hold["body"].get("timeout"), "expired")
        expected = {"state": state, "captured": str(captured), "remaining" if state == "open" else "released": str(hold["body"]["amount"] - captured)}
        require("hold_state", is_subset(expected, call["response"]), expected, call)


def check_timestamps(history: History) -> None:
    for write in history.confirmed:
        if seconds := int(write["response"].get("timestamp", 0)) / 1e9:
            require("date_not_ahead", seconds < write["end"] + CLOCK_TOLERANCE_SECONDS, seconds - write["end"], write)
            require("date_not_behind", seconds > write["start"] - history.compute_clock_tolerance(write, write["owner"]), write["start"] - seconds, write)


def rebuild_accounts(changes: list[Json]) -> dict[str, Json]:
    """Applies the rules of docs/integrating.md#reconciling. The workload never has two freezes on one account at a time."""
    accounts: dict[str, Json] = defaultdict(lambda: {"balance": 0, "held": 0, "frozen": 0})
    for change in changes:
        account, kind, amount = accounts[change["account_id"]], change["kind"], int(change["amount"])
        account["held"] += {"hold": amount, "capture": int(change.get("excess", 0)) - amount}.get(kind, 0) - int(change["released"]) + int(change.get("held_change", 0))
        account["frozen"] += {"freeze": 1, "unfreeze": -1}.get(kind, 0)
        if kind in ("opening", "deposit", "summary"):
            account["balance"] += amount
        elif kind in ("withdrawal", "transfer", "refund", "capture"):
            account["balance"] -= amount
            for payee in change["payees"]:
                accounts[payee["to"]]["balance"] += int(payee["amount"])
    return accounts


def count_changes(changes: list[Json]) -> Counter[str]:
    return Counter(change["id"] or "expiry of " + change["related_id"] for change in changes)


def count_change_ids(changes: list[Json]) -> Counter[str]:
    """The first release's changes have no change_id."""
    return Counter(change["change_id"] for change in changes if "change_id" in change)


def merge_parts(history: History, counts: Counter[str]) -> Counter[str]:
    """Counts a write once if the restore's repairs explain its number of parts."""
    return Counter({key: max(1, count - history.repaired_part_counts[key]) for key, count in counts.items()})


def count_entries(history: History, account: str, entries: list[Json]) -> Counter[tuple[str, int]]:
    """Counts the pairs of each ID and the sum of its entries. A write that survived a restore in part has several entries."""
    sums: Counter[str] = Counter()
    for entry in entries:
        sums[entry["payment_id"]] += int(entry["amount"])
    counts = merge_parts(history, Counter(entry["payment_id"] for entry in entries))
    return Counter({(payment_id, sums[payment_id]): count for payment_id, count in counts.items() if count > 1 or not is_advance(history, account, payment_id)})


def collect_state(history: History, phase: str) -> dict[tuple[str, str, str], list[Json]]:
    """Returns the items that phase read, by label, region and path."""
    state: dict[tuple[str, str, str], list[Json]] = defaultdict(list)
    for call in history.select_calls("balances", "audit", "feed", "entries", "statement", "lookup", "hold", phase=phase):
        items = next((call["response"][field] for field in ("accounts", "changes", "entries") if field in call["response"]), [call["response"]])
        state[call["label"], call["region"], call["path"].split("?")[0]] += items
    return state


def check_feed(history: History, read: Json, changes: list[Json], confirmed: list[Json]) -> None:
    context = read["phase"], read["region"]
    actual = count_changes(changes)
    expected = Counter([write["id"] for write in confirmed] + ["expiry of " + write["id"] for write in confirmed if write["body"].get("timeout") == "4s"])
    expected.update({change["id"] for change in changes if is_advance(history, change["account_id"], change["id"])}
                    | {repair["id"] for repair in history.repairs if repair["kind"] in ("advance", "void", "release") and ACCOUNT_MARKER in repair["account_id"]})
    merged = merge_parts(history, actual)
    require("feed_exactly_once", merged == expected, context, merged - expected, expected - merged)
    change_ids = count_change_ids(changes)
    if change_ids:
        require("unique_change_ids", len(change_ids) == len(changes), context, change_ids.most_common(1))
    # The first release's changes lack what they released.
    if all("released" in change for change in changes):
        rebuilt = rebuild_accounts(changes)
        for account in read["response"]["accounts"]:
            require("feed_rebuilds_account", all(int(account[field]) == value for field, value in rebuilt[account["id"]].items()), context, rebuilt[account["id"]], account)
    for last_page in history.select_calls("live_feed", phase=read["phase"]):
        if last_page["region"] == read["region"] and not last_page["response"]["has_more"]:
            live_changes = [change for call in history.select_calls("live_feed") if call["consumer"] == last_page["consumer"]
                            and call["start"] <= last_page["start"] for change in call["response"]["changes"]]
            live, live_ids = count_changes(live_changes), count_change_ids(live_changes)
            require("live_feed_exactly_once", live == actual and not live_ids - change_ids, context, live - actual, actual - live, live_ids - change_ids)


def check_statement(history: History, region: str, path: str, entries: list[Json], read_time: float) -> None:
    times = [normalize_time(entry["time"]) for entry in entries]
    balances = list(itertools.accumulate((int(entry["amount"]) for entry in entries), initial=0))
    require("statement_order", times == sorted(times), region, path)
    require("running_balance", balances[1:] == [int(entry["balance"]) for entry in entries] and min(balances) >= 0, region, path)
    for call in history.select_calls("live_statement"):
        if call["path"].startswith(path) and call["response"]["final"] and call["end"] < read_time:
            expected = balances[bisect.bisect_left(times, normalize_time(call["response"]["end_time"]))]
            require("final_balance_stable", int(call["response"]["closing_balance"]) == expected, region, expected, call)


def check_phase(history: History, phase: str) -> None:
    reads, state = history.select_calls("balances", phase=phase), collect_state(history, phase)
    confirmed = [write for write in history.confirmed if write["start"] < reads[0]["start"]]
    postings = collect_postings(confirmed)
    audits = [call["response"] for call in history.select_calls("audit", phase=phase)]
    require("equal_audits", len(reads) == len(history.regions) and audits == audits[:1] * len(reads), phase, audits)
    # Only the history, and so the payment count and the second half of the digest, may differ during a backfill.
    early_audits = [call["response"] for call in history.select_calls("audit") if call.get("balances_phase") == phase]
    summaries = [(audit["totals"], audit["account_count"], audit["digest"][:len(audit["digest"]) // 2]) for audit in early_audits + audits[:1]]
    require("equal_balance_audits", len(early_audits) == len(reads) and summaries == summaries[:1] * len(summaries), phase, summaries)
    for read in reads:
        for account in read["response"]["accounts"]:
            expected = sum(amount for _, amount in postings[account["id"]])
            require("durability", int(account["balance"]) == expected, phase, read["region"], expected, account)
        check_feed(history, read, state["feed", read["region"], "changes"], confirmed)
        change_ids, first_change_ids = (count_change_ids(state["feed", region, "changes"]) for region in (read["region"], history.regions[0]))
        require("equal_change_ids", change_ids == first_change_ids, phase, read["region"], change_ids - first_change_ids)
    for (label, region, path), entries in state.items():
        if label in ("entries", "statement"):
            actual = count_entries(history, path.split("/")[1], entries)
            expected_entries = Counter((write["id"], amount) for write, amount in postings[path.split("/")[1]])
            require(label + "_exactly_once", actual == expected_entries, phase, region, path, actual - expected_entries, expected_entries - actual)
        if label == "statement":
            require("equal_statements", entries == state[label, history.regions[0], path], phase, region, path)
            check_statement(history, region, path, entries, reads[0]["start"])


def is_subset(old: object, new: object) -> bool:
    """Returns whether new equals old, except for additional fields of objects."""
    if isinstance(old, dict) and isinstance(new, dict):
        return all(field in new and is_subset(value, new[field]) for field, value in old.items())
    if isinstance(old, list) and isinstance(new, list):
        return len(old) == len(new) and all(map(is_subset, old, new))
    return old == new


def check_phases(history: History) -> None:
    """Also requires the same answers in two phases that no write separates. Rights may move, and the feed's shards may interleave differently."""
    def normalize_items(label: str, items: list[Json]) -> list[Json]:
        if label == "feed":
            return sorted(items, key=lambda change: (change["id"], change["related_id"], change["time"]))
        return [item | {"rights": None} for item in items]

    start_times = {call["phase"]: call["start"] for call in history.select_calls("balances")}
    for phase in start_times:
        check_phase(history, phase)
    for old_phase, new_phase in itertools.pairwise(start_times):
        if not any(start_times[old_phase] < write["start"] < start_times[new_phase] for write in history.writes.values()):
            new_state = collect_state(history, new_phase)
            for key, items in collect_state(history, old_phase).items():
                for old, new in itertools.zip_longest(normalize_items(key[0], items), normalize_items(key[0], new_state[key])):
                    require("state_unchanged", is_subset(old, new), new_phase, key, old, new)


def check_coverage(history: History) -> None:
    """Requires evidence that the faults of clocks and of the store reached the nodes, and that no rule was vacuous."""
    for action, end_action, alarm in (("skew_clock", "reset_clock", "clock"), ("stop_store", "start_store", "archive")):
        for interval in history.find_intervals(action, end_action):
            require("fault_raises_alarm", any(overlaps(call, [interval]) and alarm in str(call["response"]["alarms"])
                                              for call in history.select_calls("status")), action)
    for rule in REQUIRED_RULES:
        require("rule_exercised", check_counts[rule] > 0, rule)


CHECKS = [check_answers, check_outcomes, check_reads, check_funds, check_availability, check_convergence, check_follow_ups, check_timestamps,
          check_phases, check_coverage]


def main() -> None:
    history = load_history(Path(sys.argv[1]))
    for check in CHECKS:
        check(history)
    statuses = [call["response"] for call in history.select_calls("status")]
    print("calls:", len(history.calls), "faults:", dict(Counter(fault.action for fault in history.faults)))
    print("outcomes:", dict(Counter(write["response"]["reason"] or "confirmed" for write in history.writes.values())))
    print("alarms:", dict(Counter(re.sub(r"\d+", "N", alarm)[:100] for status in statuses for alarm in status["alarms"])))
    print("highest counters of a node:", dict(sorted(item for status in statuses for item in status["counters"].items())))
    print("measurements:", measurements)
    print("checks:", dict(check_counts))
    print("violations:", dict(violation_counts))
    sys.exit(bool(violation_counts))


if __name__ == "__main__":
    main()
