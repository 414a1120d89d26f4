#!/usr/bin/env python3
"""Full data servers cost no buffered write of a file that is still open, also if it is open on another mount.

A consumer on mount 1 has a file open. While the data servers are full, a producer on mount 0 writes, closes and removes it.
Correct: after space is freed, the consumer reads every write that had returned. WITHOUT_TRIGGER=1 leaves the servers with space.
"""
import os
import time

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, run_reproduction, write_synced

DATA_NAMES = [f"data-{index}" for index in range(3)]
HEADER, PAYLOAD = b"header", os.urandom(100_000)


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", HEADER)
    consumer_descriptor = os.open(cluster.mounts[1] / "file", os.O_RDONLY)
    filler_paths = [] if os.environ.get("WITHOUT_TRIGGER") else [cluster.fill_disk(name) for name in DATA_NAMES]
    time.sleep(1.5)
    with open(cluster.mounts[0] / "file", "ab", buffering=0) as file:
        file.write(PAYLOAD)
    removal = ChildCall(os.unlink, cluster.mounts[0] / "file")
    time.sleep(2)
    for path in filler_paths:
        path.unlink()
    print(f"unlink_error={removal.wait_for_outcome(20)}")
    time.sleep(2)
    content = get_outcome(os.pread, consumer_descriptor, 1 << 20, 0)
    return compare_values("intact", "intact" if content == HEADER + PAYLOAD else content[:20])


if __name__ == "__main__":
    run_reproduction(check_behavior, "--shards", "1", disk_sizes=dict.fromkeys(DATA_NAMES, "32m"))
