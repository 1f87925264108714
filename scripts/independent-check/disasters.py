#!/usr/bin/env python3
"""Records and checks clients during crashes of nodes and regions, an outage of the archive, and the loss and restore of a region.

Usage: disasters.py ESCROWDB_BINARY NEW_DIRECTORY STORE_HOST:PORT. Exits with 1 on a violation.
The store is an S3-compatible server with the bucket `archive`. Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for it.
On one machine, a kill stands in for a power loss, and every clock is right.
"""
import json
import os
import shutil
import sys
import time
from pathlib import Path
from signal import SIGKILL

from local_deployment import Deployment, Links

NODE_COUNTS = {"us": 6, "eu": 3, "ap": 6}


def crash_nodes(deployment: Deployment, *targets: str) -> None:
    deployment.stop_nodes(SIGKILL, *targets)
    time.sleep(4)
    deployment.start_nodes(*targets)
    time.sleep(8)


def inject_recoverable_faults(deployment: Deployment) -> None:
    time.sleep(20)
    for targets in (["us-1", "eu-1", "ap-1"], ["us-2", "eu-2", "ap-2"], ["eu"]):
        crash_nodes(deployment, *targets)
    eu_outage, us_outage, ap_outage = (deployment.isolate_site(f"{region}-store", "stop_store", "start_store") for region in ("eu", "us", "ap"))
    with eu_outage:
        time.sleep(15)
        with us_outage, ap_outage:
            crash_nodes(deployment, "us-3")
    with deployment.isolate_site("ap"):
        time.sleep(12)
        crash_nodes(deployment, "ap")
        time.sleep(6)
    time.sleep(15)


def lose_and_restore_region(deployment: Deployment, region: str) -> None:
    """Destroys the disks of region while it is cut off, so that only the clients' record has its last writes."""
    with deployment.isolate_site(region):
        time.sleep(8)
        with deployment.log_fault("destroy", region):
            deployment.stop_nodes(SIGKILL, region)
            for node in deployment.list_nodes(region):
                shutil.rmtree(deployment.directory / node / "data")
    for node in deployment.list_nodes(region):
        deployment.start_process(node, "restore-node")
    deployment.run_command("restore", region, "--on-nodes", "--output", deployment.directory / "restored", "--accept-data-loss")
    shutil.copy(deployment.directory / "restored" / "report.json", deployment.record_directory / f"report-{region}.json")
    for node in deployment.list_nodes(region):
        if status := deployment.processes.pop(node).wait():
            raise AssertionError(f"restore-node exited with status {status} on {node}")
    deployment.start_nodes(region)
    deployment.run_command("audit")
    writes_path = deployment.directory / "writes.jsonl"
    deployment.run_recorder("export", writes_path)
    # The replay reads the archive once for each write that has survived, at under 100 per second on busy cores.
    with deployment.log_fault("replay", region):
        counts = json.loads(deployment.run_command("replay", "--json", writes_path, check=False, timeout_seconds=600))["counts"]
    print("replay:", counts, flush=True)
    if "applied" not in counts or set(counts) - {"applied", "recorded", "skipped", "other_region", "unanswered"}:
        raise AssertionError(f"the replay reported {counts}, expected applied writes, and no problem except unanswered ones")
    with deployment.log_fault("open", region):
        deployment.run_command("open", region)
    time.sleep(15)


def main() -> None:
    if len(sys.argv) != 4 or not {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} <= set(os.environ):
        sys.exit(__doc__)
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    links = Links()
    flags = [f"--archive={region}=s3://archive?region=us-east-1&use_path_style=true&endpoint=http://" + links.add_proxy(sys.argv[3], ("nodes", f"{region}-store"))
             for region in NODE_COUNTS]
    with Deployment(sys.argv[1], Path(sys.argv[2]), links, NODE_COUNTS, *flags, "--local-history", "4MiB") as deployment:
        with deployment.record_load("faults"):
            inject_recoverable_faults(deployment)
        deployment.run_recorder("state", "healed", "500")
        with deployment.record_load("loss"):
            time.sleep(15)
            lose_and_restore_region(deployment, "us")
        deployment.run_recorder("state", "restored", "500")
        deployment.run_recorder("drain")
    sys.exit(deployment.check_record())


if __name__ == "__main__":
    main()
