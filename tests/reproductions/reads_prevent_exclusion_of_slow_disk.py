#!/usr/bin/env python3
"""F19: a slow data server is excluded after 4 to 9 s.

Each sync of data-0 takes 2 s, and those of the others 3 ms. Four jobs write and sync files of 16 KiB, while another mount
reads uncached blocks at up to 60 MiB/s. Correct: `status` calls data-0 slow within 40 s. WITHOUT_TRIGGER=1 omits the reader.
"""
import itertools
import os
import random
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, run_command, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, run_capfs, wait_until_healthy

IMAGE_MIB = 64
BLOCK_SIZE = 65536


def write_files(directory: Path) -> None:
    directory.mkdir()
    for index in itertools.count():
        write_synced(directory / str(index), os.urandom(16384))


def read_repeatedly(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    while True:
        os.pread(descriptor, BLOCK_SIZE, random.randrange(IMAGE_MIB * MIB // BLOCK_SIZE) * BLOCK_SIZE)
        time.sleep(0.001)


def check_behavior(cluster: Cluster) -> Result:
    library, slow_file = cluster.base_directory / "slow_sync.so", cluster.base_directory / "slow-data-0"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_slow_segment_sync.c"))
    for name in ("data-0", "data-1", "data-2"):
        cluster.stop_process(name)
        cluster.start_process(name, os.environ | {"LD_PRELOAD": str(library), "MOCK_SLOW_FILE": str(slow_file.with_name(f"slow-{name}"))})
    wait_until_healthy(cluster)
    mount = cluster.mounts[0]
    write_synced(mount / "image", os.urandom(IMAGE_MIB * MIB))
    if HAS_TRIGGER:
        ChildCall(read_repeatedly, cluster.mounts[1] / "image")
    slow_file.touch()
    for index in range(4):
        ChildCall(write_files, mount / f"job-{index}")
    start_time = time.monotonic()
    is_excluded = wait_until(lambda: time.sleep(0.5) or "data-0 is slow" in run_capfs(cluster, "status", check=False).stdout, 40)
    duration = time.monotonic() - start_time
    file_count = sum(len(os.listdir(mount / f"job-{index}")) for index in range(4))
    slow_file.unlink()
    return Result(is_excluded, "is_excluded=True", f"{is_excluded=} after {duration:.0f} s and {file_count=}")


run_reproduction(check_behavior, "--shards", "1", "--cache-size", "8MiB", "--memory-cache-size", "8MiB", timeout_seconds=400)
