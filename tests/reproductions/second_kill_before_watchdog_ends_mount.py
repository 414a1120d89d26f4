#!/usr/bin/env python3
"""J1, J2, J9: with --restart, a daemon is killed, and its successor is killed as soon as the PID file names it.

Correct: a third daemon serves the open descriptor. The rounds are far enough apart for J9's limit of five early ends.
With WITHOUT_TRIGGER=1, the second kill follows the successor's restoration of the mount.
"""
import os
import signal
import time

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, run_reproduction, write_synced
from support_operations import HAS_TRIGGER
from support_restart import crash_daemon

ROUND_COUNT = 10


def kill_daemon_twice(cluster: Cluster) -> None:
    pid_file = cluster.directory / "run" / "client-0.pid"
    first_id = cluster.get_process_id("client-0")
    if HAS_TRIGGER:
        os.kill(first_id, signal.SIGKILL)
    else:
        crash_daemon(cluster)
    while not (text := str(get_outcome(pid_file.read_text)).strip()).isdigit() or int(text) == first_id:
        time.sleep(0.0005)
    os.kill(int(text), signal.SIGKILL)


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", b"content")
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDONLY | os.O_DIRECT)
    for round_index in range(ROUND_COUNT):
        time.sleep(1.5)
        kill_daemon_twice(cluster)
        time.sleep(1)
        outcome = ChildCall(os.pread, descriptor, 100, 0).wait_for_outcome(60)
        if outcome != b"content":
            return Result(False, b"content", f"{outcome} in round_index={round_index}")
    return compare_values(b"content", outcome)


run_reproduction(check_behavior, "--restart-clients", "--shards", "1")
