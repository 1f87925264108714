"""What follows from a record of remote_record.py: the faults' intervals, each write's outcome, and the bounds of each balance."""
import bisect
import itertools
import json
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from ledger_api import Json, collect_postings
from remote_session import load_calls

CONVERGENCE_SECONDS = 5
CLOCK_TOLERANCE_SECONDS = 1
# The time for a started process to open its disk, hear from its witnesses and elect leaders. The documentation gives no limit.
STARTUP_SECONDS = 5
# A write that was confirmed this long before its region's isolation must have reached another region.
REPLICATION_SECONDS = 2


class Fault(NamedTuple):
    start: float
    end: float
    action: str
    target: str


class Interval(NamedTuple):
    start: float
    end: float
    target: str


def load_faults(directory: Path) -> list[Fault]:
    lines = [line.split() for line in (directory / "faults.log").read_text().splitlines()]
    return [Fault(float(words[0]), next(float(later[0]) for later in lines[index:] if later[1] == "done"), words[1], target)
            for index, words in enumerate(lines) for target in words[2:]]


def load_repairs(directory: Path) -> list[Json]:
    return [repair for path in directory.glob("report-*.json") for region in json.loads(path.read_text())["regions"] for repair in region["repairs"] or []]


def get_write_account(call: Json) -> str:
    """Returns the account under which the outcome of call is stored."""
    match call["path"]:
        case "accounts":
            return call["body"]["id"]
        case "transactions":
            return call["body"]["legs"][0]["from"]
    return call["path"].split("/")[1]


def overlaps(call: Json, intervals: Iterable[Interval], *targets: str, margin_seconds: float = 0) -> bool:
    """Returns whether call overlaps an interval of one of targets, or of any target if there are none."""
    return any(start < call["end"] and call["start"] < end + margin_seconds and (not targets or target in targets) for start, end, target in intervals)


class RunningSum:
    def __init__(self, changes: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(changes)
        self.times = [change_time for change_time, _ in ordered]
        self.sums = list(itertools.accumulate((amount for _, amount in ordered), initial=0))

    def get_sum_before(self, end_time: float) -> int:
        return self.sums[bisect.bisect_left(self.times, end_time)]


class BalanceBounds:
    """A write may be in the balance from its first attempt, and must be from get_visible_time(write)."""

    def __init__(self, changes: list[tuple[Json, int]], get_visible_time: Callable[[Json], float]) -> None:
        credits, debits = ([(write, amount) for write, amount in changes if amount * sign > 0] for sign in (1, -1))
        self.sent_credits, self.sent_debits = (RunningSum((write["start"], amount) for write, amount in part) for part in (credits, debits))
        self.visible_credits, self.visible_debits = (RunningSum((get_visible_time(write), amount) for write, amount in part) for part in (credits, debits))

    def get_minimum(self, call: Json) -> int:
        return self.visible_credits.get_sum_before(call["start"]) + self.sent_debits.get_sum_before(call["end"])

    def get_maximum(self, call: Json) -> int:
        return self.sent_credits.get_sum_before(call["end"]) + self.visible_debits.get_sum_before(call["start"])


class History:
    def __init__(self, calls: list[Json], faults: list[Fault], repairs: list[Json]) -> None:
        self.calls, self.faults, self.repairs = calls, faults, repairs
        self.regions = sorted({call["region"] for call in calls})
        self.calls_by_label: dict[str, list[Json]] = defaultdict(list)
        self.attempts: dict[str, list[Json]] = defaultdict(list)
        for call in calls:
            self.calls_by_label[call["label"]].append(call)
            if call["label"] in ("write", "repeat"):
                self.attempts[call["body"]["id"]].append(call)
        # One per answered ID, from its first attempt to its first final answer.
        self.writes: dict[str, Json] = {}
        for write_id, attempts in self.attempts.items():
            if answers := [call for call in attempts if call["status"] in (200, 402)]:
                parts = attempts[0]["path"].split("/")
                self.writes[write_id] = dict(min(answers, key=lambda call: call["end"]), start=attempts[0]["start"], id=write_id, kind=parts[-1],
                                             parts=parts, account=get_write_account(attempts[0]), owner=write_id.split(".")[0])
        self.confirmed = [write for write in self.writes.values() if write["status"] == 200]
        self.postings = collect_postings(self.confirmed)

        self.partitions = self.find_intervals("isolate", "heal")
        self.outages = [outage._replace(end=outage.end + STARTUP_SECONDS) for action in ("kill", "destroy") for outage in self.find_intervals(action, "start")]
        self.region_outages = [outage for outage in self.outages if outage.target in self.regions]
        self.pauses = self.find_intervals("pause", "resume")
        self.restores = self.find_intervals("destroy", "open")
        self.disconnections = sorted(self.partitions + self.region_outages + self.restores)
        # A restore may lose the writes of these periods until their replay, which dates them anew.
        self.loss_periods = [Interval(self.find_loss_start(restore) - REPLICATION_SECONDS, restore.end, restore.target) for restore in self.restores]
        self.replayable_ids = {write["id"] for write in self.writes.values() if overlaps(write, self.loss_periods, write["owner"])}
        # By ID, the number of parts of a write that a restore has posted. The replay may add one more change with that ID.
        self.repaired_part_counts = Counter(repair["account_id" if repair["kind"] == "opening" else "payment_id"]
                                            for repair in repairs if repair["kind"] in ("debit", "hold", "opening"))
        self.silences = [outage._replace(end=self.find_first_answer_time(outage)) for outage in self.region_outages]
        # A region that restarts lags by its downtime until it reaches a majority.
        self.clock_lags = [outage._replace(end=self.find_majority_time(outage)) for outage in self.region_outages]

    def select_calls(self, *labels: str, phase: str | None = None) -> list[Json]:
        return [call for label in labels for call in self.calls_by_label[label] if call["status"] == 200 and phase in (None, call.get("phase"))]

    def find_intervals(self, action: str, end_action: str) -> list[Interval]:
        """Returns the intervals from the start of action to the end of the next end_action on the same target."""
        return [Interval(fault.start, next((later.end for later in self.faults[index:] if later[2:] == (end_action, fault.target)), math.inf), fault.target)
                for index, fault in enumerate(self.faults) if fault.action == action]

    def find_certain_intervals(self, action: str, *end_actions: str) -> list[Interval]:
        """Returns the intervals from the end of action to the start of the next of end_actions on the same target."""
        return [Interval(fault.end, next(later.start for later in self.faults[index:] if later.action in end_actions and later.target == fault.target), fault.target)
                for index, fault in enumerate(self.faults) if fault.action == action]

    def widen_to_partition(self, outage: Interval) -> Interval:
        return next((Interval(start, max(end + 1, outage.end), target) for start, end, target in self.partitions
                     if target == outage.target and start < outage.start < end), outage)

    def find_loss_start(self, restore: Interval) -> float:
        """The action last_copy marks the start of the last backup, or of a partition whose backfill the destruction interrupts."""
        return min([self.widen_to_partition(restore).start, *(fault.start for fault in self.faults if fault[2:] == ("last_copy", restore.target))])

    def find_restart_time(self, outage: Interval) -> float:
        return next((fault.start for fault in self.faults if fault[2:] == ("start", outage.target) and fault.start > outage.start), math.inf)

    def find_first_answer_time(self, outage: Interval) -> float:
        restart_time = self.find_restart_time(outage)
        return min([outage.end, *(call["end"] for call in self.calls if call["region"] == outage.target and call["status"] and call["end"] > restart_time)])

    def find_majority_time(self, outage: Interval) -> float:
        """A partition whose target is no region divides two releases. Each restart during it moves a region to the new one."""
        for start, end, target in self.partitions:
            if target not in self.regions and start < outage.start < end:
                upgrade_times = sorted(other.end for other in self.region_outages if start < other.start < end)
                return max(outage.end, [*upgrade_times, *[end] * len(self.regions)][len(self.regions) // 2])
        widened = self.widen_to_partition(outage)
        # The first confirmation that needed another region shows that the region has reconnected after the heal.
        reconnection_times = [min([end + CONVERGENCE_SECONDS, *(write["end"] for write in self.confirmed if write["owner"] == write["region"] == target
                                                                and write["start"] > end and write["response"].get("cross_region") and write["kind"] == "transfers")])
                              for start, end, target in self.partitions if target == outage.target and start < outage.start < end]
        return max([widened.end, *reconnection_times])

    def compute_clock_tolerance(self, call: Json, region: str) -> float:
        """Returns how far the time of region may be behind during call."""
        # A destruction may also be logged as a kill, with the same end.
        downtimes = {outage.end: outage.end - outage.start for outage, lag in zip(self.region_outages, self.clock_lags) if overlaps(call, [lag], region)}
        return CLOCK_TOLERANCE_SECONDS + sum(downtimes.values())

    def compute_visible_time(self, write: Json, region: str) -> float:
        """Returns when region confirmed write, or else when the regions had been connected for CONVERGENCE_SECONDS after its confirmation."""
        visible_time = write["end"] + CONVERGENCE_SECONDS
        for start, end, _ in self.disconnections:
            if start < visible_time:
                visible_time = max(visible_time, end + CONVERGENCE_SECONDS)
        return min([visible_time, *(call["end"] for call in self.attempts[write["id"]] if call["status"] == 200 and call["region"] == region)])


def load_history(directory: Path) -> History:
    return History(load_calls(directory), load_faults(directory), load_repairs(directory))
