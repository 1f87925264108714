#!/usr/bin/env python3
"""Checks a record of topology_record.py against the rules of remote_check.py, and against docs/consistency.md, docs/membership.md and the gateways' promises.

Usage: topology_check.py RECORD_DIRECTORY. Exits with 1 on a violation.
"""
import copy
import itertools
import math
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import remote_check
from ledger_api import Json, normalize_time
from remote_check import FAILOVER_SECONDS, collect_state, measurements
from remote_history import CONVERGENCE_SECONDS, STARTUP_SECONDS, Interval, RunningSum, overlaps
from rules import check_counts, require, violation_counts
from topology_clients import FEED_PARTITION_COUNT, IMPORTED_ACCOUNT_COUNT, format_imported_account
from topology_history import TopologyHistory, get_account, get_region, group_calls, is_gateway, load_topology_history, parse_nanoseconds, parse_token
from topology_session import compute_range_index

SESSION_LAG_SECONDS = 1
ROUTE_REMOVAL_SECONDS = 3
SPLIT_PAUSE_SECONDS = 1
MAX_SHARD_ELEMENT_COUNT = 8
COMMON_FEATURES = ["user reads in another region than the last write", "user reads with a merged token", "user reads with an element of a whole region",
                   "polls in another region than the last", "writes through a gateway", "final lists of accounts"]
CARRIED_ITEMS = ["tokens", "retries", "refunds", "partition cursors", "entries lists", "statement lists"]
# Each must have occurred, or a rule would hold vacuously.
REQUIRED_FEATURES = {
    "gateways": ["routes after a gateway's failure", "routes with the added gateway", "writes beside a failed gateway", "hub timeouts", "writes during a hub's outage",
                 "reads during a hub's outage", "session reads beside a shard without quorum", "default reads that failed beside a shard without quorum",
                 "nodes with a slice of the payees", "delegated payee lookups"],
    "split": ["writes during a split without faults", "interrupted commands", "captures across a split", "holds lists across a split", "accounts lists across a split",
              *(f"{item} across a split" for item in CARRIED_ITEMS)],
    "regions": ["interrupted commands", "rewinds", "writes of an added region", "writes with a retired prefix", "tokens across an addition", "retries across an addition",
                *(f"{item} across a retirement" for item in CARRIED_ITEMS)],
}

feature_counts: Counter[str] = Counter()


def count_carried_item(history: TopologyHistory, item: str, creation_time: float, use_time: float) -> None:
    """A split takes effect near the end of its event, and an addition and a retirement at their end."""
    for name, events in (("a split", history.splits), ("an addition", history.list_events("addition")), ("a retirement", history.retirements)):
        feature_counts[f"{item} across {name}"] += any(creation_time < start and end < use_time for start, end, _ in events)


def check_session_reads(history: TopologyHistory) -> None:
    sent_sums = {account: RunningSum((write["start"], amount) for write, amount in changes) for account, changes in history.postings.items()}
    for calls in group_calls(history.select_calls("user_read"), "holder").values():
        for call in calls:
            expected = sent_sums[get_account(call)].get_sum_before(call["start"])
            require("session_token", int(call["response"]["balance"]) == expected, expected, call)
            elements = parse_token(call["sent_token"])
            feature_counts["user reads with a merged token"] += len(elements) > 1
            feature_counts["user reads with an element of a whole region"] += any(not element.get("n") for element in elements)
    for account in (account for account in history.postings if "-wallet" in account):
        calls = sorted([call for call in history.select_calls("user_read") if get_account(call) == account]
                       + [write for write, _ in history.postings[account]], key=lambda call: call["start"])
        feature_counts["user reads in another region than the last write"] += sum(
            first["label"] == "write" and second["label"] == "user_read" and first["region"] != second["region"] for first, second in itertools.pairwise(calls))
    for calls in group_calls(history.select_calls("poll"), "holder").values():
        for earlier, later in itertools.pairwise(calls):
            require("session_monotonic", int(later["response"]["balance"]) >= int(earlier["response"]["balance"]), earlier, later)
            feature_counts["polls in another region than the last"] += earlier["region"] != later["region"]
    deposit_sums: dict[tuple[str, str], RunningSum] = {}
    for call in history.select_calls("session_read", "poll", "old_token_read"):
        account, balance = get_account(call), int(call["response"]["balance"])
        if (key := (account, call["region"])) not in deposit_sums:
            deposit_sums[key] = RunningSum((write["end"], amount) for write, amount in history.postings[account]
                                           if write["kind"] == "deposits" and write["owner"] == write["region"] == call["region"])
        require("session_lag", balance >= deposit_sums[key].get_sum_before(call["start"] - SESSION_LAG_SECONDS), call)
        require("session_read_has_only_sent_writes", balance <= sent_sums[account].get_sum_before(call["end"]), call)
    for account, calls in group_calls([call | {"account": get_account(call)} for call in history.select_calls("old_token_read")], "account").items():
        credits = RunningSum((write["end"], amount) for write, amount in history.postings[account])
        for call in calls:
            write = history.writes[call["token_write_id"]]
            require("old_token", int(call["response"]["balance"]) >= credits.get_sum_before(write["start"]) + write["body"]["amount"], write["start"], call)
            count_carried_item(history, "tokens", write["end"], call["start"])


def check_tokens(history: TopologyHistory) -> None:
    for call in history.select_calls("write", "session_read", "poll"):
        elements = parse_token(call["response"]["consistency_token"])
        require("token_format", all(elements) and sum(bool(element["n"]) for element in elements) <= MAX_SHARD_ELEMENT_COUNT, call)
        if call["label"] == "write" and call["path"].endswith("/deposits") and not call.get("sent_token"):
            require("token_names_shard", any(element and int(element["t"], 16) >= int(call["response"]["timestamp"])
                                             and (not element["n"] or int(element["s"]) == compute_range_index(get_account(call), int(element["n"])))
                                             for element in elements), call)


def list_local_writes(history: TopologyHistory) -> list[Json]:
    """Returns the attempts that need neither another region nor another shard."""
    return [call for call in history.calls_by_label["write"] if call["path"].endswith("/deposits") and "-wallet" not in call["path"]]


def is_node_available(history: TopologyHistory, call: Json) -> bool:
    return not (overlaps(call | {"start": call["idle_since"]}, history.outages, call["node"], call["region"]) or overlaps(call, history.pauses, call["node"], margin_seconds=1))


def check_availability(history: TopologyHistory) -> None:
    """No fault of a link or of another gateway excuses an error on a deposit."""
    failovers = [Interval(start, end + FAILOVER_SECONDS, get_region(node)) for start, end, node in history.node_faults if not is_gateway(node)]
    gateway_faults = [Interval(start, end, get_region(node)) for start, end, node in history.node_faults if is_gateway(node)]
    split_latencies = [0.0]
    for call in (call for call in list_local_writes(history) if is_node_available(history, call)):
        owner = call["body"]["id"].split(".")[0]
        # An ID of a retired region needs its successor, which may be in a retirement in turn.
        if overlaps(call, failovers, call["region"]) or overlaps(call, history.retirements, owner, *["eu"] * (owner == "ap")):
            continue
        # docs/membership.md compares the first step of an addition to a rolling restart.
        if call["status"] == 503 and "reopening its replicas" in call["response"].get("message", ""):
            feature_counts["deposits that a reopening node rejected"] += 1
            continue
        require("local_write_available", call["status"] == 200, call)
        feature_counts["writes through a gateway"] += is_gateway(call["node"])
        feature_counts["writes beside a failed gateway"] += overlaps(call, gateway_faults, call["region"])
        feature_counts["writes with a retired prefix"] += owner != call["region"]
        feature_counts["writes of an added region"] += any(owner == addition.target for addition in history.list_events("addition"))
        if overlaps(call, history.list_events("split_without_faults")):
            split_latencies.append(call["end"] - call["start"])
            require("split_pause", split_latencies[-1] < SPLIT_PAUSE_SECONDS, split_latencies[-1], call)
            feature_counts["writes during a split without faults"] += 1
    measurements["slowest deposit during a split without faults, in seconds"] = round(max(split_latencies), 3)


def check_hubs(history: TopologyHistory) -> None:
    """A hub that leads a shard is excused, since that shard needs an election."""
    statuses = history.select_calls("status")
    for outage in history.list_events("hub_outage"):
        for hub in outage.target.split():
            region = get_region(hub)
            if hub in [call for call in statuses if call["region"] == region and call["end"] < outage.start][-1]["response"]["shard_leaders"]:
                continue
            reads = [call for call in history.calls_by_label["account"] if "token_write_id" not in call]
            for rule, kind, calls in (("payment_without_hub", "writes", list_local_writes(history)), ("read_without_hub", "reads", reads)):
                calls = [call for call in calls if call["region"] == region and overlaps(call, [outage]) and is_node_available(history, call)]
                for call in calls:
                    require(rule, call["status"] == 200, hub, call)
                feature_counts[f"{kind} during a hub's outage"] += len(calls)
                key = f"slowest of the {kind} during a hub's outage, in seconds"
                measurements[key] = max([float(str(measurements.get(key, 0))), *(round(call["end"] - call["start"], 3) for call in calls)])
    for name, counter in (("hub timeouts", "hub_timeouts"), ("delegated payee lookups", "payee_delegations"), ("payee lookups at a leader", "payee_lookups")):
        feature_counts[name] = sum(max(call["response"]["counters"][counter] for call in calls) for calls in group_calls(statuses, "node").values())
    feature_counts["nodes with a slice of the payees"] = len({call["node"] for call in statuses if call["response"]["counters"]["payee_table_slices"] > 1})


def check_quorum_losses(history: TopologyHistory) -> None:
    for loss in history.list_events("quorum_loss"):
        region, shard = loss.target.split("/")
        for call in history.calls_by_label["session_read"] + history.calls_by_label["account"]:
            if (call["region"] == region and loss.start < call["start"] and call["end"] < loss.end and is_node_available(history, call)
                    and compute_range_index(get_account(call), 2) != int(shard)):
                if call["label"] == "session_read":
                    require("session_read_without_other_shard", call["status"] == 200, call)
                    feature_counts["session reads beside a shard without quorum"] += 1
                else:
                    feature_counts["default reads that failed beside a shard without quorum"] += call["status"] != 200


def list_certain_faults(history: TopologyHistory, action: str, end_action: str) -> list[Interval]:
    """Unlike History.find_certain_intervals, allows a node that never returns."""
    return [Interval(fault.end, min((later.start for later in history.list_events(end_action) if later.target == fault.target and later.start > fault.start),
                                    default=math.inf), fault.target) for fault in history.list_events(action)]


def check_routes(history: TopologyHistory) -> None:
    gateways = {call["node"] for call in history.calls if is_gateway(call["node"])}
    failures = [Interval(start + ROUTE_REMOVAL_SECONDS, end, node) for action, end_action in (("kill", "start"), ("pause", "resume"))
                for start, end, node in list_certain_faults(history, action, end_action) if is_gateway(node)]
    failures += [Interval(fault.end + ROUTE_REMOVAL_SECONDS, math.inf, fault.target) for fault in history.faults if fault.action == "drain_gateway"]
    disturbances = [Interval(start, end + STARTUP_SECONDS, get_region(node)) for start, end, node in history.node_faults]
    for call in history.select_calls("routes"):
        routes = call["response"]["gateways"]
        require("route_names", all(name in gateways and get_region(name) == call["region"] for name in routes) and call["response"]["refresh_ms"] > 0, call)
        if not overlaps(call, disturbances + history.retirements, call["region"]):
            require("routes_exist", bool(routes), call)
        for start, end, node in failures:
            if get_region(node) == call["region"] and start < call["start"] and call["end"] < end:
                require("route_omits_failed_gateway", node not in routes, node, call["start"] - start + ROUTE_REMOVAL_SECONDS, call)
                feature_counts["routes after a gateway's failure"] += 1
        feature_counts["routes with the added gateway"] += any(fault.target in routes for fault in history.list_events("add_gateway"))
    for call in history.calls_by_label["readiness"]:
        require("gateway_readiness", (call["status"] == 200) == call["is_ready"], call)


def check_convergence(history: TopologyHistory) -> None:
    """The 5 s start when the regions have split. A heal counts if no further fault follows within them."""
    for heal in (fault for fault in history.faults if fault.action == "heal"):
        start = max([heal.start, *(split.end for split in history.splits if split.start < heal.end < split.end + 1)])
        period = {"start": start, "end": start + CONVERGENCE_SECONDS}
        if overlaps(period, [partition for partition in history.partitions if partition.start > heal.start] + history.retirements):
            continue
        view = copy.copy(history)
        view.faults = [heal._replace(start=start)]
        view.regions = sorted({call["region"] for call in history.calls_by_label["snapshot"] if call["start"] < heal.start}
                              - {retirement.target for retirement in history.retirements if retirement.start < start})
        remote_check.check_convergence(view)
    convergence_seconds = [float(str(measurements.pop(key))) for key in list(measurements) if "converged" in key]
    measurements["slowest convergence, in seconds"] = max(convergence_seconds, default=0)


def check_lists(history: TopologyHistory) -> None:
    """Compares what each chain of page tokens returned with the final state."""
    state = collect_state(history, "final")
    for label, field in (("entries", "entries"), ("statement", "entries"), ("holds", "holds"), ("accounts", "accounts")):
        for pages in group_calls(history.select_calls(label + "_page"), "list_id").values():
            first, is_complete = pages[0], not pages[-1]["response"]["next_page_token"]
            items, path = [item for page in pages for item in page["response"][field]], first["path"].partition("?")[0]
            context = first["region"], first["path"], first["start"], len(pages)
            count_carried_item(history, label + " lists", first["end"], pages[-1]["start"])
            if label == "accounts":
                check_account_list(history, pages, items)
            elif label == "holds":
                ids = [hold["id"] for hold in items]
                expected = {write["id"] for write in history.confirmed if write["path"] == path and write["body"].get("timeout") == "3600s" and write["end"] < first["start"]}
                require("holds_pages", len(set(ids)) == len(ids) and (not is_complete or expected <= set(ids)), context, expected - set(ids))
            elif label == "entries" and first["region"] in history.regions:
                expected = {write["id"] for write, _ in history.postings[get_account(first)] if write["region"] == first["region"] and write["end"] < first["start"]}
                missing = expected - {entry["payment_id"] for entry in items} if is_complete else set()
                require("entries_pages", items == state[label, first["region"], path][:len(items)] and not missing, context, missing)
            elif label == "statement" and first["response"]["final"]:
                end_time = normalize_time(first["response"]["end_time"])
                entries = [entry for entry in state[label, history.regions[0], path] if normalize_time(entry["time"]) < end_time]
                require("statement_pages", items == (entries if is_complete else entries[:len(items)]), context, len(items), len(entries))


def check_account_list(history: TopologyHistory, pages: list[Json], ids: list[str]) -> None:
    last = pages[-1]["response"]
    require("account_listed_once", len(set(ids)) == len(ids), pages[0]["region"], pages[0]["start"])
    list_time = parse_nanoseconds(last["time"])
    # The record lacks the times of the imported accounts.
    if last["final"] and not last["next_page_token"] and all(event.end < list_time / 1e9 for event in history.list_events("import")):
        sums = history.balances_by_timestamp
        expected_ids = {account for account in sums if sums[account].times[0] <= list_time} | set(map(format_imported_account, range(IMPORTED_ACCOUNT_COUNT)))
        expected = {(account, balance) for account in sums if (balance := sums[account].get_sum_before(list_time + 1))}
        balances = {item for page in pages for item in page["response"]["balances"].items()}
        require("final_account_list", set(ids) == expected_ids and balances == expected, pages[0]["region"], last["time"], set(ids) ^ expected_ids, balances ^ expected)
        feature_counts["final lists of accounts"] += 1


def check_partitions(history: TopologyHistory) -> None:
    """A reader of a retired region continues in its successor, which rejects the cursor once, with a rewind."""
    state = collect_state(history, "final")
    for consumer, calls in group_calls([call for call in history.calls_by_label["partition_page"] if call["status"] in (200, 400)], "consumer").items():
        changes: list[Json] = []
        final_time, region, has_rewound = "", calls[0]["region"], False
        for call in calls:
            rewind = (call["response"].get("details") or {}).get("rewind")
            require("feed_cursor_valid", (call["status"] == 200) == (call["region"] == region) and (call["status"] == 200 or bool(rewind)), region, call)
            if rewind:
                final_time, has_rewound = normalize_time(rewind["time"]), True
                changes = [change for change in changes if normalize_time(change["time"]) <= final_time]
                feature_counts["rewinds"] += 1
            elif call["status"] == 200:
                require("feed_final_time", all(normalize_time(change["time"]) > final_time for change in call["response"]["changes"]), final_time, consumer, call["start"])
                changes += call["response"]["changes"]
                final_time = max(final_time, normalize_time(call["response"].get("final_time") or "0"))
            region = call["region"]
        count_carried_item(history, "partition cursors", calls[0]["end"], calls[-1]["start"])
        expected = [change for change in state["feed", region, "changes"]
                    if compute_range_index(change["account_id"], FEED_PARTITION_COUNT) == int(consumer.split("/")[1])]
        order = ("account_id", "change_id") if has_rewound else ("account_id",)
        actual, expected = (sorted(items, key=lambda change: [change[field] for field in order]) for items in (changes, expected))
        require("partition_exactly_once", actual == expected, consumer, len(actual), len(expected), next((pair for pair in zip(actual, expected) if pair[0] != pair[1]), None))


def check_regions(history: TopologyHistory) -> None:
    for call in history.select_calls("account", "snapshot", "balances", "session_read"):
        retired = {region for _, end, region in history.retirements if end < call["start"]}
        for account in call["response"].get("accounts", [call["response"]]) if retired else []:
            require("retired_region_has_no_rights", retired.isdisjoint(account["rights"]), call["region"], call["start"], account)
    for write in history.confirmed:
        if write["kind"] in ("refunds", "captures"):
            original = history.writes[write["body"].get("payment_id") or write["parts"][3]]
            count_carried_item(history, write["kind"], original["end"], write["start"])
    for call in history.select_calls("repeat"):
        count_carried_item(history, "retries", history.writes[call["body"]["id"]]["end"], call["start"])
    feature_counts["interrupted commands"] = len(history.list_events("interrupted"))


def check_coverage(history: TopologyHistory) -> None:
    for feature in COMMON_FEATURES + REQUIRED_FEATURES[history.scenario]:
        require("feature_occurred", feature_counts[feature] > 0, feature)


# Each rule of these is new, or has a new excuse. remote_mutations.py shows that the rules of the others can fail.
TOPOLOGY_CHECKS: list[Callable[[TopologyHistory], None]] = [
    check_session_reads, check_tokens, check_availability, check_hubs, check_quorum_losses, check_routes, check_convergence, check_lists, check_partitions, check_regions]
SHARED_CHECKS = [remote_check.check_answers, remote_check.check_outcomes, remote_check.check_reads, remote_check.check_funds, remote_check.check_follow_ups,
                 remote_check.check_timestamps, remote_check.check_phases, remote_check.check_coverage]


def main() -> None:
    history = load_topology_history(Path(sys.argv[1]))
    for check in [*SHARED_CHECKS, *TOPOLOGY_CHECKS, check_coverage]:
        check(history)
    print("calls:", len(history.calls), "events:", dict(Counter(fault.action for fault in history.faults)))
    print("outcomes:", dict(Counter(write["response"]["reason"] or "confirmed" for write in history.writes.values())))
    print("features:", dict(+feature_counts))
    print("measurements:", measurements)
    print("checks:", dict(check_counts))
    print("violations:", dict(violation_counts))
    sys.exit(bool(violation_counts))


if __name__ == "__main__":
    main()
