#!/usr/bin/env python3
"""Truncations, allocations and changes of owner clear the set-ID bits and the file capabilities as Linux does. No fault.

Each call runs on a mount that can inspect its callers, and on one that cannot. Another mount sets the privileges after the open().
Correct: the outcomes in CASES, which `--control` verifies on a local directory.
"""
import os
import stat
import struct
import sys
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction, write_synced
from support_hidden_callers import start_mount_with_hidden_callers
from support_user_groups import call_as_user

USER_ID, OTHER_ID = 1001, 1002
CAPABILITY_NAME, CAPABILITY_VALUE = "security.capability", struct.pack("5I", 0x02000000, 1, 0, 0, 0)
CALLS: dict[str, Callable[[int], None]] = {
    "truncate": lambda descriptor: os.ftruncate(descriptor, 1),
    "allocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 100),
    "chgrp": lambda descriptor: os.fchown(descriptor, -1, USER_ID),
    "empty_chown": lambda descriptor: os.fchown(descriptor, -1, -1),
}
# The call, its user, the file's owner, group and mode, and the expected outcome.
CASES = [(name, *case) for name in ("truncate", "allocate") for case in (
    (USER_ID, 0, OTHER_ID, 0o2666, "ok 666"),
    (USER_ID, 0, USER_ID, 0o2666, "ok 2666"),
    (USER_ID, 0, USER_ID, 0o6777, "ok 777"),
    (0, 0, OTHER_ID, 0o6777, "ok 6777"),
)] + [
    ("chgrp", USER_ID, USER_ID, OTHER_ID, 0o2666, "ok 666"),
    ("empty_chown", USER_ID, USER_ID, USER_ID, 0o4755, "ok 755"),
    ("empty_chown", USER_ID, 0, 0, 0o4755, "EPERM 4755"),
]


def run_case(path: Path, other_path: Path, name: str, user_id: int, owner_id: int, group_id: int, mode: int) -> str:
    write_synced(other_path, b"content")
    os.chown(other_path, owner_id, group_id)
    other_path.chmod(mode)
    descriptor = os.open(path, os.O_WRONLY if name in ("truncate", "allocate") else os.O_RDONLY)
    outcome = call_as_user(user_id, CALLS[name], descriptor)
    os.close(descriptor)
    return f"{outcome} {stat.S_IMODE(other_path.stat().st_mode):o}"


def read_capabilities_after_call(path: Path, other_path: Path, name: str) -> object:
    """The first allocation makes the kernel remember that the file has no capabilities."""
    write_synced(path, b"content")
    descriptor = os.open(path, os.O_WRONLY)
    CALLS["allocate"](descriptor)
    os.setxattr(other_path, CAPABILITY_NAME, CAPABILITY_VALUE)
    CALLS[name](descriptor)
    os.close(descriptor)
    return get_outcome(os.getxattr, other_path, CAPABILITY_NAME)


def check_behavior(cluster: Cluster) -> Result:
    mounts = {"visible": cluster.mounts[0]}
    if "--control" not in sys.argv:
        mounts["hidden"] = start_mount_with_hidden_callers(cluster)
    failures = []
    for kind, mount in mounts.items():
        for index, (*case, expected) in enumerate(CASES):
            actual = run_case(mount / f"{kind}-{index}", cluster.mounts[1] / f"{kind}-{index}", *case)
            if actual != expected:
                failures.append(f"{kind} {case[0]} mode={case[4]:o} expected={expected} actual={actual}")
        for name in ("truncate", "allocate"):
            if read_capabilities_after_call(mount / f"{kind}-{name}", cluster.mounts[1] / f"{kind}-{name}", name) != "ENODATA":
                failures.append(f"{kind} {name} keeps {CAPABILITY_NAME}")
    return compare_values([], failures)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
