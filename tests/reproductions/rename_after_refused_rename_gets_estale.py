#!/usr/bin/env python3
"""The rename of an existing file does not fail with ESTALE. No fault, and no two calls overlap.

A worker's RENAME_NOREPLACE of a file that another mount has moved fails with EEXIST. The other mount then moves the
destination, and the worker renames that under its new name. Correct: this rename succeeds.
WITHOUT_TRIGGER=1 omits the RENAME_NOREPLACE.
"""
import os

from harness import LIBC, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
AT_FDCWD, RENAME_NOREPLACE = -100, 1
ROUND_COUNT = 5


def run_round(cluster: Cluster, directory_name: str) -> str:
    """Returns "ok", or the errno name of the worker's last rename."""
    worker, other = (mount / directory_name for mount in cluster.mounts)
    worker.mkdir()
    (worker / "new").touch()
    (worker / "running").touch()
    os.rename(other / "new", other / "queued")
    if HAS_TRIGGER:
        status = LIBC.renameat2(AT_FDCWD, bytes(worker / "queued"), AT_FDCWD, bytes(worker / "running"),
                                RENAME_NOREPLACE)
        require_condition(status != 0, "RENAME_NOREPLACE replaced an existing file")
    os.rename(other / "running", other / "finished")
    return get_outcome(os.rename, worker / "finished", worker / "archived") or "ok"


def check_behavior(cluster: Cluster) -> Result:
    return compare_values(["ok"] * ROUND_COUNT, [run_round(cluster, str(index)) for index in range(ROUND_COUNT)])


run_reproduction(check_behavior, has_control=True)
