#!/usr/bin/env python3
# Expected failure: KB360 (race)
"""Another mount moves a file out of a directory whose kernel lock is held. A hidden caller opens the new name with O_PATH.

Correct: the descriptor can be opened again. With WITHOUT_TRIGGER=1, the lock is not held.
"""
from harness import Cluster, Result, compare_values, run_reproduction
from support_hidden_callers import start_mount_with_hidden_callers
from support_pending_rename_barrier import CONTENT, use_path_descriptor


def check_behavior(cluster: Cluster) -> Result:
    outcomes = use_path_descriptor(start_mount_with_hidden_callers(cluster), cluster.mounts[1], "hidden")
    return compare_values(CONTENT, outcomes["content"])


run_reproduction(check_behavior, "--shards", "1")
