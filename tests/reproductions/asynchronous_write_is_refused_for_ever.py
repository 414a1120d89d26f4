#!/usr/bin/env python3
"""A refused call succeeds on repetition. An AIO or io_uring write fails only at the old end of the file, once.

Another mount appends twice, and the writer calls fstat after each append. With no further change, the writer overwrites
bytes in the middle of the file. No fault. Correct: one of five attempts succeeds.
With WITHOUT_TRIGGER=1, the other mount appends the same bytes in one call.
"""
import os
import time

from harness import compare_values, get_outcome, run_reproduction, write_synced
from support_asynchronous_io import AsynchronousIo

APPENDED_SIZE, WRITE_OFFSET, WRITE_SIZE = 200_000, 50_000, 100
ATTEMPT_COUNT = 5


def check_behavior(cluster):
    asynchronous_io, view, results = AsynchronousIo(cluster), memoryview(bytearray(WRITE_SIZE)), {}
    append_count = 1 if os.environ.get("WITHOUT_TRIGGER") else 2
    for interface in ("aio", "ring"):
        write_synced(cluster.mounts[0] / interface, bytes(100))
        descriptor = os.open(cluster.mounts[1] / interface, os.O_WRONLY)
        for _ in range(append_count):
            write_synced(cluster.mounts[0] / interface, os.urandom(APPENDED_SIZE // append_count), os.O_APPEND)
            os.fstat(descriptor)
        for _ in range(ATTEMPT_COUNT):
            results[interface] = get_outcome(asynchronous_io.transfer_bytes, interface, descriptor, True, view, WRITE_OFFSET)
            if results[interface] == WRITE_SIZE:
                break
            time.sleep(0.5)
    return compare_values(dict.fromkeys(results, WRITE_SIZE), results)


run_reproduction(check_behavior, has_control=True)
