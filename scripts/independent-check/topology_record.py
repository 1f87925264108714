#!/usr/bin/env python3
"""Records clients of a dev cluster while its gateways, hubs, shards or regions change and its nodes fail.

Usage: topology_record.py ESCROWDB_BINARY NEW_DIRECTORY SEED gateways|split|regions
topology_check.py checks the result, NEW_DIRECTORY/record. topology.sh runs both for every scenario.
"""
import contextlib
import itertools
import json
import multiprocessing
import random
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

from dev_deployment import DevDeployment
from local_deployment import SETTLE_SECONDS
from remote_record import drain_accounts, record_state
from remote_session import load_calls
from topology_clients import IMPORTED_ACCOUNT_COUNT, TopologyClients, format_imported_account, get_imported_currency, get_next_cursor, read_partition_page
from topology_cluster import Operator, create_timer
from topology_session import TopologySession

RECORDER_TIMEOUT_SECONDS = 120
REPEAT_COUNT = 300
ROUND_TRIPS_MS = {("us", "eu"): 80, ("us", "ap"): 180, ("eu", "ap"): 160}
# The recorders start while the operator has threads, which a fork would not copy.
process_context = multiprocessing.get_context("spawn")


class Scenario(NamedTuple):
    regions: list[str]
    flags: list[str]
    retiring_regions: list[str]
    run_operations: Callable[[Operator, Callable[[str], None]], None]


def probe_gateway(operator: Operator, name: str, is_ready: bool) -> None:
    node = next(node for node in operator.session.list_nodes("us") if node["name"] == name)
    call = {"label": "readiness", "region": "us", "node": name, "is_ready": is_ready, "start": time.time()}
    with contextlib.closing(operator.session.create_connection(node)) as connection:
        connection.request("GET", "/readyz")
        operator.session.file.write(json.dumps(call | {"status": connection.getresponse().status, "end": time.time()}).encode() + b"\n")


def change_gateways(operator: Operator) -> None:
    for action in ("kill", "pause", "stop"):
        operator.inject_fault(action, 4.5, *(operator.rng.choice(operator.list_names(region, True)) for region in ("us", "eu")))
        time.sleep(1)
    with operator.log_event("add_gateway", "us-gateway-9"):
        operator.run_command("add", "us-gateway-9", "--region", "us", "--gateway")
    time.sleep(0.5)
    probe_gateway(operator, "us-gateway-9", True)
    time.sleep(3)
    # The recorder sends some requests to any node, so the command would wait its full 30 s for an idle gateway.
    with operator.log_event("drain_gateway", "us-gateway-1"):
        operator.run_command("drain", "us-gateway-1", should_interrupt=create_timer(2))
    probe_gateway(operator, "us-gateway-1", False)
    time.sleep(3)
    operator.apply_fault("kill", "us-gateway-1")
    operator.run_command("remove", "us-gateway-1")
    operator.inject_fault("kill", 4, *operator.list_names("eu", True))


def fail_hubs(operator: Operator) -> None:
    for action in ("pause", "kill", "pause", "wipe"):
        operator.run_command("wait")
        hubs = [operator.find_hub(region) for region in ("us", "eu")]
        with operator.hold_fault(action, *hubs), operator.log_event("hub_outage", " ".join(hubs)):
            time.sleep(3)
        time.sleep(1)


def fail_shards(operator: Operator) -> None:
    for region, shard in (("us", 0), ("eu", 1)):
        operator.run_command("wait")
        other_nodes = operator.list_replica_nodes(region, f"shard-{1 - shard}")
        nodes = [name for name in operator.list_replica_nodes(region, f"shard-{shard}") if name not in other_nodes]
        with operator.hold_fault("kill", *nodes[:2]), operator.log_event("quorum_loss", f"{region}/{shard}"):
            time.sleep(5)
        time.sleep(2)
    for action in ("pause", "kill"):
        operator.run_command("wait")
        leaders = [operator.read_status(region, f"{region}-1")["shard_leaders"][operator.rng.randrange(2)] for region in ("us", "eu")]
        operator.inject_fault(action, 2.5, *leaders)


def run_gateway_scenario(operator: Operator, _: Callable[[str], None]) -> None:
    change_gateways(operator)
    time.sleep(4)
    fail_hubs(operator)
    fail_shards(operator)
    operator.run_command("wait")
    with operator.inject_random_faults("us", "eu", isolated_regions=("eu",)):
        time.sleep(15)


def run_split_scenario(operator: Operator, _: Callable[[str], None]) -> None:
    regions = operator.session.regions
    with operator.inject_random_faults(*regions):
        operator.run_command("split-shards", "--shards", "2", "--prepare-only")
        operator.run_command("split-shards", "--abort")
    operator.run_command("wait")
    time.sleep(4)
    with operator.log_event("split", "2"), operator.log_event("split_without_faults", "2"):
        operator.run_command("split-shards", "--shards", "2")
    time.sleep(8)
    with operator.log_event("split", "4"), operator.inject_random_faults(*regions, isolated_regions=tuple(regions)):
        operator.run_interrupted(6, "split-shards", "--shards", "4")
        operator.run_command("split-shards", "--shards", "4")
        time.sleep(5)
    operator.run_command("wait")
    operator.run_command("split-shards", "--shards", "8", "--prepare-only")
    with operator.log_event("split", "8"):
        operator.run_command("split-shards", "--shards", "8", should_interrupt=lambda: operator.read_status("us", "us-1").get("split_state") != "preparing")
        with operator.hold_fault("isolate", "ap"):
            operator.inject_fault("kill", 2, *(operator.rng.choice(operator.list_names(region)) for region in regions))
            time.sleep(3)
        operator.run_command("split-shards", "--shards", "8")


def interrupt_in_state(operator: Operator, states: tuple[str, ...], command: str, region: str, *flags: str) -> None:
    operator.run_command(command, region, *flags, should_interrupt=lambda: operator.read_status("us", "us-1").get("region_states", {}).get(region) in states)


def add_region(operator: Operator) -> None:
    with operator.inject_random_faults("us", "eu", "ap", isolated_regions=("ap",)):
        operator.run_command("add-region", "me", "--prepare-only")
        operator.run_command("add-region", "me", "--abort")
        operator.run_interrupted(5, "add-region", "me", "--prepare-only")
    with operator.log_event("addition", "me"):
        operator.inject_fault("wipe", 0.5, "me-2")
        interrupt_in_state(operator, ("member",), "add-region", "me")
        with operator.hold_fault("isolate", operator.rng.choice(["me", "us"])):
            operator.inject_fault("kill", 3, "me-1")
        operator.run_interrupted(2, "add-region", "me")
    operator.run_command("add-region", "me")


def retire_regions(operator: Operator) -> None:
    """Retires ap into eu, and then eu into me. The dev cluster stops the nodes of a retired region, so they fail only before the last step."""
    with operator.inject_random_faults("us", "eu", "ap", "me", isolated_regions=("ap", "me")):
        time.sleep(6)
        operator.run_command("retire-region", "ap", "--successor", "eu", "--prepare-only")
        time.sleep(6)
        operator.run_command("retire-region", "ap", "--abort")
        time.sleep(3)
    with operator.inject_random_faults("us", "eu", "me", isolated_regions=("eu", "us")), operator.log_event("retirement", "ap"):
        operator.run_interrupted(8, "retire-region", "ap", "--successor", "eu")
    operator.run_command("retire-region", "ap", "--successor", "eu")
    time.sleep(8)
    with operator.log_event("retirement", "eu"):
        interrupt_in_state(operator, ("stopping", "sealed"), "retire-region", "eu", "--successor", "me")
        with operator.hold_fault("isolate", operator.rng.choice(["eu", "me", "us"])):
            operator.inject_fault("wipe", 1, "eu-2")
            operator.inject_fault("kill", 2, "eu-1", "me-1")
        operator.run_command("retire-region", "eu", "--successor", "me")


def run_region_scenario(operator: Operator, start_clients: Callable[[str], None]) -> None:
    """The last step splits shards that have the IDs of two retired regions."""
    add_region(operator)
    start_clients("me")
    retire_regions(operator)
    for region, (number, zone) in itertools.product(("us", "me"), ((5, "b"), (6, "c"))):
        operator.run_command("add", f"{region}-{number}", "--region", region, "--zone", f"{region}-{zone}", "--no-rebalance")
    with operator.inject_random_faults("us", "me", isolated_regions=("me",)), operator.log_event("split", "4"):
        operator.run_command("split-shards", "--shards", "4")
        time.sleep(5)


SCENARIOS = {
    "gateways": Scenario(["us", "eu"], ["--nodes=7", "--shards=2", "--gateways=3"], [], run_gateway_scenario),
    "split": Scenario(["us", "eu", "ap"], ["--nodes=6", "--shards=1", "--gateways=1"], [], run_split_scenario),
    "regions": Scenario(["us", "eu", "ap"], ["--nodes=4", "--shards=2", "--gateways=1"], ["ap", "eu"], run_region_scenario),
}


def open_session(directory: Path, name: str, regions: list[str]) -> TopologySession:
    return TopologySession(directory / "data" / "endpoints.json", directory / "record", name, regions)


def record_load(directory: Path, regions: list[str], region: str, will_retire: bool) -> None:
    clients = TopologyClients(open_session(directory, "load", regions), region, will_retire)
    clients.open_accounts()
    clients.run_load((directory / "stop").exists, *clients.list_clients())


def record_final_state(directory: Path, regions: list[str], region: str) -> None:
    session, calls = open_session(directory, "final", regions), load_calls(directory / "record")
    record_state(session, region, calls, "final", REPEAT_COUNT)
    cursors = {call["consumer"]: get_next_cursor(call) for call in calls if call["label"] == "partition_page" and get_next_cursor(call)}
    for consumer, cursor in cursors.items():
        home_region, index = consumer.split("/")
        has_ended = session.resolve_region(home_region) != region
        while not has_ended:
            cursor, has_ended = read_partition_page(session, home_region, int(index), cursor)
    for node in session.list_nodes(region):
        session.retry_request(region, "accounts/us.check-payer", label="account", node=node, phase="final")


def record_drain(directory: Path, regions: list[str], region: str) -> None:
    drain_accounts(open_session(directory, "drain", regions), region)


def start_process(function: Callable[..., None], *arguments: object) -> multiprocessing.process.BaseProcess:
    process = process_context.Process(target=function, args=arguments, daemon=True)
    process.start()
    return process


def wait_for_processes(processes: list[multiprocessing.process.BaseProcess]) -> None:
    for process in processes:
        process.join(RECORDER_TIMEOUT_SECONDS)
        if process.exitcode != 0:
            raise RuntimeError(f"a recorder has exit code {process.exitcode} after at most {RECORDER_TIMEOUT_SECONDS} s, expected 0")


def import_accounts(operator: Operator) -> None:
    path = operator.directory / "accounts.csv"
    rows = [f"{format_imported_account(index)},{get_imported_currency(index)},0\n" for index in range(IMPORTED_ACCOUNT_COUNT)]
    path.write_text("".join(["id,currency,opening_balance\n", *rows]))
    operator.deployment.run_command("import", path)
    for region in operator.session.regions:
        while int(operator.session.retry_request(region, "audit", label="setup")["response"]["account_count"]) < IMPORTED_ACCOUNT_COUNT:
            time.sleep(0.1)


def record_scenario(operator: Operator, scenario: Scenario) -> None:
    directory, client_regions, processes = operator.directory, [], []

    def start_clients(region: str) -> None:
        client_regions.append(region)
        processes.append(start_process(record_load, directory, scenario.regions, region, region in scenario.retiring_regions))

    with operator.log_event("import", str(IMPORTED_ACCOUNT_COUNT)):
        import_accounts(operator)
    for region in scenario.regions:
        start_clients(region)
    time.sleep(8)
    scenario.run_operations(operator, start_clients)
    operator.run_command("wait")
    time.sleep(SETTLE_SECONDS)
    (directory / "stop").touch()
    wait_for_processes(processes)
    time.sleep(SETTLE_SECONDS)
    regions = operator.session.list_serving_regions()
    for function, targets in ((record_final_state, regions), (record_drain, client_regions)):
        with operator.log_event(function.__name__, " ".join(targets)):
            wait_for_processes(list(map(partial(start_process, function, directory, regions), targets)))


def write_topology(directory: Path, regions: list[str]) -> Path:
    links = [{"between": pair, "round_trip_ms": ROUND_TRIPS_MS[pair]} for pair in itertools.combinations(regions, 2)]
    directory.mkdir(parents=True)
    (directory / "topology.json").write_text(json.dumps({"regions": regions, "links": links}))
    return directory / "topology.json"


def main() -> None:
    if len(sys.argv) != 5 or sys.argv[4] not in SCENARIOS:
        sys.exit(__doc__)
    binary, directory, scenario = sys.argv[1], Path(sys.argv[2]), SCENARIOS[sys.argv[4]]
    with DevDeployment(binary, directory, "--local-history=8MiB", "--topology", write_topology(directory, scenario.regions), *scenario.flags) as deployment:
        operator = Operator(deployment, open_session(directory, "operator", scenario.regions), random.Random(int(sys.argv[3])))
        with operator.log_event("scenario", sys.argv[4]):
            record_scenario(operator, scenario)


if __name__ == "__main__":
    main()
