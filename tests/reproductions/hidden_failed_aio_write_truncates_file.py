#!/usr/bin/env python3
"""A hidden caller's failed AIO write removes no append of another mount, and its ftruncate takes effect or fails.

The daemon has its own PID namespace, so it can inspect no caller. Each case starts with an outdated size in the kernel.
Correct: the record stays after the failed write. A truncation to the outdated size succeeds at its second attempt or earlier.
"""
import ctypes
import mmap
import os
import subprocess
from pathlib import Path

from harness import (CAPFS, LIBC, Cluster, Result, compare_values, get_outcome, is_serving, require_condition,
                     run_reproduction, wait_until, write_synced)
from support_io_uring import IOCB_CMD_PWRITE, AioContext, get_address

HEADER, RECORD = b"header\n", b"record\n"


def open_outdated_file(path: Path, remote_path: Path) -> int:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, HEADER)
    require_condition(get_outcome(os.ftruncate, descriptor, len(HEADER)) is None, "a truncation to the current size has failed")
    write_synced(remote_path, RECORD, os.O_APPEND)
    return descriptor


def check_behavior(cluster: Cluster) -> Result:
    mount_point, remote_mount = cluster.make_local_directory("mount"), cluster.mounts[0]
    container = subprocess.Popen(
        ["unshare", "--pid", "--fork", "--kill-child", CAPFS, "mount", mount_point, "--cluster", cluster.cluster_file,
         "--cache-directory", cluster.base_directory / "cache", "--allow-stale-end-of-file"])
    try:
        require_condition(wait_until(lambda: is_serving(mount_point)), "no mount within 20 s")
        descriptor, buffer = open_outdated_file(mount_point / "written", remote_mount / "written"), mmap.mmap(-1, 4096)
        LIBC.mprotect(ctypes.c_void_p(get_address(buffer)), len(buffer), 0)
        outcome = AioContext().run_transfer(IOCB_CMD_PWRITE, descriptor, buffer, len(buffer), 0)
        require_condition(outcome == "EFAULT", f"the write of an unreadable buffer has returned {outcome}")
        descriptor = open_outdated_file(mount_point / "truncated", remote_mount / "truncated")
        if get_outcome(os.ftruncate, descriptor, len(HEADER)) == "EBUSY":
            os.ftruncate(descriptor, len(HEADER))
        actual = [(remote_mount / name).read_bytes() for name in ("written", "truncated")]
    finally:
        container.kill()
    return compare_values([HEADER + RECORD, HEADER], actual)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
