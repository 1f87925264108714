"""A cluster of `escrowdb dev`, with delay between its regions, whose faults are logged as remote_record.py describes."""
import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import final

from local_deployment import log_fault

START_TIMEOUT_SECONDS = 120


@final
class DevDeployment(contextlib.AbstractContextManager):
    """A target is a node, or a region, which stands for its nodes and its witness. The ports start at $FIRST_PORT, if that is set."""

    def __init__(self, binary: str, directory: Path, *dev_flags: str | Path) -> None:
        self.binary, self.directory, self.dev_flags = binary, directory, dev_flags
        self.record_directory, self.data_directory = directory / "record", directory / "data"
        self.endpoints_path = self.data_directory / "endpoints.json"
        self.record_directory.mkdir(parents=True)
        (self.record_directory / "faults.log").touch()

    def __enter__(self) -> "DevDeployment":
        with open(self.directory / "dev.log", "w") as log:
            self.process = subprocess.Popen([self.binary, "dev", "--data-dir", self.data_directory, "--base-port", os.environ.get("FIRST_PORT", "0"),
                                             *self.dev_flags], stdout=log, stderr=log)
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not self.endpoints_path.exists():
            if self.process.poll() is not None or time.monotonic() > deadline:
                self.__exit__()
                raise RuntimeError(f"escrowdb dev exited, or was not ready within {START_TIMEOUT_SECONDS} s; see {self.directory}/dev.log")
            time.sleep(0.1)
        return self

    def __exit__(self, *_: object) -> None:
        self.process.terminate()
        self.process.wait()

    def list_nodes(self, *targets: str) -> list[str]:
        configuration = json.loads((self.data_directory / "cluster.json").read_text())
        nodes = {region["name"]: [node["name"] for node in region["nodes"]] for region in configuration["regions"]}
        return [node for target in targets for node in nodes.get(target, [target])]

    def run_command(self, *arguments: str | Path, check: bool = True) -> subprocess.CompletedProcess[str]:
        result = subprocess.run([self.binary, *arguments, "--data-dir", self.data_directory], check=False, capture_output=True, text=True, timeout=300)
        if check and result.returncode:
            raise RuntimeError(f"{result.args} exited with status {result.returncode}: {result.stdout[-2000:]} {result.stderr[-2000:]}")
        return result

    def log_fault(self, *words: str) -> contextlib.AbstractContextManager[None]:
        return log_fault(self.record_directory, *words)

    def apply_node_fault(self, action: str, *targets: str) -> None:
        """action is kill, stop, start, pause or resume. The log has a stop as a kill."""
        with self.log_fault("kill" if action == "stop" else action, *targets):
            for node in self.list_nodes(*targets):
                self.run_command("fault", action, node)

    def delete_disks(self, *targets: str) -> None:
        for node in self.list_nodes(*targets):
            shutil.rmtree(self.data_directory / node)

    @contextlib.contextmanager
    def isolate_region(self, region: str) -> Iterator[None]:
        with self.log_fault("isolate", region):
            self.run_command("fault", "isolate", region)
        yield
        with self.log_fault("heal", region):
            self.run_command("fault", "heal")
