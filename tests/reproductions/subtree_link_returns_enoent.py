#!/usr/bin/env python3
"""Under a subtree certificate, link() of an existing file succeeds after or while its other names are removed.

All names are inside the subtree, and the source is never changed. Correct: every link() succeeds.
With WITHOUT_TRIGGER=1, the certificate has no subtree, and the mount has --subdirectory.
"""
import collections
import os
import time

from harness import ChildCall, Result, get_outcome, require_condition, run_reproduction, write_synced
from support_certificates import start_restricted_mount

SEQUENTIAL_LINK_COUNT = 20
WORKER_COUNT = 8
DURATION_SECONDS = 10


def link_and_unlink(source, destination):
    outcome = get_outcome(os.link, source, destination) or "ok"
    if outcome == "ok":
        os.unlink(destination)
    return outcome


def link_until_deadline(source, destination):
    outcomes = collections.Counter()
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        outcomes[link_and_unlink(source, destination)] += 1
    return outcomes


def check_behavior(cluster):
    (cluster.mounts[0] / "team").mkdir()
    certificate_options = [] if os.environ.get("WITHOUT_TRIGGER") else ["--subtree", "/team"]
    mount_point = start_restricted_mount(cluster, "team", certificate_options, ["--subdirectory", "/team"])

    write_synced(mount_point / "sequential", b"content")
    sequential_outcomes = collections.Counter()
    for _ in range(SEQUENTIAL_LINK_COUNT):
        sequential_outcomes[link_and_unlink(mount_point / "sequential", mount_point / "temporary")] += 1
        time.sleep(0.2)

    write_synced(mount_point / "concurrent", b"content")
    for index in range(WORKER_COUNT):
        (mount_point / f"job-{index}").mkdir()
    calls = [ChildCall(link_until_deadline, mount_point / "concurrent", mount_point / f"job-{index}" / "input")
             for index in range(WORKER_COUNT)]
    concurrent_outcomes = collections.Counter()
    for call in calls:
        outcomes = call.wait_for_outcome(DURATION_SECONDS + 60)
        require_condition(isinstance(outcomes, dict), f"a worker ended with outcome={outcomes}")
        concurrent_outcomes.update(outcomes)
    return Result(set(sequential_outcomes + concurrent_outcomes) == {"ok"}, "only ok",
                  f"sequential={dict(sequential_outcomes)} concurrent={dict(concurrent_outcomes)}")


run_reproduction(check_behavior, "--mounts", "1")
