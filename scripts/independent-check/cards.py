#!/usr/bin/env python3
"""Compares card writes, freezes, rights regions and the books with a model, while nodes are killed and regions isolated.

Usage: cards.py ESCROWDB_BINARY NEW_DIRECTORY SEED LOAD_SECONDS. Exits with 1 on a violation.
Each client sends one write at a time on its own accounts, so the model predicts every outcome except rights_unavailable.
"""
import http.client
import json
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime, timezone
from typing import Any

from harness import apply_fault, endpoints_path, require, run_on_new_cluster

Json = dict[str, Any]

REGIONS = ["us", "eu", "sa", "ap", "af"]
CLIENT_COUNT = 100
RETRY_TIMEOUT_SECONDS = 30

seed, load_seconds = int(sys.argv[3]), float(sys.argv[4])
endpoints: Json = {}


def require_equal(rule: str, actual: object, expected: object, context: object) -> None:
    if actual != expected:
        require(rule, False, f"{context}: got {actual}, expected {expected}"[:1000])


def retry_request(region: str | None, path: str, body: Json | None = None) -> Json:
    """Returns the first final answer of a node in region, or in any region if that is None."""
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        node = random.choice(endpoints["regions"][region or random.choice(REGIONS)]["nodes"])
        connection = http.client.HTTPConnection(node["http"].removeprefix("http://"), timeout=3)
        try:
            connection.request("POST" if body else "GET", "/v1/" + path, json.dumps(body) if body else None, {"Authorization": "Bearer " + endpoints["token"]})
            if (response := connection.getresponse()).status not in (429, 503, 504):
                return json.loads(response.read())
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()
        time.sleep(0.05)
    raise TimeoutError(f"no final answer to {path} {body} within {RETRY_TIMEOUT_SECONDS} s")


def list_items(region: str, path: str, field: str) -> list[Json]:
    items, page_token = [], ""
    while True:
        page = retry_request(region, f"{path}page_size=7&page_token={page_token}")
        items += page[field]
        if not (page_token := page["next_page_token"]):
            return items


def format_time(seconds: int) -> str:
    return datetime.fromtimestamp(seconds, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


@dataclass
class Hold:
    remaining: int
    captured: int = 0
    is_expired: bool = False
    # A void or a capture without keep_open has closed the hold.
    is_ended: bool = False

    def get_refusal(self) -> str:
        return "hold_closed" if self.is_ended else "hold_expired" if self.is_expired else "" if self.remaining else "hold_closed"


class Client:
    def __init__(self, index: int) -> None:
        self.rng = random.Random(f"{seed}/{index}")
        self.payer, self.merchant, self.fees = (f"{self.rng.choice(REGIONS)}.{role}{index}" for role in ("payer", "merchant", "fees"))
        self.balances = {self.payer: 0, self.merchant: 0, self.fees: 0}
        self.holds: dict[str, Hold] = {}
        self.freeze_ids: set[str] = set()
        self.rights_change: tuple[int, list[str]] = (0, [])
        # These have the timestamp and the ID of each confirmed write, and the timestamp and amount of each deposit.
        self.changes: list[tuple[int, str]] = []
        self.inflows: list[tuple[int, int]] = []
        self.outcome_counts: Counter[str] = Counter()
        for account in self.balances:
            self.record_change(retry_request(account[:2], "accounts", {"id": account, "currency": "USD"}))

    def record_change(self, answer: Json) -> None:
        self.changes.append((int(answer["timestamp"]), answer["id"]))

    def mint_id(self, region: str = "") -> str:
        return f"{region or self.rng.choice(REGIONS)}.{self.rng.getrandbits(64):x}"

    def get_held(self) -> int:
        return sum(hold.remaining for hold in self.holds.values())

    def list_debit_outcomes(self, amount: int) -> list[str]:
        if amount <= 0:
            return [""]
        if self.freeze_ids:
            return ["account_frozen"]
        return ["" if amount <= self.balances[self.payer] - self.get_held() else "insufficient_funds", "rights_unavailable"]

    def send_write(self, route: str, body: Json, expected_reasons: list[str]) -> Json | None:
        """Returns the answer if the write is confirmed. Also checks a retry, and a conflict."""
        path = f"accounts/{self.payer}/{route}"
        answer = retry_request(None, path, body)
        while answer.get("regions") and answer["regions"]["pending"]:
            answer = retry_request(None, path, body)
        if answer.get("reason") not in expected_reasons:
            require_equal("outcome", answer, expected_reasons, (path, body))
        if self.rng.random() < 0.2:
            retry = retry_request(None, path, body)
            fields = ("reason", "timestamp", "hold_deadline", "lifted_freeze_ids", "token_name")
            require_equal("retry", [retry.get(field) for field in fields], [answer.get(field) for field in fields], (path, body))
            require_equal("conflict", retry_request(None, path, body | {"reference": "other"}).get("code"), 6, (path, body))
        self.outcome_counts[f"{route.split('/')[-1]} {answer.get('reason') or 'confirmed'}"] += 1
        if answer.get("status") != "confirmed":
            return None
        self.record_change(answer)
        return answer

    def send_deposit(self) -> None:
        amount = self.rng.randint(1, 1500)
        if answer := self.send_write("deposits", {"id": self.mint_id(), "amount": amount}, [""]):
            self.balances[self.payer] += amount
            self.inflows.append((int(answer["timestamp"]), amount))

    def run_hold(self) -> None:
        body: Json = {"id": self.mint_id(), "to": self.merchant, "amount": self.rng.randint(1, 600)}
        if self.rng.random() < 0.1:
            self.send_write(f"holds/{body['id']}/voids", {"id": self.mint_id(body["id"][:2]), "allow_missing": True}, [""])
            self.send_write("holds", body, ["hold_closed"])
        elif self.send_write("holds", body, self.list_debit_outcomes(body["amount"])):
            self.holds[body["id"]] = Hold(body["amount"])
            for _ in range(self.rng.randint(0, 3)):
                self.send_follow_up(body["id"])

    def send_follow_up(self, hold_id: str = "") -> None:
        if self.holds:
            hold_id = hold_id or self.rng.choice(list(self.holds)[-3:])
            send = self.rng.choices([self.send_adjustment, self.send_capture, self.send_void], [4, 5, 1])[0]
            send(f"holds/{hold_id}", self.holds[hold_id], {"id": self.mint_id(hold_id[:2])})

    def send_adjustment(self, route: str, hold: Hold, body: Json) -> None:
        body["amount"] = max(1, hold.captured + self.rng.choice([-1, 0, *self.rng.sample(range(900), 6)]))
        if is_shortened := self.rng.random() < 0.2:
            body["timeout"] = "0.3s"
        remaining = body["amount"] - hold.captured
        refusal = hold.get_refusal() or ("amount_below_captured" if remaining < 0 else "")
        if self.send_write(route + "/adjustments", body, [refusal] if refusal else self.list_debit_outcomes(remaining - hold.remaining)):
            hold.remaining = remaining
            if is_shortened and remaining:
                while retry_request(body["id"][:2], f"accounts/{self.payer}/{route}")["state"] == "open":
                    time.sleep(0.2)
                hold.remaining, hold.is_expired = 0, True

    def send_capture(self, route: str, hold: Hold, body: Json) -> None:
        amount, fee = max(1, hold.remaining + self.rng.choice([-100, -30, 0, 1, 200])), self.rng.choice([0, 3])
        body |= {"allow_excess": self.rng.random() < 0.6, "keep_open": self.rng.random() < 0.6}
        body |= {"payees": [{"to": self.merchant, "amount": amount}, {"to": self.fees, "amount": fee}]} if fee else {"amount": amount}
        excess = amount + fee - hold.remaining
        if body["allow_excess"] and not hold.is_ended:
            expected_reasons = self.list_debit_outcomes(excess)
        else:
            expected_reasons = [hold.get_refusal() or ("amount_exceeds_hold" if excess > 0 else "")]
        if self.send_write(route + "/captures", body, expected_reasons):
            hold.captured, hold.is_ended, hold.is_expired = hold.captured + amount + fee, not body["keep_open"], False
            hold.remaining = max(0, -excess) if body["keep_open"] else 0
            for account, change in ((self.payer, -amount - fee), (self.merchant, amount), (self.fees, fee)):
                self.balances[account] += change

    def send_void(self, route: str, hold: Hold, body: Json) -> None:
        body["allow_missing"] = self.rng.random() < 0.5
        if self.send_write(route + "/voids", body, ["hold_closed" if hold.is_ended else ""]):
            hold.remaining, hold.is_ended, hold.is_expired = 0, True, False

    def change_freezes(self) -> None:
        body = {"id": self.mint_id()}
        if self.rng.random() < (0.3 if self.freeze_ids else 0.8):
            self.send_write("freezes", body, [""])
            self.freeze_ids.add(body["id"])
            return
        lifted_ids = sorted(self.freeze_ids)
        if lifted_ids and self.rng.random() < 0.6:
            body["freeze_id"] = self.rng.choice(lifted_ids)
            lifted_ids = [body["freeze_id"]]
        if answer := self.send_write("unfreezes", body, ["freeze_id_required" if len(lifted_ids) > 1 else ""]):
            require_equal("lifted_freeze_ids", answer["lifted_freeze_ids"], lifted_ids, body)
            self.freeze_ids -= set(lifted_ids)

    def change_rights_regions(self) -> None:
        regions = self.rng.sample(REGIONS, self.rng.randint(0, 3))
        if answer := self.send_write("rights-regions", {"id": self.mint_id(), "rights_regions": regions}, [""]):
            self.rights_change = max(self.rights_change, (int(answer["timestamp"]), regions))

    def run_load(self, deadline: float) -> None:
        steps = [self.send_deposit, self.run_hold, self.send_follow_up, self.change_freezes, self.change_rights_regions]
        while time.monotonic() < deadline:
            self.rng.choices(steps, [2, 5, 4, 3 if self.freeze_ids else 0.5, 1])[0]()

    def check_accounts(self) -> None:
        for region in REGIONS:
            accounts = retry_request(region, "accounts:batchGet", {"ids": list(self.balances)})["accounts"]
            payer, path, context = accounts[0], f"accounts/{self.payer}", (self.payer, region)
            require_equal("balances", {account["id"]: int(account["balance"]) for account in accounts}, self.balances, context)
            require_equal("held", int(payer["held"]), self.get_held(), context)
            require_equal("freezes", {freeze["id"] for freeze in payer["freezes"]}, self.freeze_ids, context)
            require_equal("rights_regions", payer["rights_regions"], self.rights_change[1], context)
            if self.rights_change[1]:
                unlisted = {owner for owner, share in payer["rights"].items() if share != "0"} - set(self.rights_change[1])
                require_equal("rights_placed", unlisted, set(), payer)
            holds = sorted((hold["id"], int(hold["remaining"]), int(hold["captured"])) for hold in list_items(region, path + "/holds?", "holds"))
            expected = sorted((hold_id, hold.remaining, hold.captured) for hold_id, hold in self.holds.items() if hold.remaining)
            require_equal("open_holds", holds, expected, context)
            entries = list_items(region, path + "/entries?newest_first=true&", "entries")
            require_equal("newest_first", entries[::-1], list_items(region, path + "/entries?", "entries"), context)


def inject_faults(deadline: float) -> None:
    rng = random.Random(seed)
    while time.monotonic() < deadline:
        nodes = [f"{region}-{rng.randint(1, 3)}" for region in rng.sample(REGIONS, 2)]
        for action in (["kill", nodes[0]], ["isolate", rng.choice(REGIONS)], ["kill", nodes[1]], ["heal"], *(["start", node] for node in nodes)):
            apply_fault(*action)
            time.sleep(rng.uniform(0.3, 2))


def collect_final_audits(deadline: float) -> list[tuple[int, Json]]:
    audits = []
    while time.monotonic() < deadline:
        cut_off = int(time.time()) - random.randint(0, 5)
        if (audit := retry_request(None, f"audit?time={format_time(cut_off)}"))["final"]:
            audits.append((cut_off, audit))
        time.sleep(0.3)
    return audits


def check_books(clients: list[Client], audits: list[tuple[int, Json]]) -> None:
    for cut_off, audit in audits:
        inflow = sum(amount for client in clients for timestamp, amount in client.inflows if timestamp <= cut_off * 10**9)
        require_equal("audit_total", [sum(int(total[field]) for total in audit["totals"]) for field in ("balance_sum", "net_inflow")], [inflow] * 2, audit)
        require_equal("audit_final", retry_request(None, f"audit?time={format_time(cut_off)}"), audit, cut_off)
    start = audits[len(audits) // 2][0]
    expected = Counter(write_id for client in clients for timestamp, write_id in client.changes if timestamp >= start * 10**9)
    for region in REGIONS:
        pages = [retry_request(region, f"changes?start_time={format_time(start)}")]
        while pages[-1]["has_more"]:
            pages.append(retry_request(region, f"changes?cursor={pages[-1]['next_cursor']}"))
        actual = Counter(change["id"] for page in pages for change in page["changes"] if change["kind"] != "hold_expiry")
        require_equal("feed_from_time", (actual - expected, expected - actual), ({}, {}), region)


def run_check() -> None:
    endpoints.update(json.loads(endpoints_path.read_text()))
    with ThreadPoolExecutor(CLIENT_COUNT + 2) as pool:
        clients = list(pool.map(Client, range(CLIENT_COUNT)))
        deadline = time.monotonic() + load_seconds
        faults, audits = pool.submit(inject_faults, deadline), pool.submit(collect_final_audits, deadline)
        list(pool.map(lambda client: client.run_load(deadline), clients))
        faults.result()
        time.sleep(5)
        list(pool.map(Client.check_accounts, clients))
        check_books(clients, audits.result())
        for action in ("kill", "start"):
            for region in endpoints["regions"].values():
                for node in region["nodes"]:
                    apply_fault(action, node["name"])
        list(pool.map(Client.check_accounts, clients))
        check_books(clients, audits.result())
    outcome_counts = sum((client.outcome_counts for client in clients), Counter())
    print(dict(sorted(outcome_counts.items())), f"{outcome_counts.total()} writes, {len(audits.result())} final audits", sep="\n")


if __name__ == "__main__":
    run_on_new_cluster(run_check)
