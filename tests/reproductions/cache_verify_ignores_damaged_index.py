#!/usr/bin/env python3
"""`capfs cache verify` exits with 1 if an entry of the disk cache is damaged.

One bit of an entry's index slot is flipped in an unused cache directory. Correct: exit status 1.
WITHOUT_TRIGGER=1 flips the bit in the entry's data.
"""
import os

from harness import CAPFS, Result, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, stop_processes


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "file", os.urandom(8 << 20))
    run_command(CAPFS, "warm", cluster.mounts[1] / "file")
    stop_processes(cluster, ["client-1"])
    cache_directory = cluster.get_state_directory("client-1")
    path = min((cache_directory / "cache").glob("*.index" if HAS_TRIGGER else "*.data"))
    content = bytearray(path.read_bytes())
    content[8] ^= 1
    path.write_bytes(content)
    result = run_command(CAPFS, "cache", "verify", cache_directory, check=False)
    return Result(result.returncode == 1, "exit 1", f"exit {result.returncode}: {result.stdout.splitlines()[0]}")


run_reproduction(check_behavior)
