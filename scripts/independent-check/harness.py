"""The dev cluster and the list of violations of a check whose arguments begin with ESCROWDB_BINARY NEW_DIRECTORY."""
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

DEADLINE_SLACK_SECONDS = 0.4

binary, directory = sys.argv[1], Path(sys.argv[2])
data_directory = directory / "data"
endpoints_path = data_directory / "endpoints.json"
violations: list[str] = []


class Response(NamedTuple):
    status: int
    seconds: float
    body: bytes


def require(rule: str, condition: bool, evidence: object) -> None:
    print("ok" if condition else "VIOLATION", rule, evidence, flush=True)
    if not condition:
        violations.append(rule)


def apply_fault(*arguments: str) -> None:
    subprocess.run([binary, "fault", "--data-dir", data_directory, *arguments], check=True, stdout=subprocess.DEVNULL)


def run_on_new_cluster(run_check: Callable[[], None]) -> None:
    """Calls run_check once the cluster is ready, stops the cluster, and exits with 1 on a violation."""
    directory.mkdir(parents=True)
    with open(directory / "dev.log", "w") as log:
        cluster = subprocess.Popen([binary, "dev", "--data-dir", data_directory, "--base-port", "0"], stdout=log, stderr=log)
    try:
        deadline = time.monotonic() + 60
        while not endpoints_path.exists():
            if time.monotonic() > deadline:
                sys.exit(f"escrowdb dev was not ready within 60 s; see {directory}/dev.log")
            time.sleep(0.1)
        run_check()
    finally:
        cluster.terminate()
        cluster.wait()
    sys.exit(bool(violations))
