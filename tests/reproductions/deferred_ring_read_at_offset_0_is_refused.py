#!/usr/bin/env python3
"""A deferred io_uring read with the explicit offset 0 succeeds, also if later submissions have reused its slot.

A linked timer defers the read. IOSQE_ASYNC and overlayfs have the same effect, but not deterministically.
WITHOUT_TRIGGER=1 submits no later entries.
"""
import os
import struct

from harness import Cluster, Result, compare_values, run_reproduction
from support_blocked_read import PAGE_SIZE, write_uncacheable_file
from support_io_uring import IORING_OP_READ
from support_ring_batch import IORING_OP_TIMEOUT, IOSQE_IO_HARDLINK, BatchRing

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
IORING_OP_NOP = 0


def check_behavior(cluster: Cluster) -> Result:
    write_uncacheable_file(cluster.mounts[1] / "input")
    descriptor = os.open(cluster.mounts[0] / "input", os.O_RDONLY)
    ring, buffer, delay = BatchRing(), bytearray(PAGE_SIZE), bytearray(struct.pack("qq", 1, 0))
    ring.add_entry(IORING_OP_TIMEOUT, -1, delay, 1, 0, IOSQE_IO_HARDLINK)
    identifier = ring.add_entry(IORING_OP_READ, descriptor, buffer, PAGE_SIZE, 0)
    ring.submit_entries()
    if HAS_TRIGGER:
        for _ in range(ring.ENTRY_COUNT):
            ring.add_entry(IORING_OP_NOP, -1, None, 0, 0)
        ring.submit_entries()
    return compare_values(PAGE_SIZE, ring.wait_for_result(identifier))


run_reproduction(check_behavior, "--shards", "1")
