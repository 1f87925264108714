"""Adds the clients of gateways, session reads, tokens, page tokens, partitioned feeds and payee slices to those of remote_clients.py."""
import random
import time
import uuid
from collections.abc import Callable
from functools import partial

from ledger_api import Json, format_past_time
from remote_clients import BULK_ACCOUNT_COUNT, RegionClients, drop_foreign_changes, format_account
from remote_session import mint_id
from topology_session import TopologySession, merge_tokens, shorten_token

# The imported accounts, which only receive transfers. Every tenth has another currency than the payers.
IMPORTED_ACCOUNT_COUNT = 20_000
FEED_PARTITION_COUNT = 3
USER_COUNT = 2
MAX_TOKEN_ELEMENT_COUNT = 12
COUNTER_NAMES = ("pulses", "hub_timeouts", "payee_table_slices", "payee_delegations", "payee_lookups", "nets_applied")
# For each kind of list, the number of lists that a client has open at once. Thus some span every change of the topology.
OPEN_LIST_COUNTS = {"entries": 4, "statement": 4, "holds": 2, "accounts": 2}


def format_imported_account(index: int) -> str:
    return f"us.imported{index}"


def get_imported_currency(index: int) -> str:
    return "USD" if index % 10 else "EUR"


def summarize_status(status: Json) -> Json:
    return {field: status[field] for field in ("alarms", "shard_count", "shard_leaders", "split_state", "region_states")} | {
        "counters": {name: int(status["counters"].get(name, 0)) for name in COUNTER_NAMES}}


def summarize_account_page(page: Json) -> Json:
    """Lists the balances that are not 0 by ID."""
    return page | {"accounts": [account["id"] for account in page["accounts"]],
                   "balances": {account["id"]: int(account["balance"]) for account in page["accounts"] if account["balance"] != "0"}}


class TopologyClients(RegionClients):
    session: TopologySession

    def __init__(self, session: TopologySession, region: str, will_retire: bool) -> None:
        super().__init__(session, region, [])
        self.will_retire = will_retire
        self.accounts |= {role: self.open_account(role, 0) for role in ("tips", "shop")}
        self.wallets = [[self.open_account(f"wallet{user}{side}", 10**6) for side in "ab"] for user in range(USER_COUNT)]
        # The token of each user and of each poller.
        self.tokens: dict[str, str] = {}
        self.open_lists: dict[tuple[str, int], tuple[str, str, str, str]] = {}
        self.partition_cursors = [""] * FEED_PARTITION_COUNT
        self.refundable_ids: list[str] = []
        self.client_id = random.getrandbits(63)

    def pick_region(self) -> str:
        return random.choice(self.session.list_serving_regions())

    def pay_locally(self) -> None:
        """A draining region has no rights, so a partition may refuse its debit."""
        self.send_write(self.accounts["counter"], "deposits", amount=1)
        self.send_write(self.accounts["reserve"], "withdrawals", ("draining_debit", ["", "rights_unavailable"]) if self.will_retire else None, amount=1)

    def capture_until_expiry(self) -> None:
        if not self.will_retire:
            super().capture_until_expiry()

    def capture_old_hold(self) -> None:
        """An open hold would block the retirement."""
        if not self.will_retire:
            super().capture_old_hold()

    def write_history(self) -> None:
        """Every reader of the feed records these large writes, so there are fewer."""
        super().write_history()
        time.sleep(0.4)

    def follow_feed(self) -> None:
        if not self.will_retire:
            super().follow_feed()

    def read_statuses(self) -> None:
        region = self.session.resolve_region(self.region)
        for node in self.session.nodes_by_region[region]:
            self.session.send_request(region, "status", label="status", node=node, reduce_response=summarize_status)

    def refresh_routes(self) -> None:
        """Asks a listed gateway, and any node at the start and after a failure."""
        region = self.session.resolve_region(self.region)
        nodes = [node for node in self.session.nodes_by_region[region] if node["name"] in self.session.routes.get(region, [])]
        call = self.session.send_request(region, f"gateway-routes?client_id={self.client_id}", label="routes", node=random.choice(nodes) if nodes else None)
        self.session.routes[call["region"]] = call["response"].get("gateways", [])

    def read_other_routes(self) -> None:
        region = self.session.resolve_region(self.region)
        nodes = self.session.nodes_by_region[region]
        self.session.send_request(region, f"gateway-routes?client_id={random.getrandbits(63)}", label="routes",
                                  node=random.choice([node for node in nodes if node.get("gateway")] or nodes))

    def deposit_on_any_shard(self) -> None:
        self.send_write(self.accounts[f"bulk{random.randrange(1, BULK_ACCOUNT_COUNT)}"], "deposits", amount=1)

    def read_with_token(self, region: str, account: str, holder: str, label: str, is_session_read: bool = True) -> None:
        token = self.tokens.get(holder, "")
        call = self.session.send_request(region, f"accounts/{account}" + "?consistency=session" * is_session_read, label=label, token=token,
                                         sent_token=token, holder=holder)
        self.store_token(holder, call)

    def store_token(self, holder: str, call: Json) -> None:
        """The token of an answer covers that of its request, so it may replace it."""
        if new_token := call["response"].get("consistency_token"):
            token = new_token if call.get("sent_token") and random.random() < 0.5 else merge_tokens(self.tokens.get(holder, ""), new_token)
            if token.count("~") >= MAX_TOKEN_ELEMENT_COUNT or random.random() < 0.05:
                token = shorten_token(token, random.randrange(MAX_TOKEN_ELEMENT_COUNT // 2))
            self.tokens[holder] = token

    def act_as_user(self, user: int) -> None:
        """Only this user writes to its wallets, in any region, so each read with its token has one right answer."""
        holder = f"{self.region}-user{user}"
        for _ in range(random.randint(1, 3)):
            region, (payer, payee) = random.choice([self.region, self.pick_region()]), random.sample(self.wallets[user], 2)
            route, body = random.choice([("deposits", {}), ("transfers", {"to": payee}), ("transfers", {"to": payee})])
            token = random.choice(["", self.tokens.get(holder, "")])
            write = self.session.retry_request(region, f"accounts/{payer}/{route}", {"id": mint_id(region), "amount": random.randint(1, 99), **body},
                                               label="write", expected=None, token=token, sent_token=token)
            if write["status"] == 200:
                self.store_token(holder, write)
        target = random.choice([region, self.pick_region()])
        for account in (payee, payer):
            self.read_with_token(target, account, holder, "user_read", random.random() < 0.8)

    def pay_tip(self) -> None:
        """All regions credit one account, and none debits it."""
        tips = format_account(self.session.regions[0], "tips")
        self.send_write(self.accounts["source"], "transfers", to=tips, amount=random.randint(1, 99))
        self.send_write(tips, "deposits", amount=random.randint(1, 99))

    def poll_tips(self) -> None:
        """Its token comes from reads alone."""
        self.read_with_token(random.choice([self.region, self.pick_region()]), format_account(self.session.regions[0], "tips"), f"{self.region}-poller", "poll")

    def read_without_token(self) -> None:
        role = random.choice(["counter", f"bulk{random.randrange(1, BULK_ACCOUNT_COUNT)}"])
        self.session.send_request(self.region, f"accounts/{self.accounts[role]}?consistency=session", label="session_read")

    def read_with_old_token(self) -> None:
        if writes := [write for write in self.writes[:2000] if write["body"].get("to") == self.accounts["merchant"] and write["status"] == 200]:
            write = random.choice(writes)
            token = write["response"]["consistency_token"]
            self.session.send_request(self.pick_region(), f"accounts/{self.accounts['merchant']}" + random.choice(["", "?consistency=session"]),
                                      label="old_token_read", token=token, sent_token=token, token_write_id=write["body"]["id"])

    def refund_old_payment(self) -> None:
        """Half of the payments stay unrefunded, so many refunds follow their payment by a minute. A refund has its payment's prefix."""
        for _ in range(2):
            if (payment := self.send_write(self.accounts["source"], "transfers", to=self.accounts["shop"], amount=10))["status"] == 200:
                self.refundable_ids.append(payment["body"]["id"])
        if self.refundable_ids:
            payment_id = self.refundable_ids.pop(random.randrange(len(self.refundable_ids)))
            refund = partial(self.send_write, self.accounts["shop"], "refunds", payer=self.accounts["source"], payment_id=payment_id, amount=6)
            if refund(("old_refund", ["", "rights_unavailable"]))["status"] == 200:
                refund(("old_refund", ["amount_exceeds_payment"]))

    def pay_imported_account(self) -> None:
        """A payee that a node's slice lacks must be told from one that does not exist, and keep its currency."""
        index = random.randrange(IMPORTED_ACCOUNT_COUNT * 11 // 10)
        if index >= IMPORTED_ACCOUNT_COUNT:
            reasons = ["account_not_found"]
        else:
            reasons = ["", *["rights_unavailable"] * self.will_retire] if get_imported_currency(index) == "USD" else ["currency_mismatch"]
        self.send_write(self.accounts["source"], "transfers", ("imported_payee", reasons), to=format_imported_account(index), amount=1 + index % 7)

    def pay_new_account(self) -> None:
        """The first refusal must not be cached beyond the opening."""
        role = "new" + uuid.uuid4().hex[:10]
        pay = partial(self.send_write, self.accounts["source"], "transfers", to=format_account(self.region, role), amount=3)
        pay(("new_payee", ["account_not_found"]))
        self.open_account(role, 0)
        pay(("new_payee", ["", *["rights_unavailable"] * self.will_retire]))

    def start_list(self, kind: str) -> str:
        ring, end_time = random.choice(self.ring), format_past_time(random.uniform(2, 5))
        return {"entries": f"accounts/{ring}/entries?page_size={random.randint(3, 30)}",
                "statement": f"accounts/{ring}/statement?page_size={random.randint(3, 30)}&end_time={end_time}",
                "holds": f"accounts/{self.accounts['holder']}/holds?page_size={random.randint(1, 9)}",
                "accounts": f"accounts?page_size={random.randint(700, 1500)}&time={end_time}"}[kind]

    def read_list_page(self, kind: str) -> None:
        """A page token belongs to its region, so a list ends with that region's retirement."""
        key, region = (kind, random.randrange(OPEN_LIST_COUNTS[kind])), self.session.resolve_region(self.region)
        list_id, list_region, path, page_token = self.open_lists.pop(key, ("", "", "", ""))
        if list_region != region:
            list_id, path, page_token = uuid.uuid4().hex, self.start_list(kind), ""
        call = self.session.send_request(region, f"{path}&page_token={page_token}", label=kind + "_page", list_id=list_id, is_pinned=True,
                                         reduce_response=summarize_account_page if kind == "accounts" else None)
        if call["status"] != 200 or (page_token := call["response"]["next_page_token"]):
            self.open_lists[key] = list_id, region, path, page_token

    def follow_partition(self, index: int) -> None:
        self.partition_cursors[index] = read_partition_page(self.session, self.region, index, self.partition_cursors[index])[0]

    def list_clients(self) -> list[tuple[Callable[[], None], float]]:
        return [(self.refresh_routes, 1), *[(self.read_other_routes, 0.3)] * 3, (self.deposit_on_any_shard, 0.04), (self.pay_tip, 0.05), (self.poll_tips, 0.03),
                *[(partial(self.act_as_user, user), 0.02) for user in range(USER_COUNT)], (self.read_without_token, 0.04), (self.read_with_old_token, 0.3),
                (self.refund_old_payment, 0.4), *[(self.pay_imported_account, 0.04)] * 2, (self.pay_new_account, 3),
                *[(partial(self.read_list_page, kind), 0.4) for kind in OPEN_LIST_COUNTS],
                *[(partial(self.follow_partition, index), 0.4) for index in range(FEED_PARTITION_COUNT)]]


def read_partition_page(session: TopologySession, region: str, index: int, cursor: str) -> tuple[str, bool]:
    """Returns the next cursor, and whether the feed has ended. After a retirement the successor answers, with a rewind."""
    call = session.send_request(region, f"changes?page_size=3000&partition={index}/{FEED_PARTITION_COUNT}&cursor={cursor}", label="partition_page",
                                consumer=f"{region}/{index}", reduce_response=drop_foreign_changes, expected_statuses=[200, 400])
    return get_next_cursor(call) or cursor, call["status"] == 200 and not call["response"]["has_more"]


def get_next_cursor(call: Json) -> str:
    return call["response"].get("next_cursor") or ((call["response"].get("details") or {}).get("rewind") or {}).get("cursor", "")
