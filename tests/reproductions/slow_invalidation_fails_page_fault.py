#!/usr/bin/env python3
"""A metadata outage lapses the lease of a daemon with one core, whose invalidation of a widely shared mapping is slow.

A job keeps using the mapping of another, small file, so its page READ waits for the lease while the watchdog's deadline passes.
Correct: no process gets SIGBUS, and another mount reads the last store. CASE=load only loads from that mapping.
"""
# Variant: CASE=load
import itertools
import mmap
import os
import signal
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction, wait_until
from support_clients import MIB, read_client_log

IS_WRITABLE = os.environ.get("CASE") != "load"
PROCESS_COUNT = 160
FILE_BYTES = 400 * MIB
MADV_POPULATE_READ = 22
# Shared with the jobs: whether a job is ready, and whether the outage has ended.
flags = mmap.mmap(-1, 2)


def keep_mapping(mapping: mmap.mmap, offset: int) -> int:
    mapping.madvise(MADV_POPULATE_READ)
    flags[0] = 1
    total = 0
    while not flags[1]:
        total += mapping[offset]
        time.sleep(0.1)
    return total


def use_mapping(path: Path) -> bytes:
    mapping = mmap.mmap(os.open(path, os.O_RDWR if IS_WRITABLE else os.O_RDONLY), 0,
                        access=mmap.ACCESS_WRITE if IS_WRITABLE else mmap.ACCESS_READ)
    for counter in itertools.count():
        if IS_WRITABLE:
            mapping[:] = b"%8d" % counter
        value = mapping[:]
        if flags[1]:
            break
        time.sleep(0.01)
    return value


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    core = sorted(os.sched_getaffinity(0))[os.getpid() % len(os.sched_getaffinity(0))]
    require_condition(cluster.start_mount("slow", mount_point, ["taskset", "--cpu-list", str(core)]), "the mount has failed")
    remote_path = cluster.mounts[0] / "small"
    remote_path.write_bytes(b"old data")
    (cluster.mounts[0] / "large").touch()
    os.truncate(cluster.mounts[0] / "large", FILE_BYTES)
    mapping = mmap.mmap(os.open(mount_point / "large", os.O_RDONLY), 0, access=mmap.ACCESS_READ)
    readers = []
    job = ChildCall(use_mapping, mount_point / "small")
    for index in range(PROCESS_COUNT):
        flags[0] = 0
        readers.append(ChildCall(keep_mapping, mapping, index * (FILE_BYTES // PROCESS_COUNT)))
        require_condition(wait_until(lambda: flags[0], 60), f"process index={index} did not map the file")
    for index in range(3):
        cluster.send_signal(f"metadata-{index}", signal.SIGSTOP)
    try:
        has_missed_deadline = wait_until(lambda: "missed a lease deadline" in read_client_log(cluster, "slow"), 30)
        time.sleep(2)
    finally:
        for index in range(3):
            cluster.send_signal(f"metadata-{index}", signal.SIGCONT)
    require_condition(has_missed_deadline, "the invalidation has ended before the watchdog's deadline")
    flags[1] = 1
    outcome = job.wait_for_outcome(60)
    content = get_outcome(os.pread, os.open(remote_path, os.O_RDONLY), 8, 0)
    return compare_values((content, {0}), (outcome, {reader.wait_for_outcome(60) for reader in readers}))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
