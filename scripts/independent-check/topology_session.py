"""A JSON client of a dev cluster whose gateways and regions change, and the rules of the documentation that such a client applies itself."""
import json
import random
import time
from pathlib import Path
from typing import Any

from ledger_api import Json
from remote_session import Session

MASK_64 = 2**64 - 1
PRIMES = (0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5)
ENDPOINTS_REFRESH_SECONDS = 0.2
# The other requests go to a random node, so that every node and gateway also gets requests that no route would give it.
ROUTED_SHARE = 0.7


def hash_account(account: str) -> int:
    """Returns XXH64 with seed 0."""
    def rotate_left(value: int, bit_count: int) -> int:
        return ((value & MASK_64) << bit_count | (value & MASK_64) >> 64 - bit_count) & MASK_64

    data = account.encode()
    if len(data) >= 32:
        raise ValueError(f"account {account!r} has {len(data)} bytes, expected at most 31")
    state = PRIMES[4] + len(data)
    while len(data) >= 8:
        lane, data = rotate_left(int.from_bytes(data[:8], "little") * PRIMES[1], 31) * PRIMES[0], data[8:]
        state = rotate_left(state ^ lane, 27) * PRIMES[0] + PRIMES[3]
    if len(data) >= 4:
        lane, data = int.from_bytes(data[:4], "little") * PRIMES[0], data[4:]
        state = rotate_left(state ^ lane, 23) * PRIMES[1] + PRIMES[2]
    for byte in data:
        state = rotate_left(state ^ byte * PRIMES[4], 11) * PRIMES[0]
    for shift, factor in ((33, PRIMES[1]), (29, PRIMES[2]), (32, 1)):
        state &= MASK_64
        state = (state ^ state >> shift) * factor
    return state


def compute_range_index(account: str, range_count: int) -> int:
    """Returns the index of the account's shard, partition or route."""
    return hash_account(account) * range_count >> 64


def merge_tokens(*tokens: str) -> str:
    """Is the function of docs/consistency.md#merging."""
    latest: dict[str, str] = {}
    for element in filter(None, "~".join(tokens).split("~")):
        key = element.partition(".t")[0]
        latest[key] = max(latest.get(key, ""), element)
    return "~".join(latest.values())


def shorten_token(token: str, kept_count: int) -> str:
    """Deletes the fields n, s, p and a from all but the kept_count newest elements, as docs/consistency.md#merging allows."""
    elements = sorted(token.split("~"), key=lambda element: element.partition(".t")[2], reverse=True)
    return merge_tokens(*elements[:kept_count],
                        *(".".join(field for field in element.split(".") if field[0] not in "nspa") for element in elements[kept_count:]))


class TopologySession(Session):
    """regions stays the list of the cluster's first regions. A request for a retired region goes to its successor."""

    def __init__(self, endpoints_path: Path, directory: Path, name: str, regions: list[str]) -> None:
        super().__init__(endpoints_path, directory, name)
        self.regions, self.endpoints_path, self.refresh_time = regions, endpoints_path, 0.0
        self.nodes_by_region: dict[str, list[Json]] = {}
        self.routes: dict[str, list[str]] = {}

    def list_serving_regions(self) -> list[str]:
        if time.monotonic() > self.refresh_time:
            endpoints = json.loads(self.endpoints_path.read_text())
            self.nodes_by_region |= {name: region["nodes"] for name, region in endpoints["regions"].items()}
            self.endpoints, self.refresh_time = endpoints, time.monotonic() + ENDPOINTS_REFRESH_SECONDS
        return sorted(self.endpoints["regions"])

    def resolve_region(self, region: str) -> str:
        """Waits for an added region that the endpoints file does not have yet, since a freeze's answer may already name it."""
        while region not in self.list_serving_regions():
            if successor := self.endpoints.get("successors", {}).get(region):
                region = successor
            else:
                time.sleep(ENDPOINTS_REFRESH_SECONDS)
        return region

    def list_nodes(self, region: str) -> list[Json]:
        return self.nodes_by_region[self.resolve_region(region)]

    def pick_node(self, region: str, path: str) -> Json:
        nodes, routes, parts = self.nodes_by_region[region], self.routes.get(region), path.partition("?")[0].split("/")
        if routes and parts[1:] and random.random() < ROUTED_SHARE:
            nodes = [node for node in nodes if node["name"] == routes[compute_range_index(parts[1], len(routes))]] or nodes
        return random.choice(nodes)

    def send_request(self, region: str, path: str, body: Json | None = None, *, node: Json | None = None, is_pinned: bool = False, **options: Any) -> Json:
        """A request with is_pinned or a node stays in region after its retirement."""
        if not (node or is_pinned):
            region = self.resolve_region(region)
        return super().send_request(region, path, body, node=node or self.pick_node(region, path), **options)
