#!/usr/bin/env python3
"""Another mount's open of a write-once file waits only for the creator's writable descriptors and mappings.

The file is created with O_RDONLY | O_CREAT, as by flock(1), or with mknod. The write-back delay is 1 minute.
Correct: another mount reads each file within 5 s. WITHOUT_TRIGGER=1 opens and closes each file for writing first.
"""
import os

from harness import CAPFS, ChildCall, Cluster, Result, compare_values, run_command, run_reproduction
from support_clients import HAS_TRIGGER


def check_behavior(cluster: Cluster) -> Result:
    directory, remote_directory = (mount / "artifacts" for mount in cluster.mounts)
    directory.mkdir()
    run_command(CAPFS, "policy", "set", directory, "--write-once")
    os.close(os.open(directory / "read-only", os.O_RDONLY | os.O_CREAT))
    os.mknod(directory / "mknod")
    names = ["read-only", "mknod"]
    if not HAS_TRIGGER:
        for name in names:
            os.close(os.open(directory / name, os.O_WRONLY))
    return compare_values(dict.fromkeys(names, b""),
                          {name: ChildCall((remote_directory / name).read_bytes).wait_for_outcome(5) for name in names})


run_reproduction(check_behavior, "--shards", "1", "--write-back-delay", "1m")
