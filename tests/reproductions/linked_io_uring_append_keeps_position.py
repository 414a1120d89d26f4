#!/usr/bin/env python3
"""An io_uring append at the offset -1 advances the position or has no effect.

It is linked behind a timer, and its slot is erased before it starts.
"""
import os
import struct

from harness import Cluster, Result, run_reproduction, write_synced
from support_io_uring import IORING_OP_WRITE
from support_ring_batch import CURRENT_POSITION, IORING_OP_TIMEOUT, IOSQE_IO_HARDLINK, BatchRing


def check_behavior(cluster: Cluster) -> Result:
    path = cluster.mounts[0] / "file"
    write_synced(path, b"old")
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
    ring, buffer, delay = BatchRing(), bytearray(b"ring"), bytearray(struct.pack("qq", 2, 0))
    ring.add_entry(IORING_OP_TIMEOUT, -1, delay, 1, 0, IOSQE_IO_HARDLINK)
    identifier = ring.add_entry(IORING_OP_WRITE, descriptor, buffer, len(buffer), CURRENT_POSITION)
    ring.submit_entries()
    ring.erase_entries()
    state = (ring.wait_for_result(identifier), os.lseek(descriptor, 0, os.SEEK_CUR), path.read_bytes())
    expected_states = ((4, 7, b"oldring"), ("ENOTSUP", 0, b"old"))
    return Result(state in expected_states, f"one of {expected_states}", state)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
