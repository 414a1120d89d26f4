#!/usr/bin/env python3
"""Under root squash, a directory of root that only root may write to cannot be moved to another parent.

rename(2) needs write permission on a directory whose `..` changes, so no user but root can make this move.
Correct: the rename fails. WITHOUT_TRIGGER=1 makes the call as user 65534 on an unrestricted mount.
"""
import os

from harness import Cluster, Result, get_outcome, run_reproduction, write_synced
from support_certificates import start_restricted_mount
from support_operations import HAS_TRIGGER
from support_users import call_as_user


def check_behavior(cluster: Cluster) -> Result:
    mount = cluster.mounts[0]
    for name in ("shared", "other"):
        (mount / name).mkdir()
        (mount / name).chmod(0o777)
    (mount / "shared" / "toolchain").mkdir(0o755)
    write_synced(mount / "shared" / "toolchain" / "compiler", b"content")
    if HAS_TRIGGER:
        squashed_mount = start_restricted_mount(cluster, "squashed", ["--root-squash"])
        outcome = get_outcome(os.rename, squashed_mount / "shared/toolchain", squashed_mount / "other/toolchain") or "ok"
    else:
        outcome = call_as_user(65534, os.rename, mount / "shared/toolchain", mount / "other/toolchain")
    return Result(outcome in ("EACCES", "EPERM"), "EACCES or EPERM", outcome)


run_reproduction(check_behavior, "--mounts", "1")
