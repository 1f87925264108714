#!/usr/bin/env python3
"""Shows that each rule of topology_check.py can fail, by planting one wrong answer at a time in a record.

Usage: topology_mutations.py RECORD_DIRECTORY. Exits with 1 if a rule that the record exercises has no mutation, or misses one.
"""
import sys
from collections.abc import Callable
from pathlib import Path

from ledger_api import Json
from remote_history import overlaps
from remote_mutations import Mutation, add_number, find_missed_rules
from topology_check import TOPOLOGY_CHECKS, check_partitions, check_regions, list_local_writes
from topology_history import TopologyHistory, group_calls, load_topology_history


def list_mutations(history: TopologyHistory) -> list[Mutation]:
    def find_read(label: str, condition: Callable[[Json], object] = bool) -> list[Json]:
        return [call for call in history.select_calls(label) if condition(call)][-1:]

    def select_during(action: str, calls: list[Json]) -> list[Json]:
        events = history.list_events(action)
        return [call for call in calls if overlaps(call, events)]

    def find_last_page(kind: str, field: str, condition: Callable[[Json], object] = bool) -> list[Json]:
        """Returns the last page of a complete list of several pages."""
        return [pages[-1] for pages in group_calls(history.select_calls(kind + "_page"), "list_id").values()
                if len(pages) > 1 and not pages[-1]["response"]["next_page_token"] and pages[-1]["response"][field] and condition(pages[0])][-1:]

    def repeat_first(items: list[Json]) -> list[Json]:
        return items + items[:1]

    def swap_shard(token: str) -> str:
        return token.replace(".s0.", ".s9.").replace(".s1.", ".s0.").replace(".s9.", ".s1.")

    deposits = list_local_writes(history)
    last_deposit = [call for call in deposits if call["status"] == 200 and ".s1." in call["response"]["consistency_token"]][-1:]
    partition_page = find_read("partition_page", lambda call: len(call["response"]["changes"]) > 1)
    ordered_page = find_read("partition_page", lambda call: call["consumer"].startswith("us/") and len(call["response"]["changes"]) > 30)
    routes = history.select_calls("routes")
    account_page = find_last_page("accounts", "accounts", lambda call: call["response"]["final"])
    return [
        Mutation("session_token", find_read("user_read"), "response.balance", add_number(-1)),
        Mutation("session_monotonic", find_read("poll"), "response.balance", add_number(-5000)),
        Mutation("session_lag", find_read("session_read", lambda call: "us.check-counter" in call["path"]), "response.balance", add_number(-60)),
        Mutation("session_read_has_only_sent_writes", find_read("session_read"), "response.balance", add_number(20)),
        Mutation("old_token", find_read("old_token_read"), "response.balance", "0"),
        Mutation("token_format", last_deposit, "response.consistency_token", lambda token: token[:-1]),
        Mutation("token_format", last_deposit, "response.consistency_token", lambda token: "~".join([token] * 9)),
        Mutation("token_names_shard", last_deposit, "response.consistency_token", swap_shard),
        Mutation("local_write_available", last_deposit, "status", 503),
        Mutation("split_pause", select_during("split_without_faults", deposits)[-1:], "end", lambda end: end + 1),
        Mutation("payment_without_hub", select_during("hub_outage", deposits), "status", 504),
        Mutation("read_without_hub", select_during("hub_outage", history.calls_by_label["account"]), "status", 504),
        Mutation("session_read_without_other_shard", select_during("quorum_loss", history.calls_by_label["session_read"]), "status", 504),
        Mutation("route_names", routes[-1:], "response.gateways", ["us-1"]),
        Mutation("routes_exist", routes, "response.gateways", []),
        Mutation("route_omits_failed_gateway", routes, "response.gateways", sorted({name for call in routes for name in call["response"]["gateways"]})),
        *(Mutation("gateway_readiness", [call], "status", 703 - call["status"]) for call in history.calls_by_label["readiness"]),
        Mutation("convergence", history.select_calls("snapshot"), "response.accounts.-1.balance", "0"),
        Mutation("holds_pages", find_last_page("holds", "holds"), "response.holds", repeat_first),
        Mutation("holds_pages", find_last_page("holds", "holds"), "response.holds", []),
        Mutation("entries_pages", find_read("entries_page", lambda call: len(call["response"]["entries"]) > 1), "response.entries", lambda entries: entries[1:]),
        Mutation("statement_pages", find_last_page("statement", "entries", lambda call: call["response"]["final"]), "response.entries", lambda entries: entries[:-1]),
        Mutation("account_listed_once", account_page, "response.accounts", repeat_first),
        Mutation("final_account_list", account_page, "response.accounts", lambda ids: ids[1:]),
        Mutation("final_account_list", account_page, "response.balances", lambda balances: balances | {"us.imported0": 1}),
        Mutation("feed_cursor_valid", partition_page, "status", 400),
        Mutation("feed_final_time", partition_page, "response.changes.0.time", "2020-01-01T00:00:00Z"),
        Mutation("partition_exactly_once", partition_page, "response.changes", repeat_first),
        Mutation("partition_exactly_once", ordered_page, "response.changes", lambda changes: changes[::-1]),
        Mutation("retired_region_has_no_rights", find_read("session_read"), "response.rights", lambda rights: rights | {"ap": "0"}),
    ]


def main() -> None:
    history = load_topology_history(Path(sys.argv[1]))
    checks, mutations = TOPOLOGY_CHECKS, list_mutations(history)
    # This record is twice as large, and the other scenarios exercise all its other rules.
    if history.scenario == "regions":
        checks, mutations = [check_partitions, check_regions], [mutation for mutation in mutations if mutation.rules.startswith(("feed_", "partition_", "retired_"))]
    sys.exit(bool(find_missed_rules(history, checks, mutations)))


if __name__ == "__main__":
    main()
