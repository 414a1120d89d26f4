#!/usr/bin/env python3
"""readv() changes only the buffers that its iovec array had at the start of the call.

Before the daemon receives the first request, another thread points the array at mapped pages that have been stored to.
Correct: the mapped file is unchanged.
"""
import mmap
import os
import signal
import struct
import threading

from harness import Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction, wait_until, write_synced
from support_blocked_read import PAGE_SIZE, has_direct_read, write_uncacheable_file
from support_io_uring import get_address, run_system_call
from support_processes import is_stopped

SYS_READV = 19


def check_behavior(cluster: Cluster) -> Result:
    write_uncacheable_file(cluster.mounts[1] / "input")
    source = os.open(cluster.mounts[0] / "input", os.O_RDONLY)
    require_condition(len(os.pread(source, PAGE_SIZE, 0)) == PAGE_SIZE, "the source is too short")
    write_synced(cluster.mounts[0] / "output", bytes(PAGE_SIZE))
    mapping, buffer = mmap.mmap(os.open(cluster.mounts[0] / "output", os.O_RDWR), 0), bytearray(PAGE_SIZE)
    mapping[:] = b"x" * PAGE_SIZE
    vector = bytearray(struct.pack("QQ", get_address(buffer), PAGE_SIZE))
    thread = threading.Thread(target=get_outcome, args=(run_system_call, SYS_READV, source, get_address(vector), 1))
    cluster.send_signal("client-0", signal.SIGSTOP)
    try:
        require_condition(wait_until(lambda: is_stopped(cluster.get_process_id("client-0"))), "the daemon still runs")
        thread.start()
        require_condition(wait_until(has_direct_read), "the read has not started")
        struct.pack_into("Q", vector, 0, get_address(mapping))
    finally:
        cluster.send_signal("client-0", signal.SIGCONT)
    thread.join()
    return compare_values({"is_unchanged": True}, {"is_unchanged": mapping[:] == b"x" * PAGE_SIZE})


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
