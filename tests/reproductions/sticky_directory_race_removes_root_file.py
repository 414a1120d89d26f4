#!/usr/bin/env python3
"""In a sticky directory, an ordinary user never removes or replaces root's file, also under contention.

The user keeps creating and removing its own file "name" on one mount, or renames its own file to that name. On another
mount, root publishes a synced file under that name by rename, and reads it back. From that rename on, each of the user's
calls must fail. Correct: root reads its own content in every round.
With WITHOUT_TRIGGER=1, the user and root work on the same mount.
"""
import collections
import os
import time

from harness import ChildCall, Result, describe_content, get_outcome, run_reproduction, write_synced

USER_ID = 1001
DURATION_SECONDS = 15
ROOT_CONTENT = b"published by root"


def create_and_remove(directory):
    get_outcome(lambda: os.close(os.open(directory / "name", os.O_CREAT | os.O_EXCL | os.O_WRONLY)))
    get_outcome(os.unlink, directory / "name")


def rename_own_file(directory):
    (directory / "user-file").write_bytes(b"planted by the user")
    get_outcome(os.rename, directory / "user-file", directory / "name")


def run_user(action, directory):
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        action(directory)


def check_behavior(cluster):
    user_mount = cluster.mounts[0 if os.environ.get("WITHOUT_TRIGGER") else 1]
    outcomes = {}
    for action in (create_and_remove, rename_own_file):
        directory = cluster.mounts[0] / action.__name__
        directory.mkdir()
        directory.chmod(0o1777)
        user = ChildCall(run_user, action, user_mount / action.__name__)
        counts = outcomes[action.__name__] = collections.Counter()
        deadline = time.monotonic() + DURATION_SECONDS - 1
        while time.monotonic() < deadline:
            write_synced(directory / "root-file", ROOT_CONTENT)
            os.rename(directory / "root-file", directory / "name")
            time.sleep(0.05)
            counts[describe_content(directory / "name", ROOT_CONTENT)] += 1
            get_outcome(os.unlink, directory / "name")
            time.sleep(0.01)
        user.wait_for_outcome(30)
    is_correct = all(set(counts) == {"intact"} for counts in outcomes.values())
    return Result(is_correct, "only intact", {name: dict(counts) for name, counts in outcomes.items()})


run_reproduction(check_behavior, has_control=True)
