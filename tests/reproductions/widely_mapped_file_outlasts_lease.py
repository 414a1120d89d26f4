#!/usr/bin/env python3
# Expected failure: KB222 (race)
# Serial: the pages must be removed within a fraction of the lease
"""Many idle processes have inherited and read a mapping of one file that is within the page budget, and their mount's lease lapses.

CASE=pause: the mapping is read-only, and the daemon is paused. Another mount overwrites the last page after the eviction.
Correct: a load after that write returns the new bytes, blocks or fails.
CASE=outage: the mapping is writable, one job stores a counter to its last page, and the metadata servers pause for 12 s.
Correct: the job survives, and another mount then reads its last store.
WITHOUT_TRIGGER=1 uses 2 processes instead of PROCESS_COUNT.
"""
import mmap
import os
import signal
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction, wait_until
from support_clients import HAS_TRIGGER, MIB, read_client_log

CASE = os.environ.get("CASE", "pause")
PROCESS_COUNT = int(os.environ.get("PROCESS_COUNT", "128")) if HAS_TRIGGER else 2
FILE_BYTES = int(os.environ.get("FILE_MIB", "1800" if CASE == "pause" else "900")) * MIB
MADV_POPULATE_READ = 22
# Shared with the jobs: whether a job is ready, and whether the write has returned or the outage has ended.
flags = mmap.mmap(-1, 2)


def run_job(mapping: mmap.mmap, is_active: bool) -> object:
    is_writable = CASE == "outage"
    mapping.madvise(MADV_POPULATE_READ)
    flags[0] = 1
    counter = 0
    while not flags[1]:
        if is_active and is_writable:
            counter += 1
            mapping[-8:] = b"%8d" % counter
        time.sleep(0.01 if is_active else 0.1)
    if is_writable:
        return mapping.flush() or b"%8d" % counter if is_active else None
    return mapping[-8:]


def check_behavior(cluster: Cluster) -> Result:
    path, remote_path = (mount / "file" for mount in cluster.mounts)
    descriptor = os.open(remote_path, os.O_WRONLY | os.O_CREAT)
    os.pwrite(descriptor, b"old data", FILE_BYTES - 8)
    os.fsync(descriptor)
    os.close(descriptor)
    is_writable = CASE == "outage"
    mapping = mmap.mmap(os.open(path, os.O_RDWR if is_writable else os.O_RDONLY), 0,
                        access=mmap.ACCESS_WRITE if is_writable else mmap.ACCESS_READ)
    jobs = []
    for index in range(PROCESS_COUNT):
        flags[0] = 0
        jobs.append(ChildCall(run_job, mapping, index == PROCESS_COUNT - 1))
        require_condition(wait_until(lambda: flags[0], 60), f"job index={index} did not map the file")
    print("page tables:", sum(int(line.split()[1]) for job in jobs for line in open(f"/proc/{job.process_id}/status") if line.startswith("VmPTE")), "KiB")
    if CASE == "pause":
        cluster.send_signal("client-0", signal.SIGSTOP)
        descriptor = os.open(remote_path, os.O_WRONLY)
        os.pwrite(descriptor, b"new data", FILE_BYTES - 8)
        os.fsync(descriptor)
        time.sleep(0.2)
        flags[1] = 1
        time.sleep(3)
        cluster.send_signal("client-0", signal.SIGCONT)
        outcomes = [job.wait_for_outcome(30) for job in jobs]
        result = compare_values("0 old loads", f"{outcomes.count(b'old data')} old loads")
    else:
        for signal_number, delay in ((signal.SIGSTOP, 12), (signal.SIGCONT, 3)):
            for index in range(3):
                cluster.send_signal(f"metadata-{index}", signal_number)
            time.sleep(delay)
        flags[1] = 1
        outcome = jobs[-1].wait_for_outcome(30)
        content = get_outcome(os.pread, os.open(remote_path, os.O_RDONLY), 8, FILE_BYTES - 8)
        result = Result(isinstance(outcome, bytes) and outcome == content, "two equal counters", (outcome, content))
    print(read_client_log(cluster, "client-0")[:900], "loadavg:", Path("/proc/loadavg").read_text(), end="")
    return result


run_reproduction(check_behavior, "--shards", "1")
