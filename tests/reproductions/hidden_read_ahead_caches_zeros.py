#!/usr/bin/env python3
# Expected failure: KB381 (race)
"""Hidden callers read ahead through an inherited descriptor while another mount truncates and rewrites the file.

The kernel fills a page past i_size with zeros and sends no READ. Correct: after each extension, the mapping has its bytes.
"""
import mmap
import os
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_command, run_reproduction

DURATION_SECONDS = 10
READER_COUNT = 32
CONTENT = b"x" * 32 * mmap.PAGESIZE
COMMAND_PREFIX = ["setpriv", "--bounding-set=-sys_ptrace", "sh", "-c", 'exec "$0" "$@" --allow-stale-end-of-file']


def read_ahead(descriptor: int, core: int) -> None:
    os.sched_setaffinity(0, {core})
    os.setuid(65534)
    while True:
        os.posix_fadvise(descriptor, 0, len(CONTENT), os.POSIX_FADV_WILLNEED)


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    library = cluster.base_directory / "slow_page_eviction.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_slow_page_eviction.c"))
    environment = os.environ | {"LD_PRELOAD": str(library)}
    require_condition(cluster.start_mount("restricted", mount_point, COMMAND_PREFIX, environment), "the mount has failed")
    writer = os.open(cluster.mounts[0] / "file", os.O_WRONLY | os.O_CREAT)
    os.write(writer, CONTENT)
    reader = os.open(mount_point / "file", os.O_RDONLY)
    mapping = mmap.mmap(reader, len(CONTENT), prot=mmap.PROT_READ)
    for _ in range(READER_COUNT):
        ChildCall(read_ahead, reader, min(os.sched_getaffinity(0)))
    deadline = time.monotonic() + DURATION_SECONDS
    round_count = wrong_round_count = 0
    while time.monotonic() < deadline:
        os.ftruncate(writer, 0)
        get_outcome(os.fstat, reader)
        os.pwrite(writer, CONTENT, 0)
        if get_outcome(lambda: os.fstat(reader).st_size) == len(CONTENT):
            # A page fault may fail with SIGBUS.
            is_intact = ChildCall(lambda: mapping[:] == CONTENT).wait_for_outcome(60)
            round_count += isinstance(is_intact, bool)
            wrong_round_count += is_intact is False
    print(f"round_count={round_count}")
    return compare_values({"has_rounds": True, "wrong_round_count": 0},
                          {"has_rounds": round_count > 0, "wrong_round_count": wrong_round_count})


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
