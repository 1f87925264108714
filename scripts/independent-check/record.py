#!/usr/bin/env python3
"""Records the JSON requests and responses of clients while a dev cluster suffers random faults.

Usage: record.py ESCROWDB_BINARY NEW_DIRECTORY SEED LOAD_SECONDS [mixed|catch-up].
check.py checks the result, NEW_DIRECTORY/record.json.
"""
import gc
import http.client
import itertools
import json
import random
import shutil
import string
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
# The bulk accounts receive large credits during a partition, so that its backlog needs net changes.
BULK = [f"us.bulk{index}" for index in range(32)]
BASE62_DIGITS = string.digits + string.ascii_uppercase + string.ascii_lowercase
CLIENT_COUNT = 40
FINAL_STATUSES = (200, 400, 402, 404, 409)

binary, directory, seed, load_seconds = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])
schedule = sys.argv[5] if sys.argv[5:] else "mixed"
data_directory = directory / "data"
calls, faults, net_counts, endpoints = [], [], [], {}
id_counter = itertools.count()
load_end = float("inf")


def mint_ordered_name(rng, offset_seconds):
    """Returns a name in the SDK's time-ordered format, whose time is offset_seconds after the present."""
    milliseconds = int((time.time() + offset_seconds) * 1000)
    time_digits = [BASE62_DIGITS[milliseconds // 62**power % 62] for power in reversed(range(8))]
    return "".join(time_digits + ["-"] + rng.choices(BASE62_DIGITS, k=13))


def mint_id(region):
    """Returns a new ID in a random format. The stored encoding of a time-ordered name changes at offsets of -232 s and 30 s."""
    number = next(id_counter)
    rng = random.Random(f"{seed}/id/{number}")
    ordered_names = [mint_ordered_name(rng, offset + rng.uniform(-0.05, 0.05)) for offset in (0, 30, -232.144, rng.uniform(-1e9, 1e9))]
    return f"{region}." + rng.choice([f"p{number}", f"p{number}".ljust(64, "_"), *ordered_names])


def generate_similar_names(rng):
    """Returns distinct names in random order: the shortest, the longest, and time-ordered ones with their one-character variants."""
    names = [*"0Aaz._-", "z" * 64, "z" * 63, "z" * 63 + "y"]
    for name in (mint_ordered_name(rng, 0), "00000000-" + "0" * 13, "zzzzzzzz-" + "z" * 13):
        names += [name, name[:-1], name + "0"]
        names += [name[:index] + character + name[index + 1:] for index in range(len(name))
                  for character in (rng.choice(BASE62_DIGITS), rng.choice("._-"), name[index].swapcase())]
    names = sorted(set(names))
    return rng.sample(names, len(names))


def send_request(region, path, body=None, token="", node=None, **labels):
    """Makes one attempt on node, by default a random node of region. Status 0 means no response."""
    node = node or random.choice(endpoints["regions"][region]["nodes"])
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


def pay_with_similar_names(region):
    """Uses similar IDs on one account, each with another amount. An ID must be unknown before its write, and found after it."""
    rng, path = random.Random(f"{seed}/names/{region}"), f"accounts/{region}.names"
    for amount, name in enumerate(generate_similar_names(rng), 1):
        payment_id = f"{region}.{name}"
        retry_request(region, f"{path}/payments/{payment_id}", label="unused_id")
        send_write(region, f"{region}.names", "deposits", id=payment_id, amount=amount)
        retry_request(rng.choice([region, rng.choice(REGIONS)]), f"{path}/payments/{payment_id}", label="lookup")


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


def list_nodes(regions):
    return [f"{region}-{suffix}" for region in regions for suffix in (1, 2, 3, "witness")]


def inject_mixed_faults():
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
            faults.append({"time": time.monotonic(), "arguments": ["wipe", nodes[0]]})
            shutil.rmtree(data_directory / nodes[0])
        time.sleep(rng.uniform(0.5, 2.5))
        for node in nodes:
            run_fault("resume" if action == "pause" else "start", node)
        time.sleep(rng.uniform(2, 4))
        run_fault("heal")
        time.sleep(rng.uniform(0.5, 2))


def kill_leader(region, shard):
    while not (leader := retry_request(region, "status", label="read")["response"]["shard_leaders"][shard]):
        time.sleep(0.05)
    run_fault("kill", leader)
    return leader


def count_applied_nets(region):
    """Returns nets_applied of each node of region that answers."""
    statuses = [send_request(region, "status", node=node, label="read") for node in endpoints["regions"][region]["nodes"]]
    return {call["node"]: int(call["response"]["counters"].get("nets_applied", 0)) for call in statuses if call["status"] == 200}


def write_backlog(region):
    """Writes about 8 MB of postings, since each credit repeats the metadata."""
    payees = [{"to": payee, "amount": 1} for payee in BULK]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: send_write(region, f"{region}.payer-bulk", "transfers", payees=payees, reference="r" * 256,
                                           metadata={"padding": random.randbytes(500).hex()}), range(200)))


def call_at(start_time, function, *arguments, **keywords):
    time.sleep(max(0, start_time - time.monotonic()))
    return function(*arguments, **keywords)


def inject_catch_up_faults():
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


def read_pages(region, path, **labels):
    page_token = ""
    while True:
        page = retry_request(region, f"{path}page_size=1000&page_token={page_token}", **labels)
        if not (page_token := page["response"]["next_page_token"]):
            return


def read_final_state(region, accounts, end_time, phase):
    retry_request(region, "audit", label="final_audit", phase=phase)
    # Only two bulk accounts' histories are read, because of their size.
    for account in (account for account in accounts if account not in BULK[2:]):
        read_pages(region, f"accounts/{account}/entries?", label="entries", account=account, phase=phase)
        read_pages(region, f"accounts/{account}/statement?end_time={end_time}&", label="statement", account=account, phase=phase)
    page = {"next_cursor": "", "has_more": True}
    while page["has_more"]:
        page = retry_request(region, "changes?cursor=" + page["next_cursor"], label="feed", phase=phase)["response"]


def repeat_write(write):
    """Looks up, retries and contradicts an answered write, each in a random region."""
    account = write["path"].split("/")[1]
    retry_request(random.choice(REGIONS), f"accounts/{account}/payments/{write['body']['id']}", label="lookup")
    retry_request(random.choice(REGIONS), write["path"], write["body"], label="write")
    retry_request(random.choice(REGIONS), write["path"], {**write["body"], "reference": "another body"}, label="conflict")


def record_phase(pool, accounts, phase):
    """Reads every region's state 4.5 s after the last fault, and repeats the writes with similar IDs and 500 others."""
    time.sleep(4.5)
    list(pool.map(lambda region: retry_request(region, "accounts:batchGet", {"ids": accounts}, label="final_balances", phase=phase), REGIONS))
    end_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3))
    list(pool.map(lambda region: read_final_state(region, accounts, end_time, phase), REGIONS))
    writes = list({call["body"]["id"]: call for call in calls if call["label"] == "write"}.values())
    list(pool.map(repeat_write, [write for write in writes if ".names/" in write["path"]] + random.sample(writes, 500)))


def back_up_region(region):
    archive = directory / f"archive-{region}"
    subprocess.run([binary, "backup", "--data-dir", data_directory, "--region", region, archive], check=True)
    return archive


def restore_regions(regions, archive):
    """Destroys the disks of regions, and restores them from archive and the other regions."""
    for node in list_nodes(regions):
        run_fault("kill", node)
        shutil.rmtree(data_directory / node)
    subprocess.run([binary, "restore", "--data-dir", data_directory, *regions, "--from", archive, "--accept-data-loss"], check=True)
    faults.extend({"time": time.monotonic(), "arguments": ["start", node]} for node in list_nodes(regions))


def record_recovery(pool, accounts):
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


def drain_account(account):
    """Withdraws the whole balance in one region, and then one cent in each, to expose lost or duplicated rights."""
    region = random.choice(REGIONS)
    balance = int(retry_request(region, f"accounts/{account}", label="read")["response"]["balance"])
    for target, amount, expected in [(region, balance, 200)] * (balance > 0) + [(target, 1, 402) for target in REGIONS]:
        retry_request(target, f"accounts/{account}/withdrawals", {"id": mint_id(target), "amount": amount}, label="drain", expected=expected)


def run_scenario(pool):
    global load_end
    openings = dict.fromkeys(RING + CARDS, 10_000) | dict.fromkeys(BULK, 0)
    openings |= {f"{region}.{name}": 1_000_000 for region in REGIONS for name in ("names", "payer-bulk")}
    for index in range(CLIENT_COUNT):
        for name, amount in (("payer", 1_000_000), ("payee", 0), ("frozen", 1_000_000)):
            openings[f"{REGIONS[index % len(REGIONS)]}.{name}{index}"] = amount
    accounts = list(openings)
    for account, amount in openings.items():
        retry_request(account[:2], "accounts", {"id": account, "currency": "USD", "opening_balance": amount}, label="open")
    for region in REGIONS:
        retry_request(region, "accounts:batchGet", {"ids": accounts}, label="read")

    load_end = time.monotonic() + load_seconds
    futures = [pool.submit({"mixed": inject_mixed_faults, "catch-up": inject_catch_up_faults}[schedule])]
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


def main():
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
        with ThreadPoolExecutor(CLIENT_COUNT + len(REGIONS) + 1) as pool:
            run_scenario(pool)
    finally:
        cluster.terminate()
        cluster.wait()
        (directory / "record.json").write_text(json.dumps({"calls": calls, "faults": faults, "net_counts": net_counts}))


if __name__ == "__main__":
    main()
