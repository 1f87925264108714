#!/usr/bin/env python3
"""Records and checks clients while a region is cut off, and during its catch-up. Exits with 1 on a violation.

Usage: long_partition.py ESCROWDB_BINARY NEW_DIRECTORY PARTITION_SECONDS
"""
import sys
import time
from pathlib import Path

from local_deployment import Deployment, Links


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    with Deployment(sys.argv[1], Path(sys.argv[2]), Links(), {"us": 3, "eu": 3, "ap": 3}) as deployment:
        with deployment.record_load("partition"):
            time.sleep(10)
            with deployment.isolate_site("ap"):
                time.sleep(float(sys.argv[3]))
            time.sleep(30)
        deployment.run_recorder("state", "healed", "500")
        deployment.run_recorder("drain")
    sys.exit(deployment.check_record())


if __name__ == "__main__":
    main()
