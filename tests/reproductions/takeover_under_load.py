#!/usr/bin/env python3
"""Takeovers of a busy daemon fail no call, and lose or repeat no change.

Beside the jobs of restart_under_load.py, mount 0 stores to a mapping, truncates, and renames. Both mounts append records
that need several requests, and increment a counter under a lock.
"""
import fcntl
import mmap
import os
import time
from pathlib import Path

from harness import Cluster, Result, run_reproduction, write_synced
from support_restart import take_over_daemon
from support_restart_load import REPLACEMENT_COUNT, RECORD_SIZE, Step, check_replacements, make_record

LARGE_RECORD_SIZE = 3 << 19


def make_appender(path: Path, index_base: int) -> Step:
    def append_large_record(index: int) -> object:
        name = f"{path}-{int(time.time()) // 3}"
        descriptor = os.open(name, os.O_RDWR | os.O_CREAT | os.O_APPEND)
        record = make_record(index_base + index) * (LARGE_RECORD_SIZE // RECORD_SIZE)
        size = os.write(descriptor, record)
        content = os.pread(descriptor, size, os.lseek(descriptor, 0, os.SEEK_CUR) - size)
        os.close(descriptor)
        if index_base == 0:
            Path(f"{path}-{int(time.time()) // 3 - 20}").unlink(missing_ok=True)
        time.sleep(0.1)
        # A revoke can make an append short.
        return "ok" if content == record[:size] else "wrong append"

    append_large_record.__name__ += f"_{index_base}"
    return append_large_record


def make_incrementer(path: Path, local_path: Path) -> Step:
    def increment_under_lock(_: int) -> object:
        with open(path, "r+b", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            value = int(file.read())
            is_current = value == int(local_path.read_bytes())
            time.sleep(0.02)
            os.pwrite(file.fileno(), make_record(value + 1), 0)
            local_path.write_bytes(make_record(value + 1))
        return "ok" if is_current else "wrong counter"

    increment_under_lock.__name__ += f"_{path.parent.name}"
    return increment_under_lock


def check_behavior(cluster: Cluster) -> Result:
    local = cluster.mounts[0]
    for path in local / "count", cluster.base_directory / "count", local / "stored", local / "renamed-0":
        write_synced(path, make_record(0))
    stored_descriptor = os.open(local / "stored", os.O_RDWR)
    mapping = mmap.mmap(stored_descriptor, RECORD_SIZE)
    resized_descriptor = os.open(local / "resized", os.O_RDWR | os.O_CREAT)

    def store_record(index: int) -> object:
        is_current = mapping[:] == make_record(index - 1)
        mapping[:] = make_record(index)
        if index % 1000 == 0:
            os.fsync(stored_descriptor)
        time.sleep(0.001)
        return "ok" if is_current else "wrong store"

    def resize_file(index: int) -> object:
        os.ftruncate(resized_descriptor, 0)
        os.pwrite(resized_descriptor, make_record(index), 0)
        os.ftruncate(resized_descriptor, 2 * RECORD_SIZE)
        return "ok" if os.pread(resized_descriptor, 100, 0) == make_record(index) + bytes(RECORD_SIZE) else "wrong size"

    def rename_file(index: int) -> object:
        os.rename(local / f"renamed-{index - 1}", local / f"renamed-{index}")
        return "ok"

    steps = [store_record, resize_file, rename_file]
    for index, mount in enumerate(cluster.mounts):
        steps += [make_appender(mount / "large", index * 10**9), make_incrementer(mount / "count", cluster.base_directory / "count")]
    return check_replacements(cluster, take_over_daemon, may_fail_calls=False, additional_steps=steps)


run_reproduction(check_behavior, "--shards", "2", timeout_seconds=180 + 10 * REPLACEMENT_COUNT)
