#!/usr/bin/env python3
"""A data server that lost its disk together with the metadata rejoins after a restore.

It starts empty beside the empty metadata servers. The operator then repeats steps 1 and 2, for example to correct
cluster.toml, and follows steps 3 and 4. Correct: the cluster becomes healthy. WITHOUT_TRIGGER=1 repeats nothing.
"""
import os
import shutil
import signal
import time

from harness import Cluster, Result, compare_values, run_reproduction, wait_until, write_synced
from support_operations import HAS_TRIGGER, reset_metadata_servers, restart_after_restore, run_administrator_command


def check_behavior(cluster: Cluster) -> Result:
    backup_directory = cluster.base_directory / "backup"
    write_synced(cluster.mounts[0] / "image", os.urandom(4 << 20))
    run_administrator_command(cluster, "backup", "create", backup_directory)
    cluster.stop_process("data-0", signal.SIGKILL)
    shutil.rmtree(cluster.get_state_directory("data-0"))
    reset_metadata_servers(cluster)
    cluster.start_process("data-0")
    time.sleep(4)
    if HAS_TRIGGER:
        reset_metadata_servers(cluster)
    run_administrator_command(cluster, "backup", "restore", backup_directory)
    restart_after_restore(cluster)
    return compare_values(True, wait_until(cluster.is_healthy, 30))


run_reproduction(check_behavior, "--mounts", "1", "--lease", "3s")
