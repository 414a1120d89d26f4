#!/usr/bin/env python3
"""A member that may have the last copy of a chunk is kept, also if the other copy's disk was reverted to an old state.

As empty_disk_counts_as_source.py, but data-1 restarts with a copy of its state directory from before the write.
"""
import shutil

from harness import Cluster, Result, run_reproduction
from support_data import empty_directory
from support_uncommitted_chunk import CLUSTER_ARGUMENTS, check_last_copy_is_kept


def check_behavior(cluster: Cluster) -> Result:
    state_directory, old_directory = cluster.get_state_directory("data-1"), cluster.base_directory / "old-data-1"
    shutil.copytree(state_directory, old_directory)

    def restore_old_disk() -> None:
        empty_directory(state_directory)
        shutil.copytree(old_directory, state_directory, dirs_exist_ok=True)

    return check_last_copy_is_kept(cluster, restore_old_disk)


run_reproduction(check_behavior, *CLUSTER_ARGUMENTS)
