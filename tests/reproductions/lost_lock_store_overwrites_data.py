#!/usr/bin/env python3
"""After an eviction, a store through the mapping of a descriptor that has lost its lock changes no data.

A job on mount 0 locks and maps a file, and its daemon is paused past the lease. A job on mount 1 gets the lock, writes
and syncs. The daemon continues, and another process on mount 0 reads the file through a mapping of its own.
Correct: the first job's store gets SIGBUS, or is otherwise absent from the file while mount 1 holds the lock.
WITHOUT_TRIGGER=1 leaves the other process's read out.
"""
import fcntl
import mmap
import os
import signal

from harness import ChildCall, compare_values, get_outcome, require_condition, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
NEW_HOLDER_RECORD, OLD_HOLDER_RECORD = b"new holder", b"old holder"


def load_first_byte(path):
    return mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ)[0]


def store_record(mapping):
    mapping[:len(OLD_HOLDER_RECORD)] = OLD_HOLDER_RECORD


def check_behavior(cluster):
    paths = [mount / "database" for mount in cluster.mounts]
    write_synced(paths[0], b"0" * 8192)
    old_descriptor, new_descriptor = (os.open(path, os.O_RDWR) for path in paths)
    fcntl.flock(old_descriptor, fcntl.LOCK_EX)
    mapping = mmap.mmap(old_descriptor, 0)
    cluster.send_signal("client-0", signal.SIGSTOP)
    try:
        fcntl.flock(new_descriptor, fcntl.LOCK_EX)
        os.pwrite(new_descriptor, NEW_HOLDER_RECORD, 0)
        os.fsync(new_descriptor)
    finally:
        cluster.send_signal("client-0", signal.SIGCONT)
    outcome = get_outcome(os.pwrite, old_descriptor, OLD_HOLDER_RECORD, 0)
    require_condition(outcome == "EIO", f"pwrite() after the loss of the lock returned {outcome}")
    if HAS_TRIGGER:
        print(f"load_outcome={ChildCall(load_first_byte, paths[0]).wait_for_outcome(20)}")
    print(f"store_outcome={ChildCall(store_record, mapping).wait_for_outcome(20)}")
    content = get_outcome(os.pread, new_descriptor, len(NEW_HOLDER_RECORD), 0)
    return compare_values(NEW_HOLDER_RECORD, NEW_HOLDER_RECORD if content == "EIO" else content)


run_reproduction(check_behavior, "--shards", "1", "--lease", "3s")
