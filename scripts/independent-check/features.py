#!/usr/bin/env python3
"""Checks token scopes, CSV statements and hints on a new dev cluster, with faults. Exits with 1 on a violation.

Usage: features.py ESCROWDB_BINARY NEW_DIRECTORY SEED. The requests and responses are written to NEW_DIRECTORY/record.json.
"""
import csv
import http.client
import io
import itertools
import json
import random
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

Json = dict[str, Any]

REGIONS = ["us", "eu", "sa", "ap", "af"]
SCOPES = ["read", "write", "admin"]
REFERENCES = ["", "plain", 'a,"b"', "a\nb", "Zürich 支付", "007", "\tx", " x", "\nx", *(prefix + "1" for prefix in "=+-@.('")]
OPENING_BALANCE = 100_000

binary, directory, seed = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])
data_directory = directory / "data"
endpoints: Json = {}
calls: list[Json] = []
check_counts: Counter[str] = Counter()
violations: list[str] = []


def require(rule: str, condition: bool, evidence: object) -> None:
    check_counts[rule] += 1
    if not condition:
        violations.append(f"{rule}: {evidence}"[:500])


def run_command(*arguments: str) -> str:
    return subprocess.run([binary, *arguments, "--data-dir", data_directory], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def wait_until(condition: Callable[[], bool], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.05)
    return False


def list_nodes(*regions: str) -> list[Json]:
    return [node for region in regions for node in endpoints["regions"][region]["nodes"]]


def send_request(node: Json, path: str, body: Json | None = None, token: str | None = None) -> Json:
    """Makes one attempt, by default with the admin token. Status 0 means no complete response."""
    headers = {} if token == "" else {"Authorization": "Bearer " + (token or endpoints["token"])}
    call: Json = {"node": node["name"], "path": path, "body": body, "start": time.monotonic(), "status": 0, "text": ""}
    connection = http.client.HTTPConnection(node["http"].removeprefix("http://"), timeout=3)
    try:
        connection.request("GET" if body is None else "POST", path, None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        call.update(text=response.read().decode(), status=response.status)
    except (OSError, http.client.HTTPException):
        pass
    finally:
        connection.close()
    calls.append(call)
    return call


def retry_request(region: str, path: str, body: Json | None = None) -> Json:
    deadline = time.monotonic() + 30
    while (call := send_request(random.choice(list_nodes(region)), path, body))["status"] in (0, 429, 503, 504):
        if time.monotonic() > deadline:
            raise TimeoutError(f"no final answer within 30 s: {call}")
        time.sleep(0.05)
    return call


def open_account(account: str) -> str:
    """Returns the account's path once every region has it."""
    retry_request("us", "/v1/accounts", {"id": account, "currency": "USD", "opening_balance": OPENING_BALANCE})
    for region in REGIONS:
        require("account_known", retry_request(region, f"/v1/accounts/{account}")["status"] == 200, (account, region))
    return f"/v1/accounts/{account}"


def check_scopes() -> None:
    account_path = open_account("us.scoped")
    tokens = [run_command("token", "create", f"check-{scope}", "--scope", scope) for scope in SCOPES]
    routes = json.loads(retry_request("us", "/openapi.json")["text"])["paths"]
    for node, template in itertools.product(list_nodes(*REGIONS), routes):
        path = re.sub(r"\{\w+\}", "us.scoped", template)
        for method in routes[template]:
            is_admin_route = path.endswith(("/configuration", "writes:replay"))
            required_scope = "admin" if is_admin_route else "read" if method == "get" or "batchGet" in path else "write"
            body: Json | None = None if method == "get" else {}
            for token in ("", "unknown"):
                call = send_request(node, path, body, token)
                require("token_required", call["status"] == 401, call)
            for index, token in enumerate(tokens):
                call = send_request(node, path, body, token)
                require("scope", call["status"] in ((200, 400, 404) if index >= SCOPES.index(required_scope) else (403,)), call)
    # A rejected write neither changes the balance nor uses its ID.
    for amount, token, expected in ((1, "", 401), (10, tokens[0], 403), (100, tokens[1], 200)):
        call = send_request(list_nodes("us")[0], account_path + "/deposits", {"id": "us.deposit", "amount": amount}, token)
        require("rejected_not_executed", call["status"] == expected, call)
    call = retry_request("us", account_path)
    require("rejected_not_executed", int(json.loads(call["text"])["balance"]) == OPENING_BALANCE + 100, call)
    check_revocation(tokens[1], tokens[0])


def check_revocation(revoked_token: str, valid_token: str) -> None:
    def get_statuses(token: str) -> Counter[int]:
        return Counter(send_request(node, "/v1/status", token=token)["status"] for node in nodes)

    nodes = list_nodes(*REGIONS)
    run_command("fault", "kill", "eu-2")
    run_command("fault", "isolate", "ap")
    revocation = subprocess.run([binary, "token", "revoke", "check-write", "--data-dir", data_directory], capture_output=True, text=True, check=False)
    require("unconfirmed_revocation_fails", revocation.returncode == 1 and "[eu-2]" in revocation.stderr, revocation.stderr)
    statuses = get_statuses(revoked_token)
    require("revoked_at_once", statuses == {401: len(nodes) - 1, 0: 1}, statuses)
    run_command("fault", "heal")
    run_command("fault", "start", "eu-2")
    require("revoked_after_return", wait_until(lambda: set(get_statuses(revoked_token)) == {401}, 5), "eu-2")
    for action, node in itertools.product(("kill", "start"), nodes):
        run_command("fault", action, node["name"])
    statuses = get_statuses(revoked_token)
    require("revoked_after_crash", set(statuses) == {401}, statuses)
    require("valid_after_crash", wait_until(lambda: set(get_statuses(valid_token)) == {200}, 5), "check-read")


def parse_statement(call: Json) -> list[Json]:
    """Checks that a CSV statement is complete and consistent, and returns its entries."""
    opening, *entries, closing = csv.DictReader(io.StringIO(call["text"][1:], newline=""))
    require("csv_complete", (call["text"][0], opening["kind"], closing["kind"]) == ("\ufeff", "opening_balance", "closing_balance"), call)
    balances = list(itertools.accumulate((int(entry["amount"]) for entry in entries), initial=int(opening["balance"])))
    require("csv_balance", [int(row["balance"]) for row in (opening, *entries, closing)] == balances + balances[-1:], call)
    return entries


def check_statements() -> None:
    path, rng = open_account("us.statement"), random.Random(seed)
    deposits: list[Json] = [{"id": f"{rng.choice(REGIONS)}.d{index}", "amount": rng.randint(1, 2**62), "reference": rng.choice(REFERENCES)}
                            for index in range(4000)]
    confirmation_times: dict[str, float] = {}

    def send_deposit(body: Json) -> None:
        call = retry_request(body["id"][:2], path + "/deposits", body)
        require("deposit_confirmed", call["status"] == 200, call)
        confirmation_times[body["id"]] = time.monotonic()
        time.sleep(0.05)

    def inject_faults() -> None:
        while not writes[-1].done():
            node = rng.choice(list_nodes(*REGIONS))["name"]
            for action in (["kill", node], ["isolate", rng.choice(REGIONS)], ["start", node], ["heal"]):
                run_command("fault", *action)
                time.sleep(0.7)

    with ThreadPoolExecutor(12) as writers, ThreadPoolExecutor(1) as injector:
        writes = [writers.submit(send_deposit, body) for body in deposits]
        faults = injector.submit(inject_faults)
        while not faults.done():
            call = send_request(random.choice(list_nodes(*REGIONS)), path + "/statement.csv")
            if call["status"] == 200:
                expected_ids = {payment_id for payment_id, confirmation_time in confirmation_times.copy().items()
                                if payment_id[:2] == call["node"][:2] and confirmation_time < call["start"]}
                missing_ids = expected_ids - {entry["payment_id"] for entry in parse_statement(call)}
                require("csv_own_writes", not missing_ids, (call["node"], missing_ids))
            time.sleep(0.1)
        for future in (*writes, faults):
            future.result()
    time.sleep(5)
    expected = [(body["id"], body["amount"], re.sub(r"^(?=[\d\s=+\-@.('])", "'", body["reference"])) for body in deposits]
    expected.append(("us.statement", OPENING_BALANCE, ""))
    for region in REGIONS:
        entries = parse_statement(retry_request(region, path + "/statement.csv"))
        actual = [(entry["payment_id"], int(entry["amount"]), entry["reference"]) for entry in entries]
        require("csv_exactly_once", sorted(actual) == sorted(expected), (region, set(actual) ^ set(expected)))


def check_hints() -> None:
    def get_rights(region: str, path: str) -> dict[str, int]:
        return {owner: int(share) for owner, share in json.loads(retry_request(region, path)["text"])["rights"].items()}

    def require_withdrawal(rule: str, region: str, path: str, amount: int, expected: int) -> None:
        call = retry_request(region, path + "/withdrawals", {"id": f"{region}.w{amount}", "amount": amount})
        require(rule, call["status"] == expected, call)

    def has_share(region: str, path: str, expected_share: int) -> bool:
        return get_rights(region, path)[region] >= expected_share

    for amount, expected_share in ((0, OPENING_BALANCE * 4 // 5), (60_000, 60_000)):
        path = open_account(f"us.hinted{amount}")
        retry_request("eu", path + "/placement-hints", {"region": "ap", "amount": amount})
        require("hint_moves_rights", wait_until(partial(has_share, "ap", path, expected_share), 2), get_rights("ap", path))
        run_command("fault", "isolate", "ap")
        require_withdrawal("hinted_region_pays", "ap", path, expected_share, 200)
        require_withdrawal("no_overdraft", "us", path, OPENING_BALANCE - expected_share + 1, 402)
        run_command("fault", "heal")
        time.sleep(2)

    # Competing hints during faults must neither lose nor duplicate a right.
    paths, rng = [open_account(f"us.contended{index}") for index in range(8)], random.Random(seed)
    for region in REGIONS:
        node = rng.choice(list_nodes(region))["name"]
        for action in (["kill", node], ["isolate", rng.choice(REGIONS)], ["start", node], ["heal"]):
            for path in paths:
                hint = {"region": rng.choice(REGIONS), "amount": rng.choice([0, 1, 70_000, 2**63 - 1]), "duration_seconds": rng.randint(1, 3)}
                call = retry_request(rng.choice(REGIONS), path + "/placement-hints", hint)
                require("hint_accepted", call["status"] == 200, call)
                shares = get_rights(rng.choice(REGIONS), path).values()
                require("shares", sum(shares) == OPENING_BALANCE and min(shares) >= 0, (path, shares))
                time.sleep(0.08)
            run_command("fault", *action)
    time.sleep(1.1)
    for path in paths:
        require_withdrawal("exact_rights", rng.choice(REGIONS), path, OPENING_BALANCE, 200)
        for region in REGIONS:
            require_withdrawal("exact_rights", region, path, 1, 402)


def main() -> None:
    directory.mkdir(parents=True)
    with open(directory / "dev.log", "w") as log:
        cluster = subprocess.Popen([binary, "dev", "--data-dir", data_directory, "--base-port", "0"], stdout=log, stderr=log)
    try:
        if not wait_until((data_directory / "endpoints.json").exists, 60):
            sys.exit(f"escrowdb dev was not ready within 60 s; see {directory}/dev.log")
        endpoints.update(json.loads((data_directory / "endpoints.json").read_text()))
        check_hints()
        check_statements()
        check_scopes()
    finally:
        cluster.terminate()
        cluster.wait()
        (directory / "record.json").write_text(json.dumps(calls))
        print(dict(check_counts), *violations[:100], f"{len(calls)} calls, {len(violations)} violations", sep="\n")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
