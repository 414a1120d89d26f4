#!/usr/bin/env python3
# Expected failure: KB129
"""SIGKILL ends a waiting write() within 3 s, also if another process of the mount waits in a write to that file.

The metadata servers are paused for up to 25 s. Two jobs append to one log, and the second is killed.
Correct: it exits within 10 s, while the servers are still paused. WITHOUT_TRIGGER=1 gives each job its own log.
"""
import os
import signal
import time

from harness import ChildCall, Result, is_running, run_reproduction, wait_until

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
METADATA_SERVERS = [f"metadata-{index}" for index in range(3)]


def check_behavior(cluster):
    names = ["log", "log" if HAS_TRIGGER else "other-log"]
    for name in names:
        (cluster.mounts[0] / name).touch()
    descriptors = [os.open(cluster.mounts[1] / name, os.O_WRONLY | os.O_APPEND) for name in names]
    for name in METADATA_SERVERS:
        cluster.send_signal(name, signal.SIGSTOP)
    try:
        jobs = []
        for descriptor in descriptors:
            jobs.append(ChildCall(os.write, descriptor, b"line\n"))
            time.sleep(1)
        os.kill(jobs[1].process_id, signal.SIGKILL)
        start_time = time.monotonic()
        has_exited = wait_until(lambda: not is_running(jobs[1].process_id), 23)
        elapsed_seconds = time.monotonic() - start_time
    finally:
        for name in METADATA_SERVERS:
            cluster.send_signal(name, signal.SIGCONT)
    jobs[0].wait_for_outcome(60)
    return Result(has_exited and elapsed_seconds < 10, "an exit within 10 s",
                  f"has_exited={has_exited} elapsed_seconds={elapsed_seconds:.1f}")


run_reproduction(check_behavior)
