#!/usr/bin/env python3
"""On full data servers, a removal that is killed while it waits leaves the buffered writes of its file intact.

Mount 0 appends to a file whose name is on a higher shard than its inode, and closes it while the data servers are full.
Its unlink waits for client 1, which has listed the directory and is paused for half a lease, and the caller is killed.
Correct: after space is freed, the file is absent or has every write that had returned. WITHOUT_TRIGGER=1 pauses no client.
"""
import os
import signal
import time

from harness import ChildCall, Cluster, Result, describe_content, require_condition, run_reproduction, write_synced
from support_data import HAS_TRIGGER

DATA_NAMES = [f"data-{index}" for index in range(3)]
HEADER, PAYLOAD = b"header", os.urandom(100_000)
SHARD_ID_SHIFT = 48


def check_behavior(cluster: Cluster) -> Result:
    mount, other_mount = cluster.mounts
    # New directories go to the shards in rotation. A transaction locks the shards in ascending order.
    directories = [mount / name for name in ("first", "second")]
    for directory in directories:
        directory.mkdir()
    shard_ids = {directory: directory.stat().st_ino >> SHARD_ID_SHIFT for directory in directories}
    require_condition(len(set(shard_ids.values())) == 2, f"both directories are on one shard: {shard_ids}")
    inode_directory, entry_directory = sorted(directories, key=shard_ids.__getitem__)
    write_synced(inode_directory / "output", HEADER)
    path = (inode_directory / "output").rename(entry_directory / "output")
    filler_paths = [cluster.fill_disk(name) for name in DATA_NAMES]
    time.sleep(1.5)
    os.listdir(other_mount / entry_directory.name)
    with open(path, "ab", buffering=0) as file:
        file.write(PAYLOAD)
    if HAS_TRIGGER:
        cluster.send_signal("client-1", signal.SIGSTOP)
    removal_outcome = ChildCall(os.unlink, path).wait_for_outcome(4) or "ok"
    time.sleep(1)
    cluster.send_signal("client-1", signal.SIGCONT)
    for filler_path in filler_paths:
        filler_path.unlink()
    time.sleep(3)
    content = describe_content(path, HEADER + PAYLOAD)
    return Result(content in ("intact", "ENOENT"), "intact or ENOENT", f"{content} (unlink={removal_outcome})")


if __name__ == "__main__":
    run_reproduction(check_behavior, "--shards", "2", disk_sizes=dict.fromkeys(DATA_NAMES, "32m"))
