#!/usr/bin/env python3
"""On full data servers, a rename that fails leaves the buffered writes of its destination intact.

Mount 0 appends to `output` and closes it while the data servers are full. It then renames a file of a higher shard over
`output`, and mount 1 removes that source while the rename waits. Correct: after space is freed, `output` has the source's
content if the rename succeeded, and otherwise every write that had returned. WITHOUT_TRIGGER=1 omits the rename.
"""
import os
import time

from harness import ChildCall, Cluster, Result, describe_content, get_outcome, require_condition, run_reproduction, write_synced
from support_data import HAS_TRIGGER

DATA_NAMES = [f"data-{index}" for index in range(3)]
HEADER, PAYLOAD, SOURCE_CONTENT = b"header", os.urandom(100_000), b"source"
SHARD_ID_SHIFT = 48


def check_behavior(cluster: Cluster) -> Result:
    mount, other_mount = cluster.mounts
    # New directories go to the shards in rotation. A transaction locks the shards in ascending order.
    directories = [mount / name for name in ("first", "second")]
    for directory in directories:
        directory.mkdir()
    shard_ids = {directory: directory.stat().st_ino >> SHARD_ID_SHIFT for directory in directories}
    require_condition(len(set(shard_ids.values())) == 2, f"both directories are on one shard: {shard_ids}")
    destination_directory, source_directory = sorted(directories, key=shard_ids.__getitem__)
    source, destination = source_directory / "source", destination_directory / "output"
    write_synced(source, SOURCE_CONTENT)
    write_synced(destination, HEADER)
    filler_paths = [cluster.fill_disk(name) for name in DATA_NAMES]
    time.sleep(1.5)
    with open(destination, "ab", buffering=0) as file:
        file.write(PAYLOAD)
    rename = ChildCall(os.rename, source, destination) if HAS_TRIGGER else None
    time.sleep(0.4)
    removal_outcome = get_outcome(os.unlink, other_mount / source.relative_to(mount)) or "ok"
    time.sleep(3)
    for path in filler_paths:
        path.unlink()
    rename_outcome = (rename.wait_for_outcome(20) or "ok") if rename else "omitted"
    time.sleep(2)
    content = describe_content(destination, SOURCE_CONTENT if rename_outcome == "ok" else HEADER + PAYLOAD)
    return Result(content == "intact", "intact", f"{content} (rename={rename_outcome}, unlink={removal_outcome})")


if __name__ == "__main__":
    run_reproduction(check_behavior, "--shards", "2", disk_sizes=dict.fromkeys(DATA_NAMES, "32m"))
