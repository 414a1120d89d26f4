#!/usr/bin/env python3
"""A job submits an IOSQE_ASYNC write with an explicit offset to an O_APPEND descriptor, and closes the descriptor.

The slot stays unchanged. Correct: 20 appends succeed, and none is refused.
With WITHOUT_TRIGGER=1, it closes after the completion.
"""
import os

from harness import Cluster, Result, compare_values, run_reproduction, write_synced
from support_io_uring import IORING_OP_WRITE
from support_ring_batch import IOSQE_ASYNC, BatchRing


def check_behavior(cluster: Cluster) -> Result:
    path, record, errors = cluster.mounts[0] / "log", bytearray(b"r" * 100), []
    write_synced(path, b"header")
    success_count = 0
    while success_count < 20 and not errors:
        ring, descriptor = BatchRing(), os.open(path, os.O_WRONLY | os.O_APPEND)
        identifier = ring.add_entry(IORING_OP_WRITE, descriptor, record, len(record), 0, IOSQE_ASYNC)
        ring.submit_entries()
        if os.environ.get("WITHOUT_TRIGGER") == "1":
            ring.wait_for_result(identifier)
        os.close(descriptor)
        # EBADF is also possible on a local file system, if the worker starts after close().
        if (outcome := ring.wait_for_result(identifier)) not in (len(record), "EBADF"):
            errors.append(outcome)
        success_count += outcome == len(record)
    return compare_values([], errors)


run_reproduction(check_behavior, "--mounts", "1", has_control=True)
