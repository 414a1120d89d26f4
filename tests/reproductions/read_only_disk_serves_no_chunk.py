#!/usr/bin/env python3
"""A read needs one member with the chunk.

The file system of data-0 becomes read-only, as ext4 does after an error with errors=remount-ro. Its chunks are intact.
The other two data servers lose their disks. Correct: the file is read from data-0.
WITHOUT_TRIGGER=1 leaves the file system writable.
"""
import os
import signal
import time

from harness import ChildCall, compare_values, describe_content, run_command, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB, empty_directory, get_status, wait_until_healthy

CONTENT = os.urandom(8 * MIB)


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "image", CONTENT)
    wait_until_healthy(cluster)
    if HAS_TRIGGER:
        run_command("mount", "-o", "remount,ro", cluster.get_state_directory("data-0"))
    for name in ("data-1", "data-2"):
        cluster.stop_process(name, signal.SIGKILL)
        empty_directory(cluster.get_state_directory(name))
        cluster.start_process(name)
    time.sleep(5)
    state = ChildCall(describe_content, cluster.mounts[1] / "image", CONTENT).wait_for_outcome(60)
    print("lost_chunk_count:", get_status(cluster)["data"]["lost_chunk_count"])
    print(*(cluster.directory / "log" / "data-0.log").read_text().splitlines()[-4:], sep="\n")
    return compare_values("intact", state)


run_reproduction(check_behavior, "--shards", "1", disk_sizes={"data-0": "64m"})
