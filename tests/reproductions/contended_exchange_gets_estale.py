#!/usr/bin/env python3
"""Three mounts keep exchanging the same two files. Correct: no call fails.

WITHOUT_TRIGGER=1 makes all calls through one mount.
"""
import collections
import ctypes
import errno
from pathlib import Path

from harness import LIBC, ChildCall, Cluster, Result, compare_values, run_reproduction, write_synced
from support_operations import HAS_TRIGGER

MOUNT_COUNT = 3
CALL_COUNT = 500
AT_FDCWD, RENAME_EXCHANGE = -100, 2


def count_errors(mount: Path) -> collections.Counter[str]:
    error_counts: collections.Counter[str] = collections.Counter()
    for _ in range(CALL_COUNT):
        if LIBC.renameat2(AT_FDCWD, bytes(mount / "left"), AT_FDCWD, bytes(mount / "right"), RENAME_EXCHANGE) != 0:
            error_counts[errno.errorcode[ctypes.get_errno()]] += 1
    return error_counts


def check_behavior(cluster: Cluster) -> Result:
    for name in ("left", "right"):
        write_synced(cluster.mounts[0] / name, name.encode())
    mounts = [cluster.directory / "mnt" / str(index if HAS_TRIGGER else 0) for index in range(MOUNT_COUNT)]
    calls = [ChildCall(count_errors, mount) for mount in mounts]
    return compare_values([{}] * MOUNT_COUNT, [call.wait_for_outcome(150) for call in calls])


run_reproduction(check_behavior, "--mounts", str(MOUNT_COUNT), "--shards", "1")
