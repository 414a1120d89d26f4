#!/usr/bin/env python3
"""X3: a clone shows its source at one point in time.

Another process exchanges two release directories with RENAME_EXCHANGE, back and forth, while `capfs clone` copies
current/image. Neither file changes. Correct: each clone fails, or has the content and mode of one of the two files.
WITHOUT_TRIGGER=1 exchanges two other directories.
"""
import os
import time

from harness import (CAPFS, LIBC, ChildCall, Cluster, Result, compare_values, require_condition, run_command,
                     run_reproduction, write_synced)
from support_operations import HAS_TRIGGER

AT_FDCWD, RENAME_EXCHANGE = -100, 2
DURATION_SECONDS = 20


def exchange_repeatedly(first, second):
    while LIBC.renameat2(AT_FDCWD, bytes(first), AT_FDCWD, bytes(second), RENAME_EXCHANGE) == 0:
        time.sleep(0.001)


def check_behavior(cluster: Cluster) -> Result:
    mount = cluster.mounts[0]
    versions = {"current": (b"A" * 200000, 0o644), "next": (b"B" * 300000, 0o600)}
    for name, (content, mode) in versions.items():
        (mount / name).mkdir()
        (mount / f"other-{name}").mkdir()
        write_synced(mount / name / "image", content)
        (mount / name / "image").chmod(mode)
    (mount / "clones").mkdir()
    prefix = "" if HAS_TRIGGER else "other-"
    ChildCall(exchange_repeatedly, mount / f"{prefix}current", mount / f"{prefix}next")
    clone, clone_count, mixed_clones = mount / "clones" / "image", 0, []
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline and not mixed_clones:
        if run_command(CAPFS, "clone", mount / "current" / "image", clone, check=False).returncode:
            continue
        clone_count += 1
        content, mode = clone.read_bytes(), clone.stat().st_mode & 0o777
        if (content, mode) not in versions.values():
            mixed_clones.append(f"content={content[:1]} size={len(content)} mode={mode:o}")
        os.unlink(clone)
    require_condition(clone_count, "no clone succeeded")
    print(f"clone_count={clone_count}")
    return compare_values([], mixed_clones)


run_reproduction(check_behavior, "--mounts", "1")
