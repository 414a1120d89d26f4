#!/usr/bin/env python3
"""Promise L18: `capfs recover` refuses a file of which only an unsynced size above 0 was saved.

A linker creates its output. While that is still empty, another job of the worker syncs the directory. The linker then
sets the size and writes the content, and the daemon is killed.
CASE=directory (default), syncfs or rename selects the call that covers the empty file.
Correct: the file gives EIO after `capfs recover`, or has the content.
With WITHOUT_TRIGGER=1, no call covers the empty file.
"""
# Variant: CASE=syncfs
# Variant: CASE=rename
import os
import signal

from harness import CAPFS, LIBC, Result, describe_exit, get_outcome, require_condition, run_command, run_reproduction
from support_clients import HAS_TRIGGER

CASE = os.environ.get("CASE", "directory") if HAS_TRIGGER else None
CONTENT = b"x" * 65536


def check_behavior(cluster):
    worker, reader = cluster.mounts
    descriptor = os.open(worker / ("output.tmp" if CASE == "rename" else "output"), os.O_WRONLY | os.O_CREAT)
    directory = os.open(worker, os.O_RDONLY)
    if CASE == "directory":
        os.fsync(directory)
    elif CASE == "syncfs":
        require_condition(LIBC.syncfs(directory) == 0, "syncfs failed")
    elif CASE == "rename":
        os.rename(worker / "output.tmp", worker / "output")
    os.ftruncate(descriptor, len(CONTENT))
    os.write(descriptor, CONTENT)
    cluster.stop_process("client-0", signal.SIGKILL)
    require_condition(get_outcome((reader / "output").read_bytes) == "EIO", "the output is not incomplete")

    recovery = describe_exit(run_command(CAPFS, "recover", reader / "output", check=False))
    content = get_outcome((reader / "output").read_bytes)
    description = content if isinstance(content, str) else f"size={len(content)} zero_count={content.count(0)}"
    return Result(content in ("EIO", CONTENT), "EIO", f"recover={recovery} content={description}")


run_reproduction(check_behavior, "--lease", "3s")
