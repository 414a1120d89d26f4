#!/usr/bin/env python3
"""A job fills a shared mapping while the data servers are full, and then truncates its output to free the space.

Correct: the stores may give SIGBUS, but the truncation returns 0 within 20 s.
WITHOUT_TRIGGER=1 stores less than the dirty memory.
"""
import mmap
import os
import random
import time

from harness import ChildCall, Cluster, Result, compare_values, run_reproduction

MIB = 1 << 20
FILE_MIB = 150
STORED_MIB = 8 if os.environ.get("WITHOUT_TRIGGER") == "1" else FILE_MIB


def fill_mapping(mapping: mmap.mmap) -> None:
    for index in range(STORED_MIB):
        mapping[index * MIB:(index + 1) * MIB] = random.randbytes(MIB)


def check_behavior(cluster: Cluster) -> Result:
    descriptor = os.open(cluster.mounts[0] / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_MIB * MIB)
    mapping = mmap.mmap(descriptor, 0)
    filler_path = cluster.fill_disk("data-1")
    print("stores:", ChildCall(fill_mapping, mapping).wait_for_outcome(30))
    time.sleep(2)
    outcome = ChildCall(os.ftruncate, descriptor, 0).wait_for_outcome(20)
    filler_path.unlink()
    return compare_values(None, outcome)


run_reproduction(check_behavior, "--mounts", "1", "--spill-size", "16MiB", "--dirty-memory-size", "32MiB",
                 "--reserved-space", "16MiB", disk_sizes={"data-1": "64m"})
