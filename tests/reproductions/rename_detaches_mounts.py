#!/usr/bin/env python3
# Expected failure: KB82 (race)
"""A mount on a capfs directory stays when that directory's parent is renamed.

Mount 0 has a tmpfs on job/scratch, as a container has /proc or a volume below its root. The same mount or another one
renames job, while a process on mount 0 calls stat() on the old path.
Correct: the tmpfs's file is at the new path on mount 0, as on a local file system.
WITHOUT_TRIGGER=1 leaves the calls on the old path out.
"""
import os
import time

from harness import (MNT_DETACH, ChildCall, compare_values, get_outcome, run_command, run_reproduction, unmount_path,
                     write_synced)

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
ROUND_COUNT = 5


def poll_path(path):
    while True:
        if HAS_TRIGGER:
            get_outcome(os.stat, path)
        time.sleep(0.001)


def keeps_mount(mount, renaming_mount, name):
    old_name, new_name = f"job-{name}", f"finished-{name}"
    (mount / old_name / "scratch").mkdir(parents=True)
    run_command("mount", "-t", "tmpfs", "tmpfs", mount / old_name / "scratch")
    write_synced(mount / old_name / "scratch" / "file", b"content")
    poller = ChildCall(poll_path, mount / old_name)
    time.sleep(0.3)
    os.rename(renaming_mount / old_name, renaming_mount / new_name)
    time.sleep(0.3)
    poller.wait_for_outcome(0)
    content = get_outcome((mount / new_name / "scratch" / "file").read_bytes)
    unmount_path(mount / new_name / "scratch", MNT_DETACH)
    return content == b"content"


def check_behavior(cluster):
    actual = {label: sum(keeps_mount(cluster.mounts[0], renaming_mount, f"{label}-{index}")
                         for index in range(ROUND_COUNT))
              for label, renaming_mount in zip(("local rename", "remote rename"), cluster.mounts)}
    return compare_values(dict.fromkeys(actual, ROUND_COUNT), actual)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
