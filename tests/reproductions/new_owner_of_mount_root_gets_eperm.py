#!/usr/bin/env python3
# Expected failure: KB87 (race)
"""After another mount's chown of the root directory, the new owner calls chmod on it. No fault.

Correct: the call succeeds. WITHOUT_TRIGGER=1 calls stat first, as any other process may.
"""
import os

from harness import Cluster, Result, compare_values, run_reproduction
from support_clients import HAS_TRIGGER
from support_users import call_as_user

USER_ID = 1001


def check_behavior(cluster: Cluster) -> Result:
    cluster.mounts[1].stat()
    os.chown(cluster.mounts[0], USER_ID, USER_ID)
    if not HAS_TRIGGER:
        cluster.mounts[1].stat()
    return compare_values("ok", call_as_user(USER_ID, os.chmod, cluster.mounts[1], 0o777))


run_reproduction(check_behavior, "--shards", "1", has_control=True)
