#!/usr/bin/env python3
# Variant: CASE=quota
"""A running daemon has the scheduling policy SCHED_IDLE, and shares its core with busy jobs for three leases.

With CASE=quota, it also shares a cgroup with them, which may run for 1 ms per second.
Correct: its buffered write is saved by a later fsync. WITHOUT_TRIGGER=1 omits the busy jobs.
"""
import contextlib
import os
import signal
import time

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_command, run_reproduction
from support_cgroups import create_cgroup
from support_clients import HAS_TRIGGER, LIBC, start_client

PR_CAPBSET_DROP, CAP_SYS_NICE = 24, 23
LEASE_SECONDS = 3
JOB_COUNT = 16 if HAS_TRIGGER else 0
CORE = min(os.sched_getaffinity(0))


def consume_core() -> None:
    os.sched_setaffinity(0, {CORE})
    signal.alarm(3 * LEASE_SECONDS)
    while True:
        pass


def start_jobs(stack: contextlib.ExitStack, daemon_id: int) -> None:
    jobs = [ChildCall(consume_core) for _ in range(JOB_COUNT)]
    if os.environ.get("CASE") == "quota":
        settings = {"cpu.cfs_period_us": 1_000_000, "cpu.cfs_quota_us": 1000}
        # A kernel with this file permits no real-time policy in a new cgroup.
        if os.path.exists("/sys/fs/cgroup/cpu/cpu.rt_runtime_us"):
            settings["cpu.rt_runtime_us"] = 100_000
        cgroup = stack.enter_context(create_cgroup("cpu", settings))
        for process_id in [daemon_id] + [job.process_id for job in jobs]:
            (cgroup / "cgroup.procs").write_text(str(process_id))


def check_behavior(cluster: Cluster) -> Result:
    if "WITHOUT_CAP_SYS_NICE" in os.environ:
        require_condition(LIBC.prctl(PR_CAPBSET_DROP, CAP_SYS_NICE, 0, 0, 0) == 0, "cannot drop CAP_SYS_NICE")
    mount_point, daemon = start_client(cluster, "worker", "--write-back-delay", "10m")
    require_condition(mount_point is not None, "the client has not mounted")
    descriptor = os.open(mount_point / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"content")
    run_command("taskset", "-acp", str(CORE), str(daemon.pid), check=False)
    thread_ids = [int(name) for name in os.listdir(f"/proc/{daemon.pid}/task")]
    with contextlib.ExitStack() as stack:
        start_jobs(stack, daemon.pid)
        for policy, duration_seconds in ((os.SCHED_IDLE, 3 * LEASE_SECONDS), (os.SCHED_OTHER, 0)):
            for thread_id in thread_ids:
                get_outcome(os.sched_setscheduler, thread_id, policy, os.sched_param(0))
            time.sleep(duration_seconds)
    return compare_values("ok", get_outcome(os.fsync, descriptor) or "ok")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", f"{LEASE_SECONDS}s")
