#!/usr/bin/env python3
"""On one mount and without contention, a program with a tracer renames onto a file that has a second hard link.

Correct: no call fails. WITHOUT_TRIGGER=1 omits the tracer.
"""
import collections
import os
import time
from pathlib import Path

from harness import (LIBC, ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction,
                     write_synced)
from support_operations import HAS_TRIGGER

FILE_COUNT = 10
PTRACE_TRACEME = 0


def rename_file(source: Path, destination: Path) -> str:
    if HAS_TRIGGER:
        require_condition(LIBC.ptrace(PTRACE_TRACEME, 0, None, None) == 0, "PTRACE_TRACEME failed")
    return get_outcome(os.rename, source, destination) or "ok"


def check_behavior(cluster: Cluster) -> Result:
    outcome_counts: collections.Counter[str] = collections.Counter()
    for index in range(FILE_COUNT):
        new, old, alias = (cluster.mounts[0] / f"{name}{index}" for name in ("new", "old", "alias"))
        write_synced(new, b"new")
        write_synced(old, b"old")
        os.link(old, alias)
        for path in (new, old, alias):
            path.stat()
        time.sleep(0.1)
        outcome_counts[ChildCall(rename_file, new, old).wait_for_outcome(30)] += 1
    return compare_values({"ok": FILE_COUNT}, dict(outcome_counts))


run_reproduction(check_behavior, "--mounts", "1", has_control=True)
