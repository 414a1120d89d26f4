#!/usr/bin/env python3
"""Two jobs share a mount. One writes and closes a file, and the worker is then paused past its lease.

Both jobs opened their directory before the loss. Correct: syncfs() of the job that lost its write fails, as on a local
file system, where each descriptor gets the error once. WITHOUT_TRIGGER=1 leaves out the other job's earlier syncfs().
"""
import ctypes
import errno
import os
import signal
import time

from harness import LIBC, Result, describe_content, require_condition, run_reproduction
from support_clients import HAS_TRIGGER

CONTENT = b"x" * 100_000


def sync_file_system(descriptor):
    return "ok" if LIBC.syncfs(descriptor) == 0 else errno.errorcode[ctypes.get_errno()]


def check_behavior(cluster):
    worker_mount, reader_mount = cluster.mounts
    directories = {}
    for name in ("job", "other-job"):
        (worker_mount / name).mkdir()
        directories[name] = os.open(worker_mount / name, os.O_RDONLY)
    # Keeps the write-back that close() starts from finishing before the pause.
    for index in range(3):
        cluster.send_signal(f"data-{index}", signal.SIGSTOP)
    (worker_mount / "job/output").write_bytes(CONTENT)
    cluster.send_signal("client-0", signal.SIGSTOP)
    for index in range(3):
        cluster.send_signal(f"data-{index}", signal.SIGCONT)
    time.sleep(13)
    cluster.send_signal("client-0", signal.SIGCONT)
    content = describe_content(reader_mount / "job/output", CONTENT)
    require_condition(content == "EIO", f"content={content}, expected a lost write")
    time.sleep(2)
    other_outcome = sync_file_system(directories["other-job"]) if HAS_TRIGGER else "not called"
    outcome = sync_file_system(directories["job"])
    return Result(outcome != "ok", "the job's syncfs fails",
                  {"other job's syncfs": other_outcome, "job's syncfs": outcome, "job's output": content})


run_reproduction(check_behavior)
