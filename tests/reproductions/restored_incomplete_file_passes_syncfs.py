#!/usr/bin/env python3
"""D7, D9: a mount loses a write, and the incomplete file is removed into the trash and restored.

Correct: while the file is incomplete, syncfs and the rename of its directory fail on that mount.
The write is lost in a crash of the daemon. WITHOUT_TRIGGER=1 omits the removal and the restore.
"""
import os

from harness import (CAPFS, LIBC, Cluster, Result, compare_values, get_outcome, require_condition, run_command,
                     run_reproduction, write_synced)
from support_operations import HAS_TRIGGER
from support_restart import crash_daemon


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    (local / "staging").mkdir()
    write_synced(local / "staging" / "file", b"old")
    os.write(os.open(local / "staging" / "file", os.O_WRONLY), b"new")
    crash_daemon(cluster)
    require_condition(get_outcome((remote / "staging" / "file").read_bytes) == "EIO", "the write was not lost")
    if HAS_TRIGGER:
        run_command(CAPFS, "remove", remote / "staging" / "file")
        run_command(CAPFS, "trash", "restore", remote / "staging" / "file")
    require_condition(get_outcome((remote / "staging" / "file").read_bytes) == "EIO", "the file is not incomplete")
    sync_outcome = "EIO" if LIBC.syncfs(os.open(local, os.O_RDONLY)) else "ok"
    rename_outcome = get_outcome(os.rename, local / "staging", local / "published") or "ok"
    return compare_values({"syncfs": "EIO", "rename": "EIO"}, {"syncfs": sync_outcome, "rename": rename_outcome})


run_reproduction(check_behavior, "--restart-clients", "--shards", "1", "--write-back-delay", "10m")
