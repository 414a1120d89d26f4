#!/usr/bin/env python3
"""Under root squash, what root creates belongs to 65534, and nothing can be given to group 0.

The directory belongs to user 1000 and group 0, as after `mkdir team; chown 1000 team`. The squashed mount sets its
set-group-ID bit, and creates a set-group-ID program. Correct: a step is refused, or the program's group is not 0.
With WITHOUT_TRIGGER=1, the directory keeps its mode.
"""
import os

from harness import Result, get_outcome, run_reproduction, write_synced
from support_certificates import start_restricted_mount


def check_behavior(cluster):
    (cluster.mounts[0] / "team").mkdir()
    os.chown(cluster.mounts[0] / "team", 1000, 0)
    directory = start_restricted_mount(cluster, "team", ["--root-squash"]) / "team"
    if not os.environ.get("WITHOUT_TRIGGER"):
        get_outcome(os.chmod, directory, 0o2755)
    get_outcome(write_synced, directory / "program", b"content")
    get_outcome(os.chmod, directory / "program", 0o2755)
    status = get_outcome(os.stat, cluster.mounts[0] / "team" / "program")
    if isinstance(status, str):
        return Result(True, "a group other than 0", status)
    return Result(status.st_gid != 0, "a group other than 0", f"uid={status.st_uid} gid={status.st_gid} mode={status.st_mode:o}")


run_reproduction(check_behavior, "--mounts", "1")
