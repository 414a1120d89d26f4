#!/usr/bin/env python3
# Expected failure: KB23 (race)
"""A load from a mapped page that another mount has appended and synced returns its bytes.

WITHOUT_TRIGGER=1 calls fstat before the load.
"""
import ctypes
import mmap
import os

from harness import LIBC, ChildCall, Cluster, Result, compare_values, require_condition, run_reproduction, write_synced
from support_clients import HAS_TRIGGER


def load_appended_page(cluster: Cluster) -> bytes:
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDONLY)
    # Python's mmap module refuses a length above the file's size.
    LIBC.mmap.restype = ctypes.c_ssize_t
    address = LIBC.mmap(None, ctypes.c_size_t(2 * mmap.PAGESIZE), mmap.PROT_READ, mmap.MAP_SHARED, descriptor,
                        ctypes.c_long(0))
    require_condition(address != -1 and ctypes.string_at(address, 1) == b"o", "cannot load the first page")
    write_synced(cluster.mounts[1] / "file", b"new", os.O_APPEND)
    if not HAS_TRIGGER:
        os.fstat(descriptor)
    return ctypes.string_at(address + mmap.PAGESIZE, 3)


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[1] / "file", b"o" * mmap.PAGESIZE)
    outcome = ChildCall(load_appended_page, cluster).wait_for_outcome(120)
    require_condition(outcome == "SIGBUS" or isinstance(outcome, bytes), f"outcome={outcome}")
    return compare_values(b"new", outcome)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
