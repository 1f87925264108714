#!/usr/bin/env python3
"""Records the JSON requests and responses of clients while a dev cluster suffers random faults.

Usage: record.py ESCROWDB_BINARY NEW_DIRECTORY SEED LOAD_SECONDS. check.py checks the result, NEW_DIRECTORY/record.json.
"""
import http.client
import itertools
import json
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REGIONS = ["us", "eu", "sa", "ap", "af"]
# Money only circulates among the ring accounts, so every snapshot of them has the same sum.
RING = [f"{region}.ring{index}" for region in REGIONS for index in range(3)]
# The card accounts also take deposits, withdrawals, holds and refunds.
CARDS = [f"{region}.card{index}" for region in REGIONS for index in range(3)]
CLIENT_COUNT = 40
FINAL_STATUSES = (200, 400, 402, 404, 409)

binary, directory, seed, load_seconds = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])
data_directory = directory / "data"
calls, faults, endpoints = [], [], {}
id_counter = itertools.count()
load_end = float("inf")


def mint_id(region):
    return f"{region}.p{next(id_counter)}"


def send_request(region, path, body=None, token="", **labels):
    """Makes one attempt on a random node of region. Status 0 means no response."""
    node = random.choice(endpoints["regions"][region]["nodes"])
    headers = {"Authorization": "Bearer " + endpoints["token"], "Request-Timeout": "2s"}
    if token:
        headers["Consistency-Token"] = token
    call = dict(labels, region=region, node=node["name"], path=path, body=body, start=time.monotonic(), status=0, response={})
    connection = http.client.HTTPConnection(node["http"].removeprefix("http://"), timeout=3)
    try:
        connection.request("POST" if body else "GET", "/v1/" + path, body and json.dumps(body), headers)
        response = connection.getresponse()
        call.update(response=json.loads(response.read()), status=response.status)
    except (OSError, http.client.HTTPException):
        pass
    finally:
        connection.close()
    call["end"] = time.monotonic()
    calls.append(call)
    return call


def retry_request(region, path, body=None, token="", **labels):
    deadline = time.monotonic() + 60
    while (call := send_request(region, path, body, token, **labels))["status"] not in FINAL_STATUSES:
        if time.monotonic() > deadline:
            raise TimeoutError(f"no final answer within 60 s: {call}")
        time.sleep(0.05)
    return call


def send_write(region, account, route, **body):
    return retry_request(region, f"accounts/{account}/{route}", {"id": mint_id(region), **body}, label="write")


def pay_in_ring(rng, region):
    payer, *payees = rng.sample(RING, rng.randint(2, 4))
    path = f"accounts/{payer}/transfers"
    body = {"id": mint_id(region), "payees": [{"to": payee, "amount": rng.randint(1, 2500)} for payee in payees]}
    with ThreadPoolExecutor() as pool:
        regions = [region] + rng.sample(REGIONS, rng.choice([0, 0, 0, 2]))
        list(pool.map(lambda target: retry_request(target, path, body, label="write"), regions))
    if rng.random() < 0.2:
        retry_request(rng.choice(REGIONS), path, {**body, "reference": "another body"}, label="conflict")


def pay_by_card(rng, region):
    payer, payee = rng.sample(CARDS, 2)
    send_write(region, payer, rng.choice(["deposits", "withdrawals"]), amount=rng.randint(1, 2000))
    hold = send_write(region, payer, "holds", to=payee, amount=1000)
    if hold["status"] != 200:
        return
    route = f"holds/{hold['body']['id']}"
    # Three concurrent captures exceed the hold, and three concurrent refunds exceed the capture.
    with ThreadPoolExecutor() as pool:
        captures = list(pool.map(lambda _: send_write(region, payer, route + "/captures", amount=400, keep_open=True), range(3)))
        send_write(region, payer, route + "/voids")
        payment_id = rng.choice(captures)["body"]["id"]
        list(pool.map(lambda _: send_write(region, payee, "refunds", payer=payer, payment_id=payment_id, amount=150), range(3)))


def read_own_write(rng, region, payer, payee, state):
    """Pays between two accounts that no other client uses, so each read has exactly one correct answer."""
    write = retry_request(region, f"accounts/{payer}/transfers", {"id": mint_id(region), "to": payee, "amount": 7},
                          state["token"], label="write")
    if write["status"] == 200:
        state["paid"] += 7
        state["token"] = write["response"]["consistency_token"]
    for account, expected in ((payee, state["paid"]), (payer, 1_000_000 - state["paid"])):
        target = rng.choice([region, region, rng.choice(REGIONS)])
        send_request(target, f"accounts/{account}", token=state["token"] * (target != region), label="own_read", expected=expected)


def debit_while_frozen(rng, region, account):
    freeze = send_write(region, account, "freezes")
    target = rng.choice(freeze["response"]["regions"]["applied"])
    retry_request(target, f"accounts/{account}/withdrawals", {"id": mint_id(target), "amount": 1},
                  label="write", expected_reason="account_frozen")
    send_write(region, account, "unfreezes")


def run_client(index):
    rng, region = random.Random(f"{seed}/{index}"), REGIONS[index % len(REGIONS)]
    state = {"paid": 0, "token": ""}
    while time.monotonic() < load_end:
        draw = rng.random()
        # The first clients need no other region, so they keep paying while theirs is isolated.
        if index < len(REGIONS):
            send_write(region, f"{region}.payer{index}", rng.choice(["deposits", "withdrawals"]), amount=1)
            send_request(region, "accounts:batchGet", {"ids": RING}, label="snapshot")
            send_request(region, "audit", label="audit")
        elif draw < 0.4:
            pay_in_ring(rng, region)
        elif draw < 0.65:
            pay_by_card(rng, region)
        elif draw < 0.95:
            read_own_write(rng, region, f"{region}.payer{index}", f"{region}.payee{index}", state)
        else:
            debit_while_frozen(rng, region, f"{region}.frozen{index}")


def run_fault(*arguments):
    faults.append({"time": time.monotonic(), "arguments": arguments})
    subprocess.run([binary, "fault", "--data-dir", data_directory, *arguments], check=True)


def inject_faults():
    """Overlaps a fault of nodes with a fault of links. Every kind occurs before any repeats."""
    rng = random.Random(seed)
    node_faults = itertools.cycle(rng.sample(["kill", "pause", "wipe", "kill_region", "pause_majority", "stop", "kill_all"], 7))
    link_faults = itertools.cycle(rng.sample(["isolate", "partition", "block", "loss", None], 5))
    unwiped_regions = rng.sample(REGIONS, len(REGIONS))
    while time.monotonic() < load_end:
        node_fault, link_fault, regions = next(node_faults), next(link_faults), rng.sample(REGIONS, len(REGIONS))
        if link_fault:
            run_fault(link_fault, *{"isolate": regions[:1], "partition": [",".join(regions[:2]), ",".join(regions[2:])],
                                    "block": regions[:2], "loss": ["5"]}[link_fault])
        is_wipe = node_fault == "wipe" and unwiped_regions
        region = unwiped_regions.pop() if is_wipe else rng.choice(regions[:2])
        nodes = [f"{region}-{number}" for number in rng.sample([1, 2, 3], {"kill_region": 3, "pause_majority": 2}.get(node_fault, 1))]
        if node_fault == "kill_all":
            nodes = [f"{region}-{suffix}" for region in REGIONS for suffix in (1, 2, 3, "witness")]
        action = "pause" if node_fault.startswith("pause") else "stop" if node_fault == "stop" else "kill"
        for node in nodes:
            run_fault(action, node)
        if is_wipe:
            faults.append({"time": time.monotonic(), "arguments": ["wipe", nodes[0]]})
            shutil.rmtree(data_directory / nodes[0])
        time.sleep(rng.uniform(0.5, 2.5))
        for node in nodes:
            run_fault("resume" if action == "pause" else "start", node)
        time.sleep(rng.uniform(2, 4))
        run_fault("heal")
        time.sleep(rng.uniform(0.5, 2))


def read_pages(region, path, field, label, account):
    page_token = ""
    while True:
        page = retry_request(region, f"{path}page_size=1000&page_token={page_token}", label=label, account=account)
        if not (page_token := page["response"][field]):
            return


def read_final_state(region, accounts, end_time):
    retry_request(region, "audit", label="final_audit")
    for account in accounts:
        read_pages(region, f"accounts/{account}/entries?", "next_page_token", "entries", account)
        read_pages(region, f"accounts/{account}/statement?end_time={end_time}&", "next_page_token", "statement", account)
    page = {"next_cursor": "", "has_more": True}
    while page["has_more"]:
        page = retry_request(region, "changes?cursor=" + page["next_cursor"], label="feed")["response"]


def drain_account(account):
    """Withdraws the whole balance in one region, and then one cent in each, to expose lost or duplicated rights."""
    region = random.choice(REGIONS)
    balance = int(retry_request(region, f"accounts/{account}", label="read")["response"]["balance"])
    for target, amount, expected in [(region, balance, 200)] * (balance > 0) + [(target, 1, 402) for target in REGIONS]:
        retry_request(target, f"accounts/{account}/withdrawals", {"id": mint_id(target), "amount": amount}, label="drain", expected=expected)


def run_scenario(pool):
    global load_end
    openings = dict.fromkeys(RING + CARDS, 10_000)
    for index in range(CLIENT_COUNT):
        for name, amount in (("payer", 1_000_000), ("payee", 0), ("frozen", 1_000_000)):
            openings[f"{REGIONS[index % len(REGIONS)]}.{name}{index}"] = amount
    accounts = list(openings)
    for account, amount in openings.items():
        retry_request(account[:2], "accounts", {"id": account, "currency": "USD", "opening_balance": amount}, label="open")
    for region in REGIONS:
        retry_request(region, "accounts:batchGet", {"ids": accounts}, label="read")

    load_end = time.monotonic() + load_seconds
    for future in [pool.submit(inject_faults)] + [pool.submit(run_client, index) for index in range(CLIENT_COUNT)]:
        future.result()

    # A last partition with a write on each side, so that the time to converge is measured from a heal.
    time.sleep(1)
    run_fault("isolate", "ap")
    for index, region in enumerate(REGIONS):
        send_write(region, f"{region}.payer{index}", "deposits", amount=5)
    holds = [send_write(region, f"{region}.payer{index}", "holds", to=CARDS[0], amount=5, timeout="1s")
             for index, region in enumerate(REGIONS)]
    time.sleep(2.5)
    for hold in holds:
        retry_request(hold["region"], f"{hold['path']}/{hold['body']['id']}/captures", {"id": mint_id(hold["region"]), "amount": 5},
                      label="write", expected_reason="hold_expired")
    run_fault("heal")
    time.sleep(4.5)
    list(pool.map(lambda region: retry_request(region, "accounts:batchGet", {"ids": accounts}, label="final_balances"), REGIONS))
    end_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3))
    list(pool.map(lambda region: read_final_state(region, accounts, end_time), REGIONS))
    list(pool.map(drain_account, RING + CARDS))


def main():
    directory.mkdir(parents=True)
    with open(directory / "dev.log", "w") as log:
        cluster = subprocess.Popen([binary, "dev", "--data-dir", data_directory, "--base-port", "0"], stdout=log, stderr=log)
    try:
        while not (data_directory / "endpoints.json").exists():
            if cluster.poll() is not None:
                sys.exit(f"escrowdb dev exited; see {directory}/dev.log")
            time.sleep(0.1)
        endpoints.update(json.loads((data_directory / "endpoints.json").read_text()))
        with ThreadPoolExecutor(CLIENT_COUNT + 1) as pool:
            run_scenario(pool)
    finally:
        cluster.terminate()
        cluster.wait()
        (directory / "record.json").write_text(json.dumps({"calls": calls, "faults": faults}))


if __name__ == "__main__":
    main()
