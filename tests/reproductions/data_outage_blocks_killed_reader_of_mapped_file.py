#!/usr/bin/env python3
"""On a mount with --allow-ineffective-syncfs, a job has a dirty mapped page while the data servers are unreachable.

Another job on that mount reads the file with pread(), whose bytes are all in the daemon's memory, and is then killed.
Correct (K17): the read returns, or its process exits within 3 s of SIGKILL. WITHOUT_TRIGGER=1 uses a mount with an effective syncfs().
"""
import mmap
import os
import signal

from harness import TIMED_OUT, ChildCall, Cluster, Result, is_running, require_condition, run_reproduction, wait_until
from support_clients import HAS_TRIGGER, MIB

COMMAND_PREFIX = ["setpriv", "--bounding-set=-mknod", "sh", "-c", 'exec "$0" "$@" --allow-ineffective-syncfs']
flags = mmap.mmap(-1, 1)


def store_page(path: os.PathLike) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, MIB)
    mapping = mmap.mmap(descriptor, MIB)
    mapping[:65536] = os.urandom(65536)
    flags[0] = 1
    signal.pause()


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    require_condition(cluster.start_mount("worker", mount_point, COMMAND_PREFIX if HAS_TRIGGER else ()), "the mount has failed")
    ChildCall(store_page, mount_point / "file")
    require_condition(wait_until(lambda: flags[0]), "the job has not stored to its mapping")
    for index in range(3):
        cluster.send_signal(f"data-{index}", signal.SIGSTOP)
    try:
        reader = ChildCall(lambda: len(os.pread(os.open(mount_point / "file", os.O_RDONLY), 65536, 0)))
        outcome = reader.wait_for_outcome(3)
        has_exited = wait_until(lambda: not is_running(reader.process_id), 10)
    finally:
        for index in range(3):
            cluster.send_signal(f"data-{index}", signal.SIGCONT)
    return Result(outcome != TIMED_OUT or has_exited, "a result or an exit", f"read={outcome} has_exited={has_exited}")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "0")
