#!/usr/bin/env python3
"""On full data servers, a writer can still read its file after another mount has truncated it within the buffered bytes.

Correct: the writer's read returns its data or ENOSPC within 25 s. WITHOUT_TRIGGER=1 omits the truncation, and
WITHOUT_TRIGGER=read replaces it by a read.
"""
import os

from harness import ChildCall, Result, get_outcome, require_condition, run_reproduction, write_synced

MIB = 1 << 20


def check_behavior(cluster):
    path, remote_path = (mount / "output" for mount in cluster.mounts)
    block = os.urandom(MIB)
    write_synced(path, block * 64)
    with open(path, "ab", buffering=0) as file:
        for _ in range(900):
            if get_outcome(file.write, block) == "ENOSPC":
                break
        require_condition(get_outcome(os.fsync, file.fileno()) == "ENOSPC", "fsync did not fail with ENOSPC")
        if os.environ.get("WITHOUT_TRIGGER") == "read":
            get_outcome(remote_path.read_bytes)
        elif not os.environ.get("WITHOUT_TRIGGER"):
            os.truncate(remote_path, path.stat().st_size - MIB // 2)
        outcome = ChildCall(lambda: path.open("rb").read(MIB) == block).wait_for_outcome(25)
        get_outcome(path.unlink)
    return Result(outcome in (True, "ENOSPC"), "True or ENOSPC", outcome)


run_reproduction(check_behavior, "--reserved-space", "32MiB", disk_sizes={f"data-{index}": "128m" for index in range(3)},
                 timeout_seconds=70)
