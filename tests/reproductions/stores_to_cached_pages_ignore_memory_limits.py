#!/usr/bin/env python3
"""A job loads from every page of a shared mapping of 1,000 MiB, and then fills it while the data servers are full.

The mount has --spill-size 64MiB and the default memory limits, which allow 768 MiB (docs/sizing.md). Correct: the job may
fail, but the daemon's peak resident memory stays below that, and the file's removal lets later writes succeed.
WITHOUT_TRIGGER=1 omits the loads.
"""
import mmap
import os
import random
from pathlib import Path

from harness import ChildCall, Cluster, Result, get_outcome, run_reproduction, wait_until, write_synced
from support_clients import HAS_TRIGGER, MIB, read_peak_memory_mib

FILE_MIB = 1000
MAX_MEMORY_MIB = 768


def write_output(path: Path) -> str:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_MIB * MIB)
    mapping = mmap.mmap(descriptor, 0)
    if HAS_TRIGGER:
        mapping.find(b"x")
    for index in range(FILE_MIB):
        mapping[index * MIB:(index + 1) * MIB] = random.randbytes(MIB)
    return "ok"


def check_behavior(cluster: Cluster) -> Result:
    filler_path = cluster.fill_disk("data-1")
    job_outcome = ChildCall(write_output, cluster.mounts[0] / "output").wait_for_outcome(120)
    peak_mib = read_peak_memory_mib(cluster.get_process_id("client-0"))
    os.unlink(cluster.mounts[0] / "output")
    filler_path.unlink()
    is_writable = wait_until(lambda: get_outcome(write_synced, cluster.mounts[0] / "next", random.randbytes(MIB)) is None, 60)
    return Result(peak_mib < MAX_MEMORY_MIB and is_writable, f"peak_mib<{MAX_MEMORY_MIB} is_writable=True",
                  f"peak_mib={peak_mib} is_writable={is_writable} job={job_outcome}")


run_reproduction(check_behavior, "--mounts", "1", "--spill-size", "64MiB", "--reserved-space", "16MiB",
                 disk_sizes={"data-1": "64m"}, timeout_seconds=260)
