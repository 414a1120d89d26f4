#!/usr/bin/env python3
"""J3, L2: a mapping has unsaved stores when its daemon crashes, and the job also has an O_WRONLY descriptor of the file.

Correct: the store is saved, or that descriptor's write and fsync fail, also after `capfs recover`.
WITHOUT_TRIGGER=1 uses write() instead of the store.
"""
import mmap
import os

from harness import CAPFS, Cluster, Result, get_outcome, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER
from support_restart import crash_daemon


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    write_synced(local / "file", b"old".ljust(8192))
    mapped_descriptor = os.open(local / "file", os.O_RDWR)
    descriptor = os.open(local / "file", os.O_WRONLY)
    if HAS_TRIGGER:
        mapping = mmap.mmap(mapped_descriptor, 8192)
        mapping[:3] = b"new"
    else:
        os.pwrite(mapped_descriptor, b"new", 0)
    crash_daemon(cluster)
    run_command(CAPFS, "recover", remote / "file")
    content = (remote / "file").read_bytes()[:3]
    outcomes = [get_outcome(os.fsync, descriptor) or "ok", get_outcome(os.pwrite, descriptor, b"later", 4096),
                get_outcome(os.fsync, descriptor) or "ok"]
    return Result(content == b"new" or outcomes == ["EIO"] * 3, "content=b'new', or EIO from fsync and write",
                  f"content={content} fsync={outcomes[0]} write={outcomes[1]} second fsync={outcomes[2]}")


run_reproduction(check_behavior, "--restart-clients", "--shards", "1", "--lease", "4s", "--write-back-delay", "10m")
