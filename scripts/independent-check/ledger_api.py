"""The formats of the JSON API and the effects of its writes, as the documentation defines them."""
import json
import random
import socket
import string
import struct
import sys
import time
from collections import defaultdict
from datetime import datetime, timezone
from functools import cache
from typing import Any

Json = dict[str, Any]
Postings = dict[str, list[tuple[Json, int]]]

# Matches the alarms of docs/operations.md that report wrong or unusable data. The alarm of a clock also has the word "differs".
SAFETY_ALARM_PATTERN = "conservation|differs(?! from this region's)|forked|malformed|cannot be decoded|has no archive|repair keeps failing"
BASE62_DIGITS = string.digits + string.ascii_uppercase + string.ascii_lowercase
OPERATIONS_BY_ROUTE = {
    "deposits": "deposit", "withdrawals": "withdraw", "transfers": "transfer", "holds": "create_hold", "captures": "capture_hold",
    "voids": "void_hold", "refunds": "refund", "freezes": "freeze_account", "unfreezes": "unfreeze_account",
    "accounts": "create_account", "adjustments": "adjust_hold", "rights-regions": "set_rights_regions",
    "transactions": "create_transaction", "closures": "close_account",
}


def mint_ordered_name(rng: random.Random, offset_seconds: float) -> str:
    """Returns a name in the SDK's time-ordered format, whose time is offset_seconds after the present."""
    milliseconds = int((time.time() + offset_seconds) * 1000)
    time_digits = [BASE62_DIGITS[milliseconds // 62**power % 62] for power in reversed(range(8))]
    return "".join(time_digits + ["-"] + rng.choices(BASE62_DIGITS, k=13))


def measure_node_seconds(connection: socket.socket | None) -> float | None:
    """Returns the kernel's time from the request's last byte to the response's, which excludes this process's own delays."""
    if connection is None or sys.platform != "linux":
        return None
    # tcpi_last_data_sent and tcpi_last_data_recv of struct tcp_info, in milliseconds before the present.
    sent_age, received_age = struct.unpack_from("I4xI", connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56), 44)
    return (sent_age - received_age) / 1000


def format_past_time(age_seconds: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - age_seconds))


def format_time(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


@cache
def parse_nanoseconds(text: str) -> int:
    """Returns an RFC 3339 time in UTC as nanoseconds since 1970."""
    seconds, fraction = normalize_time(text).split(".")
    return int(datetime.fromisoformat(seconds + "+00:00").timestamp()) * 10**9 + int(fraction)


def format_replay_line(call: Json) -> str:
    """Returns a write and its answer in the format of `escrowdb replay`."""
    parts = call["path"].split("/")
    body = call["body"] | dict(zip(("account_id", "hold_id"), parts[1::2]))
    return json.dumps({"request": {OPERATIONS_BY_ROUTE[parts[-1]]: body}, "answer": call["response"] or None}) + "\n"


def compute_effects(write: Json, writes: dict[str, Json]) -> dict[str, int]:
    """Returns the change of each account's balance if write is confirmed."""
    body, account = write["body"], write["account"]
    match write["kind"]:
        case "accounts":
            return {account: body["opening_balance"]}
        case "deposits":
            return {account: body["amount"]}
        case "withdrawals":
            return {account: -body["amount"]}
        case "transfers":
            credits = {payee["to"]: payee["amount"] for payee in body.get("payees", [body])}
            return {account: -sum(credits.values()), **credits}
        case "transactions":
            effects: dict[str, int] = defaultdict(int)
            for leg in write["response"]["transaction"]["legs"]:
                effects[leg["from"]] -= int(leg["amount"])
                effects[leg["to"]] += int(leg["amount"])
            return effects
        case "captures" if "payees" in body:
            return compute_effects(write | {"kind": "transfers"}, writes)
        case "captures":
            return {account: -body["amount"], writes[write["parts"][3]]["body"]["to"]: body["amount"]}
        case "refunds":
            return {account: -body["amount"], body["payer"]: body["amount"]}
    return {}


def collect_postings(confirmed: list[Json]) -> Postings:
    postings = defaultdict(list)
    writes = {write["id"]: write for write in confirmed}
    for write in confirmed:
        for account, amount in compute_effects(write, writes).items():
            postings[account].append((write, amount))
    return postings


def normalize_time(text: str) -> str:
    """Pads the fraction of an RFC 3339 time in UTC to nine digits, so that times compare as strings."""
    seconds, _, fraction = text.removesuffix("Z").partition(".")
    return f"{seconds}.{fraction:0<9}"
