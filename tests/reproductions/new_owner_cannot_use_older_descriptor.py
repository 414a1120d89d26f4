#!/usr/bin/env python3
"""After another mount's chown, the new owner calls fchmod on a descriptor that was open before.

Correct: the call succeeds. WITHOUT_TRIGGER=1 calls fstat first.
"""
import os

from harness import Cluster, Result, compare_values, run_reproduction, write_synced
from support_clients import HAS_TRIGGER
from support_users import call_as_user

USER_ID = 1001


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", b"content")
    descriptor = os.open(cluster.mounts[1] / "file", os.O_RDONLY)
    os.chown(cluster.mounts[0] / "file", USER_ID, USER_ID)
    if not HAS_TRIGGER:
        os.fstat(descriptor)
    return compare_values("ok", call_as_user(USER_ID, os.fchmod, descriptor, 0o600))


run_reproduction(check_behavior, "--shards", "1", has_control=True)
