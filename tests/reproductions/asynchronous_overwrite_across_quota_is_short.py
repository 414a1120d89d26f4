#!/usr/bin/env python3
# Expected failure: KB786
"""Q18: the write that crosses the byte quota succeeds whole.

One io_submit() writes 8 MiB into a sparse file under a quota of 4 MiB. With WITHOUT_TRIGGER=1 the file is empty.
"""
import ctypes
import os
import struct

from harness import CAPFS, LIBC, compare_values, require_condition, run_command, run_reproduction

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT, IOCB_CMD_PWRITE = 206, 208, 209, 1
WRITE_SIZE = 8 << 20


def submit_write(descriptor):
    context, data = ctypes.c_ulong(), ctypes.create_string_buffer(os.urandom(WRITE_SIZE))
    require_condition(LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0, "io_setup has failed")
    block = ctypes.create_string_buffer(
        struct.pack("=16xHhIQQq16x", IOCB_CMD_PWRITE, 0, descriptor, ctypes.addressof(data), WRITE_SIZE, 0))
    blocks, event = ctypes.c_void_p(ctypes.addressof(block)), (ctypes.c_int64 * 4)()
    one = ctypes.c_long(1)
    require_condition(LIBC.syscall(SYS_IO_SUBMIT, context, one, ctypes.byref(blocks)) == 1, "io_submit has failed")
    require_condition(LIBC.syscall(SYS_IO_GETEVENTS, context, one, one, event, None) == 1, "io_getevents has failed")
    return event[2]


def check_behavior(cluster):
    directory = cluster.mounts[0] / "job"
    directory.mkdir()
    run_command(CAPFS, "quota", "set", directory, "--bytes", "4MiB", "--cluster", cluster.cluster_file)
    descriptor = os.open(directory / "image", os.O_WRONLY | os.O_CREAT)
    os.ftruncate(descriptor, 0 if os.environ.get("WITHOUT_TRIGGER") else 32 << 20)
    written_bytes = submit_write(descriptor)
    os.close(descriptor)
    return compare_values(WRITE_SIZE, written_bytes)


run_reproduction(check_behavior, "--mounts", "1")
