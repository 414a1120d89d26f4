#!/usr/bin/env python3
# Serial: the pages must be removed within a fraction of the lease
"""Jobs store to mappings and resize their files while all metadata servers pause for one lease.

After a failed ftruncate(), or the outage, each job stores a last value to its pages and syncs them.
Correct: unless a job got EIO, its file has the size of its last successful ftruncate(), and each synced value.
WITHOUT_TRIGGER=1 omits the outage.
"""
import ctypes
import errno
import mmap
import os
import signal
import time
from pathlib import Path

from harness import (LIBC, ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction,
                     wait_until, write_synced)
from support_clients import HAS_TRIGGER

LEASE_SECONDS = 10
JOB_COUNT = 8
READY, RUNNING, STOPPING = 1, 2, 3


def store_and_resize(path: Path, states: mmap.mmap, page_counts: mmap.mmap, interruption_flags: mmap.mmap,
                     job_index: int) -> str:
    """Sets `page_counts[job_index]` to the expected size before the last stores."""
    write_synced(path, bytes(2 * mmap.PAGESIZE))
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    page_count = 1 + job_index % 2
    os.ftruncate(descriptor, page_count * mmap.PAGESIZE)
    mapping[:page_count * mmap.PAGESIZE:mmap.PAGESIZE] = b"\1" * page_count
    states[job_index] = READY
    wait_until(lambda: states[job_index] != READY, 120)
    while states[job_index] == RUNNING:
        mapping[0] = 1
        if LIBC.ftruncate(descriptor, ctypes.c_long((3 - page_count) * mmap.PAGESIZE)) == 0:
            page_count = 3 - page_count
        elif ctypes.get_errno() == errno.EINTR:
            print(f"job_index={job_index} got EINTR")
            interruption_flags[job_index] = 1
            break
        else:
            raise OSError(ctypes.get_errno(), "ftruncate")
    page_counts[job_index] = page_count
    for page_index in range(page_count):
        mapping[page_index * mmap.PAGESIZE] = 2
    mapping.flush()
    return "synced"


def signal_processes(cluster: Cluster, names: list[str], signal_number: int) -> None:
    for name in names if HAS_TRIGGER else []:
        cluster.send_signal(name, signal_number)


def check_behavior(cluster: Cluster) -> Result:
    states, page_counts = mmap.mmap(-1, JOB_COUNT), mmap.mmap(-1, JOB_COUNT)
    interruption_flags = mmap.mmap(-1, JOB_COUNT)
    jobs = [ChildCall(store_and_resize, cluster.mounts[0] / str(index), states, page_counts, interruption_flags, index)
            for index in range(JOB_COUNT)]
    require_condition(wait_until(lambda: all(states[:]), 60), "the jobs did not start within 60 s")
    server_names = [f"metadata-{index}" for index in range(3)]
    # The first half of the jobs gets the answer to one request, and the second half gets none.
    signal_processes(cluster, server_names, signal.SIGSTOP)
    states[:JOB_COUNT // 2] = bytes([RUNNING] * (JOB_COUNT // 2))
    time.sleep(0.2)
    signal_processes(cluster, ["client-0"], signal.SIGSTOP)
    signal_processes(cluster, server_names, signal.SIGCONT)
    time.sleep(0.3)
    signal_processes(cluster, server_names, signal.SIGSTOP)
    signal_processes(cluster, ["client-0"], signal.SIGCONT)
    states[:] = bytes([RUNNING] * JOB_COUNT)
    time.sleep(LEASE_SECONDS)
    states[:] = bytes([STOPPING] * JOB_COUNT)
    signal_processes(cluster, server_names, signal.SIGCONT)
    outcomes = [job.wait_for_outcome(60) for job in jobs]
    print(f"outcomes={outcomes}")
    expected, actual = {}, {}
    for index, outcome in enumerate(outcomes):
        path = cluster.mounts[1] / str(index)
        if outcome not in ("EIO", "SIGBUS"):
            expected[index] = ("synced", b"\2" * page_counts[index])
            actual[index] = (outcome, path.read_bytes()[::mmap.PAGESIZE])
        # An eviction may discard the last successful truncation, if it leaves the file incomplete.
        elif page_counts[index] > 0 and (interruption_flags[index] or get_outcome(path.read_bytes) != "EIO"):
            expected[index], actual[index] = page_counts[index], path.stat().st_size // mmap.PAGESIZE
    return compare_values(expected, actual)


run_reproduction(check_behavior, "--shards", "1", "--lease", f"{LEASE_SECONDS}s")
