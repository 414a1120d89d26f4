#!/usr/bin/env python3
"""F6, KB19: the watchdog gives a starved daemon a real-time policy while a renewal is overdue, and a paused leader evicts nobody.

A daemon with CAP_SYS_NICE has the policy SCHED_IDLE, and shares its core with busy jobs. The metadata servers are paused
for 0.8 leases. Correct: its buffered write is saved by a later fsync. WITHOUT_TRIGGER=1 omits the pause.
"""
import os
import signal
import time

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_command, run_reproduction
from support_clients import HAS_TRIGGER, read_client_log, start_client

LEASE_SECONDS = 3
JOB_COUNT = 40
CORE = max(os.sched_getaffinity(0))


def consume_core(end_time: float) -> None:
    os.sched_setaffinity(0, {CORE})
    while time.monotonic() < end_time:
        pass


def signal_metadata_servers(cluster: Cluster, signal_number: int) -> None:
    for index in range(3):
        cluster.send_signal(f"metadata-{index}", signal_number)


def set_policy(process_id: int, policy: int) -> None:
    for name in os.listdir(f"/proc/{process_id}/task"):
        get_outcome(os.sched_setscheduler, int(name), policy, os.sched_param(0))


def check_behavior(cluster: Cluster) -> Result:
    mount_point, daemon = start_client(cluster, "worker", "--write-back-delay", "10m")
    require_condition(mount_point is not None, "the client has not mounted")
    descriptor = os.open(mount_point / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"content")
    run_command("taskset", "-acp", str(CORE), str(daemon.pid), check=False)
    set_policy(daemon.pid, os.SCHED_IDLE)
    end_time = time.monotonic() + 6 * LEASE_SECONDS
    for _ in range(JOB_COUNT):
        ChildCall(consume_core, end_time)
    time.sleep(LEASE_SECONDS)
    if HAS_TRIGGER:
        signal_metadata_servers(cluster, signal.SIGSTOP)
        time.sleep(0.8 * LEASE_SECONDS)
        signal_metadata_servers(cluster, signal.SIGCONT)
    time.sleep(end_time - time.monotonic())
    set_policy(daemon.pid, os.SCHED_OTHER)
    outcome = get_outcome(os.fsync, descriptor) or "ok"
    print(read_client_log(cluster, "worker")[-500:])
    return compare_values("ok", outcome)


run_reproduction(check_behavior, "--mounts", "0", "--shards", "1", "--lease", f"{LEASE_SECONDS}s")
