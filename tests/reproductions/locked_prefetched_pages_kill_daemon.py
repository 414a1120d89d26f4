#!/usr/bin/env python3
"""A job locks a large file in memory, and the pages that the daemon has prefetched for it exhaust the daemon's memory cgroup.

The daemon has the default options and a memory limit of 1,280 MiB, which is above the sum in docs/sizing.md. A job outside
that cgroup maps a file of 1,536 MiB and calls mlock(), as `vmtouch -l` does. Another job then reads 240 MiB of inputs, and writes a log.
Correct: the daemon stays within its limit and keeps running, and the log is saved.
WITHOUT_TRIGGER=1 mounts with --no-page-prefetch.
"""
import ctypes
import mmap
import os
import signal
import time
from pathlib import Path

from harness import (LIBC, MNT_FORCE, ChildCall, Cluster, Result, compare_values, describe_content, require_condition,
                     run_reproduction, unmount_path, wait_until, write_synced)
from support_cgroups import create_memory_cgroup

HAS_TRIGGER = not os.environ.get("WITHOUT_TRIGGER")
MEMORY_LIMIT = 1280 << 20
PART_SIZE, PART_COUNT = 32 << 20, 48
INPUT_SIZE, INPUT_COUNT = 4 << 20, 60
RECORD = b"record\n"


def create_large_file(directory: Path) -> None:
    """The copies share their chunks, which saves disk space."""
    write_synced(directory / "part", os.urandom(PART_SIZE))
    with open(directory / "part", "rb") as source, open(directory / "model", "wb") as output:
        for index in range(PART_COUNT):
            size = os.copy_file_range(source.fileno(), output.fileno(), PART_SIZE, 0, index * PART_SIZE)
            require_condition(size == PART_SIZE, f"the copy has size={size}")


def lock_file(path: Path, state: mmap.mmap) -> None:
    """Sets the first byte of `state` to 1 once the file is locked, or to 2 after a failure."""
    size = ctypes.c_size_t(PART_COUNT * PART_SIZE)
    LIBC.mmap.restype = ctypes.c_void_p
    address = LIBC.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, os.open(path, os.O_RDONLY), ctypes.c_long(0))
    state[0] = 1 if LIBC.mlock(ctypes.c_void_p(address), size) == 0 else 2
    time.sleep(3600)


def run_build(directory: Path) -> None:
    """Reads each input, and appends a record to the log."""
    with open(directory / "log", "wb", buffering=0) as log:
        for index in range(INPUT_COUNT):
            (directory / f"input-{index}").read_bytes()
            log.write(RECORD)
        os.fsync(log.fileno())


def read_statistic_mib(cgroup: Path, name: str) -> int:
    return int(dict(map(str.split, (cgroup / "memory.stat").read_text().splitlines()))[name]) >> 20


def check_behavior(cluster: Cluster) -> Result:
    create_large_file(cluster.mounts[0])
    for index in range(INPUT_COUNT):
        write_synced(cluster.mounts[0] / f"input-{index}", os.urandom(4096) * (INPUT_SIZE // 4096))
    mount_point, state = cluster.make_local_directory("mount"), mmap.mmap(-1, 1)
    with create_memory_cgroup(MEMORY_LIMIT) as cgroup:
        options = "" if HAS_TRIGGER else "--no-page-prefetch"
        daemon = cluster.start_mount("worker", mount_point, ["sh", "-c", f'echo $$ > "$0/cgroup.procs" && exec "$@" {options}', cgroup])
        require_condition(daemon is not None, "the client has not mounted")
        try:
            job = ChildCall(lock_file, mount_point / "model", state)
            require_condition(wait_until(lambda: state[0], 150), "mlock() has not returned within 150 s")
            print(f"daemon cgroup: unevictable_mib={read_statistic_mib(cgroup, 'unevictable')} rss_mib={read_statistic_mib(cgroup, 'rss')}")
            build_outcome = ChildCall(run_build, mount_point).wait_for_outcome(90)
            time.sleep(1)
            actual = {"is_locked": state[0] == 1, "build": build_outcome, "daemon_status": daemon.poll()}
            print((cgroup / "memory.oom_control").read_text().splitlines()[-1], f"rss_mib={read_statistic_mib(cgroup, 'rss')}", f"unevictable_mib={read_statistic_mib(cgroup, 'unevictable')}")
            actual["log"] = describe_content(cluster.mounts[0] / "log", RECORD * INPUT_COUNT)
            os.kill(job.process_id, signal.SIGKILL)
        finally:
            daemon.kill()
            unmount_path(mount_point, MNT_FORCE)
    return compare_values({"is_locked": True, "build": None, "daemon_status": None, "log": "intact"}, actual)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", timeout_seconds=300)
