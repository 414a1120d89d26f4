#!/usr/bin/env python3
"""Each kind of read from a capfs file into a shared mapping saves its bytes, or fails.

The source is on the mapping's mount or on another one. Its data is delayed until the mapping has been invalidated.
Correct: read, pread and preadv store their bytes. AIO and io_uring do so or fail.
"""
import io
import os

from harness import Cluster, Result, compare_values, run_reproduction
from support_blocked_read import FILE_SIZE, read_during_invalidation, write_uncacheable_file
from support_io_uring import IOCB_CMD_PREAD, IORING_OP_READ, AioContext, Ring


def read_source(call_name: str, descriptor: int, view: memoryview) -> int | str:
    if call_name == "read":
        return io.FileIO(descriptor, closefd=False).readinto(view)
    if call_name == "preadv":
        return os.preadv(descriptor, [view[:100], view[100:1_500_000], view[1_500_000:]], 0)
    queue, opcode = (AioContext(), IOCB_CMD_PREAD) if call_name == "AIO" else (Ring(), IORING_OP_READ)
    return queue.run_transfer(opcode, descriptor, view, FILE_SIZE, 0)


def check_behavior(cluster: Cluster) -> Result:
    actual = {}
    data_names = [path.stem for path in (cluster.directory / "run").glob("data-*.pid")]
    for mount_index in (0, 1):
        for call_name in ("read", "preadv", "AIO", "io_uring"):
            name = f"{call_name} from mount {mount_index}"
            content = write_uncacheable_file(cluster.directory / "mnt" / "2" / name)
            descriptor = os.open(cluster.mounts[mount_index] / name, os.O_RDONLY)
            os.fstat(descriptor)
            outcome = read_during_invalidation(cluster, f"output of {name}", [*data_names, "client-2"], content,
                                               lambda view: read_source(call_name, descriptor, view))
            print(f"{name}: {outcome}")
            actual[name] = "intact" if call_name in ("AIO", "io_uring") and outcome == "ENOTSUP" else outcome
    return compare_values(dict.fromkeys(actual, "intact"), actual)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "3", "--lease", "30s")
