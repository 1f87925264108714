#!/usr/bin/env python3
"""Records and checks transactions, two_regions, closures, repeated messages, exports and feed consumers on a dev cluster with faults.

Usage: operations.py ESCROWDB_BINARY NEW_DIRECTORY SCENARIO SEED. Exits with 1 on a violation. SEED selects the faults.

  faults      nodes are killed, stopped, paused and lose their disks, regions crash and are cut off
  replay      a region is cut off, destroyed, restored, read, replayed and opened
  no-replay   every write has two_regions; a connected region is destroyed, restored, and opened without a replay
  backfill    as replay, but the other regions have a partition's writes only as net changes
  total-loss  all regions are destroyed, restored from an earlier backup, replayed and opened
"""
import contextlib
import json
import multiprocessing
import random
import shutil
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

from dev_deployment import DevDeployment
from ledger_api import Json, format_replay_line, format_time
from local_deployment import SETTLE_SECONDS
from operations_check import check_record
from operations_clients import OperationClients
from operations_readers import RegionReaders
from remote_session import Session, load_calls

REGIONS = ["us", "eu", "ap"]
LINKS: list[Json] = [{"between": pair, "round_trip_ms": round_trip_ms, "jitter_ms": 5}
                     for pair, round_trip_ms in ((["us", "eu"], 80), (["us", "ap"], 180), (["eu", "ap"], 160))]
# At this bandwidth, the backfill of a partition of 15 s takes several seconds.
NARROW_LINK = {"bandwidth_mbit_s": 16}
processes = multiprocessing.get_context("fork")


def run_clients(session: Session, region: str, stop_event: Event, is_always_durable: bool = False, writes_backlog: bool = False) -> None:
    has_failed = threading.Event()

    def repeat_step(step: Callable[[], None], pause_seconds: float) -> None:
        while not stop_event.is_set():
            try:
                step()
            except (KeyError, TimeoutError, ValueError) as error:
                print(f"{region} {step}: {error!r}"[:1500], flush=True)
                has_failed.set()
            time.sleep(pause_seconds)

    clients = OperationClients(session, region, is_always_durable)
    clients.open_accounts()
    steps = clients.list_steps() + RegionReaders(session, region, []).list_steps() + [(clients.write_backlog, 0.05)] * writes_backlog
    with ThreadPoolExecutor(len(steps)) as pool:
        list(pool.map(repeat_step, *zip(*steps)))
    sys.exit(has_failed.is_set())


class Scenario:
    def __init__(self, deployment: DevDeployment, seed: int) -> None:
        self.deployment, self.rng = deployment, random.Random(seed)
        self.session = Session(deployment.endpoints_path, deployment.record_directory, "operations")
        self.has_client_failed = False
        self.earliest_cut_off = time.time() + 5

    @contextlib.contextmanager
    def run_in_each_region(self, function: Callable[[str], None]) -> Iterator[None]:
        """Uses a process per region, since the threads of one process share a core."""
        children = [processes.Process(target=function, args=(region,), daemon=True) for region in REGIONS]
        for child in children:
            child.start()
        yield
        for child in children:
            child.join()
        self.has_client_failed |= any(child.exitcode for child in children)

    @contextlib.contextmanager
    def record_load(self, **options: bool) -> Iterator[None]:
        stop_event = processes.Event()
        with self.run_in_each_region(lambda region: run_clients(self.session, region, stop_event, **options)):
            time.sleep(10)
            yield
            stop_event.set()

    def record_command(self, label: str, *arguments: str | Path, read_result: Callable[[], Json] = dict, **annotations: Any) -> Json:
        """Records a command like a call. Its status is its exit status."""
        start = time.time()
        result = self.deployment.run_command(*arguments, check=False)
        call = {"label": label, "command": list(map(str, arguments)), "region": REGIONS[0], "start": start, "end": time.time(), "status": result.returncode,
                "response": json.loads(result.stdout or "{}") if "--json" in arguments else {}, "error": result.stderr[-1000:]} | read_result() | annotations
        self.session.file.write(json.dumps(call).encode() + b"\n")
        print(time.strftime("%X"), label, "exited with", result.returncode, json.dumps(call["response"])[:600], flush=True)
        return call

    def export_balances(self, region: str, cut_off: str, *flags: str) -> None:
        path = self.deployment.directory / "balances.csv"
        path.write_text("previous")
        self.record_command("export", "export", path, "--json", "--region", region, "--at", cut_off, *flags, region=region, cut_off=cut_off,
                            read_result=lambda: {"file": path.read_text(), "mode": path.stat().st_mode & 0o777})

    def interrupt_nodes(self, action: str, *targets: str, deletes_disks: bool = False) -> None:
        self.deployment.apply_node_fault(action, *targets)
        if deletes_disks:
            self.deployment.delete_disks(*targets)
        time.sleep(self.rng.uniform(0.5, 2.5))
        self.deployment.apply_node_fault("resume" if action == "pause" else "start", *targets)
        time.sleep(3)

    def pick_nodes(self, count: int = 1) -> list[str]:
        return [f"{region}-{number}" for region in REGIONS for number in self.rng.sample([1, 2, 3], count)]

    def cut_off_region(self, seconds: float, during: Callable[[], None]) -> None:
        with self.deployment.isolate_region(self.rng.choice(REGIONS)):
            end_time = time.monotonic() + seconds
            time.sleep(3)
            during()
            time.sleep(max(0, end_time - time.monotonic()))
        time.sleep(SETTLE_SECONDS)

    def export_in_partition(self) -> None:
        for flags in (["--timeout", "2s"], ["--allow-provisional"]):
            self.export_balances(self.rng.choice(REGIONS), format_time(time.time() - 1), *flags)

    def inject_faults(self) -> None:
        faults: list[Callable[[], None]] = [
            *[lambda: self.interrupt_nodes("kill", *self.pick_nodes())] * 2, *[lambda: self.interrupt_nodes("pause", *self.pick_nodes())] * 2,
            lambda: self.interrupt_nodes("stop", *self.pick_nodes()), lambda: self.interrupt_nodes("pause", *self.pick_nodes(2)[:2]),
            lambda: self.interrupt_nodes("kill", *self.pick_nodes(), deletes_disks=True), lambda: self.interrupt_nodes("kill", self.rng.choice(REGIONS)),
            lambda: self.interrupt_nodes("kill", *REGIONS), lambda: self.cut_off_region(12, self.export_in_partition),
            lambda: self.cut_off_region(10, lambda: self.interrupt_nodes("kill", *self.pick_nodes()))]
        with self.record_load(writes_backlog=True):
            for fault in self.rng.sample(faults, len(faults)):
                fault()
                # A shard tolerates one lost disk at a time, and no other fault until that has caught up.
                self.deployment.run_command("cluster", "wait")
                self.export_balances(self.rng.choice(REGIONS), format_time(time.time() - 2))

    def destroy_regions(self, *regions: str) -> None:
        with self.deployment.log_fault("destroy", *regions):
            self.deployment.apply_node_fault("kill", *regions)
            self.deployment.delete_disks(*regions)

    def restore_regions(self, regions: list[str], *flags: str | Path) -> None:
        with self.deployment.log_fault("start", *regions):
            self.deployment.run_command("restore", *regions, "--accept-data-loss", *flags)
        shutil.copy(next(self.deployment.data_directory.glob("restore-*/output/report.json")), self.deployment.record_directory / "report-restore.json")
        self.deployment.run_command("audit")
        calls = load_calls(self.deployment.record_directory)
        for region in regions:
            RegionReaders(self.session, region, calls).read_survivors()
        self.record_command("early_open", "open", *regions)

    def open_regions(self, *regions_and_flags: str) -> None:
        with self.deployment.log_fault("open", *set(regions_and_flags) & set(REGIONS)):
            self.deployment.run_command("open", *regions_and_flags)
        time.sleep(6)

    def replay_record(self, label: str) -> None:
        path = self.deployment.directory / "writes.jsonl"
        path.write_text("".join(format_replay_line(call) for call in load_calls(self.deployment.record_directory) if call["label"] == "write"))
        self.record_command(label, "replay", "--json", path)

    def lose_region_and_replay(self) -> None:
        region = self.rng.choice(REGIONS)
        with self.record_load():
            self.interrupt_nodes("kill", *self.pick_nodes())
            with self.deployment.isolate_region(region):
                time.sleep(8)
                self.destroy_regions(region)
            self.restore_regions([region])
            self.replay_record("replay")
            self.replay_record("second_replay")
            self.open_regions(region)

    def lose_region_without_replay(self) -> None:
        region = self.rng.choice(REGIONS)
        with self.record_load(is_always_durable=True):
            self.interrupt_nodes("kill", *self.pick_nodes())
            self.destroy_regions(region)
            self.restore_regions([region])
            self.open_regions(region, "--accept-data-loss")

    def lose_region_during_backfill(self) -> None:
        region = self.rng.choice(REGIONS)
        with self.record_load(writes_backlog=True):
            with self.deployment.log_fault("last_copy", region):
                pass
            with self.deployment.isolate_region(region):
                time.sleep(15)
            time.sleep(2.5)
            with self.deployment.isolate_region(region):
                time.sleep(2)
                self.destroy_regions(region)
            self.restore_regions([region])
            self.replay_record("replay")
            self.open_regions(region)
            self.earliest_cut_off = time.time()

    def lose_all_regions(self) -> None:
        backup_directory = self.deployment.directory / "backup"
        with self.record_load():
            with self.deployment.log_fault("last_copy", *REGIONS):
                self.deployment.run_command("backup", "--region", self.rng.choice(REGIONS), backup_directory)
            self.cut_off_region(4, lambda: None)
        self.destroy_regions(*REGIONS)
        self.restore_regions(REGIONS, "--from", backup_directory)
        self.replay_record("replay")
        self.open_regions(*REGIONS)

    def record_state(self) -> None:
        time.sleep(SETTLE_SECONDS)
        calls = load_calls(self.deployment.record_directory)
        with self.run_in_each_region(lambda region: RegionReaders(self.session, region, calls).read_state()):
            cut_off = format_time(self.rng.uniform(self.earliest_cut_off, calls[-1]["end"]))
            for region in REGIONS:
                self.export_balances(region, cut_off)


def main() -> None:
    scenarios = {"faults": Scenario.inject_faults, "replay": Scenario.lose_region_and_replay, "no-replay": Scenario.lose_region_without_replay,
                 "backfill": Scenario.lose_region_during_backfill, "total-loss": Scenario.lose_all_regions}
    if len(sys.argv) != 5 or sys.argv[3] not in scenarios:
        sys.exit(__doc__)
    directory = Path(sys.argv[2])
    deployment = DevDeployment(sys.argv[1], directory, "--topology", directory / "topology.json", "--local-history", "16MiB")
    (directory / "topology.json").write_text(json.dumps({"regions": REGIONS, "links": [link | NARROW_LINK if sys.argv[3] == "backfill" else link for link in LINKS]}))
    with deployment:
        scenario = Scenario(deployment, int(sys.argv[4]))
        scenarios[sys.argv[3]](scenario)
        scenario.record_state()
    has_violation = check_record(deployment.record_directory)
    sys.exit("a client got no answer or an unexpected one" if scenario.has_client_failed else has_violation)


if __name__ == "__main__":
    main()
