#!/usr/bin/env python3
"""An O_DIRECT read from outside capfs into a shared mapping of a capfs file saves its bytes, or fails.

The source is a loop device, whose data is delayed until the mapping has been invalidated.
"""
import os

from harness import Cluster, Result, compare_values, run_command, run_reproduction
from support_blocked_read import read_during_invalidation, write_uncacheable_file


def check_behavior(cluster: Cluster) -> Result:
    image = cluster.mounts[1] / "image"
    content = write_uncacheable_file(image)
    device = run_command("losetup", "--find", "--show", "--read-only", image).stdout.strip()
    descriptor = os.open(device, os.O_RDONLY | os.O_DIRECT)
    # The device ends with its last descriptor.
    run_command("losetup", "--detach", device)
    outcome = read_during_invalidation(cluster, "output", ["client-1"], content, lambda view: os.preadv(descriptor, [view], 0))
    return compare_values("intact", "intact" if outcome == "EIO" else outcome)


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
