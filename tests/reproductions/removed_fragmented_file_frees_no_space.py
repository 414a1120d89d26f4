#!/usr/bin/env python3
"""On full data servers, the removal of a closed file frees its space, also if its buffered write needs a compaction.

A file of 64 MiB has a segment at the limit of 64 extents. The servers become full, and the writer adds one more small
write to that segment, closes the file and removes it. Correct: its chunks are deleted within 25 s.
WITHOUT_TRIGGER=1 puts the last write in another segment.
"""
import os
import time

from harness import Cluster, Result, get_outcome, require_condition, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, describe_servers, get_data_servers

DATA_NAMES = [f"data-{index}" for index in range(3)]
FILE_MIB = 64
# Each write splits one extent into three.
SPLITTING_WRITE_COUNT = 31


def check_behavior(cluster: Cluster) -> Result:
    path = cluster.mounts[0] / "image"
    write_synced(path, os.urandom(FILE_MIB * MIB))
    descriptor = os.open(path, os.O_WRONLY)
    for index in range(1, SPLITTING_WRITE_COUNT + 1):
        os.pwrite(descriptor, b"patch", index * 8192)
    os.fsync(descriptor)
    for name in DATA_NAMES:
        cluster.fill_disk(name)
    time.sleep(1.5)
    os.pwrite(descriptor, os.urandom(5 if HAS_TRIGGER else 100_000), 40 * 8192 if HAS_TRIGGER else 32 * MIB)
    require_condition(get_outcome(os.fsync, descriptor) == "ENOSPC", "the last write needed no space")
    os.close(descriptor)
    path.unlink()
    start_time = time.monotonic()
    is_freed = wait_until(lambda: all(server["stored_bytes"] < 8 * MIB for server in get_data_servers(cluster).values())
                          or time.sleep(0.5), 25)
    return Result(is_freed, "no stored chunks", f"{describe_servers(cluster)} after {time.monotonic() - start_time:.0f} s")


if __name__ == "__main__":
    run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--reserved-space", "32MiB",
                     disk_sizes=dict.fromkeys(DATA_NAMES, "192m"))
