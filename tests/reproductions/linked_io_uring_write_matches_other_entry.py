#!/usr/bin/env python3
"""An io_uring write at the offset -1 advances the position or has no effect.

It is linked behind a timer, and its slot is erased before it starts.
Another write has the same size, and the position as its offset.
"""
import os
import struct

from harness import Cluster, Result, run_reproduction
from support_io_uring import IORING_OP_WRITE
from support_ring_batch import CURRENT_POSITION, IORING_OP_TIMEOUT, IOSQE_IO_HARDLINK, BatchRing


def check_behavior(cluster: Cluster) -> Result:
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDWR | os.O_CREAT)
    ring, buffer, delay = BatchRing(), bytearray(b"ring"), bytearray(struct.pack("qq", 2, 0))
    ring.add_entry(IORING_OP_TIMEOUT, -1, delay, 1, 0, IOSQE_IO_HARDLINK)
    identifier = ring.add_entry(IORING_OP_WRITE, descriptor, buffer, len(buffer), CURRENT_POSITION)
    ring.submit_entries()
    ring.erase_entries()
    ring.add_entry(IORING_OP_WRITE, descriptor, buffer, len(buffer), 0)
    ring.submit_entries()
    state = (ring.wait_for_result(identifier), os.lseek(descriptor, 0, os.SEEK_CUR))
    return Result(state in ((4, 4), ("ENOTSUP", 0)), "(4, 4) or ('ENOTSUP', 0)", state)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
