#!/usr/bin/env python3
"""A member that may have the last copy of a chunk is kept, also if an emptied member restarts before its backfill.

As empty_disk_counts_as_source.py, but data-1 starts once with its empty disk and is restarted before data-2 returns.
WITHOUT_RESTART=1 omits that additional start.
"""
import os
import signal
import time

from harness import Cluster, Result, run_reproduction
from support_data import empty_directory
from support_uncommitted_chunk import CLUSTER_ARGUMENTS, check_last_copy_is_kept


def check_behavior(cluster: Cluster) -> Result:
    def replace_disk() -> None:
        empty_directory(cluster.get_state_directory("data-1"))
        if os.environ.get("WITHOUT_RESTART") != "1":
            cluster.start_process("data-1")
            time.sleep(1)
            cluster.stop_process("data-1", signal.SIGTERM)

    return check_last_copy_is_kept(cluster, replace_disk)


run_reproduction(check_behavior, *CLUSTER_ARGUMENTS)
