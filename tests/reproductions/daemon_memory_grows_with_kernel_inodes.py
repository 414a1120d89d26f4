#!/usr/bin/env python3
# Slow: it creates 200,000 files
"""The memory of a mount's daemon stays within its options, however many files a job has examined (C9).

The options permit 7 MiB and 1,000 kernel inodes, and C9 adds 128 MiB of free buffers.
No file is opened, so the indexes are empty, and `du` has few open listings.
Correct: `du` of 200,000 files adds at most 135 MiB to the daemon's resident memory.
With WITHOUT_TRIGGER=1, it examines 30,000 files.
"""
import os
import re
import subprocess
from pathlib import Path

from harness import CAPFS, Result, is_serving, require_condition, run_command, run_reproduction, wait_until

FILE_COUNT, JOB_COUNT, MAX_GROWTH_MIB = 30_000 if os.environ.get("WITHOUT_TRIGGER") else 200_000, 4, 135
MEMORY_OPTIONS = ["--memory-cache-size", "2MiB", "--dirty-memory-size", "4MiB", "--metadata-memory-size", "1MiB",
                  "--max-cached-inodes", "1000", "--max-kernel-inodes", "1000", "--max-prefetched-entries", "0"]


def read_resident_mib(process_id):
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) // 1024


def check_behavior(cluster):
    run_command(CAPFS, "bench", "opens", "--cluster", cluster.cluster_file, "--files", str(FILE_COUNT),
                "--max-file-size", "1KiB", "--keep-files", "--rate", "1", "--duration", "1s")
    mount_point = cluster.make_local_directory("mount")
    daemon = subprocess.Popen([CAPFS, "mount", mount_point, "--cluster", cluster.cluster_file, "--cache-directory",
                               cluster.base_directory / "cache", *MEMORY_OPTIONS], stderr=subprocess.DEVNULL)
    require_condition(wait_until(lambda: is_serving(mount_point), 60), "the client has not mounted within 60 s")
    directories = list(mount_point.glob("*/*"))
    initial_mib = read_resident_mib(daemon.pid)
    jobs = [subprocess.Popen(["du", "-s", *directories[index::JOB_COUNT]], stdout=subprocess.DEVNULL)
            for index in range(JOB_COUNT)]
    require_condition([job.wait() for job in jobs] == [0] * JOB_COUNT, "du has failed")
    is_bounded = wait_until(lambda: read_resident_mib(daemon.pid) - initial_mib <= MAX_GROWTH_MIB, 10)
    return Result(is_bounded, f"growth_mib<={MAX_GROWTH_MIB}",
                  f"growth_mib={read_resident_mib(daemon.pid) - initial_mib} after file_count={FILE_COUNT}")


run_reproduction(check_behavior, "--mounts", "0", timeout_seconds=750)
