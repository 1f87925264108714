#!/usr/bin/env python3
"""Records clients of a running cluster with TLS, on any hosts. remote_check.py checks the record.

Usage: remote_record.py ENDPOINTS_FILE RECORD_DIRECTORY COMMAND

  load NAME           runs the clients until SIGTERM, and then until every write has its answer
  state NAME COUNT    reads every account, history and feed in every region, and repeats COUNT writes; needs an idle cluster
  drain               withdraws the exact balance of the contended accounts, and then one cent more in every region
  export FILE         writes the input of `escrowdb replay`

Run all commands on one machine with a right clock, which reaches every node also during partitions. Whoever injects the faults
appends `UNIX_TIME ACTION TARGET...` to RECORD_DIRECTORY/faults.log before each, and `UNIX_TIME done` after it. The actions are
kill and start (nodes or regions), pause and resume (nodes), isolate and heal, skew_clock and reset_clock, stop_store and start_store,
and destroy and open (regions). Copy the report.json of each restore to RECORD_DIRECTORY/report-NAME.json.
"""
import multiprocessing
import random
import signal
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from ledger_api import Json, format_past_time, format_replay_line
from remote_clients import RegionClients, drop_foreign_changes, format_payment_path
from remote_session import Session, list_answered_writes, load_calls


def read_pages(session: Session, region: str, path: str, **options: Any) -> None:
    page_token = ""
    while page_token := session.retry_request(region, f"{path}page_size=500&page_token={page_token}", **options)["response"]["next_page_token"]:
        pass


def read_feed(session: Session, region: str, cursor: str, **options: Any) -> None:
    page: Json = {"next_cursor": cursor, "has_more": True}
    while page.get("has_more"):
        page = session.retry_request(region, "changes?cursor=" + page["next_cursor"], reduce_response=drop_foreign_changes, **options)["response"]


def record_state(session: Session, region: str, calls: list[Json], phase: str, repeat_count: int) -> None:
    def repeat_write(write: Json) -> None:
        session.retry_request(region, format_payment_path(write), label="lookup", phase=phase)
        session.retry_request(region, write["path"], write["body"], label="repeat")
        if write["path"].endswith("/holds") and write["status"] == 200:
            session.retry_request(region, f"{write['path']}/{write['body']['id']}", label="hold", phase=phase)
            session.retry_request(region, write["path"].removesuffix("/holds"), label="account",
                                  token=write["response"]["consistency_token"], token_write_id=write["body"]["id"])

    writes = list_answered_writes(calls)
    accounts = sorted(write["body"]["id"] for write in writes if write["path"] == "accounts")
    payments = [write for write in writes if write["path"] != "accounts"]
    cursors = {call["consumer"]: call["response"]["next_cursor"] for call in calls
               if call["label"] == "live_feed" and call["region"] == region and call["status"] == 200}
    end_time = format_past_time(3)
    session.retry_request(region, "accounts:batchGet", {"ids": accounts}, label="balances", phase=phase)
    session.retry_request(region, "audit", label="audit", balances_phase=phase)
    with ThreadPoolExecutor(16) as pool:
        futures = [pool.submit(read_feed, session, region, "", label="feed", phase=phase)]
        futures += [pool.submit(read_feed, session, region, cursor, label="live_feed", consumer=consumer, phase=phase) for consumer, cursor in cursors.items()]
        # The bulk accounts of a region have equal, large histories, so only the first is read.
        for account in (account for account in accounts if "-bulk" not in account or account.endswith("-bulk0")):
            for label, query in (("entries", ""), ("statement", f"end_time={end_time}&")):
                futures.append(pool.submit(read_pages, session, region, f"accounts/{account}/{label}?{query}", label=label, phase=phase))
        futures += [pool.submit(repeat_write, write) for write in random.Random(region).sample(payments, min(repeat_count, len(payments)))]
        for future in futures:
            future.result()
    # The feed has ended, so the backfill has too. Until then, the digests of the history may differ.
    session.retry_request(region, "audit", label="audit", phase=phase)


def drain_accounts(session: Session, region: str) -> None:
    def drain_account(account: str) -> None:
        target = random.choice(session.regions)
        if balance := int(session.retry_request(target, f"accounts/{account}", label="account")["response"]["available"]):
            session.send_write(target, account, "withdrawals", ("exact_rights", [""]), amount=balance)
        for target in session.regions:
            session.send_write(target, account, "withdrawals", ("exact_rights", ["insufficient_funds"]), amount=1)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(drain_account, RegionClients(session, region, []).accounts.values()))


def run_in_each_region(endpoints_path: Path, directory: Path, name: str, function: Callable[[Session, str], None]) -> None:
    """Uses a process per region, since the threads of one process share a core."""
    session = Session(endpoints_path, directory, name)
    processes = [multiprocessing.get_context("fork").Process(target=function, args=(session, region)) for region in session.regions]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    sys.exit(any(process.exitcode for process in processes))


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    endpoints_path, directory = Path(sys.argv[1]), Path(sys.argv[2])
    directory.mkdir(parents=True, exist_ok=True)
    stop_event = multiprocessing.Event()
    # Loading a long record can take longer than a short load.
    if sys.argv[3] == "load":
        signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    calls = load_calls(directory)

    def run_load(session: Session, region: str) -> None:
        clients = RegionClients(session, region, list_answered_writes(calls))
        clients.open_accounts()
        clients.run_load(stop_event.is_set)

    match sys.argv[3:]:
        case ["load", name]:
            run_in_each_region(endpoints_path, directory, name, run_load)
        case ["state", name, count]:
            run_in_each_region(endpoints_path, directory, name, lambda session, region: record_state(session, region, calls, name, int(count)))
        case ["drain"]:
            run_in_each_region(endpoints_path, directory, "drain", drain_accounts)
        case ["export", path]:
            Path(path).write_text("".join(format_replay_line(call) for call in calls if call["label"] == "write"))
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
