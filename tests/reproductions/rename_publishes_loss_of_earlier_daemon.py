#!/usr/bin/env python3
"""A job writes a file, its mount's daemon dies and is restarted, and the job publishes the file's directory by rename.

Correct: the rename fails, as it does if the same daemon has lost the write.
With WITHOUT_TRIGGER=1, the file is synced, and the rename must succeed.
"""
import os
import signal

from harness import Cluster, Result, compare_values, describe_content, get_outcome, require_condition, run_reproduction

CONTENT = b"content"


def check_behavior(cluster: Cluster) -> Result:
    worker, reader = cluster.mounts
    is_synced = bool(os.environ.get("WITHOUT_TRIGGER"))
    (worker / "staging").mkdir()
    descriptor = os.open(worker / "staging/output", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, CONTENT)
    if is_synced:
        os.fsync(descriptor)
    cluster.stop_process("client-0", signal.SIGKILL)
    get_outcome(os.close, descriptor)
    cluster.start_process("client-0")
    content = describe_content(reader / "staging/output", CONTENT)
    require_condition(content == ("intact" if is_synced else "EIO"), f"content={content}")
    return compare_values("ok" if is_synced else "EIO", get_outcome(os.rename, worker / "staging", worker / "published") or "ok")


run_reproduction(check_behavior)
