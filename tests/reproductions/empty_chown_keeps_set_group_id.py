#!/usr/bin/env python3
"""chown(-1, -1) by a non-member of the file's group treats mode 2666 as a local file system does (docs/posix.md).

Correct: the owner's call clears the bit, and another user's fails with EPERM. `--control` verifies that on a local directory.
WITHOUT_TRIGGER=1 uses mode 2676, which the group can execute.
"""
import os
import stat

from harness import Cluster, Result, compare_values, run_reproduction, write_synced
from support_clients import HAS_TRIGGER
from support_user_groups import call_as_user

OWNER_ID, OTHER_USER_ID, GROUP_ID = 1001, 1002, 2000
MODE = 0o2666 if HAS_TRIGGER else 0o2676


def check_behavior(cluster: Cluster) -> Result:
    outcomes = []
    for user_id in (OWNER_ID, OTHER_USER_ID):
        path, other_path = (mount / str(user_id) for mount in cluster.mounts)
        write_synced(other_path, b"content")
        os.chown(other_path, OWNER_ID, GROUP_ID)
        other_path.chmod(MODE)
        outcome = call_as_user(user_id, os.chown, path, -1, -1)
        outcomes.append(f"{outcome} {stat.S_IMODE(other_path.stat().st_mode):o}")
    return compare_values([f"ok {MODE & ~stat.S_ISGID:o}", f"EPERM {MODE:o}"], outcomes)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
