#!/usr/bin/env python3
"""Users of one supplementary group create and remove one file in a set-group-ID directory, on three mounts.

Each user may write the file (mode 0664). Correct: every open(O_CREAT | O_APPEND) succeeds, and unlink() succeeds or gives
ENOENT. WITHOUT_TRIGGER=1 makes the group the users' primary group.
"""
import collections
import os
import time

from harness import ChildCall, compare_values, get_outcome, run_reproduction
from support_user_groups import switch_user

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
GROUP_ID, FIRST_USER_ID = 62000, 61001
WORKER_COUNT, DURATION_SECONDS = 6, 30


def append_line(path):
    with open(path, "a") as file:
        file.write("line\n")


def run_worker(path, user_id):
    switch_user(user_id, user_id if HAS_TRIGGER else GROUP_ID, [GROUP_ID])
    os.umask(0o002)
    outcomes, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        outcomes[f"append {get_outcome(append_line, path) or 'ok'}"] += 1
        outcomes[f"unlink {get_outcome(path.unlink) or 'ok'}"] += 1
    return outcomes


def check_behavior(cluster):
    directory = cluster.mounts[0] / "team"
    directory.mkdir()
    os.chown(directory, 0, GROUP_ID)
    directory.chmod(0o2775)
    workers = [ChildCall(run_worker, cluster.mounts[index % len(cluster.mounts)] / "team/stamp", FIRST_USER_ID + index)
               for index in range(WORKER_COUNT)]
    outcomes = sum((worker.wait_for_outcome(DURATION_SECONDS + 60) for worker in workers), collections.Counter())
    print(dict(outcomes))
    accepted = ("append ok", "unlink ok", "unlink ENOENT")
    return compare_values({}, {name: count for name, count in outcomes.items() if name not in accepted})


def check_three_mounts(cluster):
    if cluster.directory.exists():
        cluster.mounts.append(cluster.directory / "mnt/2")
    return check_behavior(cluster)


run_reproduction(check_three_mounts, "--mounts", "3", has_control=True)
