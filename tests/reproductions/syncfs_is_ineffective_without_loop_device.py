#!/usr/bin/env python3
# Expected failure: KB13
"""A daemon without CAP_MKNOD, which needs --allow-ineffective-syncfs, is killed after a syncfs.

Correct: syncfs fails, or the write is saved. With WITHOUT_TRIGGER=1, the daemon has the capability.
"""
import os

from harness import LIBC, Cluster, Result, describe_content, require_condition, run_reproduction
from support_clients import HAS_TRIGGER

CONTENT = b"content"


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    prefix = ["sh", "-c", 'exec "$0" "$@" --allow-ineffective-syncfs --write-back-delay 10m']
    daemon = cluster.start_mount("worker", mount_point, ["setpriv", "--bounding-set=-mknod"] * HAS_TRIGGER + prefix)
    require_condition(daemon is not None, "the client has not mounted")
    descriptor = os.open(mount_point / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, CONTENT)
    status = LIBC.syncfs(descriptor)
    daemon.kill()
    state = describe_content(cluster.mounts[0] / "file", CONTENT)
    return Result(status != 0 or state == "intact", "an intact file if syncfs returns 0", {"syncfs": status, "read": state})


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", "5s")
