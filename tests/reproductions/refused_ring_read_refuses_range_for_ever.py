#!/usr/bin/env python3
"""After an io_uring read into a shared mapping, reads of that range into private memory succeed.

The first read may be refused. Its ring slot is reused and its mapping removed before the checked reads.
WITHOUT_TRIGGER=1 omits the first read.
"""
import mmap
import os

from harness import Cluster, Result, compare_values, run_reproduction
from support_blocked_read import FILE_SIZE, PAGE_SIZE, write_uncacheable_file
from support_io_uring import IORING_OP_READ, Ring

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
IORING_OP_NOP = 0
MAPPED_OFFSET, MAPPED_SIZE = 1 << 20, 1 << 20


def check_behavior(cluster: Cluster) -> Result:
    write_uncacheable_file(cluster.mounts[1] / "input")
    source = os.open(cluster.mounts[0] / "input", os.O_RDONLY)
    output = os.open(cluster.mounts[0] / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, MAPPED_SIZE)
    ring, buffer = Ring(), bytearray(FILE_SIZE)
    with mmap.mmap(output, MAPPED_SIZE) as mapping:
        mapping[0] = 1
        if HAS_TRIGGER:
            ring.run_transfer(IORING_OP_READ, source, mapping, MAPPED_SIZE, MAPPED_OFFSET)
        ring.run_transfer(IORING_OP_READ, source, buffer, PAGE_SIZE, 0)
    for _ in range(Ring.ENTRY_COUNT):
        ring.run_transfer(IORING_OP_NOP, -1, buffer, 0, 0)
    outcomes = {
        "pages": [ring.run_transfer(IORING_OP_READ, source, buffer, PAGE_SIZE, MAPPED_OFFSET + PAGE_SIZE)
                  for _ in range(3)],
        "file": [ring.run_transfer(IORING_OP_READ, source, buffer, FILE_SIZE, 0) for _ in range(3)]}
    return compare_values({"pages": [PAGE_SIZE] * 3, "file": [FILE_SIZE] * 3}, outcomes)


run_reproduction(check_behavior, "--shards", "1")
