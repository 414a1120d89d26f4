#!/usr/bin/env python3
"""An io_uring transfer with an explicit offset is complete, whatever the position of the descriptor is.

The kernel splits it into requests of 1 MiB, and the position equals the offset of a later one.
"""
import mmap
import os

from harness import Cluster, Result, compare_values, run_reproduction, write_synced
from support_io_uring import IORING_OP_READ, IORING_OP_WRITE, Ring

MIB = 1 << 20
FILE_SIZE = 4 * MIB


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", os.urandom(FILE_SIZE))
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDWR)
    ring, buffer = Ring(), mmap.mmap(-1, FILE_SIZE)
    actual = {}
    for position in (0, MIB):
        os.lseek(descriptor, position, os.SEEK_SET)
        for name, opcode in (("read", IORING_OP_READ), ("write", IORING_OP_WRITE)):
            actual[f"{name} with position={position}"] = ring.run_transfer(opcode, descriptor, buffer, FILE_SIZE, 0)
    return compare_values(dict.fromkeys(actual, FILE_SIZE), actual)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
