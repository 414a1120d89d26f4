#!/usr/bin/env python3
"""A readv() into a shared mapping stores its bytes only where the kernel does, whatever changes during the call.

The kernel splits the call into several requests. Once the first has stored its bytes in private memory, the iovec array
changes, or the descriptor is replaced by one with another position.
Correct: the call returns all its bytes, and changes no other byte of the mapped file.
"""
import mmap
import os
import signal
import struct
import threading
from collections.abc import Callable

from harness import Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction, wait_until, write_synced
from support_blocked_read import PAGE_SIZE
from support_io_uring import get_address, run_system_call

SYS_READV = 19
PART_SIZE = 1 << 20


def read_during_change(cluster: Cluster, name: str) -> str:
    content = os.urandom(3 * PART_SIZE)
    for _ in range(2):
        write_synced(cluster.mounts[1] / name, content)
    source, reopened = (os.open(cluster.mounts[0] / name, os.O_RDONLY) for _ in range(2))
    os.lseek(source, PAGE_SIZE, os.SEEK_SET)
    os.lseek(reopened, 2 * PAGE_SIZE, os.SEEK_SET)
    write_synced(cluster.mounts[0] / f"{name}-output", b"x" * (3 * PART_SIZE))
    output = os.open(cluster.mounts[0] / f"{name}-output", os.O_RDWR)
    mapping, head = mmap.mmap(output, 0), mmap.mmap(-1, PART_SIZE)
    mapping[:] = b"x" * len(mapping)
    # The second part of the buffer is on mount 1, so the call waits in a page fault while that mount is paused.
    write_synced(cluster.mounts[1] / f"{name}-delay", bytes(PAGE_SIZE))
    delay = mmap.mmap(os.open(cluster.mounts[1] / f"{name}-delay", os.O_RDWR), 0)
    vector = bytearray(struct.pack("6Q", get_address(head), PART_SIZE, get_address(delay), PAGE_SIZE,
                                   get_address(mapping), PART_SIZE))
    changes: dict[str, Callable[[], object]] = {
        "array": lambda: struct.pack_into("Q", vector, 32, get_address(mapping) + 2 * PART_SIZE),
        "descriptor": lambda: os.dup2(reopened, source)}
    # Mount 0 caches the source.
    require_condition(os.pread(source, len(content), 0) == content, "the source differs from the written content")
    content = content[PAGE_SIZE:]
    outcomes: list[int | str] = []
    thread = threading.Thread(
        target=lambda: outcomes.append(get_outcome(run_system_call, SYS_READV, source, get_address(vector), 3)))
    cluster.send_signal("client-1", signal.SIGSTOP)
    try:
        thread.start()
        require_condition(wait_until(lambda: head[:] == content[:PART_SIZE]), "the first request has no reply")
        changes[name]()
    finally:
        cluster.send_signal("client-1", signal.SIGCONT)
    thread.join()
    os.fsync(output)
    expected = content[PART_SIZE + PAGE_SIZE:][:PART_SIZE] + b"x" * (2 * PART_SIZE)
    is_intact = (cluster.mounts[1] / f"{name}-output").read_bytes() == expected
    return f"result={outcomes[0]} is_intact={is_intact}"


def check_behavior(cluster: Cluster) -> Result:
    actual = {name: read_during_change(cluster, name) for name in ("array", "descriptor")}
    return compare_values(dict.fromkeys(actual, f"result={2 * PART_SIZE + PAGE_SIZE} is_intact=True"), actual)


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
