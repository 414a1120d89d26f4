#!/usr/bin/env python3
"""A failed AIO or io_uring append on one mount does not remove another mount's synced append.

Mount 0 has a log open for appending and no unsaved write. Its daemon is paused past its lease while a job submits an
asynchronous append of 1 MiB. Mount 1 appends a record and syncs it. Then the daemon continues.
A further case needs no fault: the asynchronous write has an unreadable buffer and fails with EFAULT.
Correct: mount 1's record is still in the file, whatever the result of the asynchronous write.
WITHOUT_TRIGGER=1 uses a synchronous write() with the same pause and the same buffers.
"""
import ctypes
import mmap
import os
import signal
import time

from harness import LIBC, ChildCall, compare_values, get_outcome, run_reproduction, write_synced
from support_io_uring import IOCB_CMD_PWRITE, IORING_OP_WRITE, AioContext, Ring, get_address

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
LEASE_SECONDS, WRITE_SIZE = 3, 1 << 20
HEADER, RECORD = b"header\n", b"synced record of mount 1\n"


def append_buffer(interface, descriptor, buffer):
    if not HAS_TRIGGER:
        return os.write(descriptor, buffer)
    queue, opcode = (AioContext(), IOCB_CMD_PWRITE) if interface == "AIO" else (Ring(), IORING_OP_WRITE)
    return queue.run_transfer(opcode, descriptor, buffer, len(buffer), 0)


def open_log(cluster, name, interface):
    """Returns a descriptor on mount 0 whose first append is saved."""
    descriptor = os.open(cluster.mounts[0] / name, os.O_WRONLY | os.O_CREAT)
    append_buffer(interface, descriptor, bytearray(HEADER))
    os.fsync(descriptor)
    # F_SETFL, so that the mount does not fetch the size after each revoke, as it would for the first four.
    LIBC.fcntl(descriptor, 4, os.O_APPEND)
    return descriptor


def append_during_pause(cluster, name, interface):
    os.close(open_log(cluster, name, interface))
    descriptor = os.open(cluster.mounts[0] / name, os.O_WRONLY | os.O_APPEND)
    cluster.send_signal("client-0", signal.SIGSTOP)
    try:
        time.sleep(0.1)
        call = ChildCall(append_buffer, interface, descriptor, bytearray(b"x" * WRITE_SIZE))
        write_synced(cluster.mounts[1] / name, RECORD, os.O_APPEND)
        time.sleep(1)
    finally:
        cluster.send_signal("client-0", signal.SIGCONT)
    return call.wait_for_outcome(30)


def append_unreadable_buffer(cluster, name, interface):
    descriptor = open_log(cluster, name, interface)
    write_synced(cluster.mounts[1] / name, RECORD, os.O_APPEND)
    buffer = mmap.mmap(-1, 4096)
    LIBC.mprotect(ctypes.c_void_p(get_address(buffer)), 4096, 0)
    return get_outcome(append_buffer, interface, descriptor, buffer)


def check_behavior(cluster):
    actual = {}
    for run_append in (append_during_pause, append_unreadable_buffer):
        for interface in ("AIO", "io_uring"):
            name = f"{run_append.__name__}, {interface}"
            outcome = run_append(cluster, name, interface)
            content = get_outcome((cluster.mounts[1] / name).read_bytes)
            print(f"{name}: write_outcome={outcome} content={content[:40]}")
            actual[name] = "present" if isinstance(content, bytes) and RECORD in content else content[:40]
    return compare_values(dict.fromkeys(actual, "present"), actual)


run_reproduction(check_behavior, "--shards", "1", "--lease", f"{LEASE_SECONDS}s")
