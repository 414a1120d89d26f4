#!/usr/bin/env python3
"""The owner's fallocate, which clears the set-user-ID bit, does not undo another mount's chmod.

On the other mount, root sets the mode 4777 and then 600. Correct: the mode is 600 after that, in every round.
A second file has its allocations on a mount that cannot inspect its callers.
With WITHOUT_TRIGGER=1, the first mode is 777.
"""
import os
import random
import stat
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, run_reproduction, write_synced
from support_clients import HAS_TRIGGER
from support_hidden_callers import start_mount_with_hidden_callers

USER_ID = 1001
DURATION_SECONDS = 15


def allocate_repeatedly(descriptor: int) -> None:
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    while True:
        os.fstat(descriptor)
        os.posix_fallocate(descriptor, 0, 1)
        time.sleep(0.001)


def get_final_mode(path: Path, allocating_mount: Path) -> str:
    write_synced(path, b"content")
    os.chown(path, USER_ID, USER_ID)
    ChildCall(allocate_repeatedly, os.open(allocating_mount / path.name, os.O_WRONLY))
    mode = 0o600
    deadline = time.monotonic() + DURATION_SECONDS
    while mode == 0o600 and time.monotonic() < deadline:
        path.chmod(0o4777 if HAS_TRIGGER else 0o777)
        time.sleep(random.uniform(0, 0.003))
        path.chmod(0o600)
        time.sleep(0.03)
        mode = stat.S_IMODE(path.stat().st_mode)
    return f"{mode:o}"


def check_behavior(cluster: Cluster) -> Result:
    mounts = {"visible": cluster.mounts[1], "hidden": start_mount_with_hidden_callers(cluster)}
    return compare_values(dict.fromkeys(mounts, "600"),
                          {name: get_final_mode(cluster.mounts[0] / name, mount) for name, mount in mounts.items()})


run_reproduction(check_behavior, "--shards", "1")
