#!/usr/bin/env python3
# Cores: 5, because a real-time process occupies a core
"""A removed name does not resolve, also on a kernel whose entry invalidation takes no directory lock.

A mock gives the second mount that behaviour of Linux 6.19 to 7.1. A process there renames a to b, and gets no CPU time
for up to 0.5 s after the reply. (A pause of mount 0 for 50 ms orders these steps.) Meanwhile mount 0 links b to a, and
the second mount looks a up. After the rename has returned, mount 0 replaces b.
Correct: the second mount then reads the new b. Refusing to mount is also correct.
WITHOUT_TRIGGER=1 leaves the mock out.
"""
import multiprocessing
import os
import signal
import time
from multiprocessing.connection import Connection
from pathlib import Path

from harness import (ChildCall, Cluster, Result, compare_values, require_condition, run_command, run_reproduction,
                     wait_until, write_synced)
from support_clients import HAS_TRIGGER, start_client

CORE = max(os.sched_getaffinity(0))


def occupy_core(connection: Connection) -> None:
    os.sched_setaffinity(0, {CORE})
    connection.recv()
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    connection.send(True)
    deadline = time.monotonic() + 0.5
    while time.monotonic() < deadline:
        pass


def rename_file(directory: Path) -> None:
    os.sched_setaffinity(0, {CORE})
    os.rename(directory / "a", directory / "b")


def read_after_slow_rename(cluster: Cluster, remote: Path, local: Path) -> bytes:
    connection, child_connection = multiprocessing.Pipe()
    occupation = ChildCall(occupy_core, child_connection)
    remote.mkdir()
    write_synced(remote / "a", b"old")
    time.sleep(0.3)
    os.listdir(remote), os.listdir(local), os.stat(local / "a"), os.stat(local)
    cluster.send_signal("client-0", signal.SIGSTOP)
    try:
        time.sleep(0.02)
        call = ChildCall(rename_file, local)
        time.sleep(0.03)
        connection.send(True)
        connection.recv()
    finally:
        cluster.send_signal("client-0", signal.SIGCONT)
    require_condition(wait_until((remote / "b").exists), "the rename has had no effect")
    os.link(remote / "b", remote / "a")
    for _ in range(3):
        os.stat(local / "a")
        time.sleep(0.03)
    print(f"the rename has returned before the lookups' end: {call.receiver.poll()}")
    occupation.wait_for_outcome(10)
    require_condition(call.wait_for_outcome(10) is None, "the rename has failed")
    write_synced(remote / "new", b"new")
    os.rename(remote / "new", remote / "b")
    return (local / "b").read_bytes()


def check_behavior(cluster: Cluster) -> Result:
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {CORE})
    library = cluster.base_directory / "mock.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_lockless_entry_invalidation.c"))
    mount_point, _ = start_client(cluster, "second", environment=os.environ | {"LD_PRELOAD": str(library)} if HAS_TRIGGER else None)
    if mount_point is None:
        return Result(True, "a refusal or the new file", "a refusal")
    names = [f"directory-{index}" for index in range(3)]
    return compare_values([b"new"] * len(names),
                          [read_after_slow_rename(cluster, cluster.mounts[0] / name, mount_point / name) for name in names])


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
