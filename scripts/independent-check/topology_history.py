"""What follows from a record of topology_record.py, beyond remote_history.py."""
import gc
import json
import math
import re
from collections import defaultdict
from datetime import datetime
from functools import cached_property
from pathlib import Path

from ledger_api import Json, normalize_time
from remote_history import Fault, History, Interval, RunningSum
from remote_session import load_calls

# The format of docs/consistency.md#format.
ELEMENT_PATTERN = re.compile(r"v2\.c(?P<c>[0-9a-f]{8})\.r(?P<r>\d+)(\.n(?P<n>\d+)\.s(?P<s>\d+)(\.p(?P<p>\d+|all))?)?\.t(?P<t>[0-9a-f]{16})(\.a[0-9a-f]{16})?")


def parse_token(token: str) -> list[Json]:
    """Returns the fields of each element, and an empty object for a malformed one."""
    return [match.groupdict() if (match := ELEMENT_PATTERN.fullmatch(element)) else {} for element in token.split("~")]


def parse_nanoseconds(text: str) -> int:
    seconds, fraction = normalize_time(text).split(".")
    return int(datetime.fromisoformat(seconds + "+00:00").timestamp()) * 10**9 + int(fraction)


def get_account(call: Json) -> str:
    return call["path"].partition("?")[0].split("/")[1]


def is_gateway(node: str) -> bool:
    return "-gateway-" in node


def get_region(node: str) -> str:
    return node.split("-")[0]


def group_calls(calls: list[Json], field: str) -> dict[str, list[Json]]:
    groups = defaultdict(list)
    for call in calls:
        groups[call[field]].append(call)
    return groups


class TopologyHistory(History):
    """regions has those that serve at the end."""

    def __init__(self, calls: list[Json], faults: list[Fault], repairs: list[Json]) -> None:
        super().__init__(calls, faults, repairs)
        self.regions = sorted({call["region"] for call in self.select_calls("balances")})
        self.scenario = self.list_events("scenario")[0].target
        self.splits, self.retirements = self.list_events("split"), self.list_events("retirement")
        self.removals = [Interval(start, math.inf, target.split()[1]) for start, _, target in self.list_events("succeeded") if target.startswith("remove ")]
        # From the start of the command that stops a node to the end of the one that starts it.
        self.node_faults = self.find_intervals("kill", "start") + self.pauses
        # A dev cluster lists an added node in its endpoints file as it starts the process.
        self.outages += [Interval(start, end, target.split()[1]) for start, end, target in self.list_events("succeeded") if target.startswith("add ")]
        self.outages += self.removals + [retirement._replace(end=math.inf) for retirement in self.retirements]
        # Regions with different shard counts exchange no postings, and neither does a region with a shard that has no quorum.
        self.disconnections = sorted(self.disconnections + self.splits + self.list_events("quorum_loss"))

    @cached_property
    def balances_by_timestamp(self) -> dict[str, RunningSum]:
        return {account: RunningSum((int(write["response"]["timestamp"]), amount) for write, amount in changes) for account, changes in self.postings.items() if changes}

    def list_events(self, action: str) -> list[Interval]:
        return [Interval(fault.start, fault.end, fault.target) for fault in self.faults if fault.action == action]


def load_topology_history(directory: Path) -> TopologyHistory:
    events = map(json.loads, (directory / "events.jsonl").read_text().splitlines())
    calls = load_calls(directory)
    # The checks create no cycles, and collections would take half of their time.
    gc.disable()
    return TopologyHistory(calls, sorted(Fault(**event) for event in events), [])
