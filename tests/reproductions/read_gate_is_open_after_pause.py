#!/usr/bin/env python3
"""After a daemon's pause, sendfile, AIO and io_uring see another client's synced append.

The reader's daemon is paused past its lease, and a job calls sendfile on one file meanwhile. That call still waits after
the pause, because the file's writer stalls for 1.5 s. A second job then reads another file at its old end.
Correct: the appended bytes, or an error. With WITHOUT_TRIGGER=1, the reader's daemon is not paused.
"""
import mmap
import os
import signal
import time

from harness import ChildCall, Result, run_reproduction, write_synced
from support_asynchronous_io import AsynchronousIo

LEASE_SECONDS = 5
OLD_SIZE, APPENDED_SIZE = 100, 50


def check_behavior(cluster):
    reader_mount, writer_mount = cluster.mounts
    asynchronous_io, view, output = AsynchronousIo(cluster), memoryview(mmap.mmap(-1, 4096)), os.memfd_create("output")
    for name in ("busy", "log"):
        write_synced(writer_mount / name, bytes(OLD_SIZE))
    busy_descriptor, log_descriptor = (os.open(reader_mount / name, os.O_RDONLY) for name in ("busy", "log"))
    write_synced(writer_mount / "log", os.urandom(APPENDED_SIZE), os.O_APPEND)
    writer = os.open(writer_mount / "busy", os.O_WRONLY | os.O_APPEND)
    os.write(writer, b"first")
    if not os.environ.get("WITHOUT_TRIGGER"):
        cluster.send_signal("client-0", signal.SIGSTOP)
        time.sleep(1.2 * LEASE_SECONDS)
    os.write(writer, b"second")
    cluster.send_signal("client-1", signal.SIGSTOP)
    waiting_call = ChildCall(os.sendfile, output, busy_descriptor, OLD_SIZE, 4096)
    time.sleep(0.2)
    cluster.send_signal("client-0", signal.SIGCONT)
    time.sleep(1)
    calls = {"sendfile": ChildCall(os.sendfile, output, log_descriptor, OLD_SIZE, 4096),
             "aio": ChildCall(asynchronous_io.transfer_bytes, "aio", log_descriptor, False, view, OLD_SIZE),
             "io_uring": ChildCall(asynchronous_io.transfer_bytes, "ring", log_descriptor, False, view, OLD_SIZE)}
    time.sleep(0.3)
    cluster.send_signal("client-1", signal.SIGCONT)
    results = {method: call.wait_for_outcome(30) for method, call in calls.items()}
    print(f"the waiting sendfile: {waiting_call.wait_for_outcome(30)}")
    return Result(0 not in results.values(), dict.fromkeys(calls, APPENDED_SIZE), results)


run_reproduction(check_behavior, "--lease", f"{LEASE_SECONDS}s")
