#!/usr/bin/env python3
"""A linker sizes its output and writes it. Another job calls fsync on the mount's root, and the daemon dies.

None of the output's data was saved, and nobody synced it or its directory.
Correct: `capfs recover` fails and the file stays unreadable, or the file has the written bytes.
With WITHOUT_TRIGGER=1, the other job calls no fsync.
"""
import os
import signal

from harness import CAPFS, Cluster, Result, get_outcome, run_command, run_reproduction

CONTENT = b"data" * 25000


def check_behavior(cluster: Cluster) -> Result:
    worker, reader = cluster.mounts
    (worker / "job/build").mkdir(parents=True)
    descriptor = os.open(worker / "job/build/output", os.O_WRONLY | os.O_CREAT)
    os.ftruncate(descriptor, len(CONTENT))
    os.write(descriptor, CONTENT)
    if os.environ.get("WITHOUT_TRIGGER") != "1":
        os.fsync(os.open(worker, os.O_RDONLY))
    cluster.stop_process("client-0", signal.SIGKILL)
    get_outcome(os.close, descriptor)
    cluster.start_process("client-0")
    status = run_command(CAPFS, "recover", reader / "job/build/output", check=False).returncode
    content = get_outcome((reader / "job/build/output").read_bytes)
    actual = content if isinstance(content, str) else f"size={len(content)} zero_count={content.count(0)}"
    return Result(content == (CONTENT if status == 0 else "EIO"), "a refusal and EIO, or the written bytes",
                  f"status={status} {actual}")


run_reproduction(check_behavior)
