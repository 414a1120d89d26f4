#!/usr/bin/env python3
# Cores: 5, because a real-time process occupies a core
"""A slow link() does not restore an old size in the kernel.

A process on mount 1 calls link() and gets no CPU time for up to 0.5 s after the reply, because a real-time process has
its core. (A pause of the metadata servers for 50 ms orders these steps.) Meanwhile mount 0 appends to the file, and
another process on mount 1 sees the new size. All checks run after link() and the append have returned.
Correct: sendfile and copy_file_range at the old end of file return the appended bytes or fail, and a store to the
appended part of a shared mapping is in the file after msync and fsync, unless one of those fails.
WITHOUT_TRIGGER=1 calls chmod() instead of link(), with the same delays.
"""
import mmap
import multiprocessing
import os
import signal
import time
from pathlib import Path

from harness import ChildCall, compare_values, get_outcome, require_condition, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
OLD_SIZE, APPENDED_SIZE = 200000, 100000
STORE_OFFSET, STORE = OLD_SIZE + 50000, b"stored"
CORE = max(os.sched_getaffinity(0))


def occupy_core(connection):
    os.sched_setaffinity(0, {CORE})
    connection.recv()
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    connection.send(True)
    deadline = time.monotonic() + 0.5
    while time.monotonic() < deadline:
        pass


def change_metadata(descriptor, directory):
    os.sched_setaffinity(0, {CORE})
    if HAS_TRIGGER:
        return os.link(f"/proc/self/fd/{descriptor}", "link", dst_dir_fd=directory)
    return os.fchmod(descriptor, 0o600)


def signal_metadata_servers(cluster, signal_number):
    for index in range(3):
        cluster.send_signal(f"metadata-{index}", signal_number)


def append_during_slow_call(cluster, name, flags, use_new_size):
    """Returns a descriptor on mount 1, and the result of `use_new_size(descriptor)`."""
    # Forked first, because closing an inherited descriptor would write the dirty page back.
    connection, child_connection = multiprocessing.Pipe()
    occupation = ChildCall(occupy_core, child_connection)
    write_synced(cluster.mounts[0] / name, b"a" * OLD_SIZE)
    appender = os.open(cluster.mounts[0] / name, os.O_WRONLY)
    descriptor = os.open(cluster.mounts[1] / name, flags)
    (cluster.mounts[1] / f"{name}-links").mkdir()
    directory = os.open(cluster.mounts[1] / f"{name}-links", os.O_RDONLY)
    os.listdir(directory), get_outcome(os.stat, cluster.mounts[1] / f"{name}-links" / "link")
    os.fstat(descriptor), os.fstat(directory)
    signal_metadata_servers(cluster, signal.SIGSTOP)
    time.sleep(0.02)
    call = ChildCall(change_metadata, descriptor, directory)
    time.sleep(0.03)
    stack = Path(f"/proc/{call.process_id}/stack").read_text()
    connection.send(True)
    connection.recv()
    signal_metadata_servers(cluster, signal.SIGCONT)
    time.sleep(0.1)
    os.pwrite(appender, b"b" * APPENDED_SIZE, OLD_SIZE)
    os.close(appender)
    result = use_new_size(descriptor)
    occupation.wait_for_outcome(10)
    require_condition(call.wait_for_outcome(10) is None, "link() or chmod() has failed")
    print(f"{name}: the caller was delayed in fuse_link={'fuse_link' in stack}")
    return descriptor, result


def wait_for_new_size(descriptor):
    # The read gate opens 100 ms after a growth.
    os.fstat(descriptor)
    time.sleep(0.15)
    os.fstat(descriptor)


def store_to_mapping(descriptor):
    mapping = mmap.mmap(descriptor, os.fstat(descriptor).st_size)
    mapping[STORE_OFFSET:STORE_OFFSET + len(STORE)] = STORE
    return mapping


def check_behavior(cluster):
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {CORE})
    actual = {"sendfile": "ok", "copy_file_range": "ok", "store": "ok"}
    for round_index in range(3):
        descriptor, _ = append_during_slow_call(cluster, f"read-{round_index}", os.O_RDONLY, wait_for_new_size)
        copy = os.open(cluster.mounts[1] / f"copy-{round_index}", os.O_WRONLY | os.O_CREAT)
        if get_outcome(os.sendfile, os.memfd_create("copy"), descriptor, OLD_SIZE, APPENDED_SIZE) == 0:
            actual["sendfile"] = "end of file"
        if get_outcome(os.copy_file_range, descriptor, copy, APPENDED_SIZE, OLD_SIZE) == 0:
            actual["copy_file_range"] = "end of file"
        name = f"store-{round_index}"
        descriptor, mapping = append_during_slow_call(cluster, name, os.O_RDWR, store_to_mapping)
        if get_outcome(mapping.flush) is None and get_outcome(os.fsync, descriptor) is None:
            content = (cluster.mounts[0] / name).read_bytes()[STORE_OFFSET:][:len(STORE)]
            if content != STORE:
                actual["store"] = content
    return compare_values(dict.fromkeys(actual, "ok"), actual)


run_reproduction(check_behavior, "--shards", "1")
