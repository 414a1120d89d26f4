#!/usr/bin/env python3
"""K15: an io_uring write at the offset -1 advances the position or has no effect, and one at the offset 0 succeeds.

Each entry's slot is erased as soon as it has been submitted. With O_NONBLOCK or IOSQE_ASYNC, the offset 0 may fail too.
"""
import os

from harness import Cluster, Result, compare_values, run_reproduction
from support_io_uring import IORING_OP_WRITE
from support_ring_batch import CURRENT_POSITION, IOSQE_ASYNC, BatchRing

CASES = {"plain": (0, 0), "O_APPEND": (os.O_APPEND, 0), "O_NONBLOCK": (os.O_NONBLOCK, 0), "IOSQE_ASYNC": (0, IOSQE_ASYNC)}


def write_with_ring(descriptor: int, offset: int, entry_flags: int) -> int | str:
    ring, buffer = BatchRing(), bytearray(b"ring")
    identifier = ring.add_entry(IORING_OP_WRITE, descriptor, buffer, len(buffer), offset, entry_flags)
    ring.submit_entries()
    ring.erase_entries()
    return ring.wait_for_result(identifier)


def check_behavior(cluster: Cluster) -> Result:
    faults = {}
    for name, (open_flags, entry_flags) in CASES.items():
        descriptor = os.open(cluster.mounts[0] / name, os.O_WRONLY | os.O_CREAT | open_flags)
        outcome = write_with_ring(descriptor, CURRENT_POSITION, entry_flags)
        state = (outcome, os.lseek(descriptor, 0, os.SEEK_CUR), (cluster.mounts[1] / name).read_bytes())
        if state not in ((4, 4, b"ring"), ("ENOTSUP", 0, b"")):
            faults[name] = state
        outcome = write_with_ring(descriptor, 0, entry_flags)
        if outcome != 4 and (outcome != "ENOTSUP" or name in ("plain", "O_APPEND")):
            faults[f"{name}, offset 0"] = outcome
    return compare_values({}, faults)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
