"""The writes of one region for operations.py: transactions, two_regions, closures and repeated messages. The clients only record."""
import random
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from ledger_api import Json
from remote_history import get_write_account
from remote_session import RETRY_TIMEOUT_SECONDS, RETRYABLE_STATUSES, Session, mint_id

MAX_AMOUNT = 2**63 - 1
LARGE_BALANCE = 10**9
MAX_BACKOFF_SECONDS = 1
SOLO_GROUP_COUNT, SOLO_GROUP_SIZE, BULK_ACCOUNT_COUNT, VAULT_COUNT = 3, 5, 32, 4
# Each of these roles has a USD account and a EUR account, its twin, which every transaction changes by the same amount.
TWIN_BALANCES = {f"{role}{index}": balance for role, balance in (("rich", LARGE_BALANCE), ("poor", 3000)) for index in range(3)}
OPENING_BALANCES = (TWIN_BALANCES | {role + "-eur": balance for role, balance in TWIN_BALANCES.items()}
                    | dict.fromkeys(["reserve", "source", "guard", "card", "credit", "limit-eur"], LARGE_BALANCE)
                    | dict.fromkeys(["counter", "sink", "empty", "wallet", "shop", "shop-eur", "contested"], 0)
                    | {f"solo{group}-{index}": 1000 for group in range(SOLO_GROUP_COUNT) for index in range(SOLO_GROUP_SIZE)}
                    | {f"{role}{index}": 0 for role, count in (("bulk", BULK_ACCOUNT_COUNT), ("vault", VAULT_COUNT), ("relay", VAULT_COUNT)) for index in range(count)})
CLOSURE_VARIANTS = ["simple", "concurrent", "chain", "frozen", "hold", "cycle"]


def format_account(region: str, role: str) -> str:
    return f"{region}.op-{role}"


def format_payment_path(write: Json) -> str:
    return f"accounts/{get_write_account(write)}/payments/{write['response']['id']}"


def build_leg(payer: str, payee: str, amount: int, **options: Any) -> Json:
    return {"from": payer, "to": payee, "amount": amount, **options}


def pick_request(*paths_and_bodies: tuple[str, Json]) -> tuple[str, Json]:
    return random.choice(paths_and_bodies)


def run_concurrently(*functions: Callable[[], Json]) -> list[Json]:
    with ThreadPoolExecutor(len(functions)) as pool:
        return list(pool.map(lambda function: function(), functions))


def generate_legs(accounts: list[str]) -> list[Json]:
    """Returns legs of all forms. A remainder's payer follows that of its source in accounts, so no payer's amounts depend on its own."""
    legs: list[Json] = []
    for _ in range(random.choice([1, 2, 3, 5, 8, 32])):
        payer, payee = random.sample(accounts, 2)
        leg: Json = {"from": payer, "to": payee, "up_to": random.random() < 0.7}
        sources = [index for index, source in enumerate(legs) if source["up_to"] and accounts.index(source["from"]) < accounts.index(payer)
                   and all(other.get("remainder_of") != index for other in legs)]
        legs.append(leg | ({"remainder_of": random.choice(sources)} if sources and random.random() < 0.5
                           else {"amount": random.randint(1, 1500 if leg["up_to"] else 400)}))
    if len(legs) == 1 and legs[0]["up_to"]:
        legs[0]["amount"] = MAX_AMOUNT
    return legs


class OperationClients:
    """With is_always_durable, every write has two_regions. Otherwise only those of pay_durably have it."""

    def __init__(self, session: Session, region: str, is_always_durable: bool) -> None:
        self.session, self.region, self.is_always_durable = session, region, is_always_durable
        self.accounts = {role: format_account(region, role) for role in OPENING_BALANCES}
        self.peers = [other for other in session.regions if other != region]
        self.writes: list[Json] = []

    def pick_region(self) -> str:
        """Prefers this region, so that it has writes of every kind while it is cut off."""
        return random.choice([self.region] * len(self.peers) + self.peers)

    def send_write(self, region: str, path: str, body: Json, expected: tuple[str, list[str]] | None = None, **annotations: Any) -> Json:
        """Retries until the outcome. After not_replicated it also logs the local outcome, as docs/integrating.md requires for a replay."""
        body = {"id": mint_id(region)} | body | ({"durability": "two_regions"} if self.is_always_durable else {})
        send_attempt = partial(self.session.send_request, region, path, label="write", expected=expected, **annotations)
        start_time = time.monotonic()
        while (call := send_attempt(body=body))["status"] in RETRYABLE_STATUSES:
            if call["response"].get("details", {}).get("cause") == "not_replicated" and not self.is_always_durable:
                send_attempt(body=body | {"durability": "one_region"})
            if time.monotonic() > start_time + RETRY_TIMEOUT_SECONDS:
                raise TimeoutError(f"no final answer within {RETRY_TIMEOUT_SECONDS} s: {call}")
            time.sleep(min(MAX_BACKOFF_SECONDS, 0.05 + (time.monotonic() - start_time) / 10))
        if call["status"] not in (200, 402):
            raise ValueError(f"a write got status {call['status']}, expected 200 or 402: {call}")
        self.writes.append(call)
        return call

    def open_account(self, role: str, balance: int) -> str:
        body: Json = {"id": format_account(self.region, role), "currency": "EUR" if role.endswith("-eur") else "USD", "opening_balance": balance}
        # These must pay their whole balance during any partition.
        if role.startswith(("relay", "contested")):
            body["rights_regions"] = [self.region]
        return self.send_write(self.region, "accounts", body, ("always_confirmed", [""]))["body"]["id"]

    def open_accounts(self) -> None:
        """Returns once this region has the accounts of all regions."""
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(self.open_account, OPENING_BALANCES, OPENING_BALANCES.values()))
        ids = [format_account(region, role) for region in self.session.regions for role in OPENING_BALANCES]
        while self.session.retry_request(self.region, "accounts:batchGet", {"ids": ids}, label="setup")["status"] != 200:
            time.sleep(0.1)

    def deposit_money(self, region: str, account: str, amount: int, **annotations: Any) -> Json:
        return self.send_write(region, f"accounts/{account}/deposits", {"amount": amount}, ("always_confirmed", [""]), **annotations)

    def pay_locally(self) -> None:
        self.deposit_money(self.region, self.accounts["counter"], 1)
        self.send_write(self.region, f"accounts/{self.accounts['source']}/transfers", {"to": self.accounts["sink"], "amount": 1})

    def write_backlog(self) -> None:
        """Writes about 40 KB of postings, so that a partition ends with net changes and a backfill."""
        payees = [{"to": self.accounts[f"bulk{index}"], "amount": 1} for index in range(BULK_ACCOUNT_COUNT)]
        self.send_write(self.region, f"accounts/{self.accounts['source']}/transfers", {"payees": payees, "metadata": {"padding": random.randbytes(10).hex() * 50}})

    def pay_between_twins(self, kind: str) -> None:
        """Sends up to 8 payers. Some transactions also go to a second region at once, and some again with their legs reversed."""
        accounts = random.sample([format_account(region, role) for region in self.session.regions for role in TWIN_BALANCES if role.startswith(kind)], 5)
        legs = [build_leg(payer + suffix, accounts[0] + suffix, amount)
                for payer, amount in zip(accounts[1:random.randint(2, 5)], random.sample(range(1, 900), 4)) for suffix in ("", "-eur")]
        body = {"id": mint_id(self.region), "legs": random.sample(legs, len(legs))}
        regions = [self.region] + random.sample(self.peers, random.random() < 0.1)
        write = run_concurrently(*(partial(self.send_write, region, "transactions", body) for region in regions))[0]
        if write["status"] == 200 and random.random() < 0.2:
            self.session.send_request(self.region, "transactions", body | {"legs": write["body"]["legs"][::-1]}, label="conflict")

    def pay_with_overdraft(self) -> None:
        """All regions fill and empty a wallet at once. The shop's twin gets the whole price, however it is divided."""
        wallet, credit, limit, shop, used = map(partial(format_account, random.choice(self.session.regions)), ("wallet", "credit", "limit-eur", "shop", "shop-eur"))
        self.deposit_money(self.region, wallet, random.randint(1, 900))
        price = random.randint(1, 1000)
        self.send_write(self.region, "transactions", {"legs": [build_leg(wallet, shop, price, up_to=True), {"from": credit, "to": shop, "remainder_of": 0},
                                                               build_leg(limit, used, price)]})

    def pay_in_solo_group(self, group: int) -> None:
        """No other client uses these accounts, so a model predicts every amount."""
        accounts = random.sample([self.accounts[f"solo{group}-{index}"] for index in range(SOLO_GROUP_SIZE)], SOLO_GROUP_SIZE)
        if random.random() < 0.2:
            self.deposit_money(self.pick_region(), accounts[0], random.randint(1, 50))
        self.send_write(self.pick_region(), "transactions", {"legs": generate_legs(accounts), "local_only": random.random() < 0.15})

    def race_refused_transaction(self) -> None:
        """A transaction that must be refused may reserve the money of a concurrent withdrawal."""
        account, sink = self.accounts["contested"], self.accounts["sink"]
        self.deposit_money(self.region, account, 100)
        legs = [build_leg(self.accounts["empty"], sink, 1), build_leg(account, sink, 100)]
        run_concurrently(partial(self.send_write, self.region, "transactions", {"legs": random.sample(legs, 2)},
                                 ("uncovered_leg_refuses", ["insufficient_funds", "rights_unavailable"])),
                         partial(self.send_write, self.region, f"accounts/{account}/withdrawals", {"amount": 100}, ("reservation_refuses_nothing", [""])))

    def pay_from_guard(self, expected: tuple[str, list[str]] | None = None) -> None:
        self.send_write(self.region, "transactions", {"legs": [build_leg(self.accounts[role], self.accounts["sink"], 1) for role in ("reserve", "guard")]},
                        expected or ("valid_reason", ["", "account_frozen"]))

    def freeze_guard(self) -> None:
        """Races pay_from_guard, whose second payer it freezes."""
        path = f"accounts/{self.accounts['guard']}"
        freeze = self.send_write(self.pick_region(), path + "/freezes", {}, ("always_confirmed", [""]))
        if self.region in freeze["response"]["regions"]["applied"]:
            self.session.send_request(self.region, path, label="account", freeze_id=freeze["body"]["id"])
            self.pay_from_guard(("account_frozen", ["account_frozen"]))
            self.session.send_request(self.region, path, label="account", freeze_id=freeze["body"]["id"])
        self.send_write(freeze["region"], path + "/unfreezes", {"freeze_id": freeze["body"]["id"]}, ("always_confirmed", [""]))

    def pay_durably(self, index: int) -> None:
        """A write with two_regions spends a deposit without it, and is then read in a replicated region without a token."""
        relay, vault, amount = self.accounts[f"relay{index}"], self.accounts[f"vault{index}"], random.randint(1, 100)
        funding = self.deposit_money(self.region, relay, amount)
        path, body = pick_request((f"accounts/{relay}/transfers", {"to": vault, "amount": amount}),
                                  ("transactions", {"legs": [build_leg(self.accounts["reserve"], vault, 1), build_leg(relay, vault, amount)]}))
        write = self.send_write(self.region, path, body | {"durability": "two_regions"}, ("always_confirmed", [""]), funding_id=funding["body"]["id"])
        for region in write["response"]["replicated_regions"][1:]:
            self.session.send_request(region, f"accounts/{vault}", label="account", rule="replica_shows_write")
        if random.random() < 0.3:
            self.send_write(self.region, f"accounts/{relay}/transfers", {"to": format_account(self.region, "missing"), "amount": 1, "durability": "two_regions"},
                            ("invalid_payee", ["account_not_found", "insufficient_funds", "rights_unavailable"]))

    def close_new_account(self, variant: str) -> None:
        """Closes an account with rights in all regions, while each of them withdraws from it."""
        name, peer = f"{variant}-{uuid.uuid4().hex[:8]}", random.choice(self.peers)
        group = account, successor, third = [self.open_account(f"{name}-{index}", balance) for index, balance in enumerate((200_000, 0, 0))]
        path, confirmed = f"accounts/{account}", ("closure_lifecycle", [""])
        if variant == "frozen":
            self.send_write(self.region, path + "/freezes", {}, confirmed)
        elif variant == "hold":
            hold_path = f"{path}/holds/" + self.send_write(self.region, path + "/holds", {"to": third, "amount": 5000}, confirmed)["body"]["id"]
        time.sleep(0.4)
        racing = ("valid_reason", ["", "account_closed", "successor_closed", "account_not_found"] + ["account_frozen"] * (variant == "frozen"))
        writes = [partial(self.send_write, self.region, path + "/closures", {"successor": successor}, racing if variant == "cycle" else confirmed)]
        writes += [partial(self.send_write, region, path + "/withdrawals", {"amount": 100}, racing) for region in self.session.regions]
        if variant in ("concurrent", "cycle"):
            closed, other_successor = (account, third) if variant == "concurrent" else (successor, account)
            writes.append(partial(self.send_write, peer, f"accounts/{closed}/closures", {"successor": other_successor}, racing))
        writes += [partial(self.session.send_request, region, "accounts:batchGet", {"ids": group}, label="closure_group", expected_statuses=[200, 404])
                   for region in self.session.regions]
        if (closure := run_concurrently(*writes)[0])["status"] != 200:
            return
        region = random.choice(closure["response"]["regions"]["applied"])
        debit = pick_request((path + "/transfers", {"to": third, "amount": 1}), (path + "/holds", {"to": third, "amount": 1}),
                             ("transactions", {"legs": [build_leg(self.accounts["reserve"], third, 1), build_leg(account, third, 1)]}))
        self.send_write(region, *debit, ("account_closed", ["account_closed"] + ["account_frozen"] * (variant == "frozen")))
        self.send_write(region, f"accounts/{third}/closures", {"successor": account}, ("successor_closed", ["successor_closed"]))
        self.deposit_money(region, account, 70)
        self.session.send_request(region, "accounts:batchGet", {"ids": group}, label="closure_group")
        if variant == "simple":
            self.send_write(self.region, f"accounts/{successor}/withdrawals", {"amount": 1000})
        elif variant == "chain":
            self.send_write(self.region, f"accounts/{successor}/closures", {"successor": third}, confirmed)
        elif variant == "frozen" and random.random() < 0.5:
            self.send_write(self.region, path + "/unfreezes", {}, confirmed)
        elif variant == "hold":
            self.send_write(self.region, hold_path + "/captures", {"payees": [{"to": third, "amount": 1000}], "keep_open": True}, confirmed)
            self.send_write(self.region, hold_path + "/voids", {}, confirmed)

    def send_copy(self, region: str, name: str, path: str, body: Json, expected: tuple[str, list[str]] | None = None, delay_seconds: float = 0) -> Json:
        """Gives the write, and the hold or payment that it names after `REGION.`, the prefix of region."""
        time.sleep(delay_seconds)
        body = {field: value.replace("REGION.", region + ".") if isinstance(value, str) else value for field, value in body.items()}
        return self.send_write(region, path.replace("REGION.", region + "."), body | {"id": f"{region}.{name}", "match_any_region": True}, expected)

    def repeat_message(self) -> None:
        card, sink, name = self.accounts["card"], self.accounts["sink"], uuid.uuid4().hex
        path, body = pick_request(
            (f"accounts/{card}/deposits", {"amount": 3}), (f"accounts/{card}/withdrawals", {"amount": 5}), (f"accounts/{card}/holds", {"to": sink, "amount": 2}),
            (f"accounts/{card}/transfers", {"to": sink, "amount": 7}), (f"accounts/{self.accounts['empty']}/withdrawals", {"amount": 1}),
            ("transactions", {"legs": [build_leg(card, sink, 11), build_leg(self.accounts["reserve"], sink, 1)]}))
        regions = [self.region, *random.sample(self.peers, random.randint(1, 2))]
        for call in run_concurrently(*(partial(self.send_copy, region, name, path, body, None, random.choice([0, random.random()])) for region in regions)):
            if call["response"]["id"] != call["body"]["id"]:
                self.session.send_request(call["region"], path, call["body"] | {"reference": "another body"}, label="conflict")

    def repeat_follow_ups(self) -> None:
        """Two regions get each follow-up of a hold as soon as that is confirmed."""
        card, sink, name = self.accounts["card"], self.accounts["sink"], uuid.uuid4().hex
        self.send_copy(self.region, name, f"accounts/{card}/holds", {"to": sink, "amount": 50}, ("always_confirmed", [""]))
        follow_ups: list[tuple[str, str, Json]] = [
            ("-capture", f"accounts/{card}/holds/REGION.{name}/captures", {"payees": [{"to": sink, "amount": 20}], "keep_open": True}),
            ("-refund", f"accounts/{sink}/refunds", {"payer": card, "payment_id": f"REGION.{name}-capture", "amount": 20}),
            ("-void", f"accounts/{card}/holds/REGION.{name}/voids", {})]
        for suffix, path, body in follow_ups:
            run_concurrently(*(partial(self.send_copy, region, name + suffix, path, body, ("follow_up_finds_original", [""]))
                               for region in random.sample(self.session.regions, 2)))

    def race_reversal(self) -> None:
        card, name = self.accounts["card"], uuid.uuid4().hex
        run_concurrently(partial(self.send_copy, self.region, name, f"accounts/{card}/holds", {"to": self.accounts["sink"], "amount": 9},
                                 ("valid_reason", ["", "hold_closed"]), random.uniform(0, 0.8)),
                         partial(self.send_copy, random.choice(self.peers), name + "-reversal", f"accounts/{card}/holds/REGION.{name}/voids", {"allow_missing": True},
                                 ("always_confirmed", [""])))

    def repeat_old_write(self) -> None:
        write, region = random.choice(self.writes), self.pick_region()
        if write["path"] != "accounts" and write["response"]["id"] == write["body"]["id"] and write["body"]["id"].startswith(region + "."):
            self.session.send_request(region, write["path"], write["body"], label="repeat")
        if write["path"] != "accounts":
            self.session.send_request(region, format_payment_path(write), label="lookup")

    def read_snapshot(self) -> None:
        roles = [role + suffix for role in (*TWIN_BALANCES, "shop") for suffix in ("", "-eur")] + ["wallet", "counter"]
        self.session.send_request(self.region, "accounts:batchGet", {"ids": [format_account(region, role) for region in self.session.regions for role in roles]},
                                  label="snapshot")

    def list_steps(self) -> list[tuple[Callable[[], None], float]]:
        """Returns the step of each client, and its pause in seconds."""
        return [(self.pay_locally, 0.05), *[(partial(self.pay_between_twins, kind), 0.05) for kind in ("rich", "rich", "poor", "poor")],
                *[(self.pay_with_overdraft, 0.1)] * 2, *[(partial(self.pay_in_solo_group, group), 0.05) for group in range(SOLO_GROUP_COUNT)],
                (self.race_refused_transaction, 0.1), (self.pay_from_guard, 0.03), (self.freeze_guard, 0.2),
                *[(partial(self.pay_durably, index), 0) for index in range(VAULT_COUNT)],
                *[(partial(self.close_new_account, variant), 2) for variant in CLOSURE_VARIANTS], *[(self.repeat_message, 0)] * 4,
                (self.repeat_follow_ups, 0.1), *[(self.race_reversal, 0)] * 2, (self.repeat_old_write, 0.1), *[(self.read_snapshot, 0.08)] * 2]
