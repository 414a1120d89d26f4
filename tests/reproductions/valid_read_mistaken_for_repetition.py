#!/usr/bin/env python3
"""On a healthy cluster, a read inside an unchanged file returns all requested bytes.

After one pread that reaches the end of the file, the same descriptor reads the file again with its exact size, with pread
or io_uring. Correct: the whole file. With WITHOUT_TRIGGER=1, the first pread is omitted.
"""
import ctypes
import mmap
import os

from harness import LIBC, compare_values, get_outcome, run_reproduction, write_synced
from support_asynchronous_io import AsynchronousIo

FILE_SIZES = {"pread": 3 << 19, "io_uring": 4096}
FIRST_READ_SIZES = {"pread": 2 << 20, "io_uring": 8192}


def call_pread(descriptor, view):
    """os.pread would allocate a buffer that is not page-aligned."""
    return LIBC.pread(descriptor, ctypes.byref(ctypes.c_char.from_buffer(view)), ctypes.c_size_t(len(view)), ctypes.c_long(0))


def check_behavior(cluster):
    asynchronous_io, view, results = AsynchronousIo(cluster), memoryview(mmap.mmap(-1, 2 << 20)), {}
    for method, size in FILE_SIZES.items():
        write_synced(cluster.mounts[0] / method, os.urandom(size))
        descriptor = os.open(cluster.mounts[1] / method, os.O_RDWR)
        if not os.environ.get("WITHOUT_TRIGGER"):
            call_pread(descriptor, view[:FIRST_READ_SIZES[method]])
        results[method] = (call_pread(descriptor, view[:size]) if method == "pread" else
                           get_outcome(asynchronous_io.transfer_bytes, "ring", descriptor, False, view[:size], 0))
    return compare_values(FILE_SIZES, results)


run_reproduction(check_behavior, has_control=True)
