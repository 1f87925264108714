"""What follows from a record of operations.py, in addition to remote_history.py."""
import bisect
import itertools
import math
import re
from collections import Counter, defaultdict
from functools import cached_property, partial
from pathlib import Path

from ledger_api import Json, parse_nanoseconds
from remote_history import BalanceBounds, Fault, History, load_faults, load_repairs, overlaps
from remote_session import load_calls

FORWARDING_ID_PATTERN = r"[a-z]+\.forward~\w+"
# The IDs of what a restore or a replay posts besides the clients' writes.
REPAIR_ID_PATTERN = r"[a-z]+\.restore-.*"

# How often each feature has occurred in the record.
feature_counts: Counter[str] = Counter()


def get_name(write_id: str) -> str:
    return write_id.partition(".")[2]


def is_forwarding(change: Json) -> bool:
    return bool(re.fullmatch(FORWARDING_ID_PATTERN, change["id"]))


def is_repair(write_id: str) -> bool:
    return bool(re.fullmatch(REPAIR_ID_PATTERN, write_id))


def compute_change_effects(change: Json) -> Counter[str]:
    """Applies the rules for balances of docs/integrating.md#reconciling."""
    effects: Counter[str] = Counter()
    if change["kind"] in ("opening", "deposit", "summary"):
        effects[change["account_id"]] = int(change["amount"])
    elif change["kind"] in ("withdrawal", "transfer", "refund", "capture"):
        effects[change["account_id"]] = -int(change["amount"])
        for payee in change["payees"]:
            effects[payee["to"]] += int(payee["amount"])
    return effects


def assign_answered_ids(calls: list[Json]) -> list[Json]:
    """Gives each attempt with match_any_region the ID of its request's first answer, and keeps its own as request_id."""
    copies = [call for call in calls if call["label"] in ("write", "repeat") and call["body"].get("match_any_region") and "request_id" not in call]
    answered_ids = {call["body"]["id"]: call["response"]["id"] for call in reversed(copies) if call["status"] in (200, 402)}
    replacements = {id(call): call | {"request_id": call["body"]["id"], "body": call["body"] | {"id": answered_ids.get(call["body"]["id"], call["body"]["id"])}}
                    for call in copies}
    return [replacements.get(id(call), call) for call in calls]


class OperationHistory(History):
    def __init__(self, calls: list[Json], faults: list[Fault], repairs: list[Json]) -> None:
        super().__init__(assign_answered_ids(calls), faults, repairs)
        # A region whose majority is paused replicates nothing.
        self.disconnections = sorted(self.disconnections + self.pauses)
        self.feeds = {region: self.collect_changes("feed", region) for region in self.regions}
        self.feed = self.feeds[self.regions[0]]
        self.closures: dict[str, list[Json]] = defaultdict(list)
        for write in self.confirmed:
            if write["kind"] == "closures":
                self.closures[write["account"]].append(write)
        # No client has a record of these transfers. check_closures compares them with the closures.
        for change in filter(is_forwarding, self.feed):
            start = min((closure["start"] for closure in self.closures.get(change["account_id"], [])), default=math.inf)
            for account, amount in compute_change_effects(change).items():
                self.postings[account].append(({"id": change["id"], "start": start, "end": math.inf}, amount))
        # The feed has only the sums of these writes, or of some of their legs.
        self.summarizable_ids = self.replayable_ids if any(change["kind"] == "summary" for change in self.feed) else set()
        self.summarized_forwardings = self.compute_summarized_forwardings() if self.summarizable_ids else {}
        for account, amount in self.summarized_forwardings.items():
            self.postings[account].append(({"id": "forward~", "start": -math.inf, "end": math.inf}, amount))
        # An attempt of a reversal that has raced its hold may have taken effect under a second prefix, of which its client has no answer.
        reversals = {get_name(write["id"]): write for write in self.confirmed if write["body"].get("allow_missing")}
        self.unanswered_reversals = [reversals[get_name(change["id"])] | {"id": change["id"], "owner": change["id"].split(".")[0]} for change in self.feed
                                     if change["kind"] == "hold_void" and get_name(change["id"]) in reversals and change["id"] not in self.writes]
        self.bounds: dict[tuple[str, str], BalanceBounds] = {}

    def compute_summarized_forwardings(self) -> dict[str, int]:
        """Returns what the feed has beyond the known postings, for the accounts of closures. check_closures requires that this cancels out."""
        accounts = {account for closures in self.closures.values() for closure in closures for account in (closure["account"], closure["body"]["successor"])}
        return {account: difference for account in accounts
                if (difference := self.balance_histories[account][1][-1] - sum(amount for _, amount in self.postings[account]))}

    def may_be_inside_summary(self, cut_off: str) -> bool:
        seconds = parse_nanoseconds(cut_off) / 1e9
        return bool(self.summarizable_ids) and overlaps({"start": seconds, "end": seconds}, self.loss_periods)

    def collect_changes(self, label: str, region: str) -> list[Json]:
        return [change for call in self.select_calls(label) if call["region"] == region for change in call["response"]["changes"]]

    def compute_visible_time(self, write: Json, region: str) -> float:
        """An empty region stands for the proof of a refusal, which covers all regions."""
        if not region or write["end"] == math.inf:
            return write["end"]
        return min([super().compute_visible_time(write, region),
                    *(call["end"] for call in self.attempts[write["id"]] if region in call["response"].get("replicated_regions", []))])

    def get_bounds(self, account: str, region: str = "") -> BalanceBounds:
        if (account, region) not in self.bounds:
            self.bounds[account, region] = BalanceBounds(self.postings[account], partial(self.compute_visible_time, region=region))
        return self.bounds[account, region]

    def has_unreachable_peer(self, write: Json) -> bool:
        return overlaps(write, self.partitions + [outage for outage in self.silences + self.restores if outage.target != write["owner"]])

    def may_show_lost_writes(self, call: Json) -> bool:
        return overlaps(call, self.loss_periods, call["region"])

    @cached_property
    def balance_histories(self) -> dict[str, tuple[list[int], list[int]]]:
        """By account, the times of its changes in the final feed, and the balance after each."""
        changes_by_account = defaultdict(list)
        for change in self.feed:
            for account, amount in compute_change_effects(change).items():
                changes_by_account[account].append((parse_nanoseconds(change["time"]), amount))
        return {account: ([time for time, _ in ordered], list(itertools.accumulate(amount for _, amount in ordered)))
                for account, changes in changes_by_account.items() for ordered in [sorted(changes)]}

    def compute_balances_at(self, cut_off: str) -> dict[str, int]:
        nanoseconds = parse_nanoseconds(cut_off)
        return {account: balances[count - 1] for account, (times, balances) in self.balance_histories.items() if (count := bisect.bisect_right(times, nanoseconds))}


def load_operation_history(directory: Path) -> OperationHistory:
    return OperationHistory(load_calls(directory), load_faults(directory), load_repairs(directory))
