#!/usr/bin/env python3
"""A daemon and its watchdog are stopped past the lease while a job maps a file of a write-once directory.

Correct: no mount can change the file, so the mapping has its current bytes. The name can still be replaced.
"""
import mmap
import os
import signal

from harness import CAPFS, Cluster, Result, compare_values, get_outcome, run_command, run_reproduction, write_synced
from support_processes import find_watchdog


def check_behavior(cluster: Cluster) -> Result:
    run_command(CAPFS, "policy", "set", cluster.mounts[1], "--write-once")
    path = cluster.mounts[1] / "file"
    write_synced(path, b"old")
    daemon_id = cluster.get_process_id("client-0")
    process_ids = [daemon_id, find_watchdog(daemon_id)]
    with open(cluster.mounts[0] / "file", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        mapping.read()
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        try:
            path.chmod(0o600)  # Returns after the eviction of the stopped client.
            actual = [get_outcome(write_synced, path, b"new"), get_outcome(os.truncate, path, 0), path.read_bytes()]
            path.unlink()
            write_synced(path, b"replaced")
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
    actual.append((cluster.mounts[0] / "file").read_bytes())
    return compare_values(["EPERM", "EPERM", b"old", b"replaced"], actual)


run_reproduction(check_behavior, "--shards", "1", "--lease", "5s")
