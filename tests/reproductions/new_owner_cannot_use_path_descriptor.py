#!/usr/bin/env python3
# Expected failure: KB87 (race)
"""A file is open with O_PATH on one mount, and another mount changes its owner.

Correct: the new owner's chmod() of /proc/self/fd/N succeeds. WITHOUT_TRIGGER=1 calls fstat() first.
"""
import os

from harness import Cluster, Result, compare_values, run_reproduction, write_synced
from support_clients import HAS_TRIGGER
from support_users import call_as_user

USER_ID = 1001


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", b"content")
    descriptor = os.open(cluster.mounts[1] / "file", os.O_PATH)
    os.chown(cluster.mounts[0] / "file", USER_ID, USER_ID)
    if not HAS_TRIGGER:
        os.fstat(descriptor)
    return compare_values("ok", call_as_user(USER_ID, os.chmod, f"/proc/self/fd/{descriptor}", 0o600))


run_reproduction(check_behavior, has_control=True)
