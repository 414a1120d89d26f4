#!/usr/bin/env python3
# Serial: the pages must be removed within a fraction of the lease
"""An outage of the metadata servers alone loses no store to a mapping while jobs also resize the file.

In each of several files, workers keep storing to their own pages, and other processes resize the part beyond the mapping.
They repeat ftruncate() after EINTR, as Python, Rust and Go do. All metadata servers pause for one lease.
Correct: calls may block or fail, but afterwards another mount reads every store. WITHOUT_TRIGGER=1 omits ftruncate().
"""
import mmap
import os
import signal
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, run_reproduction, write_synced
from support_clients import HAS_TRIGGER, read_client_log

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", "10"))
FILE_COUNT = int(os.environ.get("FILE_COUNT", "6"))
RESIZER_COUNT = int(os.environ.get("RESIZER_COUNT", "8"))
WORKER_COUNT = 12
MAPPED_BYTES = WORKER_COUNT * mmap.PAGESIZE


def store_until(mapping: mmap.mmap, page_index: int, deadline: float) -> None:
    while time.monotonic() < deadline:
        mapping[page_index * mmap.PAGESIZE] = 1
        time.sleep(0.01)


def resize_until(descriptor: int, deadline: float) -> None:
    size = MAPPED_BYTES
    while time.monotonic() < deadline:
        size += mmap.PAGESIZE
        get_outcome(os.ftruncate, descriptor, size)
        time.sleep(0.1)


def signal_metadata_servers(cluster: Cluster, signal_number: int) -> None:
    for index in range(3):
        cluster.send_signal(f"metadata-{index}", signal_number)


def describe_stores(path: Path) -> str:
    with open(path, "rb", buffering=0) as file:
        return "intact" if file.read(MAPPED_BYTES)[::mmap.PAGESIZE] == b"\1" * WORKER_COUNT else "differs"


def check_behavior(cluster: Cluster) -> Result:
    writer_mount, reader_mount = cluster.mounts
    names = [f"output-{index}" for index in range(FILE_COUNT)]
    for name in names:
        write_synced(writer_mount / name, bytes(MAPPED_BYTES))
    deadline = time.monotonic() + LEASE_SECONDS + 1
    jobs = []
    for name in names:
        descriptor = os.open(writer_mount / name, os.O_RDWR)
        with mmap.mmap(descriptor, MAPPED_BYTES) as mapping:
            mapping[::mmap.PAGESIZE] = b"\1" * WORKER_COUNT
            jobs += [ChildCall(store_until, mapping, index, deadline) for index in range(WORKER_COUNT)]
        jobs += [ChildCall(resize_until, descriptor, deadline) for _ in range(RESIZER_COUNT if HAS_TRIGGER else 0)]
        os.close(descriptor)
    time.sleep(0.5)
    signal_metadata_servers(cluster, signal.SIGSTOP)
    time.sleep(LEASE_SECONDS)
    signal_metadata_servers(cluster, signal.SIGCONT)
    outcomes = {job.wait_for_outcome(60) or "ok" for job in jobs}
    contents = [get_outcome(describe_stores, reader_mount / name) for name in names]
    print(read_client_log(cluster, "client-0")[:500])
    return compare_values(({"ok"}, ["intact"] * FILE_COUNT), (outcomes, contents))


run_reproduction(check_behavior, "--shards", "1", "--lease", f"{LEASE_SECONDS}s")
