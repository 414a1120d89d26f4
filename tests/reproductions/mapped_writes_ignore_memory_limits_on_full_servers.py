#!/usr/bin/env python3
"""A job fills a shared mapping of 1,200 MiB while the data servers are full.

The mount has --spill-size 64MiB and the default memory limits, which allow 768 MiB (docs/sizing.md). Correct: the job
may block or fail, but the daemon's peak resident memory stays below 1,024 MiB. WITHOUT_TRIGGER=1 uses write().
"""
import mmap
import os
import random

from harness import ChildCall, Result, run_reproduction
from support_clients import HAS_TRIGGER, MIB, read_peak_memory_mib

FILE_MIB = 1200
MAX_MEMORY_MIB = 1024


def write_output(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_MIB * MIB)
    mapping = mmap.mmap(descriptor, 0)
    for index in range(FILE_MIB):
        if HAS_TRIGGER:
            mapping[index * MIB:(index + 1) * MIB] = random.randbytes(MIB)
        else:
            os.write(descriptor, random.randbytes(MIB))
    return "ok"


def check_behavior(cluster):
    filler_path = cluster.fill_disk("data-1")
    job_outcome = ChildCall(write_output, cluster.mounts[0] / "output").wait_for_outcome(60)
    peak_mib = read_peak_memory_mib(cluster.get_process_id("client-0"))
    ChildCall(os.unlink, cluster.mounts[0] / "output").wait_for_outcome(10)
    filler_path.unlink()
    return Result(peak_mib < MAX_MEMORY_MIB, f"peak_mib<{MAX_MEMORY_MIB}", f"peak_mib={peak_mib} job={job_outcome}")


run_reproduction(check_behavior, "--mounts", "1", "--spill-size", "64MiB", "--reserved-space", "16MiB",
                 disk_sizes={"data-1": "64m"})
