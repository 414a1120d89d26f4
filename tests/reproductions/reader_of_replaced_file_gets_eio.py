#!/usr/bin/env python3
"""On full data servers, a reader that opens a file during its replacement gets the old or the new content.

The file's name and inode are on different shards. Its writer has closed it with a buffered write. On the same mount, a
rename replaces it, and a reader opens it while that rename waits. WITHOUT_TRIGGER=1 leaves the servers with space.
OPEN_METHOD=O_PATH reopens an O_PATH descriptor from before the rename instead.
"""
import os
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, run_reproduction, write_synced
from support_data import HAS_TRIGGER

DATA_NAMES = [f"data-{index}" for index in range(3)]
HEADER, PAYLOAD, NEW_CONTENT = b"header", os.urandom(100_000), b"new"


def check_behavior(cluster: Cluster) -> Result:
    # New directories go to the shards in rotation.
    inode_directory, entry_directory = (cluster.mounts[0] / name for name in ("first", "second"))
    inode_directory.mkdir()
    entry_directory.mkdir()
    write_synced(inode_directory / "output", HEADER)
    path = read_path = (inode_directory / "output").rename(entry_directory / "output")
    write_synced(entry_directory / "new", NEW_CONTENT)
    if os.environ.get("OPEN_METHOD") == "O_PATH":
        read_path = Path(f"/proc/self/fd/{os.open(path, os.O_PATH)}")
    filler_paths = [cluster.fill_disk(name) for name in DATA_NAMES if HAS_TRIGGER]
    time.sleep(1.5)
    with open(path, "ab", buffering=0) as file:
        file.write(PAYLOAD)
    rename = ChildCall(os.rename, entry_directory / "new", path)
    time.sleep(0.3)
    reader = ChildCall(read_path.read_bytes)
    time.sleep(3)
    for filler_path in filler_paths:
        filler_path.unlink()
    print(f"rename_error={rename.wait_for_outcome(20)}")
    content = reader.wait_for_outcome(20)
    return Result(content in (HEADER + PAYLOAD, NEW_CONTENT, "ENOSPC"), "the old or new content, or ENOSPC",
                  content if isinstance(content, str) else f"size={len(content)}")


if __name__ == "__main__":
    run_reproduction(check_behavior, "--shards", "2", "--mounts", "1", disk_sizes=dict.fromkeys(DATA_NAMES, "32m"))
