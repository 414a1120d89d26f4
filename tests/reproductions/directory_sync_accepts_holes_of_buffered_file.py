#!/usr/bin/env python3
"""KB702 (L18): `capfs recover` refuses a file of which only an unsynced size above 0 was saved.

A linker sizes its output and writes it. Another job calls fsync on the same directory, which saves none of the
output's data, and the daemon dies. Correct: the file gives EIO after `capfs recover`, or has the written bytes.
WITHOUT_TRIGGER=1 omits the fsync.
"""
import os
import signal

from harness import CAPFS, Result, describe_exit, get_outcome, require_condition, run_command, run_reproduction
from support_operations import HAS_TRIGGER

CONTENT = b"data" * 25000


def check_behavior(cluster):
    worker, reader = cluster.mounts
    descriptor = os.open(worker / "output", os.O_WRONLY | os.O_CREAT)
    os.ftruncate(descriptor, len(CONTENT))
    os.write(descriptor, CONTENT)
    if HAS_TRIGGER:
        os.fsync(os.open(worker, os.O_RDONLY))
    cluster.stop_process("client-0", signal.SIGKILL)
    require_condition(get_outcome((reader / "output").read_bytes) == "EIO", "the output is not incomplete")
    recovery = describe_exit(run_command(CAPFS, "recover", reader / "output", check=False))
    content = get_outcome((reader / "output").read_bytes)
    description = content if isinstance(content, str) else f"size={len(content)} zero_count={content.count(0)}"
    return Result(content in ("EIO", CONTENT), "EIO", f"recover={recovery} content={description}")


run_reproduction(check_behavior, "--lease", "3s")
