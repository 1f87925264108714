"""The readers of one region for operations.py: feed consumers, lists of accounts, and the whole state. They only record."""
import random
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from ledger_api import Json, format_time
from operations_clients import format_account, format_payment_path
from remote_clients import summarize_status
from remote_record import read_pages
from remote_session import Session

# The empty partition is the whole feed. Three partitions divide the shards unevenly.
FEED_PARTITIONS = ["", "0/3", "1/3", "2/3"]
MAX_BATCH_SIZE = 1000
REPEAT_COUNT = 300


def select_change_fields(page: Json) -> Json:
    return page | {"changes": [{field: change[field] for field in ("change_id", "account_id", "id", "kind", "time")} for change in page["changes"]]}


def drop_metadata(page: Json) -> Json:
    return page | {"changes": [change | {"metadata": None} for change in page["changes"]]}


@dataclass
class FeedConsumer:
    """Follows docs/warehouses.md#rewinding. The checker derives what it has stored from its calls."""
    name: str
    region: str
    partition: str
    cursor: str = ""

    def read_page(self, session: Session, **annotations: Any) -> bool:
        """Returns whether the feed has ended."""
        query = f"cursor={self.cursor}" if self.cursor else f"partition={self.partition}"
        page = session.send_request(self.region, f"changes?page_size={random.choice([20, 1000])}&{query}", label="consumer", consumer=self.name, partition=self.partition,
                                    expected_statuses=[200, 400], reduce_response=select_change_fields, **annotations)
        self.update_cursor(page)
        return page["status"] == 200 and not page["response"]["has_more"]

    def update_cursor(self, page: Json) -> None:
        if page["status"] == 200:
            self.cursor = page["response"]["next_cursor"]
        elif page["status"] == 400:
            self.cursor = page["response"]["details"]["rewind"]["cursor"]


class RegionReaders:
    def __init__(self, session: Session, region: str, earlier_calls: list[Json]) -> None:
        self.session, self.region, self.earlier_calls = session, region, earlier_calls
        self.consumers = [FeedConsumer(f"{region} {partition}", region, partition) for partition in FEED_PARTITIONS]
        self.moving_consumer = FeedConsumer(f"{region} moving", region, "1/2")
        consumers_by_name = {consumer.name: consumer for consumer in (*self.consumers, self.moving_consumer)}
        for call in earlier_calls:
            if call.get("consumer") in consumers_by_name:
                consumers_by_name[call["consumer"]].update_cursor(call)

    def follow_feed(self) -> None:
        for consumer in self.consumers:
            consumer.read_page(self.session)

    def follow_feed_in_any_region(self) -> None:
        if random.random() < 0.1:
            self.moving_consumer.region = random.choice(self.session.regions)
        self.moving_consumer.read_page(self.session)

    def list_accounts(self, cut_off: str, partition: str, **annotations: Any) -> None:
        """A restore of the region ends a listing with 400."""
        listing, query = uuid.uuid4().hex, f"time={cut_off}&partition={partition}"
        while query != "page_token=":
            page = self.session.retry_request(self.region, f"accounts?page_size={random.choice([30, 1000])}&{query}", label="listing", listing=listing,
                                              partition=partition, expected_statuses=[200, 400], **annotations)
            query = "page_token=" + page["response"].get("next_page_token", "")

    def read_books(self) -> None:
        cut_off, partition_count = format_time(time.time() - random.uniform(0, 3)), random.choice([2, 3, 7, 16])
        self.list_accounts(random.choice([cut_off, cut_off, ""]), random.choice(["", f"{random.randrange(partition_count)}/{partition_count}"]))
        account = format_account(random.choice(self.session.regions), random.choice(["poor0", "rich1-eur", "wallet", "shop", "card"]))
        self.session.send_request(self.region, f"accounts/{account}/balance?time={cut_off}", label="past_balance", expected_statuses=[200, 400, 404])

    def read_audit(self) -> None:
        self.session.send_request(self.region, "audit", label="audit")

    def read_statuses(self) -> None:
        for node in self.session.list_nodes(self.region):
            self.session.send_request(self.region, "status", label="status", node=node, reduce_response=summarize_status)

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        return [(self.follow_feed, 0.1), (self.follow_feed_in_any_region, 0.15), (self.read_books, 0.5), (self.read_audit, 0.5), (self.read_statuses, 1)]

    def read_feed(self, query: str = "", **annotations: Any) -> list[Json]:
        changes = []
        while True:
            page = self.session.retry_request(self.region, f"changes?{query}", reduce_response=drop_metadata, **annotations)["response"]
            changes += page["changes"]
            query = "cursor=" + page["next_cursor"]
            if not page["has_more"]:
                return changes

    def resolve_feed_start(self, start_time: str) -> str:
        """Returns the query of a feed from start_time, which needs a rewind if a restore may have lost writes around it."""
        call = self.session.retry_request(self.region, f"changes?start_time={start_time}&page_size=1", label="feed_start", expected_statuses=[200, 400],
                                          start_time=start_time)
        return "cursor=" + call["response"]["details"]["rewind"]["cursor"] if call["status"] == 400 else f"start_time={start_time}"

    def list_answered_writes(self) -> list[Json]:
        return list({call["response"]["id"]: call for call in self.earlier_calls if call["label"] == "write" and call["status"] in (200, 402)}.values())

    def read_survivors(self) -> None:
        """Reads what this region has between its restore and the replay."""
        self.read_feed(label="surviving_feed")
        paths = {format_payment_path(call) for call in self.earlier_calls if call["label"] == "write" and call["status"] in (200, 402) and call["path"] != "accounts"
                 and call["response"]["id"].startswith(self.region + ".") and call["response"]["replicated_regions"]}
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda path: self.session.send_request(self.region, path, label="survivor", expected_statuses=[200, 400, 404]), paths))

    def read_state(self) -> None:
        """Needs an idle cluster."""
        def repeat_write(write: Json) -> None:
            self.session.retry_request(self.region, format_payment_path(write), label="lookup")
            if write["response"]["id"] == write["body"]["id"]:
                self.session.retry_request(self.region, write["path"], write["body"], label="repeat")

        def finish_consumer(consumer: FeedConsumer) -> None:
            deadline = time.monotonic() + 120
            while not consumer.read_page(self.session, phase="final"):
                if time.monotonic() > deadline:
                    raise TimeoutError(f"the feed of consumer {consumer.name} did not end within 120 s")

        def look_up_duplicate(change: Json) -> None:
            for query in ("", "?match_any_region=true"):
                self.session.retry_request(self.region, f"accounts/{change['account_id']}/payments/{change['id']}{query}", label="duplicate_lookup")

        writes = self.list_answered_writes()
        accounts = sorted(write["body"]["id"] for write in writes if write["path"] == "accounts")
        payments = [write for write in writes if write["path"] != "accounts"]
        cut_off = format_time(random.choice(payments)["start"])
        self.session.retry_request(self.region, "audit", label="audit", phase="final")
        duplicates = [change for change in self.read_feed(label="feed") if change["kind"] == "duplicate" and not change["reason"]]
        with ThreadPoolExecutor(16) as pool:
            futures: list[Any] = [pool.submit(finish_consumer, consumer) for consumer in (*self.consumers, self.moving_consumer)]
            futures += [pool.submit(self.session.retry_request, self.region, "accounts:batchGet", {"ids": accounts[start:start + MAX_BATCH_SIZE]}, label="balances")
                        for start in range(0, len(accounts), MAX_BATCH_SIZE)]
            futures.append(pool.submit(self.read_feed, self.resolve_feed_start(cut_off), label="feed_suffix", start_time=cut_off))
            futures += [pool.submit(self.list_accounts, cut_off, f"{index}/5", phase="final") for index in range(5)]
            futures += [pool.submit(read_pages, self.session, self.region, f"accounts/{account}/statement?", label="statement")
                        for account in accounts if "-bulk" not in account and "-source" not in account]
            futures += [pool.submit(repeat_write, write) for write in random.sample(payments, min(REPEAT_COUNT, len(payments)))]
            futures += [pool.submit(look_up_duplicate, change) for change in duplicates[:REPEAT_COUNT]]
            for future in futures:
                future.result()
