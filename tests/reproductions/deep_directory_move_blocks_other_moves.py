#!/usr/bin/env python3
# Slow: it creates thousands of directories
"""A user moves directories at the bottom of its own deep tree, while another user moves a directory near the root.

Each missing ancestor repeats the transaction's whole plan, also under the cluster's move lock, so the time is quadratic
in the depth. Correct: each move of the other user takes less than 5 s. WITHOUT_TRIGGER=1 uses a depth of 10.
"""
import os
import signal
import time
from pathlib import Path

from harness import TIMED_OUT, ChildCall, Cluster, Result, require_condition, run_reproduction, wait_until
from support_users import switch_user

USER_ID, OTHER_USER_ID = 41001, 41002
DEPTH = 10 if os.environ.get("WITHOUT_TRIGGER") else 7000
DURATION_SECONDS = 10 if os.environ.get("WITHOUT_TRIGGER") else 200
MAX_MOVE_SECONDS = 5


def move_directory(source: Path, destination: Path) -> float:
    """Returns the duration in seconds."""
    start_time = time.monotonic()
    os.rename(source, destination)
    return time.monotonic() - start_time


def run_deep_user(home: Path, marker: Path) -> None:
    os.chdir(home)
    with switch_user(USER_ID):
        for _ in range(DEPTH):
            os.mkdir("d")
            os.chdir("d")
        os.makedirs("parent/child")
    marker.touch()
    with switch_user(USER_ID):
        while True:
            for source, destination in ("parent/child", "child"), ("child", "parent/child"):
                duration = move_directory(Path(source), Path(destination))
                if duration > 1:
                    print(f"deep move: {duration:.1f} s")


def check_behavior(cluster: Cluster) -> Result:
    home, other_home = cluster.mounts[0] / "home", cluster.mounts[1] / "other-home"
    for directory, user_id in (home, USER_ID), (other_home, OTHER_USER_ID):
        directory.mkdir()
        os.chown(directory, user_id, user_id)
    marker = cluster.base_directory / "is-created"
    deep_user = ChildCall(run_deep_user, home, marker)
    require_condition(wait_until(marker.exists, 400), f"no tree of depth={DEPTH} within 400 s")
    durations = []
    with switch_user(OTHER_USER_ID):
        paths = [other_home / "staging" / "output", other_home / "output"]
        paths[0].mkdir(parents=True)
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline and max(durations, default=0) < MAX_MOVE_SECONDS:
            start_time = time.monotonic()
            outcome = ChildCall(os.rename, *paths).wait_for_outcome(MAX_MOVE_SECONDS)
            require_condition(outcome in (None, TIMED_OUT), f"rename gave {outcome}")
            durations.append(time.monotonic() - start_time)
            paths.reverse()
            time.sleep(0.1)
    os.kill(deep_user.process_id, signal.SIGKILL)
    return Result(max(durations) < MAX_MOVE_SECONDS, f"each move on the other mount below {MAX_MOVE_SECONDS} s",
                  f"max_seconds={max(durations):.2f} move_count={len(durations)}")


run_reproduction(check_behavior, timeout_seconds=700)
