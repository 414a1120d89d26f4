#!/usr/bin/env python3
# Expected failure: KB635
"""D9, H1: `syncfs` fails only until the incomplete file is removed, rewritten or recovered.

A paused mount loses a buffered write, and the job's tree is removed with `capfs remove`. Correct: `syncfs` on that mount
succeeds again. WITHOUT_TRIGGER=1 uses `rm -r` under a trash retention.
"""
import os
import signal
import time

from harness import CAPFS, compare_values, get_outcome, require_condition, run_command, run_reproduction


def check_behavior(cluster):
    job = cluster.mounts[0] / "job"
    job.mkdir()
    run_command(CAPFS, "policy", "set", cluster.mounts[0], "--trash-retention", "1d")
    descriptor = os.open(job / "output", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"x" * 100000)
    cluster.send_signal("client-0", signal.SIGSTOP)
    outcome = get_outcome((cluster.mounts[1] / "job" / "output").read_bytes)
    cluster.send_signal("client-0", signal.SIGCONT)
    require_condition(outcome == "EIO", "the write was not lost")
    get_outcome(os.close, descriptor)
    time.sleep(2)
    run_command("rm", "-r", job) if os.environ.get("WITHOUT_TRIGGER") else run_command(CAPFS, "remove", job)
    exit_statuses = []
    for _ in range(4):
        exit_statuses.append(run_command("sync", "-f", cluster.mounts[0], check=False).returncode)
        time.sleep(2)
    return compare_values([0, 0, 0], exit_statuses[1:])  # The first call reports the loss in any case.


run_reproduction(check_behavior, "--lease", "4s")
