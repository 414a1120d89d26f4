#!/usr/bin/env python3
"""After chown() has returned on one mount, the other mount must decide by the new owner.

The second mount has looked each file up before the chown(). Correct: as on a local file system, the previous owner's
chmod(), utimensat(), unlink() in a sticky directory and chown() of a directory fail with EPERM,
and those of the new owner succeed.
WITHOUT_TRIGGER=1 calls stat() on the second mount between the chown() and the checked call.
"""
import os
import time
from pathlib import Path

from harness import compare_values, run_reproduction
from support_user_groups import call_as_user

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
PREVIOUS_OWNER, NEW_OWNER = 61001, 61002
CALLS = {
    "chmod": lambda path: os.chmod(path, 0o666),
    "utimensat": lambda path: os.utime(path, (1000, 1000)),
    "directory_chown": lambda path: os.chown(path, os.getuid(), os.getgid()),
    "unlink": os.unlink,
}


def check_behavior(cluster):
    first, second = (mount / "sticky" for mount in cluster.mounts)
    first.mkdir()
    first.chmod(0o1777)
    expected, actual = {}, {}
    for role, user_id, outcome in (("previous_owner", PREVIOUS_OWNER, "EPERM"), ("new_owner", NEW_OWNER, "ok")):
        for call_name, call in CALLS.items():
            name = f"{role}_{call_name}"
            (Path.mkdir if call_name == "directory_chown" else Path.touch)(first / name)
            (first / name).chmod(0o600)
            os.chown(first / name, PREVIOUS_OWNER, PREVIOUS_OWNER)
            for _ in range(3):
                (second / name).stat()
                time.sleep(0.1)
            os.chown(first / name, NEW_OWNER, NEW_OWNER)
            time.sleep(0.5)
            if not HAS_TRIGGER:
                (second / name).stat()
            expected[name], actual[name] = outcome, call_as_user(user_id, call, second / name)
    return compare_values(expected, actual)


run_reproduction(check_behavior, has_control=True)
