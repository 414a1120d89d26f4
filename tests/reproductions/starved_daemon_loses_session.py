#!/usr/bin/env python3
# Expected failure: KB19 (race)
"""A running daemon has the scheduling policy SCHED_IDLE, and shares its core with busy jobs for three leases.

Correct: its buffered write is saved by a later fsync. WITHOUT_TRIGGER=1 omits the busy jobs.
"""
import os
import signal
import time

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_command, run_reproduction
from support_clients import HAS_TRIGGER, start_client

LEASE_SECONDS = 3
JOB_COUNT = 16 if HAS_TRIGGER else 0
CORE = min(os.sched_getaffinity(0))


def consume_core() -> None:
    os.sched_setaffinity(0, {CORE})
    signal.alarm(3 * LEASE_SECONDS)
    while True:
        pass


def check_behavior(cluster: Cluster) -> Result:
    mount_point, daemon = start_client(cluster, "worker", "--write-back-delay", "10m")
    require_condition(mount_point is not None, "the client has not mounted")
    descriptor = os.open(mount_point / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"content")
    run_command("taskset", "-acp", str(CORE), str(daemon.pid), check=False)
    for _ in range(JOB_COUNT):
        ChildCall(consume_core)
    thread_ids = [int(name) for name in os.listdir(f"/proc/{daemon.pid}/task")]
    for policy, duration_seconds in ((os.SCHED_IDLE, 3 * LEASE_SECONDS), (os.SCHED_OTHER, 0)):
        for thread_id in thread_ids:
            get_outcome(os.sched_setscheduler, thread_id, policy, os.sched_param(0))
        time.sleep(duration_seconds)
    return compare_values("ok", get_outcome(os.fsync, descriptor) or "ok")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", f"{LEASE_SECONDS}s")
