#!/usr/bin/env python3
# Expected failure: KB605
"""Q18: the write that crosses the byte quota succeeds whole. R15: a follower gets each appended record whole.

One write() of 8 MiB with O_APPEND crosses a quota of 4 MiB. With WITHOUT_TRIGGER=1 the quota is 512 KiB and the write has 1,000,000
bytes, which is one FUSE request.
"""
import os

from harness import CAPFS, compare_values, get_outcome, run_command, run_reproduction


def check_behavior(cluster):
    quota_size, write_size = ("512KiB", 1_000_000) if os.environ.get("WITHOUT_TRIGGER") else ("4MiB", 8 << 20)
    directory = cluster.mounts[0] / "job"
    directory.mkdir()
    run_command(CAPFS, "quota", "set", directory, "--bytes", quota_size, "--cluster", cluster.cluster_file)
    descriptor = os.open(directory / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    outcome = get_outcome(os.write, descriptor, os.urandom(write_size))
    os.close(descriptor)
    return compare_values(write_size, outcome)


run_reproduction(check_behavior, "--mounts", "1")
