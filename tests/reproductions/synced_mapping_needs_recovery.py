#!/usr/bin/env python3
# Expected failure: KB17 (race)
"""A file whose mapped stores are all synced stays readable when its worker dies."""
import mmap
import os
import signal

from harness import Cluster, Result, compare_values, describe_content, run_reproduction, write_synced

CONTENT = b"x" * 8192


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", bytes(len(CONTENT)))
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:] = CONTENT
    mapping.flush()
    os.fsync(descriptor)
    # As after a power loss, nothing on the worker ends its session.
    (cluster.get_state_directory("client-0") / "sessions").unlink()
    cluster.send_signal("client-0", signal.SIGKILL)
    return compare_values("intact", describe_content(cluster.mounts[1] / "file", CONTENT))


run_reproduction(check_behavior, "--shards", "1", "--lease", "3s")
