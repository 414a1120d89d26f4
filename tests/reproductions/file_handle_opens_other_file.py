#!/usr/bin/env python3
"""A handle from name_to_handle_at() opens its own file or fails, also after the daemon has restarted.

NFS exports and overlayfs (its index and origin attributes) store such handles.
Correct: either call fails, or the descriptor reads the first file's content.
WITHOUT_TRIGGER=1 leaves the restart out.
"""
import ctypes
import os
import struct

from harness import LIBC, compare_values, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
AT_FDCWD, MAX_HANDLE_SIZE = -100, 128


def check_behavior(cluster):
    for name in ("first", "second"):
        write_synced(cluster.mounts[1] / name, name.encode())
    handle = ctypes.create_string_buffer(struct.pack("Ii", MAX_HANDLE_SIZE, 0), 8 + MAX_HANDLE_SIZE)
    if LIBC.name_to_handle_at(AT_FDCWD, bytes(cluster.mounts[0] / "first"), handle, ctypes.byref(ctypes.c_int()), 0):
        return compare_values("no handle", "no handle")
    if HAS_TRIGGER:
        cluster.stop_process("client-0")
        cluster.start_process("client-0")
    os.stat(cluster.mounts[0] / "second")
    descriptor = LIBC.open_by_handle_at(os.open(cluster.mounts[0], os.O_RDONLY), handle, os.O_RDONLY)
    return compare_values(b"first", os.read(descriptor, 100) if descriptor >= 0 else b"first")


run_reproduction(check_behavior, "--shards", "1")
