#!/usr/bin/env python3
"""Checks the limit on JSON requests in flight, on the last node of a region without a majority. Exits with 1 on a violation.

Usage: call_limit.py ESCROWDB_BINARY NEW_DIRECTORY. `ulimit -n` must exceed 11,000.
"""
import asyncio
import gc
import json
import time
from collections import Counter
from typing import Any

from harness import DEADLINE_SLACK_SECONDS, Response, apply_fault, endpoints_path, require, run_on_new_cluster

CALL_LIMIT = 8192
REQUEST_COUNT = 10_000
BATCH_SIZE = 100
REQUEST_TIMEOUT_SECONDS = 20
MAX_REJECTION_SECONDS = 0.5
ACCOUNT_PATH = "/v1/accounts/us.limit"

endpoints: dict[str, Any] = {}


def require_responses(rule: str, responses: list[Response], expected_statuses: set[int], max_seconds: float) -> None:
    statuses = Counter(response.status for response in responses)
    seconds = max((response.seconds for response in responses), default=0)
    require(rule, bool(responses) and set(statuses) <= expected_statuses and seconds < max_seconds,
            (dict(statuses), round(seconds, 3), Counter(response.body[:160] for response in responses).most_common(2)))


async def send_request(path: str, body: dict[str, Any] | None = None) -> Response:
    """Makes one attempt on a new connection to us-3."""
    address = endpoints["regions"]["us"]["nodes"][2]["http"].removeprefix("http://")
    content = "" if body is None else json.dumps(body)
    start = time.monotonic()
    reader, writer = await asyncio.open_connection(*address.split(":"))
    writer.write(f"{'GET' if body is None else 'POST'} {path} HTTP/1.0\r\nHost: {address}\r\nAuthorization: Bearer {endpoints['token']}\r\n"
                 f"Request-Timeout: {REQUEST_TIMEOUT_SECONDS}s\r\nContent-Length: {len(content)}\r\n\r\n{content}".encode())
    message = await asyncio.wait_for(reader.read(), 2 * REQUEST_TIMEOUT_SECONDS)
    writer.close()
    return Response(int(message.split()[1]), time.monotonic() - start, message.partition(b"\r\n\r\n")[2])


async def send_deposit(index: int) -> Response:
    return await send_request(ACCOUNT_PATH + "/deposits", {"id": f"us.deposit{index}", "amount": 1})


async def check_call_limit() -> None:
    max_seconds = REQUEST_TIMEOUT_SECONDS + DEADLINE_SLACK_SECONDS
    require_responses("account_opened", [await send_request("/v1/accounts", {"id": "us.limit", "currency": "USD"})], {200}, max_seconds)
    for node in ("us-1", "us-2"):
        apply_fault("kill", node)
    tasks: list[asyncio.Task[Response]] = []
    for offset in range(0, REQUEST_COUNT, BATCH_SIZE):
        tasks += [asyncio.create_task(send_deposit(offset + index)) for index in range(BATCH_SIZE)]
        await asyncio.sleep(0.08)
    await asyncio.sleep(MAX_REJECTION_SECONDS)
    rejections = [task.result() for task in tasks if task.done()]
    require("blocked_count", len(tasks) - len(rejections) == CALL_LIMIT, len(tasks) - len(rejections))
    require_responses("write_rejected", rejections, {429}, MAX_REJECTION_SECONDS)
    for rule, path, status in (("read_rejected", ACCOUNT_PATH, 429), ("health_answered", "/healthz", 200), ("not_ready", "/readyz", 503)):
        require_responses(rule, [await send_request(path) for _ in range(20)], {status}, MAX_REJECTION_SECONDS)
    require_responses("deadline", await asyncio.gather(*tasks), {429, 503, 504}, max_seconds)

    for node in ("us-1", "us-2"):
        apply_fault("start", node)
    retries: list[Response] = []
    for offset in range(0, REQUEST_COUNT, BATCH_SIZE):
        retries += await asyncio.gather(*(send_deposit(offset + index) for index in range(BATCH_SIZE)))
    require_responses("retry_confirmed", retries, {200}, max_seconds)
    balance = json.loads((await send_request(ACCOUNT_PATH)).body)["balance"]
    require("exactly_once", int(balance) == REQUEST_COUNT, balance)


def main() -> None:
    # A full garbage collection blocks the event loop for over 0.3 s, which the response times would include.
    gc.disable()
    endpoints.update(json.loads(endpoints_path.read_text()))
    asyncio.run(check_call_limit())


if __name__ == "__main__":
    run_on_new_cluster(main)
