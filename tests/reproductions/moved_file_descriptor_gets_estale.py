#!/usr/bin/env python3
"""Another mount moves a file out of a directory whose kernel lock is held. A process opens the new name with O_PATH.

Correct: the descriptor supports fstat(), and a second open() unless the caller is hidden from the daemon.
With WITHOUT_TRIGGER=1, the lock is not held.
"""
from harness import Cluster, Result, compare_values, run_reproduction
from support_hidden_callers import start_mount_with_hidden_callers
from support_pending_rename_barrier import CONTENT, use_path_descriptor


def check_behavior(cluster: Cluster) -> Result:
    actual = use_path_descriptor(cluster.mounts[0], cluster.mounts[1], "visible")
    actual["hidden_size"] = use_path_descriptor(start_mount_with_hidden_callers(cluster), cluster.mounts[1], "hidden")["size"]
    return compare_values({"size": len(CONTENT), "content": CONTENT, "hidden_size": len(CONTENT)}, actual)


run_reproduction(check_behavior, "--shards", "1")
