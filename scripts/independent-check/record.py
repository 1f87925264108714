#!/usr/bin/env python3
"""Records the JSON requests and responses of clients while a dev cluster suffers random faults.

Usage: record.py ESCROWDB_BINARY NEW_DIRECTORY SEED LOAD_SECONDS [mixed|catch-up|maintenance].
check.py checks the result, NEW_DIRECTORY/record.json.
"""
import gc
import http.client
import itertools
import json
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from ledger_api import BASE62_DIGITS, Json, format_past_time, format_replay_line, measure_node_seconds, mint_ordered_name

REGIONS = ["us", "eu", "sa", "ap", "af"]
# Money only circulates among the ring accounts, so every snapshot of them has the same sum.
RING = [f"{region}.ring{index}" for region in REGIONS for index in range(3)]
# The card accounts also take deposits, withdrawals, holds and refunds.
CARDS = [f"{region}.card{index}" for region in REGIONS for index in range(3)]
# The bulk accounts receive large credits during a partition, so that its backlog needs net changes.
BULK = [f"us.bulk{index}" for index in range(32)]
CLIENT_COUNT = 40
FINAL_STATUSES = (200, 400, 401, 402, 404, 409, 413)

binary, directory, seed, load_seconds = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])
schedule = sys.argv[5] if sys.argv[5:] else "mixed"
data_directory = directory / "data"
calls: list[Json] = []
faults: list[Json] = []
net_counts: list[int] = []
endpoints: Json = {}
feed_cursors = dict.fromkeys(REGIONS, "")
id_counter = itertools.count()
load_end = float("inf")


def mint_id(region: str) -> str:
    """Returns a new ID in a random format. The stored encoding of a time-ordered name changes at offsets of -232 s and 30 s."""
    number = next(id_counter)
    rng = random.Random(f"{seed}/id/{number}")
    ordered_names = [mint_ordered_name(rng, offset + rng.uniform(-0.05, 0.05)) for offset in (0, 30, -232.144, rng.uniform(-1e9, 1e9))]
    return f"{region}." + rng.choice([f"p{number}", f"p{number}".ljust(64, "_"), *ordered_names])


def generate_similar_names(rng: random.Random) -> list[str]:
    """Returns distinct names in random order: the shortest, the longest, and time-ordered ones with their one-character variants."""
    names = [*"0Aaz._-", "z" * 64, "z" * 63, "z" * 63 + "y"]
    for name in (mint_ordered_name(rng, 0), "00000000-" + "0" * 13, "zzzzzzzz-" + "z" * 13):
        names += [name, name[:-1], name + "0"]
        names += [name[:index] + character + name[index + 1:] for index in range(len(name))
                  for character in (rng.choice(BASE62_DIGITS), rng.choice("._-"), name[index].swapcase())]
    names = sorted(set(names))
    return rng.sample(names, len(names))


def send_request(region: str, path: str, body: Json | None = None, token: str = "", node: Json | None = None, **labels: Any) -> Json:
    """Makes one attempt on node, by default a random node of region. Status 0 means no response."""
    node = node or random.choice(endpoints["regions"][region]["nodes"])
    headers = {"Authorization": "Bearer " + (labels.get("bearer_token") or endpoints["token"]), "Request-Timeout": "2s"}
    if token:
        headers["Consistency-Token"] = token
    call: Json = dict(labels, region=region, node=node["name"], path=path, body=body, start=time.monotonic(), status=0, response={})
    connection = http.client.HTTPConnection(node["http"].removeprefix("http://"), timeout=3)
    try:
        connection.request("POST" if body else "GET", "/v1/" + path, json.dumps(body) if body else None, headers)
        response = connection.getresponse()
        call.update(response=json.loads(response.read()), status=response.status, node_seconds=measure_node_seconds(connection.sock))
    except (OSError, http.client.HTTPException):
        pass
    finally:
        connection.close()
    call["end"] = time.monotonic()
    calls.append(call)
    return call


def retry_request(region: str, path: str, body: Json | None = None, token: str = "", **labels: Any) -> Json:
    deadline = time.monotonic() + 60
    while (call := send_request(region, path, body, token, **labels))["status"] not in FINAL_STATUSES:
        if time.monotonic() > deadline:
            raise TimeoutError(f"no final answer within 60 s: {call}")
        time.sleep(0.05)
    return call


def send_write(region: str, account: str, route: str, **body: Any) -> Json:
    return retry_request(region, f"accounts/{account}/{route}", {"id": mint_id(region), **body}, label="write")


def pay_in_ring(rng: random.Random, region: str) -> None:
    payer, *payees = rng.sample(RING, rng.randint(2, 4))
    path = f"accounts/{payer}/transfers"
    body = {"id": mint_id(region), "payees": [{"to": payee, "amount": rng.randint(1, 2500)} for payee in payees]}
    with ThreadPoolExecutor() as pool:
        regions = [region] + rng.sample(REGIONS, rng.choice([0, 0, 0, 2]))
        list(pool.map(lambda target: retry_request(target, path, body, label="write"), regions))
    if rng.random() < 0.2:
        retry_request(rng.choice(REGIONS), path, {**body, "reference": "another body"}, label="conflict")


def pay_by_card(rng: random.Random, region: str) -> None:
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


def read_own_write(rng: random.Random, region: str, payer: str, payee: str, state: Json) -> None:
    """Pays between two accounts that no other client uses, so each read has exactly one correct answer."""
    write = retry_request(region, f"accounts/{payer}/transfers", {"id": mint_id(region), "to": payee, "amount": 7},
                          state["token"], label="write")
    if write["status"] == 200:
        state["paid"] += 7
        state["token"] = write["response"]["consistency_token"]
    for account, expected in ((payee, state["paid"]), (payer, 1_000_000 - state["paid"])):
        target = rng.choice([region, region, rng.choice(REGIONS)])
        send_request(target, f"accounts/{account}", token=state["token"] * (target != region), label="own_read", expected=expected)


def debit_while_frozen(rng: random.Random, region: str, account: str) -> None:
    freeze = send_write(region, account, "freezes")
    target = rng.choice(freeze["response"]["regions"]["applied"])
    retry_request(target, f"accounts/{account}/withdrawals", {"id": mint_id(target), "amount": 1},
                  label="write", expected_reason="account_frozen")
    send_write(region, account, "unfreezes")


def pay_with_similar_names(region: str) -> None:
    """Uses similar IDs on one account, each with another amount. An ID must be unknown before its write, and found after it."""
    rng, path = random.Random(f"{seed}/names/{region}"), f"accounts/{region}.names"
    for amount, name in enumerate(generate_similar_names(rng), 1):
        payment_id = f"{region}.{name}"
        retry_request(region, f"{path}/payments/{payment_id}", label="unused_id")
        send_write(region, f"{region}.names", "deposits", id=payment_id, amount=amount)
        retry_request(rng.choice([region, rng.choice(REGIONS)]), f"{path}/payments/{payment_id}", label="lookup")


def expect_outcome(rule: str, reasons: list[str], region: str, account: str, route: str, **body: Any) -> Json:
    """Sends a write whose reason must be one of reasons, where the empty reason means confirmed."""
    return retry_request(region, f"accounts/{account}/{route}", {"id": mint_id(region), **body}, label="write", rule=rule, reasons=reasons)


def race_for_new_account(rng: random.Random, region: str) -> str:
    """Opens and returns an account, on which every region attempts a withdrawal at once. The balance covers two."""
    account = f"{region}.race{next(id_counter)}"
    opening = retry_request(region, "accounts", {"id": account, "currency": "USD", "opening_balance": 1000}, label="open")
    expect_outcome("local_only", ["rights_unavailable"], region, account, "withdrawals", amount=1001, local_only=True)
    send_request(rng.choice(REGIONS), f"accounts/{account}", token=rng.choice(["", opening["response"]["consistency_token"]]),
                 label="own_read", expected=1000)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda target: expect_outcome("new_account_known", ["", "insufficient_funds", "rights_unavailable"],
                                                    target, account, "withdrawals", amount=400), REGIONS))
    return account


def capture_closed_hold(rng: random.Random, region: str) -> None:
    account = f"{region}.guard"
    hold = expect_outcome("hold_lifecycle", [""], region, account, "holds", to=rng.choice(CARDS), amount=10)
    route = f"holds/{hold['body']['id']}"
    expect_outcome("hold_lifecycle", [""], region, account, route + "/captures", amount=4, keep_open=True)
    void = send_write(region, account, route + "/voids")
    expect_outcome("hold_lifecycle", ["hold_closed"], region, account, route + "/captures", amount=1)
    send_request(rng.choice(REGIONS), f"accounts/{account}/{route}", token=void["response"]["consistency_token"], label="voided_hold")


def debit_after_unfreeze(rng: random.Random, region: str) -> None:
    account = f"{region}.guard"
    target = rng.choice(send_write(region, account, "freezes")["response"]["regions"]["applied"])
    expect_outcome("account_frozen", ["account_frozen"], target, account, rng.choice(["transfers", "holds"]), to=CARDS[0], amount=1)
    send_write(target, account, "deposits", amount=1)
    target = rng.choice(send_write(region, account, "unfreezes")["response"]["regions"]["applied"])
    expect_outcome("account_unfrozen", ["", "rights_unavailable"], target, account, "withdrawals", amount=1)


def send_invalid_writes(rng: random.Random, region: str) -> None:
    account, body = f"{region}.guard", {"id": mint_id(region), "to": CARDS[0], "amount": 1}
    path = f"accounts/{account}/transfers"
    field, value, status = rng.choice([("amount", 0, 400), ("amount", -1, 400), ("amount", "2.5", 400), ("amount", 2**63, 400),
                                       ("to", account, 400), ("unknown_field", 1, 400), ("reference", "r" * 2**18, 413)])
    retry_request(region, path, {**body, field: value}, label="invalid", expected=status)
    retry_request(region, path, body, label="invalid", expected=401, bearer_token="unknown")
    retry_request(region, f"accounts/{account}/payments/{body['id']}", label="unused_id")
    expect_outcome("invalid_payee", ["currency_mismatch"], region, account, "transfers", to="eu.euro", amount=1)
    expect_outcome("invalid_payee", ["account_not_found"], region, account, "transfers",
                   payees=[{"to": CARDS[0], "amount": 1}, {"to": f"{region}.missing", "amount": 1}])


def run_guard_client(region: str) -> None:
    rng = random.Random(f"{seed}/guard/{region}")
    while time.monotonic() < load_end:
        for scenario in (capture_closed_hold, debit_after_unfreeze, send_invalid_writes):
            scenario(rng, region)


def run_opening_client(region: str, accounts: list[str]) -> None:
    """Appends at most 100 new accounts to accounts, so that one batchGet can still read them all."""
    rng = random.Random(f"{seed}/opening/{region}")
    while time.monotonic() < load_end:
        accounts.append(race_for_new_account(rng, region))
        time.sleep(load_seconds / 100)


def advance_feed(region: str, **labels: Any) -> bool:
    """Attempts to read the page at the stored cursor of region, and returns whether the feed has ended."""
    call = send_request(region, "changes?cursor=" + feed_cursors[region], label="live_feed", **labels)
    feed_cursors[region] = call["response"].get("next_cursor", feed_cursors[region])
    return call["status"] == 200 and not call["response"]["has_more"]


def run_reconciling_client(region: str) -> None:
    """Reads the feed, statements, past balances, pages of entries and alarms while the faults occur."""
    rng, page_token = random.Random(f"{seed}/reconcile/{region}"), ""
    while time.monotonic() < load_end:
        advance_feed(region)
        account, end_time = rng.choice(RING), format_past_time(rng.uniform(0, 4))
        send_request(region, f"accounts/{account}/statement?page_size=1&end_time={end_time}", label="live_statement")
        send_request(region, f"accounts/{account}/balance?time={end_time}", label="past_balance")
        page = send_request(region, f"accounts/{region}.ring0/entries?page_size=3&page_token={page_token}", label="live_entries")
        page_token = page["response"].get("next_page_token") or page_token
        send_request(region, "status", label="alarms")
        time.sleep(0.25)


def run_client(index: int) -> None:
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


def record_fault(*arguments: str) -> Json:
    """Records a fault that takes effect between its time and its end."""
    fault = {"time": time.monotonic(), "end": time.monotonic(), "arguments": arguments}
    faults.append(fault)
    return fault


def run_fault(*arguments: str) -> None:
    fault = record_fault(*arguments)
    subprocess.run([binary, "fault", "--data-dir", data_directory, *arguments], check=True)
    fault["end"] = time.monotonic()


def list_nodes(regions: list[str]) -> list[str]:
    return [f"{region}-{suffix}" for region in regions for suffix in (1, 2, 3, "witness")]


def inject_mixed_faults() -> None:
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
            nodes = list_nodes(REGIONS)
        action = "pause" if node_fault.startswith("pause") else "stop" if node_fault == "stop" else "kill"
        for node in nodes:
            run_fault(action, node)
        if is_wipe:
            record_fault("wipe", nodes[0])
            shutil.rmtree(data_directory / nodes[0])
        time.sleep(rng.uniform(0.5, 2.5))
        for node in nodes:
            run_fault("resume" if action == "pause" else "start", node)
        time.sleep(rng.uniform(2, 4))
        run_fault("heal")
        time.sleep(rng.uniform(0.5, 2))


def kill_leader(region: str, shard: int) -> str:
    while not (leader := retry_request(region, "status", label="read")["response"]["shard_leaders"][shard]):
        time.sleep(0.05)
    run_fault("kill", leader)
    return leader


def count_applied_nets(region: str) -> dict[str, int]:
    """Returns nets_applied of each node of region that answers."""
    statuses = [send_request(region, "status", node=node, label="read") for node in endpoints["regions"][region]["nodes"]]
    return {call["node"]: int(call["response"]["counters"].get("nets_applied", 0)) for call in statuses if call["status"] == 200}


def write_backlog(region: str) -> None:
    """Writes about 8 MB of postings, since each credit repeats the metadata."""
    payees = [{"to": payee, "amount": 1} for payee in BULK]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: send_write(region, f"{region}.payer-bulk", "transfers", payees=payees, reference="r" * 256,
                                           metadata={"padding": random.randbytes(500).hex()}), range(200)))


def write_history(interval_seconds: float) -> None:
    """Writes enough for a checkpoint of every shard. Without one, the history files stay empty and a restart only replays the log."""
    for region in REGIONS:
        write_backlog(region)
        time.sleep(interval_seconds)


def call_at(start_time: float, function: Callable[..., Any], *arguments: Any, **keywords: Any) -> Any:
    time.sleep(max(0, start_time - time.monotonic()))
    return function(*arguments, **keywords)


def inject_catch_up_faults() -> None:
    """Heals long partitions, killing a leader on one side just before the heal and on the other during the catch-up."""
    rng = random.Random(seed)
    while time.monotonic() < load_end:
        regions, minority_size, shard = rng.sample(REGIONS, len(REGIONS)), rng.randint(1, 2), rng.randrange(4)
        origins = rng.sample([regions[0], regions[-1]], 2)
        counts_before = {region: count_applied_nets(region) for region in origins}
        run_fault("partition", ",".join(regions[:minority_size]), ",".join(regions[minority_size:]))
        with ThreadPoolExecutor() as pool:
            list(pool.map(write_backlog, origins))
        # The threads start well before the heal, because starting one can take over a second in this busy process.
        heal_time = time.monotonic() + 5
        with ThreadPoolExecutor(len(REGIONS) + 2) as pool:
            reads = [pool.submit(call_at, heal_time + 4.2, retry_request, region, "accounts:batchGet", {"ids": BULK}, label="bulk_balances")
                     for region in REGIONS]
            kills = [pool.submit(call_at, heal_time + offset, kill_leader, region, shard)
                     for region, offset in zip(origins, (rng.uniform(-0.4, -0.1), rng.uniform(0.1, 0.8)))]
            call_at(heal_time, run_fault, "heal")
        for read in reads:
            read.result()
        for region in origins:
            net_counts.append(sum(count - counts_before[region][node] for node, count in count_applied_nets(region).items()))
        for kill in kills:
            run_fault("start", kill.result())
        time.sleep(2)
        # An election without a link fault, during which no debit may be refused with rights_unavailable.
        leader = kill_leader(regions[2], shard)
        time.sleep(2)
        run_fault("start", leader)
        time.sleep(1)


def run_cluster_command(*arguments: str) -> None:
    fault = record_fault(*arguments)
    subprocess.run([binary, "cluster", *arguments, "--data-dir", data_directory], check=True, timeout=120)
    fault["end"] = time.monotonic()


def roll_back_disk(node: str) -> None:
    """Restarts node from a copy of its disk that lacks 2 s of acknowledged writes."""
    run_fault("pause", node)
    shutil.copytree(data_directory / node, directory / "old-disk")
    run_fault("resume", node)
    time.sleep(2)
    run_fault("kill", node)
    record_fault("roll_back", node)
    shutil.rmtree(data_directory / node)
    (directory / "old-disk").rename(data_directory / node)
    run_fault("start", node)


def corrupt_disk(pattern: str, node: str) -> None:
    """Restarts node with one inverted byte in the largest of its files that match pattern."""
    run_fault("kill", node)
    contents = {path: path.read_bytes().rstrip(b"\0") for path in (data_directory / node).glob(pattern)}
    path, content = max(contents.items(), key=lambda item: len(item[1]))
    record_fault("corrupt", node, path.name)
    with path.open("r+b") as file:
        file.seek(len(content) // 2)
        file.write(bytes([content[len(content) // 2] ^ 0xFF]))
    run_fault("start", node)


def move_replicas(node: str) -> None:
    """Moves every replica of node to a new node in its zone, and back."""
    region, new_node = node[:2], f"{node}-{next(id_counter)}"
    run_cluster_command("add", new_node, "--region", region, "--zone", f"{region}-{'abc'[int(node[-1]) - 1]}")
    run_cluster_command("drain", node)
    run_cluster_command("drain", node, "--undo")
    run_cluster_command("remove", new_node)


def inject_maintenance_faults() -> None:
    """Overlaps damaged disks and membership changes with link faults that leave every region reachable."""
    rng = random.Random(seed)
    # Each region always loses the same disk, since a shard tolerates one loss and corruption may be detected much later.
    nodes = itertools.cycle([f"{region}-{rng.randint(1, 3)}" for region in rng.sample(REGIONS, len(REGIONS))])
    corruptions: list[Callable[[str], None]] = [partial(corrupt_disk, pattern) for pattern in ("wal.*", "shard-*.stream-*")]
    operations = itertools.cycle(rng.sample([roll_back_disk, move_replicas, *corruptions], 4))
    link_faults = itertools.cycle(rng.sample(["block_one_direction", "block_both_directions", "loss", None], 4))
    while time.monotonic() < load_end:
        node, link_fault = next(nodes), next(link_faults)
        region, peer = node[:2], rng.choice([other for other in REGIONS if other != node[:2]])
        if link_fault == "loss":
            run_fault("loss", "5")
        elif link_fault:
            for direction in rng.sample([(region, peer), (peer, region)], 1 + (link_fault == "block_both_directions")):
                run_fault("block", *direction)
        time.sleep(3)
        next(operations)(node)
        run_cluster_command("wait", "--region", region)
        run_fault("heal")
        time.sleep(1.5)


def read_pages(region: str, path: str, **labels: Any) -> None:
    page_token = ""
    while True:
        page = retry_request(region, f"{path}page_size=1000&page_token={page_token}", **labels)
        if not (page_token := page["response"]["next_page_token"]):
            return


def read_final_state(region: str, accounts: list[str], end_time: str, phase: str) -> None:
    retry_request(region, "audit", label="final_audit", phase=phase)
    # Only two bulk accounts' histories are read, because of their size.
    for account in (account for account in accounts if account not in BULK[2:]):
        read_pages(region, f"accounts/{account}/entries?", label="entries", account=account, phase=phase)
        read_pages(region, f"accounts/{account}/statement?end_time={end_time}&", label="statement", account=account, phase=phase)
    for node in endpoints["regions"][region]["nodes"]:
        send_request(region, "status", node=node, label="alarms", phase=phase)
    page: Json = {"next_cursor": "", "has_more": True}
    while page["has_more"]:
        page = retry_request(region, "changes?cursor=" + page["next_cursor"], label="feed", phase=phase)["response"]
    # A cursor is valid until its region is restored.
    deadline = time.monotonic() + 60
    while phase in ("healed", "restarted") and not advance_feed(region, phase=phase) and time.monotonic() < deadline:
        time.sleep(0.05)


def repeat_write(write: Json) -> None:
    """Looks up, retries and contradicts an answered write, each in a random region."""
    account = write["path"].split("/")[1]
    retry_request(random.choice(REGIONS), f"accounts/{account}/payments/{write['body']['id']}", label="lookup")
    retry_request(random.choice(REGIONS), write["path"], write["body"], label="write")
    retry_request(random.choice(REGIONS), write["path"], {**write["body"], "reference": "another body"}, label="conflict")


def record_phase(pool: ThreadPoolExecutor, accounts: list[str], phase: str) -> None:
    """Reads every region's state 4.5 s after the last fault, and repeats the writes with similar IDs and 500 others."""
    time.sleep(4.5)
    list(pool.map(lambda region: retry_request(region, "accounts:batchGet", {"ids": accounts}, label="final_balances", phase=phase), REGIONS))
    end_time = format_past_time(3)
    list(pool.map(lambda region: read_final_state(region, accounts, end_time, phase), REGIONS))
    writes = list({call["body"]["id"]: call for call in calls if call["label"] == "write"}.values())
    list(pool.map(repeat_write, [write for write in writes if ".names/" in write["path"]] + random.sample(writes, 500)))


def back_up_region(region: str) -> Path:
    archive = directory / f"archive-{region}"
    subprocess.run([binary, "backup", "--data-dir", data_directory, "--region", region, archive], check=True)
    return archive


def replay_and_open(regions: list[str]) -> None:
    """Requires that regions are closed, and that a replay of every write changes nothing, since none was lost."""
    for region in regions:
        retry_request(region, "audit", label="ready")
        rejection = send_request(region, f"accounts/{region}.names/deposits", {"id": mint_id(region), "amount": 1}, label="closed")
        if rejection["status"] != 503:
            raise AssertionError(f"a write in a closed region got {rejection}, expected status 503")
    path = directory / "writes.jsonl"
    path.write_text("".join(format_replay_line(call) for call in calls if call["label"] == "write"))
    report = subprocess.run([binary, "replay", "--data-dir", data_directory, "--json", path], stdout=subprocess.PIPE, text=True, check=False)
    if report.returncode != 0 or set(json.loads(report.stdout)["counts"]) - {"other_region"} != {"skipped"}:
        raise AssertionError(f"the replay reported {report.stdout[:2000]}, expected only skipped writes")
    subprocess.run([binary, "open", "--data-dir", data_directory, *regions], check=True)


def restore_regions(regions: list[str], archive: Path) -> None:
    """Destroys the disks of regions, restores them from archive and the other regions, and opens them."""
    for node in list_nodes(regions):
        run_fault("kill", node)
        shutil.rmtree(data_directory / node)
    subprocess.run([binary, "restore", "--data-dir", data_directory, *regions, "--from", archive, "--accept-data-loss"], check=True)
    replay_and_open(regions)
    for node in list_nodes(regions):
        record_fault("start", node)


def record_recovery(pool: ThreadPoolExecutor, accounts: list[str]) -> None:
    """Records a phase after each of a crash of all nodes, a restore of one region, and a restore of all regions."""
    restored_region, source_region = random.Random(seed).sample(REGIONS, 2)
    archive = back_up_region(restored_region)
    # This deposit is newer than the archive, so it survives only in the other regions.
    send_write(restored_region, f"{restored_region}.names", "deposits", amount=1)
    for action in ("kill", "start"):
        for node in list_nodes(REGIONS):
            run_fault(action, node)
    record_phase(pool, accounts, "restarted")
    restore_regions([restored_region], archive)
    record_phase(pool, accounts, "region_restored")
    restore_regions(REGIONS, back_up_region(source_region))
    record_phase(pool, accounts, "all_restored")
    list(pool.map(drain_account, [f"{region}.names" for region in REGIONS]))


def drain_account(account: str) -> None:
    """Withdraws the whole balance in one region, and then one cent in each, to expose lost or duplicated rights."""
    region = random.choice(REGIONS)
    balance = int(retry_request(region, f"accounts/{account}", label="read")["response"]["balance"])
    for target, amount, expected in [(region, balance, 200)] * (balance > 0) + [(target, 1, 402) for target in REGIONS]:
        retry_request(target, f"accounts/{account}/withdrawals", {"id": mint_id(target), "amount": amount}, label="drain", expected=expected)


def run_scenario(pool: ThreadPoolExecutor) -> None:
    global load_end
    openings = dict.fromkeys(RING + CARDS, 10_000) | dict.fromkeys([*BULK, "eu.euro"], 0)
    openings |= {f"{region}.{name}": 1_000_000 for region in REGIONS for name in ("names", "payer-bulk", "guard")}
    for index in range(CLIENT_COUNT):
        for name, amount in (("payer", 1_000_000), ("payee", 0), ("frozen", 1_000_000)):
            openings[f"{REGIONS[index % len(REGIONS)]}.{name}{index}"] = amount
    accounts = list(openings)
    for account, amount in openings.items():
        currency = "EUR" if account == "eu.euro" else "USD"
        retry_request(account[:2], "accounts", {"id": account, "currency": currency, "opening_balance": amount}, label="open")
    for region in REGIONS:
        retry_request(region, "accounts:batchGet", {"ids": accounts}, label="read")

    # The catch-up schedule writes its own backlogs, and needs constant bulk balances after each heal.
    if schedule != "catch-up":
        write_history(0)
    load_end = time.monotonic() + load_seconds
    schedules = {"mixed": inject_mixed_faults, "catch-up": inject_catch_up_faults, "maintenance": inject_maintenance_faults}
    futures = [pool.submit(schedules[schedule])]
    if schedule != "catch-up":
        futures.append(pool.submit(write_history, load_seconds / 20))
    futures += [pool.submit(client, region) for client in (run_guard_client, run_reconciling_client) for region in REGIONS]
    futures += [pool.submit(run_opening_client, region, accounts) for region in REGIONS]
    futures += [pool.submit(run_client, index) for index in range(CLIENT_COUNT)]
    for future in futures + [pool.submit(pay_with_similar_names, region) for region in REGIONS]:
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
    record_phase(pool, accounts, "healed")
    list(pool.map(repeat_write, [call for call in calls if call["label"] == "write" and call["response"].get("reason") == "rights_unavailable"]))
    list(pool.map(drain_account, RING + CARDS))
    record_recovery(pool, accounts)


def main() -> None:
    # A full collection of the recorded calls stops every thread for seconds, which would look like missed deadlines.
    gc.disable()
    directory.mkdir(parents=True)
    with open(directory / "dev.log", "w") as log:
        cluster = subprocess.Popen([binary, "dev", "--data-dir", data_directory, "--base-port", "0"], stdout=log, stderr=log)
    try:
        while not (data_directory / "endpoints.json").exists():
            if cluster.poll() is not None:
                sys.exit(f"escrowdb dev exited; see {directory}/dev.log")
            time.sleep(0.1)
        endpoints.update(json.loads((data_directory / "endpoints.json").read_text()))
        with ThreadPoolExecutor(CLIENT_COUNT + 4 * len(REGIONS) + 2) as pool:
            run_scenario(pool)
    finally:
        cluster.terminate()
        cluster.wait()
        record = {"schedule": schedule, "calls": calls, "faults": faults, "net_counts": net_counts}
        (directory / "record.json").write_text(json.dumps(record))


if __name__ == "__main__":
    main()
