#!/usr/bin/env python3
# Expected failure: KB24 (race)
"""A daemon is killed while it traces a job, to correct the position after a contended append.

Correct: the job's calls fail with an error, and it gets no signal. With WITHOUT_TRIGGER=1, no other mount appends.
"""
import os
import signal
import time

from harness import ChildCall, Cluster, Result, run_reproduction
from support_clients import HAS_TRIGGER
from support_processes import read_process_file

SEARCH_SECONDS = 15


def append_repeatedly(cluster: Cluster) -> None:
    mount_points = cluster.mounts[:2 if HAS_TRIGGER else 1]
    descriptors = [os.open(path / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT) for path in mount_points]
    while True:
        for descriptor in descriptors:
            os.write(descriptor, b"x")


def is_traced_by(process_id: int, daemon_id: int) -> bool:
    tracer_id = read_process_file(process_id, "status").partition("TracerPid:\t")[2].partition("\n")[0]
    return tracer_id not in ("", "0") and os.path.exists(f"/proc/{daemon_id}/task/{tracer_id}")


def check_behavior(cluster: Cluster) -> Result:
    daemon_id = cluster.get_process_id("client-0")
    job = ChildCall(append_repeatedly, cluster)
    deadline = time.monotonic() + SEARCH_SECONDS
    while time.monotonic() < deadline:
        if is_traced_by(job.process_id, daemon_id):
            os.kill(daemon_id, signal.SIGSTOP)
            time.sleep(0.05)
            if is_traced_by(job.process_id, daemon_id):
                break
            os.kill(daemon_id, signal.SIGCONT)
    os.kill(daemon_id, signal.SIGKILL)
    outcome = job.wait_for_outcome(30)
    return Result(outcome != "SIGKILL", "an error", outcome)


run_reproduction(check_behavior, "--shards", "1")
