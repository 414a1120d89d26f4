#!/usr/bin/env python3
"""An O_SYNC AIO write at the end of a file succeeds if another mount extends the file during its upload.

The data servers are paused for at least 6 s. WITHOUT_TRIGGER=1 omits the extension.
"""
import ctypes
import errno
import os
import signal
import struct
import time

from harness import LIBC, ChildCall, Cluster, Result, compare_values, run_reproduction, wait_until
from support_data import HAS_TRIGGER

SERVER_NAMES = [f"data-{index}" for index in range(3)]
RECORD = b"r" * 65536
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209


def write_with_aio(descriptor: int, offset: int) -> int | str:
    context, data, event = ctypes.c_ulong(), ctypes.create_string_buffer(RECORD), ctypes.create_string_buffer(32)
    LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context))
    block = ctypes.create_string_buffer(
        struct.pack("QIIHhIQQqQII", 0, 0, 0, 1, 0, descriptor, ctypes.addressof(data), len(RECORD), offset, 0, 0, 0))
    assert LIBC.syscall(SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))) == 1
    LIBC.syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None)
    result = struct.unpack("QQqq", event.raw)[2]
    return errno.errorcode[-result] if result < 0 else result


def check_write(cluster: Cluster) -> Result:
    descriptor = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
    file_size = os.write(descriptor, RECORD)
    for name in SERVER_NAMES:
        cluster.send_signal(name, signal.SIGSTOP)
    write = ChildCall(write_with_aio, descriptor, file_size)
    # An extension that precedes the daemon's handling of the write causes the EBUSY of KB33.
    is_buffered = ChildCall(wait_until, lambda: os.fstat(descriptor).st_size > file_size, 15).wait_for_outcome(20)
    print(f"{is_buffered=}")
    if HAS_TRIGGER:
        extension = ChildCall(os.truncate, cluster.mounts[1] / "file", 3 * file_size)
    time.sleep(6)
    for name in SERVER_NAMES:
        cluster.send_signal(name, signal.SIGCONT)
    if HAS_TRIGGER:
        extension.wait_for_outcome(60)
    return compare_values(len(RECORD), write.wait_for_outcome(60))


run_reproduction(check_write)
