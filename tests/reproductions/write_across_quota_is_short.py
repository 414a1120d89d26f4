#!/usr/bin/env python3
"""Q18: the write that crosses the byte quota succeeds whole. R15: a follower gets each appended record whole.

One write() of 8 MiB with O_APPEND crosses a quota of 4 MiB. With WITHOUT_TRIGGER=1 the quota is 512 KiB and the write has 1,000,000
bytes, which is one FUSE request. The same holds within a sparse file, and the next write gets EDQUOT.
"""
import os

from harness import CAPFS, compare_values, get_outcome, run_command, run_reproduction


def check_behavior(cluster):
    quota_size, write_size = ("512KiB", 1_000_000) if os.environ.get("WITHOUT_TRIGGER") else ("4MiB", 8 << 20)
    outcomes = {}
    for name, flags, file_size in ("append", os.O_APPEND, 0), ("overwrite", 0, 32 << 20):
        directory = cluster.mounts[0] / name
        directory.mkdir()
        run_command(CAPFS, "quota", "set", directory, "--bytes", quota_size, "--cluster", cluster.cluster_file)
        descriptor = os.open(directory / "log", os.O_WRONLY | os.O_CREAT | flags)
        os.ftruncate(descriptor, file_size)
        outcomes[name] = [get_outcome(os.write, descriptor, os.urandom(write_size)) for _ in range(2)]
        os.close(descriptor)
    return compare_values(dict.fromkeys(outcomes, [write_size, "EDQUOT"]), outcomes)


run_reproduction(check_behavior, "--mounts", "1")
