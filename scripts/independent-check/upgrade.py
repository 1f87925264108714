#!/usr/bin/env python3
"""Upgrades a cluster with data by the steps of docs/upgrading.md, and checks what its clients recorded. Exits with 1 on a violation.

Usage: upgrade.py OLD_BINARY NEW_BINARY NEW_DIRECTORY regions|nodes idle|loaded

`regions` restarts one region at a time, as the first release needs. `nodes` restarts one node at a time, and also returns to
OLD_BINARY once. With `idle`, every answer must be the same before and after. With `loaded`, the clients run throughout.
"""
import contextlib
import json
import subprocess
import sys
import time
from pathlib import Path
from signal import SIGKILL, SIGTERM

from local_deployment import Deployment, Links

REPEAT_COUNT = "3000"


def restart_with_binary(deployment: Deployment, binary: str, unit: str) -> None:
    deployment.binary = binary
    for region, nodes in deployment.nodes.items():
        for target in nodes if unit == "nodes" else [region]:
            deployment.stop_nodes(SIGTERM, target)
            deployment.start_nodes(target)
            deployment.run_command("cluster", "wait", "--region", region)
            time.sleep(2 if unit == "nodes" else 8)


def require_token_validity(deployment: Deployment, token: str, expected: bool) -> None:
    path = deployment.directory / "token-endpoints.json"
    path.write_text(json.dumps(json.loads(deployment.endpoints_path.read_text()) | {"token": token}))
    for region in deployment.nodes:
        result = subprocess.run([deployment.binary, "audit", "--region", region, "--endpoints", path], check=False, capture_output=True)
        if (result.returncode == 0) != expected:
            raise AssertionError(f"an audit in {region} ended with {result}, expected the token's validity to be {expected}")


def main() -> None:
    if len(sys.argv) != 6 or sys.argv[4] not in ("regions", "nodes") or sys.argv[5] not in ("idle", "loaded"):
        sys.exit(__doc__)
    old_binary, new_binary, directory, unit, load = sys.argv[1:]
    with Deployment(old_binary, Path(directory), Links(), {"us": 3, "eu": 3, "ap": 4}) as deployment:
        backup_arguments = ("backup", "--region", "us", str(deployment.directory / "backup"))
        with deployment.record_load("old-release"):
            time.sleep(20)
            # The first two releases refuse with rights_unavailable for up to 1 s after a heal.
            old_version = json.loads(deployment.configuration_path.read_text()).get("cluster_version", 2)
            with deployment.isolate_site("ap", heal_seconds=1 if old_version < 4 else 0):
                time.sleep(10)
            time.sleep(10)
        tokens = {name: deployment.run_command("token", "create", name, "--scope", "read").strip() for name in ("valid", "revoked")}
        deployment.run_command("token", "revoke", "revoked")
        deployment.run_command("account", "hint", "us.check-payer", "eu", "--amount", "1000")
        deployment.run_command(*backup_arguments)
        deployment.run_recorder("state", "before", REPEAT_COUNT)

        with deployment.record_load("upgrade") if load == "loaded" else contextlib.nullcontext():
            time.sleep(5)
            # Regions of the first release are partitioned from upgraded ones. No proxy belongs to this site, so it is only logged.
            with deployment.isolate_site("old-release") if (unit, load) == ("regions", "loaded") else contextlib.nullcontext():
                for binary in [new_binary] if unit == "regions" else [new_binary, old_binary, new_binary]:
                    restart_with_binary(deployment, binary, unit)
            deployment.run_command("audit")
            deployment.run_command("cluster", "upgrade")
            time.sleep(8)
        deployment.run_recorder("state", "upgraded", REPEAT_COUNT)

        with deployment.record_load("new-release"):
            time.sleep(12)
            deployment.stop_nodes(SIGKILL, *deployment.nodes)
            deployment.start_nodes(*deployment.nodes)
            time.sleep(10)
        for name, token in tokens.items():
            require_token_validity(deployment, token, name == "valid")
        deployment.run_command(*backup_arguments, "--verify")
        deployment.run_recorder("state", "restarted", REPEAT_COUNT)
        deployment.run_recorder("drain")
        print(deployment.run_command("status"), flush=True)
    sys.exit(deployment.check_record())


if __name__ == "__main__":
    main()
