#!/usr/bin/env python3
"""All three metadata servers lose power, and one starts with an empty disk. The two others wait for its lost replica.

Correct: `status` says that this server runs but has lost its replica, and its override makes the cluster healthy.
WITHOUT_TRIGGER=1 keeps the disk.
"""
import shutil
import signal

from harness import CAPFS, Cluster, Result, run_command, run_reproduction, wait_until
from support_operations import HAS_TRIGGER, run_administrator_command, stop_processes, wait_until_healthy

NAMES = [f"metadata-{index}" for index in range(3)]
EXPECTED_TEXT = "metadata-0, which runs but has lost its replica). If"


def check_behavior(cluster: Cluster) -> Result:
    wait_until_healthy(cluster)
    # The cluster has had no mount, and the first server loses the only creation token.
    (cluster.get_state_directory(NAMES[1]) / "new-file-system").touch()
    stop_processes(cluster, NAMES, signal.SIGKILL)
    if HAS_TRIGGER:
        shutil.rmtree(cluster.get_state_directory(NAMES[0]))
    for name in NAMES:
        run_command(CAPFS, "dev", "start", cluster.directory, name, check=False)

    def read_status() -> str:
        return run_administrator_command(cluster, "status", check=False).stdout

    if HAS_TRIGGER:
        if not wait_until(lambda: read_status().count(EXPECTED_TEXT) == 2, 30):
            return Result(False, EXPECTED_TEXT, " ".join(read_status().split()))
        for name in NAMES[1:]:
            run_administrator_command(cluster, "override-restart-wait", "--name", name)
    wait_until_healthy(cluster)
    return Result(True, "a healthy cluster", "a healthy cluster")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "0", "--data-servers", "1", "--data-replicas", "1")
