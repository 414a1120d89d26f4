#!/usr/bin/env python3
"""A plain write() that fails with ENOSPC appends nothing, also to a shared log.

Two mounts append small records until the log is in the mixed state. With full data servers, mount 0 then appends a large
record, and repeats it after space is freed if the write failed. Correct: the log has the large record once.
WITHOUT_TRIGGER=1 appends the small records on mount 0 only.
"""
import os
import time

from harness import Cluster, Result, get_outcome, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER

DATA_NAMES = [f"data-{index}" for index in range(3)]
LARGE_RECORD = os.urandom(50_000)


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "log", b"")
    filler_paths = [cluster.fill_disk(name) for name in DATA_NAMES]
    time.sleep(1.5)
    mounts = cluster.mounts if HAS_TRIGGER else cluster.mounts[:1]
    descriptors = [os.open(mount / "log", os.O_WRONLY | os.O_APPEND) for mount in mounts]
    for _ in range(30):
        for descriptor in descriptors:
            os.write(descriptor, b"record\n")
    outcomes = [get_outcome(os.write, descriptors[0], LARGE_RECORD)]
    for path in filler_paths:
        path.unlink()
    wait_until(lambda: get_outcome(os.fsync, descriptors[0]) is None)
    if outcomes == ["ENOSPC"]:
        outcomes.append(get_outcome(os.write, descriptors[0], LARGE_RECORD))
    record_count = (cluster.mounts[1] / "log").read_bytes().count(LARGE_RECORD)
    return Result(record_count == outcomes.count(len(LARGE_RECORD)), "one record for each successful write",
                  f"record_count={record_count} after writes with outcomes={outcomes}")


if __name__ == "__main__":
    run_reproduction(check_behavior, "--shards", "1", disk_sizes=dict.fromkeys(DATA_NAMES, "32m"))
