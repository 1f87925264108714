"""The rules of docs/warehouses.md."""
import csv
import io
import re
import struct
from collections import Counter, defaultdict
from functools import cache

from ledger_api import Json, parse_nanoseconds
from operations_history import OperationHistory, feature_counts
from remote_history import CLOCK_TOLERANCE_SECONDS, CONVERGENCE_SECONDS, overlaps
from rules import require

XXH64_PRIMES = (0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5)


@cache
def compute_xxh64(text: str) -> int:
    """Implements XXH64 with seed 0 for inputs below 32 bytes, since the standard library lacks it."""
    def multiply_rotated(value: int, bit_count: int, factor: int) -> int:
        value %= 2**64
        return (value << bit_count | value >> 64 - bit_count) * factor % 2**64

    data, (prime1, prime2, prime3, prime4, prime5) = text.encode(), XXH64_PRIMES
    if len(data) >= 32:
        raise ValueError(f"text {text!r} has {len(data)} bytes, expected at most 31")
    state = prime5 + len(data)
    while len(data) >= 8:
        state, data = multiply_rotated(state ^ multiply_rotated(struct.unpack_from("<Q", data)[0] * prime2, 31, prime1), 27, prime1) + prime4, data[8:]
    if len(data) >= 4:
        state, data = multiply_rotated(state ^ struct.unpack_from("<I", data)[0] * prime1, 23, prime2) + prime3, data[4:]
    for byte in data:
        state = multiply_rotated(state ^ byte * prime5, 11, prime1)
    state %= 2**64
    for shift, factor in ((33, prime2), (29, prime3), (32, 1)):
        state = (state ^ state >> shift) * factor % 2**64
    return state


def is_in_partition(account: str, partition: str) -> bool:
    index, count = map(int, (partition or "0/1").split("/"))
    return compute_xxh64(account) * count >> 64 == index


def check_finality(history: OperationHistory, call: Json, final_time: str) -> None:
    for start, end, _ in history.find_certain_intervals("isolate", "heal"):
        if start < call["start"] and call["end"] < end:
            require("not_final_across_partition", parse_nanoseconds(final_time) / 1e9 < start + CLOCK_TOLERANCE_SECONDS, start, call)


def check_listing(history: OperationHistory, pages: list[Json]) -> None:
    last, cut_off = pages[-1], pages[0]["response"]["time"]
    rows = [account for page in pages for account in page["response"]["accounts"]]
    balances = {row["id"]: int(row["balance"]) for row in rows}
    require("listing_partition", len(balances) == len(rows) and all(is_in_partition(account, last["partition"]) for account in balances)
            and all(page["response"]["time"] == cut_off for page in pages), pages)
    if "phase" in last:
        require("idle_listing_is_final", last["response"]["final"], last)
    if last["response"]["next_page_token"] or history.may_show_lost_writes(last) or history.may_be_inside_summary(cut_off):
        return
    feature_counts["final listings" if last["response"]["final"] else "provisional listings"] += 1
    if last["response"]["final"]:
        check_finality(history, last, cut_off)
        expected = {account: balance for account, balance in history.compute_balances_at(cut_off).items() if is_in_partition(account, last["partition"])}
        require("final_listing", balances == expected, last["region"], cut_off, set(balances.items()) ^ set(expected.items()))
    elif not overlaps(pages[0] | {"end": last["end"]}, history.restores, last["region"], margin_seconds=CONVERGENCE_SECONDS):
        # The default time follows every write that the region has confirmed. Only that region writes to these accounts, and only credits.
        end_time = parse_nanoseconds(cut_off) if "time=&" not in pages[0]["path"] else 2**64
        for account in (f"{last['region']}.op-{role}" for role in ("counter", "vault0", "bulk0")):
            if is_in_partition(account, last["partition"]):
                amounts = [amount for write, amount in history.postings[account] if write["end"] < pages[0]["start"] and int(write["response"]["timestamp"]) <= end_time]
                require("listing_has_own_writes", not amounts or balances.get(account, -1) >= sum(amounts), account, sum(amounts), balances.get(account), pages[0])


def check_past_balances(history: OperationHistory) -> None:
    listings = defaultdict(list)
    for call in history.select_calls("listing"):
        listings[call["listing"]].append(call)
    for call in history.calls_by_label["listing"] + history.calls_by_label["past_balance"]:
        # Each shard has its own summarized periods, so a later page can be the first one to fail.
        is_later_page = "page_token" in call["path"]
        first_call = listings[call["listing"]][0] if is_later_page else call
        is_excused = (is_later_page and overlaps(call, history.restores, call["region"])
                      or any(map(history.may_be_inside_summary, re.findall(r"time=([^&]+)", first_call["path"]))))
        require("past_time_is_readable", call["status"] != 400 or is_excused, call)
    for pages in listings.values():
        check_listing(history, pages)
    for call in history.select_calls("past_balance"):
        if (response := call["response"])["final"] and not history.may_show_lost_writes(call) and not history.may_be_inside_summary(response["time"]):
            check_finality(history, call, response["time"])
            require("final_balance", int(response["balance"]) == history.compute_balances_at(response["time"]).get(response["account_id"], 0), call)


def check_exports(history: OperationHistory) -> None:
    files: dict[str, str] = {}
    for call in history.calls_by_label["export"]:
        is_provisional = "--allow-provisional" in call["command"]
        if overlaps(call, history.partitions) and not is_provisional:
            require("export_waits_for_finality", call["status"] == 1 and call["file"] == "previous", call)
            continue
        require("export_succeeds", call["status"] == 0 and call["mode"] == 0o600 and call["response"]["final"] != is_provisional, call)
        feature_counts["provisional exports" if is_provisional else "final exports"] += 1
        if call["status"] == 0 and not is_provisional:
            rows = sorted((row["id"], row["currency"], int(row["balance"])) for row in csv.DictReader(io.StringIO(call["file"])))
            expected = sorted((account, "EUR" if account.endswith("-eur") else "USD", balance) for account, balance in history.compute_balances_at(call["cut_off"]).items())
            require("final_export", rows == expected, call["command"], set(rows) ^ set(expected))
            require("equal_exports", files.setdefault(call["cut_off"], call["file"]) == call["file"], call["command"])


def list_change_keys(changes: list[Json]) -> list[tuple[str, str, str]]:
    return [(change["account_id"], change["change_id"], change["time"]) for change in changes]


def group_by_account(changes: list[Json]) -> list[tuple[str, str, str]]:
    """Keeps the order of each account's changes."""
    return sorted(list_change_keys(changes), key=lambda key: key[0])


def check_consumer(history: OperationHistory, calls: list[Json]) -> None:
    """Stores the changes as a consumer would, and compares them with the whole feed at the end."""
    stored: list[Json] = []
    final_time, has_rewound = 0, False
    previous: Json | None = None
    for call in calls:
        is_foreign = previous is not None and previous["region"] != call["region"]
        is_restored = previous is not None and any(previous["end"] < restore.start and restore.end < call["start"] for restore in history.restores)
        if call["status"] == 400:
            cause, rewind_time = call["response"]["details"]["cause"], parse_nanoseconds(call["response"]["details"]["rewind"]["time"])
            losses = [int(loss.start * 1e9) for loss in history.loss_periods if loss.start < call["end"]]
            require("rewind_time", (is_foreign or bool(losses)) and min([final_time, *losses]) <= rewind_time <= final_time, final_time, losses, call)
            feature_counts.update({"rewinds for " + cause: 1, "changes undone by a rewind": sum(parse_nanoseconds(change["time"]) > rewind_time for change in stored)})
            stored = [change for change in stored if parse_nanoseconds(change["time"]) <= rewind_time]
            final_time, has_rewound, previous = rewind_time, True, call
            continue
        page = call["response"]
        require("invalid_cursor_rejected", not is_foreign and not is_restored
                and (previous is None or previous["response"].get("restore_count", page["restore_count"]) == page["restore_count"]), previous, call)
        late = [change for change in page["changes"] if parse_nanoseconds(change["time"]) <= final_time and not (history.restores and change["kind"] == "closure")]
        require("final_time_holds", not late and parse_nanoseconds(page["final_time"]) >= final_time, final_time, late, call)
        require("feed_partition", page["partition"] == call["partition"] and all(is_in_partition(change["account_id"], call["partition"]) for change in page["changes"]), call)
        check_finality(history, call, page["final_time"])
        stored += page["changes"]
        final_time, previous = parse_nanoseconds(page["final_time"]), call
    last = calls[-1]
    require("final_time_advances", final_time / 1e9 > last["start"] - CONVERGENCE_SECONDS, last)
    expected = [change for change in history.feeds[last["region"]] if is_in_partition(change["account_id"], last["partition"])]
    # A replayed closure keeps its time, and may repeat after a rewind.
    counts = Counter(list_change_keys(stored)) - Counter(list_change_keys([change for change in stored if change["kind"] == "closure" and history.restores]))
    counts |= Counter(set(list_change_keys(stored)))
    expected_counts = Counter(list_change_keys(expected))
    require("consumer_has_whole_feed", counts == expected_counts, last["consumer"], counts - expected_counts, expected_counts - counts)
    if not has_rewound:
        require("partition_keeps_order", group_by_account(stored) == group_by_account(expected), last["consumer"])


def check_consumers(history: OperationHistory) -> None:
    calls_by_consumer = defaultdict(list)
    for call in history.calls_by_label["consumer"]:
        if call["status"] in (200, 400):
            calls_by_consumer[call["consumer"]].append(call)
    for calls in calls_by_consumer.values():
        check_consumer(history, calls)
    for region, start_time in {call["region"]: parse_nanoseconds(call["start_time"]) for call in history.select_calls("feed_suffix")}.items():
        expected = [change for change in history.feeds[region] if parse_nanoseconds(change["time"]) >= start_time]
        # A replayed closure is selected by the time of its replay.
        actual = [change for change in history.collect_changes("feed_suffix", region)
                  if change["kind"] != "closure" or change["id"] not in history.replayable_ids or parse_nanoseconds(change["time"]) >= start_time]
        require("feed_from_start_time", group_by_account(actual) == group_by_account(expected), region, start_time)


def check_feed_starts(history: OperationHistory) -> None:
    """A start_time gets a rewind only inside a loss period, and rewind.time is between the start of that period and start_time."""
    for call in history.calls_by_label["feed_start"]:
        if call["status"] == 400:
            start_time, details = parse_nanoseconds(call["start_time"]), call["response"]["details"]
            loss_starts = [int(loss.start * 1e9) for loss in history.loss_periods if loss.start < start_time / 1e9 < loss.end]
            require("start_rewind_needs_loss", details["cause"] == "feed_restored" and bool(loss_starts), history.loss_periods, call)
            require("start_rewind_time", min(loss_starts, default=0) <= parse_nanoseconds(details["rewind"]["time"]) < start_time, loss_starts, call)
