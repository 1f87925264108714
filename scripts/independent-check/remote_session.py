"""A JSON client of a cluster on any hosts, which appends every attempt to a file of a record directory."""
import gc
import http.client
import json
import random
import ssl
import threading
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ledger_api import Json, measure_node_seconds, mint_ordered_name

RETRYABLE_STATUSES = (0, 429, 503, 504)
# A write is retried throughout a restore, or a partition of ten minutes.
RETRY_TIMEOUT_SECONDS = 900
MAX_IDLE_SECONDS = 5


def load_calls(directory: Path) -> list[Json]:
    """Returns the calls in the order of their start. It skips a last line that a running recorder has not finished."""
    lines = (line for path in directory.glob("calls-*.jsonl") for line in path.read_text().split("\n")[:-1])
    # A collection that traverses these calls stops every thread for seconds, which would look like a missed deadline.
    gc.disable()
    calls = sorted(map(json.loads, lines), key=lambda call: call["start"])
    gc.freeze()
    gc.enable()
    return calls


def list_answered_writes(calls: list[Json]) -> list[Json]:
    return list({call["body"]["id"]: call for call in calls if call["label"] == "write" and call["status"] in (200, 402)}.values())


def mint_id(region: str) -> str:
    """Returns a random, a current or a late time-ordered ID, since the archive finds each kind differently."""
    rng = random.Random()
    return f"{region}." + rng.choice([str(uuid.uuid4()), mint_ordered_name(rng, 0), mint_ordered_name(rng, rng.uniform(-1e5, 1e5))])


class Session:
    def __init__(self, endpoints_path: Path, directory: Path, name: str) -> None:
        self.endpoints = json.loads(endpoints_path.read_text())
        self.regions = sorted(self.endpoints["regions"])
        self.tls_context = ssl.create_default_context(cadata=self.endpoints.get("ca_certificate") or None)
        self.file = open(directory / f"calls-{name}.jsonl", "ab", buffering=0)  # noqa: SIM115 - it stays open until the process exits
        self.thread_state = threading.local()

    def list_nodes(self, region: str) -> list[Json]:
        return self.endpoints["regions"][region]["nodes"]

    def create_connection(self, node: Json) -> http.client.HTTPConnection:
        scheme, address = node["http"].split("://")
        return http.client.HTTPSConnection(address, timeout=3, context=self.tls_context) if scheme == "https" else http.client.HTTPConnection(address, timeout=3)

    def send_request(self, region: str, path: str, body: Json | None = None, *, label: str, node: Json | None = None, token: str = "",
                     reduce_response: Callable[[Json], Json] | None = None, **annotations: Any) -> Json:
        """Makes one attempt on node, by default a random node of region. Status 0 means no response."""
        node = node or random.choice(self.list_nodes(region))
        headers = {"Authorization": "Bearer " + self.endpoints["token"], "Request-Timeout": "2s"} | ({"Consistency-Token": token} if token else {})
        idle_connections = vars(self.thread_state)
        connection, idle_since = idle_connections.pop(node["name"], (None, 0))
        if time.time() - idle_since > MAX_IDLE_SECONDS:
            connection = self.create_connection(node)
            idle_since = time.time()
        call: Json = dict(annotations, label=label, region=region, node=node["name"], path=path, body=body, idle_since=idle_since,
                          start=time.time(), status=0, response={})
        try:
            connection.request("POST" if body else "GET", "/v1/" + path, json.dumps(body).encode() if body else None, headers)
            response = connection.getresponse()
            call.update(response=json.loads(response.read()), status=response.status, node_seconds=measure_node_seconds(connection.sock))
            idle_connections[node["name"]] = connection, call["start"]
        except (OSError, http.client.HTTPException) as error:
            call["error"] = repr(error)
            connection.close()
        call["end"] = time.time()
        if reduce_response and call["status"] == 200:
            call["response"] = reduce_response(call["response"])
        self.file.write(json.dumps(call, separators=(",", ":")).encode() + b"\n")
        return call

    def retry_request(self, region: str, path: str, body: Json | None = None, **options: Any) -> Json:
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while (call := self.send_request(region, path, body, **options))["status"] in RETRYABLE_STATUSES:
            if time.monotonic() > deadline:
                raise TimeoutError(f"no final answer within {RETRY_TIMEOUT_SECONDS} s: {call}")
            time.sleep(0.1)
        return call

    def send_write(self, region: str, account: str, route: str, expected: tuple[str, list[str]] | None = None, **body: Any) -> Json:
        """Sends a new write until it is answered. expected has a rule and the reasons that it allows, where "" means confirmed."""
        return self.retry_request(region, f"accounts/{account}/{route}", {"id": mint_id(region), **body}, label="write", expected=expected)
