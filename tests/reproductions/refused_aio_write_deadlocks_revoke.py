#!/usr/bin/env python3
"""On a healthy cluster, no call deadlocks and no mount loses its buffered writes. No fault.

On one mount, a job stores to the mapped header of a file, and extends the file with AIO, which can get the documented
EBUSY. Another mount extends and reads the file. A third job on the first mount writes an unrelated file.
Correct: for 60 s, no call takes over 10 s, and the only error is EBUSY. With WITHOUT_TRIGGER=1, pwrite replaces AIO.
"""
import mmap
import os
import random
import time

from harness import ChildCall, compare_values, get_outcome, run_reproduction, write_synced
from support_asynchronous_io import AsynchronousIo

RECORD_SIZE = 8192
DURATION_SECONDS = 60
MAX_CALL_SECONDS = 10


def repeat_call(stop_path, max_delay_seconds, make_call):
    """Returns "ok", or the first problem of the call that `make_call` returns."""
    call, end_time, generator = make_call(), time.monotonic() + DURATION_SECONDS, random.Random(os.getpid())
    while (start_time := time.monotonic()) < end_time and not stop_path.exists():
        outcome, duration = get_outcome(call), time.monotonic() - start_time
        if isinstance(outcome, str) and outcome != "EBUSY" or duration > MAX_CALL_SECONDS:
            time.sleep(2)
            stop_path.touch()
            return f"{outcome if isinstance(outcome, str) else 'returned'} after {duration:.0f} s"
        time.sleep(generator.uniform(0, max_delay_seconds))
    return "ok"


def check_behavior(cluster):
    path, other_path = (mount / "database" for mount in cluster.mounts)
    write_synced(path, bytes(RECORD_SIZE))
    asynchronous_io, record = AsynchronousIo(cluster), memoryview(bytearray(RECORD_SIZE))

    def make_store():
        mapping = mmap.mmap(os.open(path, os.O_RDWR), 4096)
        return lambda: mapping.__setitem__(slice(0, 8), os.urandom(8))

    def make_extension(file_path, uses_aio):
        descriptor = os.open(file_path, os.O_WRONLY)
        if uses_aio:
            return lambda: asynchronous_io.transfer_bytes("aio", descriptor, True, record, os.fstat(descriptor).st_size)
        return lambda: os.pwrite(descriptor, record, os.fstat(descriptor).st_size)

    def make_read():
        descriptor = os.open(other_path, os.O_RDONLY)
        return lambda: os.pread(descriptor, 8, 0)

    def make_unrelated_write():
        descriptor = os.open(cluster.mounts[0] / "unrelated", os.O_WRONLY | os.O_CREAT, 0o644)
        return lambda: os.write(descriptor, b"line\n")

    jobs = {"store": (0.0005, make_store), "extension": (0.005, lambda: make_extension(path, not os.environ.get("WITHOUT_TRIGGER"))),
            "other extension": (0.02, lambda: make_extension(other_path, False)), "other read": (0.005, make_read),
            "unrelated write": (0.1, make_unrelated_write)}
    calls = {name: ChildCall(repeat_call, cluster.base_directory / "stop", *job) for name, job in jobs.items()}
    results = {name: call.wait_for_outcome(DURATION_SECONDS + 40) for name, call in calls.items()}
    print(*(cluster.directory / "log" / "client-0.log").read_text().splitlines()[1:5], sep="\n")
    return compare_values(dict.fromkeys(jobs, "ok"), results)


run_reproduction(check_behavior)
