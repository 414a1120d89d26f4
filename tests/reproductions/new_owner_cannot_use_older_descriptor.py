#!/usr/bin/env python3
"""After another mount's chown, the new owner calls fchmod on a descriptor that was open before.

Correct: the call succeeds. WITHOUT_TRIGGER=1 calls fstat first.
"""
import os

from harness import Cluster, Result, compare_values, run_reproduction, write_synced
from support_clients import HAS_TRIGGER
from support_users import call_as_user, change_owner_before_timeout

USER_ID = 1001
MAX_SETUP_COUNT = 10


def check_behavior(cluster: Cluster) -> Result:
    for index in range(MAX_SETUP_COUNT):
        write_synced(cluster.mounts[0] / f"file-{index}", b"content")
        descriptor = os.open(cluster.mounts[1] / f"file-{index}", os.O_RDONLY)
        if change_owner_before_timeout(cluster.mounts[0] / f"file-{index}", USER_ID):
            break
    if not HAS_TRIGGER:
        os.fstat(descriptor)
    return compare_values("ok", call_as_user(USER_ID, os.fchmod, descriptor, 0o600))


run_reproduction(check_behavior, "--shards", "1", has_control=True)
