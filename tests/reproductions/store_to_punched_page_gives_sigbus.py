#!/usr/bin/env python3
# Expected failure: KB34 (race)
"""A process stores to a mapped page while another punches a hole in it, under a daemon without CAP_SYS_PTRACE.

The file's size never changes. Correct: no store gets SIGBUS. With WITHOUT_TRIGGER=1, the daemon has the capability.
"""
import ctypes
import mmap
import os
import time

from harness import LIBC, ChildCall, Cluster, Result, require_condition, run_reproduction, write_synced
from support_clients import HAS_TRIGGER

USER_ID = 1001
DURATION_SECONDS = 15
FILE_SIZE = 4 * mmap.PAGESIZE
PUNCH_HOLE_AND_KEEP_SIZE = 3


def punch_repeatedly(descriptor: int) -> None:
    os.setuid(USER_ID)
    while True:
        LIBC.fallocate(descriptor, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(100), ctypes.c_long(FILE_SIZE - 200))


def store_until_deadline(descriptor: int) -> str:
    mapping = mmap.mmap(descriptor, 0)
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        mapping[200::mmap.PAGESIZE] = b"1234"
    return "ok"


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    prefix = ["sh", "-c", 'exec "$0" "$@" --allow-stale-end-of-file']
    daemon = cluster.start_mount("worker", mount_point, ["setpriv", "--bounding-set=-sys_ptrace"] * HAS_TRIGGER + prefix)
    require_condition(daemon is not None, "the client has not mounted")
    write_synced(mount_point / "file", b"x" * FILE_SIZE)
    descriptor = os.open(mount_point / "file", os.O_RDWR)
    for _ in range(2):
        ChildCall(punch_repeatedly, descriptor)
    outcome = ChildCall(store_until_deadline, descriptor).wait_for_outcome(DURATION_SECONDS + 60)
    return Result(outcome != "SIGBUS", "no SIGBUS", outcome)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
