#!/usr/bin/env python3
"""D9: an eviction loses a job's write, the kernel syncs the mount for a remount, the file is recovered, and the job calls syncfs.

Correct: that syncfs, which is the first one, fails. WITHOUT_TRIGGER=1 omits the remount.
sync(2) also discards the result, but the script does not call it, because it would affect every mount of the machine.
"""
import ctypes
import os
import time

from harness import CAPFS, LIBC, Cluster, Result, require_condition, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command

MS_NOSUID, MS_NODEV, MS_REMOUNT = 2, 4, 32


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    write_synced(local / "file", b"old")
    root = os.open(local, os.O_RDONLY)
    os.write(os.open(local / "file", os.O_WRONLY), b"new")
    run_administrator_command(cluster, "client", "evict", "client-0")
    time.sleep(4)
    if HAS_TRIGGER:
        status = LIBC.mount(None, bytes(local), None, ctypes.c_ulong(MS_REMOUNT | MS_NOSUID | MS_NODEV), None)
        require_condition(status == 0, f"the remount failed with errno={ctypes.get_errno()}")
    run_command(CAPFS, "recover", remote / "file")
    require_condition((remote / "file").read_bytes() == b"old", "the write was not lost")
    status = LIBC.syncfs(root)
    return Result(status != 0, "an error of syncfs", f"status={status}")


run_reproduction(check_behavior, "--shards", "1", "--lease", "4s", "--write-back-delay", "10m")
