#!/usr/bin/env python3
# Serial: the pages must be removed within a fraction of the lease
"""A load from a mapping returns no old bytes after its mount has been evicted and another mount's write has returned.

Jobs keep storing to a large shared mapping, within the kernel cache's limit of 200 MiB per second of lease. Their mount
loses its route to the metadata server. Another mount waits for the eviction, truncates the file and writes its last page.
Correct: a later load from that page on the first mount returns the new bytes, blocks or fails.
WITHOUT_TRIGGER=1 makes the jobs only load, so that no page is dirty.
"""
import mmap
import os
import signal
import time

from harness import ChildCall, Cluster, Result, get_outcome, require_condition, run_reproduction
from support_clients import HAS_TRIGGER, MIB, read_client_log
from support_network import drop_group_packets, enter_private_network, restore_network

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", "5"))
JOB_COUNT = int(os.environ.get("JOB_COUNT", "3"))
FILE_BYTES = LEASE_SECONDS * 180 * MIB
# No job stores to these bytes.
CHECKED_OFFSET = FILE_BYTES - 3
GROUP_ID = 5000


def access_pages(mapping: mmap.mmap, job_index: int, ready_descriptor: int) -> None:
    offsets = range(job_index * FILE_BYTES // JOB_COUNT, (job_index + 1) * FILE_BYTES // JOB_COUNT, mmap.PAGESIZE)
    while True:
        for offset in offsets:
            if HAS_TRIGGER:
                mapping[offset] = 1
            else:
                mapping[offset]
        os.write(ready_descriptor, bytes([job_index]))
        time.sleep(0.1)


def load_checked_bytes(mapping: mmap.mmap) -> bytes:
    return mapping[CHECKED_OFFSET:]


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    daemon = cluster.start_mount("partitioned", mount_point, ["setpriv", "--regid", str(GROUP_ID), "--clear-groups"])
    require_condition(daemon is not None, "the client has exited without mounting")
    descriptor = os.open(mount_point / "output", os.O_RDWR | os.O_CREAT)
    os.pwrite(descriptor, b"old", CHECKED_OFFSET)
    os.fsync(descriptor)
    mapping = mmap.mmap(descriptor, 0)
    ready_reader, ready_writer = os.pipe()
    jobs = [ChildCall(access_pages, mapping, index, ready_writer) for index in range(JOB_COUNT)]
    try:
        ready_indexes: set[int] = set()
        while len(ready_indexes) < JOB_COUNT:
            ready_indexes.update(os.read(ready_reader, 4096))
        drop_group_packets(cluster, "metadata-0", GROUP_ID)
        remote_descriptor = os.open(cluster.mounts[0] / "output", os.O_WRONLY | os.O_TRUNC)
        os.pwrite(remote_descriptor, b"new", CHECKED_OFFSET)
        os.fsync(remote_descriptor)
        write_time = time.monotonic()
        outcome = last_outcome = ChildCall(load_checked_bytes, mapping).wait_for_outcome(2)
        while last_outcome == b"old" and time.monotonic() < write_time + 3 * LEASE_SECONDS:
            print(f"old bytes {time.monotonic() - write_time:.1f} s after the write")
            time.sleep(0.3)
            last_outcome = ChildCall(load_checked_bytes, mapping).wait_for_outcome(1)
        print(read_client_log(cluster, "partitioned")[:400])
    finally:
        for job in jobs:
            get_outcome(os.kill, job.process_id, signal.SIGKILL)
        daemon.kill()
        restore_network()
    return Result(outcome == b"new" or isinstance(outcome, str), "b'new', a timeout or an error", outcome)


enter_private_network()
run_reproduction(check_behavior, "--shards", "1", "--lease", f"{LEASE_SECONDS}s", "--mounts", "1",
                 "--metadata-servers", "1", "--data-servers", "1")
