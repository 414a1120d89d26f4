#!/usr/bin/env python3
# Serial: the size updates of other mounts would wait for the job without CPU time
"""A low-priority job that reads only a local file delays the reads of a capfs file that another mount has extended.

The SCHED_IDLE job shares a core with 24 busy jobs. It has no descriptor of capfs. The daemon and the reader have the other cores.
Correct (docs/kernel-interface.md, Nodes: the reader barrier takes milliseconds): the read returns within 10 s.
WITHOUT_TRIGGER=1 gives the job the normal priority. With CASE=sendfile, it uses that call.
"""
import mmap
import os
import time
from pathlib import Path

from harness import (ChildCall, Cluster, Result, compare_values, require_condition, run_command, run_reproduction,
                     wait_until, write_synced)

HAS_TRIGGER = not os.environ.get("WITHOUT_TRIGGER")
BUSY_JOB_COUNT = 24
ROUND_COUNT = 8
LOCAL_SIZE = 64 << 20
LOG_SIZE = 200_000
# Indexes of the shared state.
IS_BUSY, HAS_STARTED = 0, 1


def read_local_file(path: Path, core: int, state: mmap.mmap) -> None:
    descriptor, buffer = os.open(path, os.O_RDONLY), bytearray(LOCAL_SIZE)
    os.preadv(descriptor, [buffer], 0)
    os.sched_setaffinity(0, {core})
    if HAS_TRIGGER:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    state[HAS_STARTED] = 1
    null_descriptor = os.open("/dev/null", os.O_WRONLY)
    while os.environ.get("CASE") == "sendfile":
        os.sendfile(null_descriptor, descriptor, 0, LOCAL_SIZE)
    while True:
        os.preadv(descriptor, [buffer], 0)


def run_busy_job(core: int, gate: int, state: mmap.mmap) -> None:
    os.sched_setaffinity(0, {core})
    while os.read(gate, 1):
        while state[IS_BUSY]:
            pass


def check_behavior(cluster: Cluster) -> Result:
    cores = sorted(os.sched_getaffinity(0))
    core = cores[os.getpid() % len(cores)]
    os.sched_setaffinity(0, set(cores) - {core})
    state, (receiver, gate) = mmap.mmap(-1, 2), os.pipe()
    for _ in range(BUSY_JOB_COUNT):
        ChildCall(run_busy_job, core, receiver, state)
    # A read of tmpfs does not pass through filemap_read().
    image_path, local_directory = cluster.base_directory / "local.image", cluster.make_local_directory("local")
    run_command("mkfs.ext4", "-q", image_path, "256M")
    run_command("mount", "-o", "loop", image_path, local_directory)
    write_synced(local_directory / "file", b"x" * LOCAL_SIZE)
    ChildCall(read_local_file, local_directory / "file", core, state)
    require_condition(wait_until(lambda: state[HAS_STARTED], 60), "the job has not started within 60 s")
    write_synced(cluster.mounts[0] / "log", b"a" * LOG_SIZE)
    descriptor = os.open(cluster.mounts[1] / "log", os.O_RDONLY)
    os.pread(descriptor, 2 * LOG_SIZE, 0)
    # The job can lose its core outside read(), so a round can miss the trigger.
    for round_index in range(ROUND_COUNT):
        outcome = read_appended_byte(cluster, descriptor, LOG_SIZE + round_index, state, gate)
        if outcome != b"b":
            break
    return compare_values(b"b", outcome)


def read_appended_byte(cluster: Cluster, descriptor: int, offset: int, state: mmap.mmap, gate: int) -> object:
    time.sleep(1)
    state[IS_BUSY] = 1
    os.write(gate, bytes(BUSY_JOB_COUNT))
    time.sleep(0.5)
    write_synced(cluster.mounts[0] / "log", b"b", os.O_APPEND)
    start_time = time.monotonic()
    outcome = ChildCall(os.pread, descriptor, 10, offset).wait_for_outcome(10)
    state[IS_BUSY] = 0
    print(f"read_seconds={time.monotonic() - start_time:.1f}")
    return outcome


run_reproduction(check_behavior, "--shards", "1")
