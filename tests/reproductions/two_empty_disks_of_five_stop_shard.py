#!/usr/bin/env python3
# Expected failure: KB307
"""A shard of five replicas recovers from a restart of all servers, two of which have an empty disk.

Correct: `status` exits with 0 within 60 s. WITHOUT_TRIGGER=1 empties only one disk.
"""
import shutil
import signal

from harness import Cluster, Result, compare_values, run_reproduction, wait_until
from support_data import HAS_TRIGGER, run_capfs, wait_until_healthy

NAMES = [f"metadata-{index}" for index in range(5)]


def check_behavior(cluster: Cluster) -> Result:
    wait_until_healthy(cluster)
    for name in NAMES:
        cluster.stop_process(name, signal.SIGKILL)
    for name in NAMES[3 if HAS_TRIGGER else 4:]:
        shutil.rmtree(cluster.get_state_directory(name))
    for name in NAMES:
        cluster.start_process(name)
    is_healthy = wait_until(cluster.is_healthy, 60)
    if not is_healthy:
        print(run_capfs(cluster, "status", check=False).stdout)
    return compare_values("healthy", "healthy" if is_healthy else "not healthy after 60 s")


run_reproduction(check_behavior, "--shards", "1", "--metadata-servers", "5", "--mounts", "0")
