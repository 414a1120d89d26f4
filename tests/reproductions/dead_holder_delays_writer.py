#!/usr/bin/env python3
"""A daemon is killed while it holds capabilities on several shards, and is not started again.

Correct: its sessions end without an eviction, so another client writes before the lease ends. No old page is served
afterwards, a synced mapping stays intact, and an unsaved write gives EIO.
"""
import mmap
import os
import signal

from harness import (ChildCall, Cluster, Result, compare_values, describe_content, require_condition, run_reproduction,
                     write_synced)

OLD_CONTENT = b"o" * 8192
NEW_CONTENT = b"n" * 8192
DIRECTORY_COUNT = 8
LEASE_SECONDS = 60


def check_behavior(cluster: Cluster) -> Result:
    holder, writer = cluster.mounts
    names = [f"directory-{index}/file" for index in range(DIRECTORY_COUNT)]
    for name in names:
        (writer / name).parent.mkdir()
        write_synced(writer / name, OLD_CONTENT)
    read_mappings = [mmap.mmap(os.open(holder / name, os.O_RDONLY), 0, prot=mmap.PROT_READ) for name in names]
    require_condition(all(mapping[:] == OLD_CONTENT for mapping in read_mappings), "a mapping has other content")
    write_synced(holder / "synced", OLD_CONTENT)
    synced_mapping = mmap.mmap(os.open(holder / "synced", os.O_RDWR), 0)
    synced_mapping[:] = NEW_CONTENT
    synced_mapping.flush()
    write_synced(holder / "unsaved", OLD_CONTENT)
    os.pwrite(os.open(holder / "unsaved", os.O_WRONLY), b"n", 0)

    cluster.send_signal("client-0", signal.SIGKILL)
    writes = ChildCall(lambda: len([write_synced(writer / name, NEW_CONTENT) for name in names]))
    written_count = writes.wait_for_outcome(LEASE_SECONDS / 2)
    loads = {ChildCall(mapping.__getitem__, 0).wait_for_outcome(20) for mapping in read_mappings}
    return compare_values(
        (DIRECTORY_COUNT, {"SIGBUS"}, "intact", "EIO"),
        (written_count, loads, describe_content(writer / "synced", NEW_CONTENT),
         describe_content(writer / "unsaved", OLD_CONTENT)))


run_reproduction(check_behavior, "--shards", "4", "--lease", f"{LEASE_SECONDS}s", "--write-back-delay", "1m")
