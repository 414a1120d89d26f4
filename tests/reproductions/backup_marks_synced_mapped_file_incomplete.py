#!/usr/bin/env python3
# Expected failure: KB654
"""A2, A17: a job has read a file through a writable mapping, has called fsync, and keeps the mapping during a backup.

It has made no store, and nothing fails. Correct: the restored file is intact.
WITHOUT_TRIGGER=1 makes the mapping read-only.
"""
import mmap
import os
import time

from harness import Cluster, Result, compare_values, describe_content, require_condition, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    content, target = os.urandom(1 << 20), cluster.base_directory / "backups"
    write_synced(local / "database", content)
    descriptor = os.open(local / "database", os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ | (mmap.PROT_WRITE if HAS_TRIGGER else 0))
    require_condition(mapping[:] == content, "the mapping has other bytes")
    os.fsync(descriptor)
    time.sleep(12)  # Two write-back delays.
    print(run_administrator_command(cluster, "backup", "create", target, "--with-data").stdout, end="")
    run_administrator_command(cluster, "backup", "restore", target, "--path", "/database", "--to", "/restored")
    return compare_values("intact", describe_content(remote / "restored", content))


run_reproduction(check_behavior, "--shards", "1")
