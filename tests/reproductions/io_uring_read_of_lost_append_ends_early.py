#!/usr/bin/env python3
"""io_uring reads of a file that has lost an append race with calls that restore the kernel's size.

Correct: a read of saved bytes succeeds, one past the end fails, and `fstat` always reports the saved size and one byte.
"""
import os
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction
from support_io_uring import IORING_OP_READ, Ring
from support_lost_append import SYNCED_SIZE, open_file_with_lost_append

ROUND_COUNT = 50


def read_through_ring(descriptor: int) -> set[tuple[object, ...]]:
    ring = Ring()
    return {tuple(ring.run_transfer(IORING_OP_READ, descriptor, bytearray(1), 1, offset) for offset in (0, 2 * SYNCED_SIZE))
            for _ in range(ROUND_COUNT)}


def check_behavior(cluster: Cluster) -> Result:
    descriptor = open_file_with_lost_append(cluster)
    sizes = set()
    with ThreadPoolExecutor() as pool:
        reads = pool.submit(read_through_ring, descriptor)
        while not reads.done():
            sizes |= {os.fstat(descriptor).st_size, get_outcome(os.lseek, descriptor, 0, os.SEEK_END)}
    return compare_values({"reads": {(1, "EIO")}, "sizes": {SYNCED_SIZE + 1}}, {"reads": reads.result(), "sizes": sizes})


run_reproduction(check_behavior, "--shards", "1", "--lease", "3s", "--write-back-delay", "60s")
