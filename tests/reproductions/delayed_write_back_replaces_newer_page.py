#!/usr/bin/env python3
"""A page WRITE that the daemon handles after the watchdog has answered it replaces no newer store, and reports no loss.

A mock delays that WRITE until a newer version of the page is synced.
Correct: both calls of fsync succeed, and another mount reads the newer version.
"""
import mmap
import os
import signal

from harness import Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction, wait_until
from support_clients import has_cached_page


def check_behavior(cluster: Cluster) -> Result:
    held_path, released_path = (cluster.base_directory / name for name in ("write", "write.released"))
    mount_point = cluster.make_local_directory("mount")
    daemon = cluster.start_mount("delayed", mount_point, environment=cluster.make_mock_environment(MOCK_HELD_WRITE_PATH=held_path))
    require_condition(daemon is not None, "the client has exited without mounting")
    descriptor = os.open(mount_point / "mapped", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 5)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:] = b"older"
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)  # Starts the write-back.
    require_condition(wait_until(held_path.exists, 60), "the daemon has received no page WRITE")
    daemon.send_signal(signal.SIGSTOP)
    try:
        require_condition(wait_until(lambda: not has_cached_page(mapping), 60), "the watchdog has not removed the page")
    finally:
        daemon.send_signal(signal.SIGCONT)
    outcomes = [get_outcome(os.fsync, descriptor) or "ok"]
    if outcomes == ["ok"]:
        mapping[:] = b"newer"
        mapping.flush()
        held_path.rename(released_path)
        require_condition(wait_until(lambda: os.statvfs(mount_point) and not released_path.exists(), 60),
                          "the daemon has not received the delayed WRITE")
        outcomes.append(get_outcome(os.fsync, descriptor) or "ok")
    return compare_values(["ok", "ok", b"newer"], [*outcomes, get_outcome((cluster.mounts[0] / "mapped").read_bytes)])


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", "10s")
