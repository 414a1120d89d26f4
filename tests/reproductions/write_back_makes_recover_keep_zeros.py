#!/usr/bin/env python3
"""On a mount with --allow-ineffective-syncfs, a job presizes its output and fills a mapping of it, and the daemon is killed halfway.

The job never syncs or closes the file. A read of the first byte on its mount has made the kernel write that page back.
Correct (KB560): `capfs recover` refuses, or leaves a prefix of the stored bytes, but no zeros that nobody has synced.
WITHOUT_TRIGGER=1 uses a mount with an effective syncfs().
"""
import mmap
import os
import time

from harness import CAPFS, Cluster, Result, describe_exit, get_outcome, require_condition, run_command, run_reproduction
from support_clients import HAS_TRIGGER, MIB

FILE_SIZE = 8 * MIB
COMMAND_PREFIX = ["setpriv", "--bounding-set=-mknod", "sh", "-c", 'exec "$0" "$@" --allow-ineffective-syncfs']


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    daemon = cluster.start_mount("worker", mount_point, COMMAND_PREFIX if HAS_TRIGGER else ())
    require_condition(daemon is not None, "the mount has failed")
    descriptor = os.open(mount_point / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_SIZE)
    mapping = mmap.mmap(descriptor, FILE_SIZE)
    mapping[:MIB] = b"x" * MIB
    os.pread(descriptor, 1, 0)
    # Longer than --write-back-delay, so that the control also has a commit.
    time.sleep(6)
    mapping[MIB:FILE_SIZE // 2] = b"x" * (FILE_SIZE // 2 - MIB)
    daemon.kill()
    path = cluster.mounts[0] / "output"
    require_condition(get_outcome(path.read_bytes) == "EIO", "the file is not incomplete")
    recovery = describe_exit(run_command(CAPFS, "recover", path, check=False))
    content = get_outcome(path.read_bytes)
    zero_count = content.count(0) if isinstance(content, bytes) else 0
    description = content if isinstance(content, str) else f"size={len(content)} zero_count={zero_count}"
    return Result(zero_count == 0, "a refusal, or no zeros", f"recover={recovery} {description}")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", "5s")
