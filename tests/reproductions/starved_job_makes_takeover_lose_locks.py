#!/usr/bin/env python3
# Variant: CASE=page_lock
# Serial: its busy jobs would delay the threads of other scripts on their core
"""J11, F6: a takeover runs while a low-priority job with an open file of the mount waits for a core inside read(/dev/zero).

The SCHED_IDLE job shares one core with 24 busy jobs. The daemons have the other cores, and no server fails.
Correct: the takeover keeps another job's lock and removed open file, whether it succeeds or is refused.
A descriptor from before the takeover then reads another mount's append.
With CASE=page_lock, the job waits inside a page fault of a file on the mount instead, and has that page's lock.
WITHOUT_TRIGGER=1 gives the job the normal priority.
"""
import fcntl
import mmap
import os
import time

from harness import (CAPFS, ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_command,
                     run_reproduction, wait_until, write_synced)
from support_operations import HAS_TRIGGER

BUSY_JOB_COUNT = 24
STARVATION_SECONDS = 15
HAS_PAGE_LOCK = os.environ.get("CASE") == "page_lock"
# Indexes of the shared state.
IS_BUSY, HAS_STARTED = 0, 1


def lower_priority(core, state):
    os.sched_setaffinity(0, {core})
    if HAS_TRIGGER:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    state[HAS_STARTED] = 1


def fault_pages(path, core, state):
    mapping = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    mapping.madvise(mmap.MADV_RANDOM)
    lower_priority(core, state)
    while not state[IS_BUSY]:
        time.sleep(0.001)
    return mapping[::mmap.PAGESIZE]


def read_zeros(path, core, state):
    os.closerange(0, 1024)
    os.open(path, os.O_RDONLY)
    descriptor, buffer = os.open("/dev/zero", os.O_RDONLY), bytearray(64 << 20)
    os.readv(descriptor, [buffer])
    lower_priority(core, state)
    while True:
        os.readv(descriptor, [buffer])


def run_busy_job(core, gate, state):
    os.sched_setaffinity(0, {core})
    os.read(gate, 1)
    end_time = time.monotonic() + STARVATION_SECONDS
    while state[IS_BUSY] and time.monotonic() < end_time:
        pass


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    for name in ("input", "lock", "removed"):
        write_synced(local / name, b"content")
    cores = sorted(os.sched_getaffinity(0))
    core = cores[os.getpid() % len(cores)]
    os.sched_setaffinity(0, set(cores) - {core})
    state, (receiver, gate) = mmap.mmap(-1, 2), os.pipe()
    for _ in range(BUSY_JOB_COUNT):
        ChildCall(run_busy_job, core, receiver, state)
    if HAS_PAGE_LOCK:
        write_synced(local / "mapped", b"a" * (12 << 20))
        ChildCall(fault_pages, local / "mapped", core, state)
    else:
        ChildCall(read_zeros, local / "input", core, state)
    require_condition(wait_until(lambda: state[HAS_STARTED], 60), "the job has not started within 60 s")
    lock_descriptor, removed_descriptor = os.open(local / "lock", os.O_RDONLY), os.open(local / "removed", os.O_RDONLY)
    input_descriptor = os.open(local / "input", os.O_RDONLY)
    fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
    os.unlink(remote / "removed")
    state[IS_BUSY] = 1
    time.sleep(0.01)
    os.write(gate, bytes(BUSY_JOB_COUNT))
    time.sleep(0.5)
    start_time = time.monotonic()
    takeover = run_command(CAPFS, "dev", "restart", cluster.directory, "client-0", check=False)
    os.listdir(local)
    print(f"exit_status={takeover.returncode} takeover_seconds={time.monotonic() - start_time:.1f}")
    write_synced(remote / "input", b" appended", os.O_APPEND)
    state[IS_BUSY] = 0
    remote_outcome = get_outcome(fcntl.flock, os.open(remote / "lock", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    return compare_values({"other mount's lock": "EAGAIN", "locked file": b"content", "removed file": b"content",
                           "extended file": b"content appended"},
                          {"other mount's lock": remote_outcome or "granted",
                           "locked file": get_outcome(os.pread, lock_descriptor, 7, 0),
                           "removed file": get_outcome(os.pread, removed_descriptor, 7, 0),
                           "extended file": get_outcome(os.pread, input_descriptor, 100, 0)})


run_reproduction(check_behavior, "--shards", "1")
