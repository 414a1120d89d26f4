#!/usr/bin/env python3
"""A member that may have the last copy of a chunk is kept, also if the other copy was on a disk that has been lost.

A job writes while data-2 is down. data-0 then crashes and keeps its disk, data-1 restarts with an empty disk, and
data-2 returns. The operator adds a server, and the job's fsync returns. If `status` then reports full replication, the operator
drains and removes data-0; otherwise it restarts. Correct: the fsync fails, or the file is intact.
WITHOUT_TRIGGER=1 syncs the first part of the file before the crash.
"""
from harness import Cluster, Result, run_reproduction
from support_data import empty_directory
from support_uncommitted_chunk import CLUSTER_ARGUMENTS, check_last_copy_is_kept


def check_behavior(cluster: Cluster) -> Result:
    return check_last_copy_is_kept(cluster, lambda: empty_directory(cluster.get_state_directory("data-1")))


run_reproduction(check_behavior, *CLUSTER_ARGUMENTS)
