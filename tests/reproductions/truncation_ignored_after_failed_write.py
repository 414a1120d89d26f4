#!/usr/bin/env python3
"""A truncation that has returned 0 is visible to every later read and stat.

A thread's write fails, and the same thread then truncates the file. The write fails in three ways:
- refused: without a fault, an AIO write gets the documented EBUSY after another mount's append.
- evicted: the client is paused past its lease, so the write gets EIO. The job opens the file again with O_TRUNC.
- full: the data servers are full, so an O_DSYNC append gets ENOSPC. The job rolls the record back with ftruncate.
Correct: the truncation fails, or the file has the expected content on the other mount. The write may also succeed.
With WITHOUT_TRIGGER=1, another thread makes the truncation.
"""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import compare_values, get_outcome, run_reproduction, wait_until, write_synced
from support_asynchronous_io import AsynchronousIo

LEASE_SECONDS = 3
DATA_SERVERS = ("data-0", "data-1", "data-2")


def run_truncation(function, *arguments):
    if os.environ.get("WITHOUT_TRIGGER"):
        return ThreadPoolExecutor(1).submit(get_outcome, function, *arguments).result()
    return get_outcome(function, *arguments)


def describe_result(write_outcome, truncation_outcome, path, expected_content):
    content = get_outcome(path.read_bytes)
    print(f"{path.name}: write={write_outcome} truncation={truncation_outcome} size={path.stat().st_size}")
    if isinstance(truncation_outcome, str) or content == expected_content:
        return "correct"
    return f"{content if isinstance(content, str) else len(content)} instead of {len(expected_content)} bytes"


def check_refused_write(cluster):
    path, other_path = (mount / "refused" for mount in cluster.mounts)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    write_synced(other_path, b"old" * 10_000, os.O_APPEND)
    os.fstat(descriptor)
    write_outcome = get_outcome(AsynchronousIo(cluster).transfer_bytes, "aio", descriptor, True, memoryview(bytearray(100)), 0)
    truncation_outcome = run_truncation(os.ftruncate, descriptor, 0)
    os.fsync(descriptor)
    os.close(descriptor)
    return describe_result(write_outcome, truncation_outcome, other_path, b"")


def check_evicted_writer(cluster):
    path, other_path = (mount / "evicted" for mount in cluster.mounts)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644)
    cluster.send_signal("client-0", signal.SIGSTOP)
    time.sleep(2 * LEASE_SECONDS)
    cluster.send_signal("client-0", signal.SIGCONT)
    write_outcome = get_outcome(os.write, descriptor, b"old")
    get_outcome(os.close, descriptor)
    truncation_outcome = run_truncation(os.open, path, os.O_WRONLY | os.O_TRUNC)
    return describe_result(write_outcome, truncation_outcome, other_path, b"")


def check_full_servers(cluster):
    path, other_path = (mount / "full" for mount in cluster.mounts)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC, 0o644)
    content = os.urandom(100_000)
    os.write(descriptor, content)
    filler_paths = [cluster.fill_disk(name) for name in DATA_SERVERS]
    while isinstance(write_outcome := get_outcome(os.write, descriptor, record := os.urandom(500_000)), int) and len(content) < 200 << 20:
        content += record[:write_outcome]
    truncation_outcome = run_truncation(os.ftruncate, descriptor, len(content))
    for filler_path in filler_paths:
        filler_path.unlink()
    wait_until(lambda: get_outcome(os.fsync, descriptor) is None, 30)
    get_outcome(os.close, descriptor)
    return describe_result(write_outcome, truncation_outcome, other_path, content)


def check_behavior(cluster):
    results = {"refused": check_refused_write(cluster), "evicted": check_evicted_writer(cluster), "full": check_full_servers(cluster)}
    return compare_values(dict.fromkeys(results, "correct"), results)


run_reproduction(check_behavior, "--lease", f"{LEASE_SECONDS}s", "--reserved-space", "8MiB", disk_sizes=dict.fromkeys(DATA_SERVERS, "128m"))
