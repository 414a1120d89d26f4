#!/usr/bin/env python3
# Expected failure: KB13 (race)
"""A daemon without CAP_SYS_PTRACE, which needs --allow-stale-end-of-file, serves another user's copy_file_range.

Correct: at the old end of file, after another mount's synced append, the call copies the
new byte or fails. With WITHOUT_TRIGGER=1, the daemon has the capability.
"""
import os
import time

from harness import Cluster, Result, require_condition, run_reproduction, write_synced
from support_clients import HAS_TRIGGER
from support_users import call_as_user

USER_ID = 1001
DURATION_SECONDS = 10


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    prefix = ["sh", "-c", 'exec "$0" "$@" --allow-stale-end-of-file']
    daemon = cluster.start_mount("worker", mount_point, ["setpriv", "--bounding-set=-sys_ptrace"] * HAS_TRIGGER + prefix)
    require_condition(daemon is not None, "the client has not mounted")
    write_synced(cluster.mounts[0] / "log", b"x")
    source = os.open(mount_point / "log", os.O_RDONLY)
    destination = os.open(mount_point / "copy", os.O_WRONLY | os.O_CREAT)
    outcome = None
    deadline = time.monotonic() + DURATION_SECONDS
    while outcome != 0 and time.monotonic() < deadline:
        size = os.fstat(source).st_size
        write_synced(cluster.mounts[0] / "log", b"x", os.O_APPEND)
        outcome = call_as_user(USER_ID, os.copy_file_range, source, destination, 1, size)
    return Result(outcome != 0, "1 or an error", outcome)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
