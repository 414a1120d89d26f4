#!/usr/bin/env python3
"""26 MiB of scattered 512-byte writes to 100 files of 16 MiB, then syncfs(), with the default memory limits.

The options allow 768 MiB (docs/sizing.md). Correct: the daemon's peak resident memory stays below that.
WITHOUT_TRIGGER=1 makes the same writes adjacent, so that no segment needs a compaction.
"""
import os
import random

from harness import LIBC, Result, require_condition, run_reproduction
from support_clients import HAS_TRIGGER, MIB, read_metric, read_peak_memory_mib

FILE_COUNT, SEGMENT_COUNT, WRITES_PER_SEGMENT = 100, 16, 33
MAX_MEMORY_MIB = 768


def check_behavior(cluster):
    mount_point = cluster.mounts[0]
    descriptors = [os.open(mount_point / f"image-{index}", os.O_WRONLY | os.O_CREAT) for index in range(FILE_COUNT)]
    compressible_block = random.randbytes(256) * 4096
    for descriptor in descriptors:
        for _ in range(SEGMENT_COUNT):
            os.write(descriptor, random.randbytes(8) + compressible_block[8:])
        os.fsync(descriptor)
    stride = 7 * 4096 if HAS_TRIGGER else 512
    for descriptor in descriptors:
        for segment_index in range(SEGMENT_COUNT):
            for write_index in range(WRITES_PER_SEGMENT):
                os.pwrite(descriptor, b"x" * 512, segment_index * MIB + 512 + write_index * stride)
    require_condition(LIBC.syncfs(descriptors[0]) == 0, "syncfs failed")
    peak_mib = read_peak_memory_mib(cluster.get_process_id("client-0"))
    compaction_count = int(read_metric(mount_point, "capfs_client_compactions_total"))
    return Result(peak_mib < MAX_MEMORY_MIB, f"peak_mib<{MAX_MEMORY_MIB}",
                  f"peak_mib={peak_mib} compaction_count={compaction_count}")


run_reproduction(check_behavior, "--mounts", "1", "--compression", "on", "--write-back-delay", "30s")
