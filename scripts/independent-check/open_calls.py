#!/usr/bin/env python3
"""Checks freezes and the limit on open calls, on a healthy node with thousands of blocked reads. Exits with 1 on a violation.

Usage: open_calls.py ESCROWDB_BINARY NEW_DIRECTORY. `ulimit -n` must exceed 15,500.
"""
import asyncio
import gc
import json
import re
import time
from collections import Counter
from typing import Any

from harness import DEADLINE_SLACK_SECONDS, Response, apply_fault, endpoints_path, require, run_on_new_cluster

CALL_LIMIT = 8192
OPEN_CALL_LIMIT = 12_288
READS_BEFORE_FREEZE = 4096
REJECTED_COUNT = 7000
BLOCKED_TIMEOUT_SECONDS = 30
DEFAULT_TIMEOUT_SECONDS = 2
FREEZE_TIMEOUT_SECONDS = 1
MAX_REJECTION_DELAY_SECONDS = 0.8
ACCOUNT_PATH = "/v1/accounts/us.open"

endpoints: dict[str, Any] = {}

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


def require_responses(rule: str, responses: list[Response], expected_status: int, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> None:
    statuses, seconds = Counter(response.status for response in responses), [response.seconds for response in responses]
    require(rule, set(statuses) == {expected_status} and max(seconds) < timeout_seconds + DEADLINE_SLACK_SECONDS,
            f"{dict(statuses)} min_seconds={min(seconds):.3f} max_seconds={max(seconds):.3f}")


async def open_connection(region: str = "us") -> Connection:
    return await asyncio.open_connection(*endpoints["regions"][region]["nodes"][2]["http"].removeprefix("http://").split(":"))


async def send_request(connection: Connection, path: str, body: dict[str, Any] | None = None,
                       timeout_seconds: int = DEFAULT_TIMEOUT_SECONDS, headers: str = "") -> Response:
    reader, writer = connection
    method, content = ("GET", "") if body is None else ("POST", json.dumps(body))
    start = time.monotonic()
    writer.write(f"{method} {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {endpoints['token']}\r\n{headers}"
                 f"Request-Timeout: {timeout_seconds}s\r\nContent-Length: {len(content)}\r\n\r\n{content}".encode())
    head = await reader.readuntil(b"\r\n\r\n")
    response_body = await reader.readexactly(int(re.findall(rb"Content-Length: (\d+)", head)[0]))
    return Response(int(head.split()[1]), time.monotonic() - start, response_body)


async def check_freeze(connection: Connection) -> None:
    # eu stays reachable but applies nothing, so the node withholds the reply until shortly before its timeout.
    for node in ("eu-1", "eu-2"):
        apply_fault("kill", node)
    for action, withdrawal_status in (("freezes", 402), ("unfreezes", 200)):
        response = await send_request(connection, f"{ACCOUNT_PATH}/{action}", {"id": f"us.{action}"}, FREEZE_TIMEOUT_SECONDS)
        require_responses(f"{action}_confirmed", [response], 200, FREEZE_TIMEOUT_SECONDS)
        regions = json.loads(response.body).get("regions")
        require(f"{action}_pending", bool(regions) and {"eu", "ap"} <= set(regions["pending"]), regions)
        withdrawal = await send_request(connection, ACCOUNT_PATH + "/withdrawals", {"id": f"us.after-{action}", "amount": 1})
        require_responses(f"{action}_applied", [withdrawal], withdrawal_status)


async def check_rejections(connection: Connection) -> None:
    connections = [await open_connection() for _ in range(REJECTED_COUNT)]
    tasks = [asyncio.create_task(send_request(rejected, ACCOUNT_PATH)) for rejected in connections]
    await asyncio.sleep(MAX_REJECTION_DELAY_SECONDS - 0.1)
    open_count = CALL_LIMIT + sum(not task.done() for task in tasks)
    require("open_call_limit", CALL_LIMIT < open_count <= OPEN_CALL_LIMIT, open_count)
    require_responses("health_answered", [await send_request(connection, "/healthz")], 200)
    require_responses("rejection_delay", await asyncio.gather(*tasks), 429, MAX_REJECTION_DELAY_SECONDS)


async def check_open_calls() -> None:
    connection = await open_connection()
    opening = await send_request(connection, "/v1/accounts", {"id": "us.open", "currency": "USD", "opening_balance": 1000})
    require_responses("account_opened", [opening], 200)
    apply_fault("isolate", "ap")
    isolated_write = await send_request(await open_connection("ap"), "/v1/accounts", {"id": "ap.open", "currency": "USD"})
    # A read with this token blocks until the heal.
    headers = f"Consistency-Token: {json.loads(isolated_write.body)['consistency_token']}\r\n"
    reads: list[asyncio.Task[Response]] = []
    for read_count, run_check in ((READS_BEFORE_FREEZE, check_freeze), (CALL_LIMIT, check_rejections)):
        while len(reads) < read_count:
            reads.append(asyncio.create_task(send_request(await open_connection(), ACCOUNT_PATH, None, BLOCKED_TIMEOUT_SECONDS, headers)))
        await asyncio.sleep(1)
        blocked_count = sum(not read.done() for read in reads)
        require("blocked_count", blocked_count == read_count, blocked_count)
        await run_check(connection)
    require_responses("deadline", await asyncio.gather(*reads), 504, BLOCKED_TIMEOUT_SECONDS)
    require_responses("read_available", [await send_request(connection, ACCOUNT_PATH)], 200)


def main() -> None:
    # A garbage collection blocks the event loop, which the response times would include.
    gc.disable()
    endpoints.update(json.loads(endpoints_path.read_text()))
    asyncio.run(asyncio.wait_for(check_open_calls(), 3 * BLOCKED_TIMEOUT_SECONDS))


if __name__ == "__main__":
    run_on_new_cluster(main)
