#!/usr/bin/env python3
"""Checks a record of record.py against docs/guarantees.md. Usage: check.py RECORD_FILE. Exits with 1 on a violation."""
import itertools
import json
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

from ledger_api import SAFETY_ALARM_PATTERN, Json, Postings, collect_postings, compute_effects, normalize_time
from rules import check_counts, require, violation_counts

Interval = tuple[str, float, float]
Pages = dict[tuple[str, str, str | None], list[Json]]

# These rules apply only to certain answers. A record without such answers would satisfy them vacuously.
REQUIRED_RULES = [
    "account_frozen", "account_unfrozen", "atomic_snapshot", "captures_within_hold", "conflict", "conservation", "exact_rights",
    "final_balance_stable", "hold_expired", "hold_lifecycle", "hold_state", "invalid", "invalid_payee", "isolated_region_debits", "live_entries",
    "local_only", "local_write_available", "lookup", "new_account_known", "no_false_refusal", "no_safety_alarm", "read_your_writes",
    "refunds_within_payment", "unused_id",
]
REQUIRED_CATCH_UP_RULES = ["catch_up_balance", "catch_up_convergence", "net_changes_used"]
NODES_PER_REGION = 3

record = json.loads(Path(sys.argv[1]).read_text())
calls, faults = record["calls"], record["faults"]


def select_calls(label: str, statuses: tuple[int, ...] = (200,), phase: str | None = None) -> list[Json]:
    return [call for call in calls if call["label"] == label and call["status"] in statuses and phase in (None, call.get("phase"))]


def compute_seconds_since_heal(call: Json) -> float:
    return call["end"] - max(fault["time"] for fault in faults if fault["arguments"] == ["heal"] and fault["time"] < call["start"])


def find_intervals(actions: list[str], end_action: str, end_field: str = "time") -> list[Interval]:
    """Returns (target, start, end) for each fault of actions. A heal ends the faults of every target."""
    return [(fault["arguments"][1], fault["time"],
             next(later[end_field] for later in faults[index:] if later["arguments"] in ([end_action], [end_action, fault["arguments"][1]])))
            for index, fault in enumerate(faults) if fault["arguments"][0] in actions]


def find_node_outages() -> list[Interval]:
    """Returns the intervals from the start of a command that stops a node to the end of the command that undoes it."""
    return find_intervals(["kill", "stop"], "start", "end") + find_intervals(["pause"], "resume", "end")


def find_region_silences() -> list[Interval]:
    """Returns the intervals from the fault of a region's last running node until one of its nodes answers, but at most 1 s after the end of a fault."""
    silences = []
    for outages in itertools.combinations(find_node_outages(), NODES_PER_REGION):
        nodes, starts, ends = zip(*outages)
        region = nodes[0][:2]
        if set(nodes) == {f"{region}-{number + 1}" for number in range(NODES_PER_REGION)} and max(starts) < min(ends):
            answer_times = [call["end"] for call in calls if call["region"] == region and call["status"] and call["end"] > min(ends)]
            silences.append((region, max(starts), min([min(ends) + 1, *answer_times])))
    return silences


def collect_writes() -> dict[str, Json]:
    """Returns one write per ID, with its first attempt's start and its first final answer."""
    attempts_by_id, writes = defaultdict(list), {}
    for call in calls:
        if call["label"] in ("write", "open", "drain"):
            attempts_by_id[call["body"]["id"]].append(call)
    for write_id, attempts in attempts_by_id.items():
        answers = [call for call in attempts if call["status"] in (200, 402)]
        require("single_outcome", len({(call["status"], call["response"]["reason"]) for call in answers}) == 1, attempts)
        parts = attempts[0]["path"].split("/")
        writes[write_id] = dict(min(answers, key=lambda call: call["end"]), start=min(call["start"] for call in attempts),
                                id=write_id, kind=parts[-1], parts=parts, account=parts[1] if parts[1:] else write_id)
    return writes


def check_answers() -> None:
    pauses = find_intervals(["pause"], "resume")
    for call in calls:
        expected = {"write": (200, 402), "drain": (200, 402), "conflict": (409,), "unused_id": (404,),
                    "invalid": (call.get("expected"),)}.get(call["label"], (200,))
        rule = call["label"] if call["label"] in ("conflict", "unused_id", "invalid") else "valid_answer"
        require(rule, call["status"] in expected + (0, 429, 503, 504), call)
        if not any(node == call["node"] and start < call["end"] and call["start"] < end + 0.2 for node, start, end in pauses):
            require("deadline", call["end"] - call["start"] < 2.4, call["end"] - call["start"], call.get("node_seconds"), call)
            # The timeout of 2 s, the server's grace period of 100 ms, and 50 ms for scheduling.
            if call.get("node_seconds") is not None:
                require("node_deadline", call["node_seconds"] < 2.15, call["node_seconds"], call)
    for call in select_calls("own_read"):
        require("read_your_writes", int(call["response"]["balance"]) == call["expected"], call)
    for call in select_calls("snapshot"):
        accounts = call["response"]["accounts"]
        require("atomic_snapshot", sum(int(account["balance"]) for account in accounts) == 10_000 * len(accounts), call)
        for account in accounts:
            shares = [int(share) for share in account["rights"].values()]
            require("shares", min(shares) >= 0 and sum(shares) == int(account["available"]), account)
    for call in select_calls("audit") + select_calls("final_audit"):
        require("conservation", all(total["balance_sum"] == total["net_inflow"] for total in call["response"]["totals"]), call)
    for call in select_calls("drain", (200, 402)):
        require("exact_rights", call["status"] == call["expected"] and call["response"]["reason"] in ("", "insufficient_funds"), call)


def check_availability(writes: dict[str, Json]) -> None:
    outages = find_node_outages()
    for call in calls:
        if call["status"] == 0:
            require("running_node_answers", any(node == call["node"] and start < call["end"] and call["start"] < end
                                                for node, start, end in outages), call)
        # No link fault excuses an error on a write within the local share. A fault of one of the region's nodes does, for 3 s.
        is_local_write = call["label"] == "write" and re.fullmatch(rf"accounts/{call['region']}\.payer\d/(deposits|withdrawals)", call["path"])
        if is_local_write and not any(node[:2] == call["region"] and start < call["end"] and call["start"] < end + 3 for node, start, end in outages):
            require("local_write_available", call["status"] == 200, call)
    debits = [write for write in writes.values() if write["status"] == 200 and write["kind"] in ("withdrawals", "transfers", "holds")]
    for region, start, end in find_intervals(["isolate"], "heal"):
        isolation_time = next(fault["end"] for fault in faults if fault["time"] == start)
        require("isolated_region_debits", any(debit["id"][:2] == region and isolation_time < debit["start"] and debit["end"] < end
                                              for debit in debits), region, start, end)
    for call in select_calls("alarms"):
        alarms = call["response"]["alarms"]
        require("no_safety_alarm", not re.search(SAFETY_ALARM_PATTERN + "|clock.*differs", str(alarms)), call["node"], call["start"], alarms)


def check_funds(writes: dict[str, Json], postings: Postings) -> None:
    for account, changes in postings.items():
        # The most that the balance can have been: a credit counts from its first attempt, a debit from its answer.
        balance = 0
        for _, amount in sorted((write["start"] if amount > 0 else write["end"], amount) for write, amount in changes):
            balance += amount
            require("no_overdraft", balance >= 0, account, balance)
    partitions, silences = find_intervals(["isolate", "partition"], "heal", "end"), find_region_silences()
    for write in writes.values():
        reason = write["response"]["reason"]
        if reason == "rights_unavailable" and not write["body"].get("local_only"):
            # A third region relays around a blocked link. Packet loss, and a region without a majority, may only cause timeouts.
            disconnections = partitions + [silence for silence in silences if silence[0] != write["id"][:2]]
            require("unavailable_needs_partition", any(start < write["end"] and write["start"] < end for _, start, end in disconnections), write)
        if "rule" in write:
            require(write["rule"], reason in write["reasons"], write)
        if write["body"].get("local_only"):
            require("local_only", not write["response"]["cross_region"], write)
        if reason == "insufficient_funds" and write["account"][3:].startswith(("ring", "race")):
            least_balance = sum(amount for other, amount in postings[write["account"]]
                                if (other["end"] < write["start"] if amount > 0 else other["start"] < write["end"]))
            require("no_false_refusal", least_balance < -compute_effects(write, writes)[write["account"]], least_balance, write)
        if expected_reason := write.get("expected_reason"):
            require(expected_reason, reason == expected_reason, write)
        elif ".payer" in write["account"] or write["kind"] in ("deposits", "voids", "freezes", "unfreezes"):
            require("always_confirmed", write["status"] == 200, write)
    for region, start, end in find_intervals(["isolate"], "heal"):
        require("isolated_region_pays", any(write["region"] == region and write["status"] == 200 and start < write["end"] < end
                                            for write in writes.values()), region, start, end)


def check_follow_ups(writes: dict[str, Json]) -> None:
    for call in select_calls("voided_hold"):
        state = [call["response"][field] for field in ("state", "amount", "captured", "released", "remaining")]
        require("hold_state", state == ["voided", "10", "4", "6", "0"], call)
    captured: Counter[str] = Counter()
    refunded: Counter[str] = Counter()
    for write in writes.values():
        amount = write["body"].get("amount", 0) * (write["status"] == 200)
        if write["kind"] == "captures" and ".card" in write["account"]:
            captured[write["parts"][3]] += amount
        elif write["kind"] == "refunds":
            refunded[write["body"]["payment_id"]] += amount
    for hold_id, amount in captured.items():
        require("captures_within_hold", amount == 800, hold_id, amount)
    for payment_id, amount in refunded.items():
        require("refunds_within_payment", amount <= 400 * (writes[payment_id]["status"] == 200), payment_id, amount)


def check_lookups(writes: dict[str, Json]) -> None:
    for call in select_calls("lookup"):
        write, payment = writes[call["path"].split("/")[-1]], call["response"]
        expected = {"id": write["id"], "status": write["response"]["status"], "reason": write["response"]["reason"]}
        if write["status"] == 200:
            expected |= {"reference": write["body"].get("reference", ""), "metadata": write["body"].get("metadata", {})}
            if "amount" in write["body"]:
                expected["amount"] = str(write["body"]["amount"])
        require("lookup", expected == {field: payment[field] for field in expected}, expected, call)


def check_catch_up(postings: Postings) -> None:
    for count in record["net_counts"]:
        require("net_changes_used", count > 0)
    for call in select_calls("bulk_balances"):
        require("catch_up_convergence", compute_seconds_since_heal(call) < 5, call["region"], compute_seconds_since_heal(call))
        for account in call["response"]["accounts"]:
            expected = sum(amount for write, amount in postings[account["id"]] if write["start"] < call["start"])
            require("catch_up_balance", int(account["balance"]) == expected, call["region"], call["start"], expected, account)


def check_audit_totals(confirmed: list[Json], postings: Postings, phase: str) -> None:
    kind_counts = Counter(write["kind"] for write in confirmed)
    expected = (sum(amount for changes in postings.values() for _, amount in changes), kind_counts["accounts"],
                sum(kind_counts[kind] for kind in ("deposits", "withdrawals", "transfers", "captures", "refunds")))
    for call in select_calls("final_audit", phase=phase):
        audit = call["response"]
        actual = (sum(int(total["net_inflow"]) for total in audit["totals"]), int(audit["account_count"]), int(audit["payment_count"]))
        require("audit_totals", actual == expected, expected, call)


def check_statements(pages: Pages, phase: str) -> None:
    for (label, region, account), entries in pages.items():
        if label == "statement":
            times = [normalize_time(entry["time"]) for entry in entries]
            require("statement_order", times == sorted(times), phase, region, account)
            balances = list(itertools.accumulate(int(entry["amount"]) for entry in entries))
            require("running_balance", balances == [int(entry["balance"]) for entry in entries], phase, region, account)
    for call in select_calls("live_statement") + select_calls("past_balance") + select_calls("statement", phase=phase):
        response, is_inclusive = call["response"], call["label"] == "past_balance"
        balance = int(response["balance" if is_inclusive else "closing_balance"])
        end_time = normalize_time(response["time" if is_inclusive else "end_time"])
        require("statement_not_negative", balance >= 0, call)
        if response["final"]:
            expected = sum(int(entry["amount"]) for entry in pages.get(("statement", call["region"], response["account_id"]), [])
                           if (entry_time := normalize_time(entry["time"])) < end_time or is_inclusive and entry_time == end_time)
            require("final_balance_stable", balance == expected, phase, expected, call)


def check_live_reads(pages: Pages, region: str, phase: str) -> None:
    """Compares what one feed cursor and one chain of page tokens returned during the faults with the history read in phase."""
    end_time = max((call["end"] for call in select_calls("live_feed", phase=phase)), default=0)
    live_feed = Counter(json.dumps(change, sort_keys=True) for call in select_calls("live_feed")
                        if call["region"] == region and call["end"] <= end_time for change in call["response"]["changes"])
    feed = Counter(json.dumps(change, sort_keys=True) for change in pages["feed", region, None])
    require("live_feed_exactly_once", live_feed == feed, phase, region, live_feed - feed, feed - live_feed)
    offset = 0
    for call in (call for call in select_calls("live_entries") if call["region"] == region):
        entries = call["response"]["entries"]
        require("live_entries", entries == pages["entries", region, f"{region}.ring0"][offset:offset + len(entries)], phase, offset, call)
        if call["response"]["next_page_token"]:
            offset += len(entries)


def check_final_state(confirmed: list[Json], phase: str) -> None:
    balance_reads = select_calls("final_balances", phase=phase)
    require("all_regions_read", len(balance_reads) == 5, phase)
    confirmed = [write for write in confirmed if any(write["start"] < call["start"] for call in balance_reads)]
    postings = collect_postings(confirmed)
    require("equal_digests", len({call["response"]["digest"] for call in select_calls("final_audit", phase=phase)}) == 1, phase)
    check_audit_totals(confirmed, postings, phase)
    pages: Pages = defaultdict(list)
    for call in (call for label in ("entries", "statement", "feed") for call in select_calls(label, phase=phase)):
        pages[call["label"], call["region"], call.get("account")] += call["response"].get("entries", call["response"].get("changes"))
    for call in select_calls("statement", phase=phase):
        require("statement_final", call["response"]["final"], call["path"])
    check_statements(pages, phase)
    for call in balance_reads:
        region = call["region"]
        if phase in ("healed", "restarted"):
            check_live_reads(pages, region, phase)
        if phase == "healed":
            require("convergence", compute_seconds_since_heal(call) < 5, region)
        feed = Counter((change["account_id"], change["id"]) for change in pages["feed", region, None])
        expiries = Counter((write["account"], "") for write in confirmed if "timeout" in write["body"])
        require("feed_exactly_once", feed == expiries + Counter((write["account"], write["id"]) for write in confirmed), phase, region)
        for account in call["response"]["accounts"]:
            changes = postings[account["id"]]
            require("durability", (int(account["balance"]), account["held"]) == (sum(amount for _, amount in changes), "0"), phase, region, account)
            # record.py reads the history of only two bulk accounts.
            if ".bulk" in account["id"] and account["id"] not in ("us.bulk0", "us.bulk1"):
                continue
            expected = sorted((write["id"], amount) for write, amount in changes)
            for label in ("entries", "statement"):
                actual = sorted((entry["payment_id"], int(entry["amount"])) for entry in pages[label, region, account["id"]])
                require(label + "_exactly_once", actual == expected, phase, region, account["id"], set(actual) ^ set(expected))
            statement = pages["statement", region, account["id"]]
            require("equal_statements", statement == pages["statement", "us", account["id"]], region, account["id"])
            require("statement_not_negative", all(int(entry["balance"]) >= 0 for entry in statement), region, account["id"])


def main() -> None:
    writes = collect_writes()
    confirmed = [write for write in writes.values() if write["status"] == 200]
    postings = collect_postings(confirmed)
    check_answers()
    check_availability(writes)
    check_funds(writes, postings)
    check_follow_ups(writes)
    check_lookups(writes)
    check_catch_up(postings)
    for phase in ("healed", "restarted", "region_restored", "all_restored"):
        check_final_state(confirmed, phase)
    for rule in REQUIRED_RULES + REQUIRED_CATCH_UP_RULES * (record["schedule"] == "catch-up"):
        require("rule_exercised", check_counts[rule] > 0, rule)
    print("longest delay in the recorder:",
          max((call["end"] - call["start"] - call["node_seconds"] for call in calls if call.get("node_seconds") is not None), default=None))
    print("calls:", len(calls), "faults:", dict(Counter(fault["arguments"][0] for fault in faults)))
    print("outcomes:", dict(Counter(write["response"]["reason"] or "confirmed" for write in writes.values())))
    print("checks:", dict(check_counts))
    print("violations:", dict(violation_counts))
    sys.exit(bool(violation_counts))


if __name__ == "__main__":
    main()
