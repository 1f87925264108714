#!/usr/bin/env python3
"""Prints the TCP segments, syncs, wake-ups and CPU time per second of a running dev cluster's nodes, as medians by role.

Usage: scripts/fixed-cost.py DATA_DIRECTORY [SECONDS]. It needs Linux and ss.
"""
import json
import re
import statistics
import subprocess
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

COLUMNS = ["segments", "local_data", "local_acks", "remote_data", "remote_acks", "client_data", "client_acks", "syncs", "turns", "wake_ups", "cpu_ms"]
Status = dict[str, Any]


def find_node_pids(data_directory: Path) -> dict[str, int]:
    """Returns the process ID of each node whose data is in data_directory."""
    listing = subprocess.run(["pgrep", "-af", "--", f"node --config {data_directory}/"], capture_output=True, text=True, check=True).stdout
    return {name: int(pid) for pid, name in re.findall(r"^(\d+) .* --name (\S+)", listing, re.MULTILINE)}


def count_segments(pids: set[int], client_ports: set[str]) -> dict[tuple[int, str, str], Counter[str]]:
    """Returns the segments of each socket in both directions. A remote peer's socket belongs to the dev cluster's WAN proxy."""
    listing = subprocess.run(["ss", "-tinpHO", "state", "established"], capture_output=True, text=True, check=True).stdout
    sockets = {}
    for line in listing.splitlines():
        if (owner := re.search(r"pid=(\d+)", line)) and int(owner[1]) in pids:
            sockets[tuple(line.split()[2:4])] = int(owner[1]), line
    counts = {}
    for (local, peer), (pid, line) in sockets.items():
        kind = "client" if local.split(":")[-1] in client_ports else "local" if (peer, local) in sockets else "remote"
        total, data = (sum(map(int, re.findall(rf" {prefix}segs_(?:in|out):(\d+)", line))) for prefix in ("", "data_"))
        counts[pid, local, peer] = Counter({"segments": total, f"{kind}_data": data, f"{kind}_acks": total - data})
    return counts


def get_status(url: str, token: str) -> Status:
    request = urllib.request.Request(f"{url}/v1/status", headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request) as response:
        status: Status = json.load(response)
    return status


def count_work(pid: int, status: Status) -> Counter[str]:
    counters = status["counters"]
    work = Counter({"syncs": int(counters.get("syncs", 0)), "turns": int(counters["stage_turn_count"]), "cpu_ms": int(counters["cpu_microseconds"]) / 1000})
    for thread in Path(f"/proc/{pid}/task").iterdir():
        work["wake_ups"] += int(re.findall(r"^voluntary_ctxt_switches:\s+(\d+)", (thread / "status").read_text(), re.MULTILINE)[0])
    return work


def describe_role(status: Status) -> str:
    roles = Counter(f"{replica['group'].split('-')[0]} {replica['role']}" for replica in status["replicas"])
    return ", ".join(role if count == 1 else f"{count} {role}s" for role, count in sorted(roles.items())) or "no replica"


def main() -> None:
    data_directory, seconds = Path(sys.argv[1]).resolve(), float(sys.argv[2]) if len(sys.argv) > 2 else 10
    endpoints = json.loads((data_directory / "endpoints.json").read_text())
    nodes = [node for region in endpoints["regions"].values() for node in region["nodes"] + region.get("gateways", [])]
    pids, client_ports = find_node_pids(data_directory), {node[interface].split(":")[-1] for node in nodes for interface in ("http", "grpc")}

    def sample_nodes() -> dict[str, tuple[float, Status, Counter[str]]]:
        statuses = ((node["name"], get_status(node["http"], endpoints["token"])) for node in nodes)
        return {name: (time.monotonic(), status, count_work(pids[name], status)) for name, status in statuses}

    start_samples, start_segments, start_time = sample_nodes(), count_segments(set(pids.values()), client_ports), time.monotonic()
    time.sleep(seconds)
    end_segments, elapsed = count_segments(set(pids.values()), client_ports), time.monotonic() - start_time
    rates_by_role = defaultdict(list)
    for name, (end_time, status, work) in sample_nodes().items():
        segments = sum((counts - start_segments.get(key, Counter()) for key, counts in end_segments.items() if key[0] == pids[name]), Counter())
        rates = {column: count / elapsed for column, count in segments.items()}
        rates |= {column: count / (end_time - start_samples[name][0]) for column, count in (work - start_samples[name][2]).items()}
        rates_by_role[describe_role(status)].append(rates)
    print(f"{'role':60}nodes", *(f"{column:>11}" for column in COLUMNS))
    for role, role_rates in sorted(rates_by_role.items()):
        print(f"{role:60}{len(role_rates):5}", *(f"{statistics.median(rate.get(column, 0) for rate in role_rates):11.0f}" for column in COLUMNS))


if __name__ == "__main__":
    main()
