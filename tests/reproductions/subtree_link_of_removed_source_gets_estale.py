#!/usr/bin/env python3
"""Two jobs on a subtree mount link a cache entry, while another mount keeps creating and removing it. No fault.

Correct: each link() succeeds or gives ENOENT. With WITHOUT_TRIGGER=1, the certificate has no subtree.
"""
import collections
import os
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, get_outcome, run_reproduction
from support_certificates import start_restricted_mount


def recreate_entry(path: Path, deadline: float) -> None:
    while time.monotonic() < deadline:
        path.touch()
        time.sleep(0.002)
        path.unlink()


def link_repeatedly(path: Path, deadline: float) -> collections.Counter:
    outcomes, destination = collections.Counter(), path.with_name(f"link-{os.getpid()}")
    while time.monotonic() < deadline:
        outcome = get_outcome(os.link, path, destination) or "ok"
        outcomes[outcome] += 1
        if outcome == "ok":
            destination.unlink()
    return outcomes


def check_behavior(cluster: Cluster) -> Result:
    (cluster.mounts[0] / "team").mkdir()
    options = [] if os.environ.get("WITHOUT_TRIGGER") == "1" else ["--subtree", "/team"]
    mount_point = start_restricted_mount(cluster, "team", options, ["--subdirectory", "/team"])
    deadline = time.monotonic() + 15
    ChildCall(recreate_entry, cluster.mounts[0] / "team/entry", deadline)
    calls = [ChildCall(link_repeatedly, mount_point / "entry", deadline) for _ in range(2)]
    outcomes = sum((call.wait_for_outcome(60) for call in calls), collections.Counter())
    return Result(set(outcomes) == {"ok", "ENOENT"}, "both ok and ENOENT, and no other", dict(outcomes))


run_reproduction(check_behavior, "--mounts", "1")
