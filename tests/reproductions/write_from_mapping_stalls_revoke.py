#!/usr/bin/env python3
"""A job copies a page within a file by pwrite() from its shared mapping, while another mount reads that file.

There is no fault and no O_DIRECT. The WRITE request pins its source page and waits for the capability, whose revoke waits for that pin.
Correct (K22, R4): only an O_DIRECT transfer of a device delays the revoke, so each read of the other mount takes under 5 s.
CASE=read copies by pread() into the mapping. WITHOUT_TRIGGER=1 copies through private memory.
"""
import mmap
import os
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, require_condition, run_reproduction, write_synced
from support_clients import HAS_TRIGGER, MIB

PAGE_SIZE = 4096
MAX_READ_SECONDS = 5
should_stop = mmap.mmap(-1, 1)


def copy_pages(path: Path) -> int:
    descriptor = os.open(path, os.O_RDWR)
    page = memoryview(mmap.mmap(descriptor, MIB))[:PAGE_SIZE]
    copy_count = 0
    while not should_stop[0]:
        buffer = page if HAS_TRIGGER else bytearray(page)
        if os.environ.get("CASE") == "read":
            os.preadv(descriptor, [buffer], MIB // 2)
        else:
            os.pwrite(descriptor, buffer, MIB // 2)
        copy_count += 1
    return copy_count


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", b"a" * MIB)
    job = ChildCall(copy_pages, cluster.mounts[0] / "file")
    descriptor = os.open(cluster.mounts[1] / "file", os.O_RDONLY)
    durations = []
    while len(durations) < 30 and sum(durations) < 18:
        time.sleep(0.2)
        start_time = time.monotonic()
        require_condition(os.pread(descriptor, 1, 0) == b"a", "the read has returned another byte")
        durations.append(round(time.monotonic() - start_time, 2))
    should_stop[0] = 1
    print(f"copy_count={job.wait_for_outcome(30)} read_seconds={durations}")
    return Result(max(durations) < MAX_READ_SECONDS, f"each read within {MAX_READ_SECONDS} s", f"max_seconds={max(durations)}")


run_reproduction(check_behavior, "--shards", "1")
