#!/usr/bin/env python3
# Cores: 5, because a real-time process occupies a core
"""A slow open(O_CREAT) of a new file does not restore the size 0 in the kernel.

A process on mount 1 creates a file and gets no CPU time for up to 0.5 s after the reply, because a real-time process
has its core. (A pause of mount 0 for 50 ms orders these steps.) Meanwhile mount 0 moves the file to another
directory and fills it, and another process on mount 1 stores to a shared mapping of it there.
Correct: the store is in the file after msync and fsync, which follow the create's return, unless one of them fails.
WITHOUT_TRIGGER=1 lets the create return before the move.
"""
import mmap
import multiprocessing
import os
import signal
import time
from multiprocessing.connection import Connection
from pathlib import Path

from harness import (ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction,
                     wait_until)

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
SIZE, STORE_OFFSET, STORE = 100000, 50000, b"stored"
CORE = max(os.sched_getaffinity(0))


def occupy_core(connection: Connection) -> None:
    os.sched_setaffinity(0, {CORE})
    connection.recv()
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    connection.send(True)
    deadline = time.monotonic() + 0.5
    while time.monotonic() < deadline:
        pass


def create_file(directory: int) -> None:
    os.sched_setaffinity(0, {CORE})
    os.close(os.open("file", os.O_WRONLY | os.O_CREAT | os.O_EXCL, dir_fd=directory))


def store_during_slow_create(cluster: Cluster, name: str) -> bytes | None:
    """Returns the bytes that mount 0 reads at STORE_OFFSET, or None if msync or fsync has failed."""
    # Forked first, because closing an inherited descriptor would write the dirty page back.
    connection, child_connection = multiprocessing.Pipe()
    occupation = ChildCall(occupy_core, child_connection)
    (cluster.mounts[0] / f"{name}-inbox").mkdir()
    directory = os.open(cluster.mounts[1] / f"{name}-inbox", os.O_RDONLY)
    # The other mount's cached listing makes the create wait for its revoke.
    os.listdir(cluster.mounts[0] / f"{name}-inbox"), os.listdir(directory), os.fstat(directory)
    cluster.send_signal("client-0", signal.SIGSTOP)
    try:
        time.sleep(0.02)
        call = ChildCall(create_file, directory)
        time.sleep(0.03)
        stack = Path(f"/proc/{call.process_id}/stack").read_text()
        connection.send(True)
        connection.recv()
    finally:
        cluster.send_signal("client-0", signal.SIGCONT)
    require_condition(wait_until((cluster.mounts[0] / f"{name}-inbox" / "file").exists), "the file was not created")
    if not HAS_TRIGGER:
        call.receiver.poll(10)
    os.rename(cluster.mounts[0] / f"{name}-inbox" / "file", cluster.mounts[0] / name)
    (cluster.mounts[0] / name).write_bytes(b"a" * SIZE)
    descriptor = os.open(cluster.mounts[1] / name, os.O_RDWR)
    mapping = mmap.mmap(descriptor, SIZE)
    mapping[STORE_OFFSET:STORE_OFFSET + len(STORE)] = STORE
    print(f"{name}: delayed in fuse_create_open={'fuse_create_open' in stack}, has_returned={call.receiver.poll()}")
    occupation.wait_for_outcome(10)
    require_condition(call.wait_for_outcome(10) is None, "the create has failed")
    if get_outcome(mapping.flush) is not None or get_outcome(os.fsync, descriptor) is not None:
        return None
    return (cluster.mounts[0] / name).read_bytes()[STORE_OFFSET:][:len(STORE)]


def check_behavior(cluster: Cluster) -> Result:
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {CORE})
    contents = [store_during_slow_create(cluster, f"file-{index}") for index in range(3)]
    return compare_values({"lost_stores": 0}, {"lost_stores": sum(content not in (None, STORE) for content in contents)})


run_reproduction(check_behavior, "--shards", "1")
