"""Operates a dev cluster for topology_record.py, and logs each fault and command with its start and end."""
import contextlib
import json
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from dev_deployment import DevDeployment
from ledger_api import Json
from topology_clients import summarize_status
from topology_session import TopologySession

COMMAND_TIMEOUT_SECONDS = 120
# A command may wait for as long as faults continue.
MAX_FAULT_PERIOD_SECONDS = float(os.environ.get("MAX_FAULT_PERIOD_SECONDS", "25"))
END_ACTIONS = {"kill": "start", "stop": "start", "wipe": "start", "pause": "resume", "isolate": "heal"}


class Operator:
    def __init__(self, deployment: DevDeployment, session: TopologySession, rng: random.Random) -> None:
        self.deployment, self.directory, self.session, self.rng = deployment, deployment.directory, session, rng

    @contextlib.contextmanager
    def log_event(self, action: str, target: str) -> Iterator[Json]:
        """Yields the event, whose action the caller may replace."""
        event: Json = {"start": time.time(), "action": action, "target": target}
        try:
            yield event
        finally:
            event["end"] = time.time()
            print(time.strftime("%X", time.localtime(event["start"])), event["action"], target, f"{event['end'] - event['start']:.1f} s", flush=True)
            with open(self.directory / "record" / "events.jsonl", "a") as log:
                log.write(json.dumps(event) + "\n")

    def apply_fault(self, action: str, target: str) -> None:
        """A stop is logged as a kill, and a wipe as a kill and then a wipe."""
        arguments = {"wipe": ["kill", target], "heal": ["heal"]}.get(action, [action, target])
        with self.log_event("kill" if action in ("stop", "wipe") else action, target):
            self.deployment.run_command("fault", *arguments)
        if action == "wipe":
            with self.log_event(action, target):
                self.deployment.delete_disks(target)

    @contextlib.contextmanager
    def hold_fault(self, action: str, *targets: str) -> Iterator[None]:
        for target in targets:
            self.apply_fault(action, target)
        yield
        for target in targets:
            self.apply_fault(END_ACTIONS[action], target)

    def inject_fault(self, action: str, seconds: float, *targets: str) -> None:
        with self.hold_fault(action, *targets):
            time.sleep(seconds)

    def run_command(self, *arguments: str, should_interrupt: Callable[[], bool] = lambda: False) -> bool:
        """Runs `escrowdb cluster`, kills it once should_interrupt returns true, and returns whether it has ended by itself."""
        with self.log_event("command", " ".join(arguments)) as event, open(self.directory / "commands.log", "a", buffering=1) as log:
            print(time.strftime("%X"), "$", *arguments, file=log)
            process = subprocess.Popen([self.deployment.binary, "cluster", *arguments, "--data-dir", self.deployment.data_directory,
                                        f"--timeout={COMMAND_TIMEOUT_SECONDS}s"], stdout=log, stderr=log)
            while process.poll() is None and not should_interrupt():
                time.sleep(0.02)
            process.kill()
            event["action"] = "interrupted" if process.wait() < 0 else "failed" if process.returncode else "succeeded"
        if event["action"] == "failed":
            raise RuntimeError(f"`escrowdb cluster {event['target']}` failed; see {self.directory}/commands.log")
        return event["action"] == "succeeded"

    def run_interrupted(self, interruption_count: int, *arguments: str) -> None:
        """Kills the command up to interruption_count times at random, and repeats it until it succeeds."""
        for _ in range(interruption_count):
            if self.run_command(*arguments, should_interrupt=create_timer(self.rng.uniform(0.2, 2.5))):
                return
        self.run_command(*arguments)

    def list_names(self, region: str, is_gateway: bool = False) -> list[str]:
        return [node["name"] for node in self.session.list_nodes(region) if node.get("gateway", False) == is_gateway]

    def read_status(self, region: str, name: str) -> Json:
        """Returns an empty object if the node does not answer."""
        node = next(node for node in self.session.list_nodes(region) if node["name"] == name)
        call = self.session.send_request(region, "status", label="status", node=node, reduce_response=summarize_status)
        return call["response"] if call["status"] == 200 else {}

    def find_hub(self, region: str) -> str:
        """Returns the node that sends the most pulses."""
        def count_pulses() -> dict[str, int]:
            return {name: self.read_status(region, name).get("counters", {}).get("pulses", 0) for name in self.list_names(region)}

        before = count_pulses()
        time.sleep(0.3)
        after = count_pulses()
        return max(after, key=lambda name: after[name] - before[name])

    def list_replica_nodes(self, region: str, group: str) -> list[str]:
        statuses = [self.session.retry_request(region, "status", label="placement", node=node)["response"] for node in self.session.list_nodes(region)]
        return [status["name"] for status in statuses if any(replica["group"] == group for replica in status["replicas"])]

    @contextlib.contextmanager
    def inject_random_faults(self, *regions: str, isolated_regions: tuple[str, ...] = ()) -> Iterator[None]:
        """Fails one node or gateway at a time in each of regions, and meanwhile cuts off one of isolated_regions at a time."""
        has_ended, has_timed_out = threading.Event(), create_timer(MAX_FAULT_PERIOD_SECONDS)

        def fail_nodes(region: str, rng: random.Random) -> None:
            names = self.list_names(region)
            while not has_ended.wait(rng.uniform(0.5, 3)) and not has_timed_out():
                action = rng.choice(["kill", "kill", "pause", "pause", "stop", "wipe"])
                # A region always loses the same disk, since a shard tolerates one lost disk until that has caught up.
                self.inject_fault(action, rng.uniform(0.3, 2), names[1] if action == "wipe" else rng.choice(names + self.list_names(region, True)[:1]))

        def fail_links(rng: random.Random) -> None:
            while isolated_regions and not has_ended.wait(rng.uniform(3, 8)) and not has_timed_out():
                self.inject_fault("isolate", rng.uniform(1, 4), rng.choice(isolated_regions))

        with ThreadPoolExecutor(len(regions) + 1) as pool:
            futures = [pool.submit(fail_nodes, region, random.Random(self.rng.random())) for region in regions]
            futures.append(pool.submit(fail_links, random.Random(self.rng.random())))
            try:
                yield
            finally:
                has_ended.set()
            for future in futures:
                future.result()


def create_timer(seconds: float) -> Callable[[], bool]:
    """Returns a function that tells whether seconds have passed."""
    deadline = time.monotonic() + seconds
    return lambda: time.monotonic() > deadline
