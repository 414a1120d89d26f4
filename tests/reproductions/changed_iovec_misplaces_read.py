#!/usr/bin/env python3
"""readv() changes only the buffers that its iovec array had at the start of the call.

The kernel copies the array. Another thread then points it at a shared mapping, for the next read.
Correct: the mapped file is unchanged. WITHOUT_TRIGGER=1 leaves the array unchanged.
"""
import mmap
import os
import signal
import struct
import threading

from harness import Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction, wait_until, write_synced
from support_blocked_read import FILE_SIZE, has_direct_read, write_uncacheable_file
from support_io_uring import get_address, run_system_call

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
SYS_READV = 19


def check_behavior(cluster: Cluster) -> Result:
    write_uncacheable_file(cluster.mounts[1] / "input")
    source = os.open(cluster.mounts[0] / "input", os.O_RDONLY)
    write_synced(cluster.mounts[0] / "output", b"x" * FILE_SIZE)
    output = os.open(cluster.mounts[0] / "output", os.O_RDWR)
    mapping, buffer = mmap.mmap(output, FILE_SIZE), bytearray(FILE_SIZE)
    require_condition(mapping[0] == ord("x"), "the mapping differs from the written content")
    vector = bytearray(struct.pack("QQ", get_address(buffer), FILE_SIZE))
    outcomes: list[int | str] = []
    thread = threading.Thread(
        target=lambda: outcomes.append(get_outcome(run_system_call, SYS_READV, source, get_address(vector), 1)))
    paused_names = [*(path.stem for path in (cluster.directory / "run").glob("data-*.pid")), "client-1"]
    for name in paused_names:
        cluster.send_signal(name, signal.SIGSTOP)
    try:
        thread.start()
        require_condition(wait_until(has_direct_read), "the read has not started")
        if HAS_TRIGGER:
            struct.pack_into("Q", vector, 0, get_address(mapping))
    finally:
        for name in paused_names:
            cluster.send_signal(name, signal.SIGCONT)
    thread.join()
    os.fsync(output)
    wrong_count = FILE_SIZE - (cluster.mounts[1] / "output").read_bytes().count(b"x")
    return compare_values({"result": FILE_SIZE, "wrong bytes": 0}, {"result": outcomes[0], "wrong bytes": wrong_count})


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
