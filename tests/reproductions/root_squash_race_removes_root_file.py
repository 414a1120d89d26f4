#!/usr/bin/env python3
"""A root squash mount never removes or replaces root's file in a sticky directory of root, also under contention.

Root on the squashed mount keeps creating and removing its own file "name", or renames its own file to that name. On an
unrestricted mount, root publishes a synced file under that name by rename, and reads it back.
Correct: it reads its own content in every round.
With WITHOUT_TRIGGER=1, the squashed mount acts only while the published file exists, so that no calls overlap.
"""
import collections
import os
import time

from harness import ChildCall, Result, describe_content, get_outcome, run_reproduction, write_synced
from support_certificates import start_restricted_mount

DURATION_SECONDS = 15
ROOT_CONTENT = b"published by root"


def create_and_remove(directory):
    get_outcome(lambda: os.close(os.open(directory / "name", os.O_CREAT | os.O_EXCL | os.O_WRONLY)))
    get_outcome(os.unlink, directory / "name")


def rename_own_file(directory):
    (directory / "squashed-file").write_bytes(b"planted by the worker")
    get_outcome(os.rename, directory / "squashed-file", directory / "name")


def repeat_action(action, directory):
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        action(directory)


def check_behavior(cluster):
    squashed_mount = start_restricted_mount(cluster, "team", ["--root-squash"])
    is_concurrent = not os.environ.get("WITHOUT_TRIGGER")
    outcomes = {}
    for action in (create_and_remove, rename_own_file):
        directory = cluster.mounts[0] / action.__name__
        directory.mkdir()
        directory.chmod(0o1777)
        worker = ChildCall(repeat_action, action, squashed_mount / action.__name__) if is_concurrent else None
        counts = outcomes[action.__name__] = collections.Counter()
        deadline = time.monotonic() + DURATION_SECONDS - 1
        while time.monotonic() < deadline:
            write_synced(directory / "root-file", ROOT_CONTENT)
            os.rename(directory / "root-file", directory / "name")
            if not is_concurrent:
                action(squashed_mount / action.__name__)
            time.sleep(0.05)
            counts[describe_content(directory / "name", ROOT_CONTENT)] += 1
            get_outcome(os.unlink, directory / "name")
            time.sleep(0.01)
        if worker:
            worker.wait_for_outcome(30)
    is_correct = all(set(counts) == {"intact"} for counts in outcomes.values())
    return Result(is_correct, "only intact", {name: dict(counts) for name, counts in outcomes.items()})


run_reproduction(check_behavior, "--mounts", "1")
