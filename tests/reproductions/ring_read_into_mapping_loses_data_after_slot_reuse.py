#!/usr/bin/env python3
"""An io_uring read into a shared mapping saves its bytes or fails, also if its submission slot has been reused.

The kernel has consumed the entry when io_uring_enter() returns, so the next request may overwrite it.
"""
import os
import struct

from harness import Cluster, Result, run_reproduction
from support_blocked_read import FILE_SIZE, read_during_invalidation, write_uncacheable_file
from support_io_uring import IORING_OP_READ, Ring, convert_result, get_address, run_system_call

SYS_IO_URING_ENTER, IORING_ENTER_GETEVENTS = 426, 1
ENTRY_SIZE = 64


def read_with_slot_reuse(descriptor: int, view: memoryview) -> int | str:
    ring = Ring()
    ring.entries[:ENTRY_SIZE] = struct.pack("BBHiQQII32x", IORING_OP_READ, 0, 0, descriptor, 0, get_address(view),
                                            FILE_SIZE, 0)
    struct.pack_into("I", ring.rings, ring.sq_tail, 1)
    run_system_call(SYS_IO_URING_ENTER, ring.descriptor, 1, 0, 0, 0, 0)
    ring.entries[:ENTRY_SIZE] = bytes(ENTRY_SIZE)
    run_system_call(SYS_IO_URING_ENTER, ring.descriptor, 0, 1, IORING_ENTER_GETEVENTS, 0, 0)
    return convert_result(struct.unpack_from("i", ring.rings, ring.cq_entries + 8)[0])


def check_behavior(cluster: Cluster) -> Result:
    content = write_uncacheable_file(cluster.mounts[1] / "input")
    descriptor = os.open(cluster.mounts[0] / "input", os.O_RDONLY)
    os.fstat(descriptor)
    data_names = [path.stem for path in (cluster.directory / "run").glob("data-*.pid")]
    outcome = read_during_invalidation(cluster, "output", [*data_names, "client-1"], content,
                                       lambda view: read_with_slot_reuse(descriptor, view))
    return Result(outcome in ("intact", "ENOTSUP"), "intact or ENOTSUP", outcome)


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
