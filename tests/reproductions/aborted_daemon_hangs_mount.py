#!/usr/bin/env python3
"""A daemon gets a signal that dumps core, while one of its threads waits for its own mount (KB465).

A job keeps the daemon's helper threads busy with new directories. Correct: each time, the daemon exits.
"""
import itertools
import os
import signal
import time
from pathlib import Path

from harness import (ChildCall, Cluster, Result, compare_values, get_outcome, is_running, is_serving, run_reproduction,
                     wait_until)

ROUND_COUNT = 6


def walk_directories(root: Path, round_index: int) -> None:
    for index in itertools.count():
        path = root / f"{round_index}-{index}"
        path.mkdir()
        path.stat()
        path.rmdir()


def stop_during_own_request(process_id: int) -> bool:
    os.kill(process_id, signal.SIGSTOP)
    time.sleep(0.01)
    if any("request_wait_answer" in get_outcome((task / "wchan").read_text)
           for task in Path(f"/proc/{process_id}/task").iterdir()):
        return True
    os.kill(process_id, signal.SIGCONT)
    return False


def check_behavior(cluster: Cluster) -> Result:
    for round_index in range(ROUND_COUNT):
        wait_until(lambda: is_serving(cluster.mounts[0]))
        daemon_id = cluster.get_process_id("client-0")
        jobs = [ChildCall(walk_directories, cluster.mounts[0], round_index * 4 + index) for index in range(4)]
        wait_until(lambda: stop_during_own_request(daemon_id), 5)
        os.kill(daemon_id, signal.SIGABRT)
        os.kill(daemon_id, signal.SIGCONT)
        if not wait_until(lambda: not is_running(daemon_id), 30):
            return compare_values("an exit", "a hang")
        for job in jobs:
            job.wait_for_outcome(60)
        cluster.start_process("client-0")
    return compare_values("an exit", "an exit")


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
