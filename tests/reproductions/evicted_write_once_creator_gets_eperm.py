#!/usr/bin/env python3
"""KB707 (L2): a write of an evicted creator to its write-once file fails with EIO, not with EPERM.

A job appends continuously, and its daemon is paused until just before the end of the lease, for several durations.
Correct: each write succeeds or gives EIO. With WITHOUT_TRIGGER=1, the directory is not write-once.
"""
import os
import signal
import time

from harness import CAPFS, ChildCall, Result, run_command, run_reproduction
from support_operations import HAS_TRIGGER


def append_records(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        os.write(descriptor, b"x" * 20000)
        time.sleep(0.002)
    return "ok"


def check_behavior(cluster):
    mount = cluster.mounts[0]
    if HAS_TRIGGER:
        run_command(CAPFS, "policy", "set", mount, "--write-once")
    outcomes = []
    for pause_seconds in (2.3, 2.45, 2.6, 2.75, 2.9):
        job = ChildCall(append_records, mount / str(pause_seconds))
        time.sleep(0.5)
        cluster.send_signal("client-0", signal.SIGSTOP)
        time.sleep(pause_seconds)
        cluster.send_signal("client-0", signal.SIGCONT)
        outcomes.append(job.wait_for_outcome(30))
    return Result(set(outcomes) <= {"ok", "EIO"}, "ok or EIO", outcomes)


run_reproduction(check_behavior, "--lease", "3s", "--mounts", "1")
