#!/usr/bin/env python3
"""A write that clears the set-user-ID bit does not undo another mount's chmod.

An ordinary user keeps writing to root's file through an open descriptor. On another mount, root sets the mode 4777 and
then 600. Correct: the mode is 600 after that, in every round. With WITHOUT_TRIGGER=1, the first mode is 777.
"""
import collections
import os
import random
import stat
import time

from harness import ChildCall, Result, run_reproduction, write_synced

USER_ID = 1001
DURATION_SECONDS = 20


def write_repeatedly(descriptor):
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    while True:
        os.pwrite(descriptor, b"x", 0)
        time.sleep(0.001)


def check_behavior(cluster):
    path = cluster.mounts[0] / "program"
    write_synced(path, b"content")
    ChildCall(write_repeatedly, os.open(cluster.mounts[1] / "program", os.O_WRONLY))
    modes = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        path.chmod(0o777 if os.environ.get("WITHOUT_TRIGGER") else 0o4777)
        time.sleep(random.uniform(0, 0.003))
        path.chmod(0o600)
        time.sleep(0.03)
        modes[f"{stat.S_IMODE(path.stat().st_mode):o}"] += 1
    return Result(set(modes) == {"600"}, "only mode 600", dict(modes))


run_reproduction(check_behavior, has_control=True)
