#!/usr/bin/env python3
# Expected failure: KB133 (race)
"""Futexes in a shared mapping work while another process on the same mount maps the file.

Correct: within 90 s, no futex() call fails and no user of a process-shared pthread mutex is aborted by glibc.
WITHOUT_TRIGGER=1 leaves the other process's mmap() calls out, and runs for 45 s.
"""
import os
from pathlib import Path

from harness import compare_values, run_command, run_reproduction

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def check_behavior(cluster):
    program = cluster.base_directory / "support_futex"
    run_command("gcc", "-O2", "-pthread", "-o", program, Path(__file__).with_name("support_futex.c"))
    result = run_command(program, cluster.mounts[0] / "lock", *(("90", "1") if HAS_TRIGGER else ("45", "0")))
    return compare_values("ok", " ".join(result.stdout.split()))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", has_control=True, timeout_seconds=150)
