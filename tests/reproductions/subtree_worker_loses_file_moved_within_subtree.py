#!/usr/bin/env python3
"""A job's open file is moved to another directory of its subtree, and removed with that directory. No fault.

Correct: as on a local disk, the descriptor keeps the file. It reads the synced and the buffered bytes, and accepts
writes. WITHOUT_TRIGGER=1 keeps the directory.
"""
import os
import time

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction
from support_certificates import start_restricted_mount
from support_clients import HAS_TRIGGER


def check_behavior(cluster: Cluster) -> Result:
    (cluster.mounts[0] / "team").mkdir()
    mount = start_restricted_mount(cluster, "team", ["--subtree", "/team"])
    outcomes = {}
    for remover_name, remover in (("own", mount), ("other", cluster.mounts[0] / "team")):
        (mount / "trash").mkdir(exist_ok=True)
        descriptor = os.open(mount / "file", os.O_CREAT | os.O_RDWR)
        os.write(descriptor, b"synced ")
        os.fsync(descriptor)
        os.rename(remover / "file", remover / "trash/file")
        os.write(descriptor, b"buffered ")
        (remover / "trash/file").unlink()
        if HAS_TRIGGER:
            (remover / "trash").rmdir()
        time.sleep(12)  # Longer than the cache of ancestors and the write-back delay.
        outcomes[remover_name] = [get_outcome(os.write, descriptor, b"late"), get_outcome(os.fsync, descriptor),
                                  get_outcome(os.pread, descriptor, 99, 0),
                                  get_outcome(lambda: os.fstat(descriptor).st_size)]
    return compare_values(dict.fromkeys(outcomes, [4, None, b"synced buffered late", 20]), outcomes)


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
