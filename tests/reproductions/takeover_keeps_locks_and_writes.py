#!/usr/bin/env python3
"""`capfs dev restart` replaces a daemon that has locks, buffered writes, stores, waiting calls and a metrics port.

Correct: no call fails, other mounts get the locks only after the close, and each old daemon exits.
"""
import ctypes
import fcntl
import mmap
import os
import signal
import struct
from pathlib import Path

from harness import (CAPFS, LIBC, ChildCall, Cluster, Result, compare_values, get_outcome, is_running, require_condition,
                     run_command, run_reproduction, wait_until, write_synced)
from support_processes import read_process_file
from support_restart import take_over_daemon, write_and_sync

NAMES = [f"{index:04}" for index in range(300)]


def read_entries(descriptor: int) -> list[str]:
    """Takes only a part of the daemon's reply, as musl does."""
    buffer = ctypes.create_string_buffer(512)
    size = LIBC.getdents64(descriptor, buffer, len(buffer))
    if size < 0:
        raise OSError(ctypes.get_errno(), "getdents64")
    names, offset = [], 0
    while offset < size:
        names.append(buffer.raw[offset + 19:].partition(b"\0")[0].decode())
        offset += struct.unpack_from("H", buffer, offset + 16)[0]
    return names


def lock_file(path: Path, function=fcntl.flock, flags: int = fcntl.LOCK_NB) -> None:
    function(os.open(path, os.O_RDWR), fcntl.LOCK_EX | flags)


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    for name in ("listed", "sealed", "work"):
        (remote / name).mkdir()
    for name in NAMES:
        (remote / "listed" / name).touch()
    run_command(CAPFS, "policy", "set", remote / "sealed", "--write-once")
    for name in ("flock", "lockf", "awaited", "mapped"):
        write_synced(remote / name, b"old")
    # The waiters inherit no descriptor of this process.
    waiter, killed_waiter = (
        ChildCall(lambda: wait_until((remote / "is_locked").exists, 60) and lock_file(local / "awaited", flags=0))
        for _ in range(2))
    descriptors = {name: os.open(local / name, os.O_RDWR | os.O_CREAT)
                   for name in ("flock", "lockf", "mapped", "buffered", "sealed/file", "removed")}
    awaited = os.open(remote / "awaited", os.O_RDWR)
    fcntl.flock(awaited, fcntl.LOCK_EX)
    (remote / "is_locked").touch()
    for call in waiter, killed_waiter:
        require_condition(wait_until(lambda: "fuse_setlk" in read_process_file(call.process_id, "stack"), 60),
                          "a waiter has not requested its lock")
    fcntl.flock(descriptors["flock"], fcntl.LOCK_EX)
    fcntl.lockf(descriptors["lockf"], fcntl.LOCK_EX)
    mapping = mmap.mmap(descriptors["mapped"], 3)
    mapping[:] = b"new"
    (local / "removed").unlink()
    for name in ("buffered", "sealed/file", "removed"):
        os.write(descriptors[name], b"one")
    listing = os.open(local / "listed", os.O_RDONLY)
    names = read_entries(listing)
    for name in names[2:]:
        (local / "listed" / name).unlink()
    os.chdir(local / "work")

    daemon_ids = []
    for _ in range(2):
        daemon_ids.append(cluster.get_process_id("client-0"))
        take_over_daemon(cluster)

    def try_remote_locks() -> list[object]:
        return [get_outcome(lock_file, remote / "flock"), get_outcome(lock_file, remote / "lockf", fcntl.lockf)]

    os.kill(killed_waiter.process_id, signal.SIGKILL)
    actual: dict[str, object] = {"killed_waiter": killed_waiter.wait_for_outcome(60), "held": try_remote_locks(),
                                 "has_waiter_ended": waiter.receiver.poll(0)}
    os.close(awaited)
    actual["waiter"] = waiter.wait_for_outcome(60)
    actual["store"] = get_outcome((remote / "mapped").read_bytes)
    mapping.close()
    actual["writes"] = {write_and_sync(descriptor, b"two") for descriptor in descriptors.values()}
    actual["removed"] = get_outcome(os.pread, descriptors["removed"], 6, 0)
    actual["closes"] = {get_outcome(os.close, descriptor) for descriptor in descriptors.values()}
    actual["contents"] = {get_outcome((remote / name).read_bytes) for name in ("buffered", "sealed/file")}
    actual["released"] = try_remote_locks()
    while entries := read_entries(listing):
        names += entries
    actual["listing"] = names[2:] == NAMES
    (remote / "work").rename(remote / "moved")
    actual["getcwd"] = wait_until(lambda: get_outcome(os.getcwd) == str(local / "moved"), 60)
    actual["exits"] = wait_until(lambda: not any(map(is_running, daemon_ids)), 60)
    actual["metric"] = "capfs_fuse_takeovers_total 2\n" in run_command(CAPFS, "metrics", local).stdout
    return compare_values({
        "held": ["EAGAIN", "EAGAIN"], "has_waiter_ended": False, "waiter": None, "store": b"new", "writes": {"ok"},
        "removed": b"onetwo", "closes": {None}, "contents": {b"onetwo"}, "released": [None, None], "listing": True,
        "killed_waiter": "SIGKILL", "getcwd": True, "exits": True, "metric": True}, actual)


run_reproduction(check_behavior, "--shards", "2", "--write-back-delay", "10m", "--metrics")
