#!/usr/bin/env python3
# Expected failure: KB4 (race)
"""A daemon, its watchdog and a job are stopped past the lease and continue together, as after a suspend.

Correct: the job's next load from its mapping returns another mount's synced overwrite, or fails.
With WITHOUT_TRIGGER=1, the watchdog is not stopped.
"""
import mmap
import os
import signal

from harness import ChildCall, Cluster, Result, run_reproduction, write_synced
from support_clients import HAS_TRIGGER
from support_processes import find_watchdog


def load_after_pause(cluster: Cluster) -> bytes:
    mapping = mmap.mmap(os.open(cluster.mounts[0] / "file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    mapping.read()
    signal.raise_signal(signal.SIGSTOP)
    return mapping[:]


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[1] / "file", b"old")
    job = ChildCall(load_after_pause, cluster)
    os.waitpid(job.process_id, os.WUNTRACED)
    daemon_id = cluster.get_process_id("client-0")
    process_ids = [job.process_id, daemon_id] + [find_watchdog(daemon_id)] * HAS_TRIGGER
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        write_synced(cluster.mounts[1] / "file", b"new")
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
    outcome = job.wait_for_outcome(30)
    return Result(outcome != b"old", "b'new' or an error", outcome)


run_reproduction(check_behavior, "--shards", "1", "--lease", "5s")
