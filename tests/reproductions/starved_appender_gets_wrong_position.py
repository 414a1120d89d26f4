#!/usr/bin/env python3
# Cores: 5, because a real-time process occupies a core
"""The position after an append is the end of its bytes, also if the caller gets no CPU time for over 5 s.

A SCHED_IDLE job on mount 1 appends to a log that mount 0 has extended. It shares a core with a busy process of nice
-20, and a handled signal makes it runnable during the call. (A pause of the daemon for 0.2 s orders these steps.)
Correct: the position is the size of the log, or the append fails.
WITHOUT_TRIGGER=1 sends no signal, so the job sleeps while the daemon inspects it.
"""
import errno
import os
import signal
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, SetupError, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
CORE = max(os.sched_getaffinity(0))


def spin_for(seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        pass


def occupy_core() -> None:
    os.sched_setaffinity(0, {CORE})
    os.nice(-20)
    spin_for(7)


def append_record(descriptor: int, start_pipe: int) -> int:
    signal.signal(signal.SIGUSR1, lambda *_: None)
    os.sched_setaffinity(0, {CORE})
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    os.read(start_pipe, 1)
    # The scheduler makes up for this time before the job runs again.
    spin_for(0.0004)
    os.write(descriptor, b"record\n")
    return os.lseek(descriptor, 0, os.SEEK_CUR)


def append_while_starved(cluster: Cluster, name: str) -> Result | None:
    """Returns None if the job was preempted before its append."""
    write_synced(cluster.mounts[0] / name, b"")
    descriptor = os.open(cluster.mounts[1] / name, os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"first\n")
    # The daemon follows the first few changes of the size for an idle appender.
    for _ in range(8):
        write_synced(cluster.mounts[0] / name, b"x" * 5000, os.O_APPEND)
    start_pipe, start_writer = os.pipe()
    job = ChildCall(append_record, descriptor, start_pipe)
    time.sleep(0.1)
    occupation = ChildCall(occupy_core)
    time.sleep(0.1)
    cluster.send_signal("client-1", signal.SIGSTOP)
    try:
        os.write(start_writer, b"1")
        time.sleep(0.2)
        is_appending = "fuse_" in Path(f"/proc/{job.process_id}/stack").read_text()
        if HAS_TRIGGER:
            os.kill(job.process_id, signal.SIGUSR1)
    finally:
        cluster.send_signal("client-1", signal.SIGCONT)
    occupation.wait_for_outcome(10 if is_appending else 0)
    outcome, size = job.wait_for_outcome(30), (cluster.mounts[0] / name).stat().st_size
    is_correct = outcome == size or outcome in errno.errorcode.values()
    return Result(is_correct, f"position={size} or an error", outcome) if is_appending else None


def check_behavior(cluster: Cluster) -> Result:
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {CORE})
    for index in range(10):
        if result := append_while_starved(cluster, f"log-{index}"):
            return result
    raise SetupError("the job was preempted before its append in 10 rounds")


run_reproduction(check_behavior, "--shards", "1")
