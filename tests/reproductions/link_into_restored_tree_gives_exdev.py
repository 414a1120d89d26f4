#!/usr/bin/env python3
"""Q17, H12: `link` gives EXDEV only between different quotas. This cluster has no quota.

Two mounts link one file of a shared store, as package managers do. One links it into a tree that was just restored, and
the other elsewhere. The trigger is that the quota scan has not yet reached the destination, which each of up to 4
rounds can hit. WITHOUT_TRIGGER=1 waits 4 s after the restore.
CASE=descriptor needs no concurrent call: it links an open file, of which the other mount has just made a link.
"""
import collections
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CAPFS, Cluster, Result, compare_values, describe_exit, get_outcome, run_command, run_reproduction

DEEP_PATH = "/".join("d" * 60)


def link_repeatedly(source, directory, round_index):
    return [get_outcome(os.link, source, directory / f"{round_index}-{index}") for index in range(40)]


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    destination = local / "tree" / DEEP_PATH
    for directory in (destination, local / "store", local / "other"):
        directory.mkdir(parents=True)
    (local / "store/file").write_bytes(b"x")
    outcomes = collections.Counter()
    for round_index in range(4):
        run_command(CAPFS, "remove", local / "tree")
        time.sleep(3)
        run_command(CAPFS, "trash", "restore", local / "tree")
        if os.environ.get("WITHOUT_TRIGGER"):
            time.sleep(4)
        if os.environ.get("CASE") == "descriptor":
            descriptor = os.open(local / "store/file", os.O_RDONLY)
            os.link(remote / "store/file", remote / "other/link")
            result = run_command("ln", "-L", f"/proc/{os.getpid()}/fd/{descriptor}", destination / "link", check=False)
            return compare_values("ok", describe_exit(result))
        with ThreadPoolExecutor() as executor:
            calls = [executor.submit(link_repeatedly, mount / "store/file", directory, round_index)
                     for mount, directory in ((local, destination), (remote, remote / "other"))]
        outcomes.update(outcome or "ok" for call in calls for outcome in call.result())
        if set(outcomes) != {"ok"}:
            break
    return Result(set(outcomes) == {"ok"}, "each link succeeds", dict(outcomes))


run_reproduction(check_behavior)
