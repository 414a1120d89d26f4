#!/usr/bin/env python3
"""A completed io_uring entry does not fail a later read at another offset into an anonymous buffer.

The entry's buffer has been unmapped, and a shared mapping of a file has the same address.
"""
import mmap
import os

from harness import Cluster, Result, compare_values, require_condition, run_reproduction, write_synced
from support_io_uring import IORING_OP_READ, Ring, get_address

BLOCK_SIZE = 4096
BUFFER_SIZE = 1 << 20
CURRENT_POSITION = 2**64 - 1


def read_after_address_reuse(cluster: Cluster) -> int | str:
    write_synced(cluster.mounts[0] / "second", os.urandom(2 * BLOCK_SIZE))
    descriptor = os.open(cluster.mounts[0] / "second", os.O_RDONLY)
    output = os.open(cluster.mounts[0] / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, BUFFER_SIZE)
    ring, buffer = Ring(), bytearray(BLOCK_SIZE)
    with mmap.mmap(-1, BUFFER_SIZE, flags=mmap.MAP_PRIVATE) as old_buffer:
        old_address = get_address(old_buffer)
        require_condition(ring.run_transfer(IORING_OP_READ, descriptor, old_buffer, BLOCK_SIZE, 0) == BLOCK_SIZE,
                          "the first read has failed")
    mapping = mmap.mmap(output, BUFFER_SIZE)
    require_condition(get_address(mapping) == old_address, f"the mapping is not at old_address={old_address:#x}")
    mapping[0] = 1
    return ring.run_transfer(IORING_OP_READ, descriptor, buffer, BLOCK_SIZE, BLOCK_SIZE)


def check_behavior(cluster: Cluster) -> Result:
    return compare_values(BLOCK_SIZE, read_after_address_reuse(cluster))


run_reproduction(check_behavior, "--shards", "1", has_control=True)
