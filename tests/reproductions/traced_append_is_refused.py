#!/usr/bin/env python3
# Expected failure: KB33 (race)
"""A process under a tracer, such as strace or gdb, appends to a file in turn with another mount.

Correct: each write succeeds. With WITHOUT_TRIGGER=1, the process has no tracer.
"""
import os

from harness import LIBC, ChildCall, Cluster, Result, compare_values, require_condition, run_reproduction
from support_clients import HAS_TRIGGER

PTRACE_TRACEME = 0
ROUND_COUNT = 50


def append_after_other_mount(cluster: Cluster) -> str:
    if HAS_TRIGGER:
        require_condition(LIBC.ptrace(PTRACE_TRACEME, 0, None, None) == 0, "PTRACE_TRACEME failed")
    descriptor = os.open(cluster.mounts[0] / "log", os.O_WRONLY | os.O_APPEND)
    remote_descriptor = os.open(cluster.mounts[1] / "log", os.O_WRONLY | os.O_APPEND)
    for _ in range(ROUND_COUNT):
        os.write(remote_descriptor, b"remote\n")
        os.write(descriptor, b"local\n")
    return "ok"


def check_behavior(cluster: Cluster) -> Result:
    (cluster.mounts[0] / "log").touch()
    outcome = ChildCall(append_after_other_mount, cluster).wait_for_outcome(120)
    require_condition(outcome in ("EBUSY", "ok"), f"outcome={outcome}")
    return compare_values("ok", outcome)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
