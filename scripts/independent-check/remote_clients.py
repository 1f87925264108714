"""The workload of one region for remote_record.py. The clients only record; remote_check.py judges the answers."""
import random
import threading
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from ledger_api import Json, format_past_time
from remote_session import Session, mint_id

# Every account of the workload has this text in its ID, so other writers can share the cluster.
ACCOUNT_MARKER = ".check-"
RING_BALANCE = 10_000
BULK_ACCOUNT_COUNT = 16
OPENING_BALANCES = ({f"{role}{index}": RING_BALANCE for role in ("ring", "card") for index in range(3)}
                    | dict.fromkeys(["payer", "reserve", "guard", "holder", "source"], 10**9)
                    | dict.fromkeys(["counter", "merchant", "relay", *(f"bulk{index}" for index in range(BULK_ACCOUNT_COUNT))], 0))


def format_account(region: str, role: str) -> str:
    return region + ACCOUNT_MARKER + role


def drop_foreign_changes(page: Json) -> Json:
    return page | {"changes": [change for change in page["changes"] if ACCOUNT_MARKER in change["account_id"]]}


def summarize_status(status: Json) -> Json:
    counters = {name: int(value) for name, value in status["counters"].items() if "archive" in name or name == "nets_applied"}
    return {"alarms": status["alarms"], "version": status.get("version"), "counters": counters}


def format_payment_path(write: Json) -> str:
    return f"accounts/{write['path'].split('/')[1]}/payments/{write['body']['id']}"


class RegionClients:
    def __init__(self, session: Session, region: str, earlier_writes: list[Json]) -> None:
        self.session, self.region = session, region
        self.writes = [write for write in earlier_writes if write["path"] != "accounts" and write["region"] == region]
        self.ring, self.cards = ([format_account(owner, f"{role}{index}") for owner in session.regions for index in range(3)]
                                 for role in ("ring", "card"))
        self.accounts = {role: format_account(region, role) for role in OPENING_BALANCES}
        self.feed_cursor, self.feed_consumer = "", uuid.uuid4().hex

    def pick_region(self) -> str:
        return random.choice(self.session.regions)

    def send_write(self, account: str, route: str, expected: tuple[str, list[str]] | None = None, **body: Any) -> Json:
        write = self.session.send_write(self.region, account, route, expected, **body)
        self.writes.append(write)
        return write

    def open_account(self, role: str, balance: int, currency: str = "USD") -> str:
        body = {"id": format_account(self.region, role), "currency": currency, "opening_balance": balance,
                "reference": "Zürich 支付", "metadata": {"role": role}}
        return self.session.retry_request(self.region, "accounts", body, label="write")["body"]["id"]

    def open_accounts(self) -> None:
        """Returns once this region has the accounts of all regions."""
        for role, balance in OPENING_BALANCES.items():
            self.open_account(role, balance)
        ids = [format_account(region, role) for region in self.session.regions for role in OPENING_BALANCES]
        while self.session.retry_request(self.region, "accounts:batchGet", {"ids": ids}, label="setup")["status"] != 200:
            time.sleep(0.1)

    def pay_locally(self) -> None:
        self.send_write(self.accounts["counter"], "deposits", amount=1)
        self.send_write(self.accounts["reserve"], "withdrawals", amount=1)

    def pay_in_ring(self) -> None:
        """Some transfers are sent to two regions at once."""
        payer, *payees = random.sample(self.ring, random.randint(2, 4))
        body: Json = {"id": mint_id(self.region), "payees": [{"to": payee, "amount": random.randint(1, 2500)} for payee in payees]}
        with ThreadPoolExecutor() as pool:
            if random.random() < 0.2:
                pool.submit(self.session.send_request, self.pick_region(), f"accounts/{payer}/transfers", body, label="write")
            self.send_write(payer, "transfers", **body)

    def pay_by_card(self) -> None:
        """Three concurrent captures exceed the hold, and three concurrent refunds exceed a capture."""
        payer, payee = random.sample(self.cards, 2)
        self.send_write(payer, random.choice(["deposits", "withdrawals"]), amount=random.randint(1, 2000))
        hold = self.send_write(payer, "holds", to=payee, amount=1000, reference="order", metadata={"terminal": "7"})
        if hold["status"] != 200:
            return
        route = f"holds/{hold['body']['id']}"
        with ThreadPoolExecutor() as pool:
            captures = list(pool.map(lambda _: self.send_write(payer, route + "/captures", amount=400, keep_open=True), range(3)))
            if random.random() < 0.5:
                self.send_write(payer, route + "/voids", ("hold_lifecycle", [""]))
            else:
                self.send_write(payer, route + "/captures", ("hold_lifecycle", [""]), amount=50)
            self.send_write(payer, route + "/captures", ("hold_lifecycle", ["hold_closed"]), amount=1)
            payment_id = random.choice(captures)["body"]["id"]
            list(pool.map(lambda _: self.send_write(payee, "refunds", payer=payer, payment_id=payment_id, amount=150), range(3)))

    def read_own_write(self) -> None:
        write = self.send_write(self.accounts["payer"], "transfers", to=self.accounts["merchant"], amount=7)
        for role in random.sample(["merchant", "payer"], 2):
            self.session.send_request(self.region, f"accounts/{self.accounts[role]}", label="account")
        if write["status"] == 200 and random.random() < 0.3:
            self.session.send_request(self.pick_region(), f"accounts/{self.accounts['merchant']}", label="account",
                                      token=write["response"]["consistency_token"], token_write_id=write["body"]["id"])

    def spend_credit(self) -> None:
        if self.send_write(self.accounts["source"], "transfers", to=self.accounts["relay"], amount=9)["status"] == 200:
            self.send_write(self.accounts["relay"], "withdrawals", amount=9)

    def debit_around_freeze(self) -> None:
        account = self.accounts["guard"]
        for route, expected in (("freezes", ("account_frozen", ["account_frozen"])), ("unfreezes", ("account_unfrozen", ["", "rights_unavailable"]))):
            region = random.choice(self.send_write(account, route)["response"]["regions"]["applied"])
            self.session.send_write(region, account, "transfers", expected, to=self.cards[0], amount=1)

    def capture_until_expiry(self) -> None:
        account = self.accounts["holder"]
        hold = self.send_write(account, "holds", to=self.cards[0], amount=100_000, timeout="4s")
        while self.send_write(account, f"holds/{hold['body']['id']}/captures", amount=1, keep_open=True)["status"] == 200:
            time.sleep(0.25)
        self.send_write(account, f"holds/{hold['body']['id']}/captures", amount=1, keep_open=True)

    def capture_old_hold(self) -> None:
        """These holds outlast the run, unless a wrong clock expires them."""
        account = self.accounts["holder"]
        self.send_write(account, "holds", to=self.cards[0], amount=1000, timeout="3600s")
        if holds := [write for write in self.writes if write["body"].get("timeout") == "3600s" and write["status"] == 200]:
            self.send_write(account, f"holds/{random.choice(holds)['body']['id']}/captures", ("hold_lifecycle", [""]), amount=1, keep_open=True)

    def race_for_new_account(self) -> None:
        """Every region attempts a withdrawal at once, and the balance covers two. The account stays frozen."""
        account = self.open_account("race" + uuid.uuid4().hex[:12], 1000, random.choice(["EUR", "JPY"]))
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda region: self.session.send_write(region, account, "withdrawals", amount=400), self.session.regions))
        self.send_write(account, "transfers", ("invalid_payee", ["currency_mismatch"]), to=self.accounts["card0"], amount=1)
        self.send_write(account, "transfers", ("invalid_payee", ["account_not_found"]), to=format_account(self.region, "missing"), amount=1)
        self.send_write(account, "freezes", reference="court order")

    def write_history(self) -> None:
        """Writes about 20 KB of postings, since each credit repeats the metadata."""
        payees = [{"to": self.accounts[f"bulk{index}"], "amount": 1} for index in range(BULK_ACCOUNT_COUNT)]
        self.send_write(self.accounts["source"], "transfers", payees=payees, reference="r" * 256, metadata={"padding": random.randbytes(10).hex() * 50})

    def repeat_old_write(self) -> None:
        if self.writes:
            write, region = random.choice(self.writes), random.choice([self.region, self.pick_region()])
            self.session.send_request(region, format_payment_path(write), label="lookup")
            self.session.send_request(region, write["path"], write["body"], label="repeat")
            self.session.send_request(region, write["path"], write["body"] | {"reference": "another body"}, label="conflict")

    def read_snapshot(self) -> None:
        counters = [format_account(region, "counter") for region in self.session.regions]
        self.session.send_request(self.region, "accounts:batchGet", {"ids": self.ring + counters}, label="snapshot")

    def read_books(self) -> None:
        self.session.send_request(self.region, "audit", label="audit")
        self.session.send_request(self.region, f"accounts/{random.choice(self.ring)}/statement?page_size=1&end_time={format_past_time(random.uniform(0, 4))}",
                                  label="live_statement")

    def follow_feed(self) -> None:
        """After a restore has ended the cursor, a new consumer starts at the first change."""
        page = self.session.send_request(self.region, "changes?cursor=" + self.feed_cursor, label="live_feed", consumer=self.feed_consumer,
                                         reduce_response=drop_foreign_changes)
        self.feed_cursor = page["response"].get("next_cursor", self.feed_cursor)
        if page["status"] == 400:
            self.feed_cursor, self.feed_consumer = "", uuid.uuid4().hex

    def read_statuses(self) -> None:
        for node in self.session.list_nodes(self.region):
            self.session.send_request(self.region, "status", label="status", node=node, reduce_response=summarize_status)

    def run_load(self, should_stop: Callable[[], bool], *extra_clients: tuple[Callable[[], None], float]) -> None:
        has_failed = threading.Event()

        def repeat_step(step: Callable[[], None], pause_seconds: float) -> None:
            while not should_stop():
                try:
                    step()
                except (KeyError, TimeoutError) as error:
                    print(f"{self.region} {step.__name__}: {error!r}", flush=True)
                    has_failed.set()
                time.sleep(pause_seconds)

        clients = [(self.pay_locally, 0.03), *[(self.pay_in_ring, 0.1)] * 3, *[(self.pay_by_card, 0.3)] * 2, *[(self.read_own_write, 0.08)] * 2,
                   (self.spend_credit, 0.1), (self.debit_around_freeze, 0.2), *[(self.capture_until_expiry, 0.5)] * 2, (self.capture_old_hold, 0.5),
                   (self.race_for_new_account, 3), (self.write_history, 0.08), *[(self.repeat_old_write, 0.1)] * 2, *[(self.read_snapshot, 0.15)] * 2,
                   (self.read_books, 0.5), (self.follow_feed, 0.2), (self.read_statuses, 1), *extra_clients]
        with ThreadPoolExecutor(len(clients)) as pool:
            list(pool.map(repeat_step, *zip(*clients)))
        if has_failed.is_set():
            raise RuntimeError(f"a client of region {self.region} got no answer or an unexpected one")
