#!/usr/bin/env python3
"""Checks that a node keeps serving while it rejects JSON writes whose IDs belong to an isolated region. Exits with 1 on a violation.

Usage: rejections.py ESCROWDB_BINARY NEW_DIRECTORY TIMEOUT_SECONDS, the Request-Timeout of the rejected writes.
It needs Linux, and `ulimit -n` must exceed 16,500.
"""
import asyncio
import gc
import json
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from typing import Any

from harness import DEADLINE_SLACK_SECONDS, Response, apply_fault, endpoints_path, require, run_on_new_cluster

WORKER_COUNT = 4
RATE_PER_WORKER = 1000
PROBE_RATE = 20
LOAD_SECONDS = 15
DEFAULT_TIMEOUT_SECONDS = 2
CLIENT_TIMEOUT_SECONDS = 65
ACCOUNT_PATH = "/v1/accounts/us.rejections"

rejected_timeout_seconds = int(sys.argv[3])


class Client:
    """Sends each request to us-3 on a new connection. Each index has its own source address, and so its own ephemeral ports."""

    def __init__(self, index: int, timeout_seconds: int = DEFAULT_TIMEOUT_SECONDS) -> None:
        endpoints = json.loads(endpoints_path.read_text())
        self.index = index
        self.address = endpoints["regions"]["us"]["nodes"][2]["http"].removeprefix("http://")
        self.headers = f"Host: {self.address}\r\nAuthorization: Bearer {endpoints['token']}\r\nRequest-Timeout: {timeout_seconds}s\r\n"

    async def send_request(self, path: str, body: dict[str, Any] | None = None) -> Response:
        """Status 0 means no response."""
        method, content = ("GET", "") if body is None else ("POST", json.dumps(body))
        start = time.monotonic()
        try:
            reader, writer = await asyncio.open_connection(*self.address.split(":"), local_addr=(f"127.0.0.{1 + self.index}", 0))
            writer.write(f"{method} {path} HTTP/1.0\r\n{self.headers}Content-Length: {len(content)}\r\n\r\n{content}".encode())
            message = await asyncio.wait_for(reader.read(), CLIENT_TIMEOUT_SECONDS)
            writer.close()
        except (OSError, asyncio.TimeoutError):
            message = b""
        return Response(int(message.split()[1]) if message else 0, time.monotonic() - start, message.partition(b"\r\n\r\n")[2])

    async def send_load(self, rate: int, owner_region: str | None) -> list[Response]:
        """Sends rate requests per second in an open loop: deposits with IDs of owner_region, or health probes if it is None."""
        start, tasks = time.monotonic(), []
        for index in range(rate * LOAD_SECONDS):
            if (delay := start + index / rate - time.monotonic()) > 0:
                await asyncio.sleep(delay)
            body = {"id": f"{owner_region}.deposit{self.index}-{index}", "amount": 1} if owner_region else None
            tasks.append(asyncio.create_task(self.send_request(ACCOUNT_PATH + "/deposits" if body else "/healthz", body)))
        return await asyncio.gather(*tasks)

    def run_load(self, rate: int, owner_region: str | None) -> list[Response]:
        # A garbage collection blocks the event loop, which the response times would include.
        gc.disable()
        return asyncio.run(self.send_load(rate, owner_region))


def require_responses(rule: str, responses: list[Response], expected_statuses: set[int], timeout_seconds: int) -> None:
    statuses = Counter(response.status for response in responses)
    late_count = sum(response.seconds > timeout_seconds + DEADLINE_SLACK_SECONDS for response in responses)
    require(rule, set(statuses) <= expected_statuses and late_count == 0,
            f"{dict(statuses)} late_count={late_count} max_seconds={max(response.seconds for response in responses):.3f}")


def check_rejections() -> None:
    client = Client(0)
    opening = asyncio.run(client.send_request("/v1/accounts", {"id": "us.rejections", "currency": "USD"}))
    require_responses("account_opened", [opening], {200}, DEFAULT_TIMEOUT_SECONDS)
    apply_fault("isolate", "ap")
    time.sleep(3)  # A peer counts as unreachable after 1.5 s of silence.
    with ProcessPoolExecutor(WORKER_COUNT + 2) as pool:
        deposits, probes = pool.submit(client.run_load, PROBE_RATE, "us"), pool.submit(client.run_load, PROBE_RATE, None)
        workers = [pool.submit(Client(1 + index, rejected_timeout_seconds).run_load, RATE_PER_WORKER, "ap") for index in range(WORKER_COUNT)]
    require_responses("deadline", [response for worker in workers for response in worker.result()], {429, 503, 504}, rejected_timeout_seconds)
    require_responses("local_write_available", deposits.result(), {200}, DEFAULT_TIMEOUT_SECONDS)
    require_responses("health_answered", probes.result(), {200}, DEFAULT_TIMEOUT_SECONDS)
    balance = json.loads(asyncio.run(client.send_request(ACCOUNT_PATH)).body)["balance"]
    require("exactly_once", int(balance) == PROBE_RATE * LOAD_SECONDS, balance)


if __name__ == "__main__":
    run_on_new_cluster(check_rejections)
