#!/usr/bin/env python3
"""An ordinary user's F_SETLEASE on its own files neither blocks the mount nor costs other users' writes.

The user takes write leases on 40 files and reads each with sendfile(), which returns at once on a local file system.
Meanwhile root keeps writing a log on the same mount, and another mount rewrites a file that root has open for reading.
Correct: root's writes and fsync succeed, and the other mount's write takes less than 10 s. F_SETLEASE may be refused.
With WITHOUT_TRIGGER=1, the user takes no lease.
"""
import fcntl
import os
import signal
import time

from harness import ChildCall, Result, describe_content, get_outcome, run_reproduction, write_synced

USER_ID = 1001
LEASED_FILE_COUNT = 40
RECORD = b"record\n"


def read_leased_file(path):
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR, 0o600)
    os.write(descriptor, bytes(4096))
    os.fsync(descriptor)
    time.sleep(1)
    if not os.environ.get("WITHOUT_TRIGGER"):
        get_outcome(fcntl.fcntl, descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    start_time = time.monotonic()
    outcome = get_outcome(os.sendfile, os.pipe()[1], descriptor, 0, 4096)
    duration = time.monotonic() - start_time
    time.sleep(max(30 - duration, 0))
    return duration if outcome == 4096 else outcome


def write_log(path):
    """Returns the outcome and the number of bytes whose write() has succeeded."""
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY, 0o644)
    written_size = 0
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        outcome = get_outcome(os.write, descriptor, RECORD)
        if isinstance(outcome, str):
            return outcome, written_size
        written_size += outcome
        time.sleep(0.05)
    return get_outcome(os.fsync, descriptor) or "ok", written_size


def rewrite_file(path):
    start_time = time.monotonic()
    write_synced(path, b"new content")
    return time.monotonic() - start_time


def check_behavior(cluster):
    shared_mount, other_mount = cluster.mounts
    write_synced(other_mount / "input", b"old")
    logger = ChildCall(write_log, shared_mount / "log")
    readers = [ChildCall(read_leased_file, shared_mount / f"leased-{index}") for index in range(LEASED_FILE_COUNT)]
    input_descriptor = os.open(shared_mount / "input", os.O_RDONLY)
    os.read(input_descriptor, 3)
    time.sleep(4)
    rewrite_seconds = ChildCall(rewrite_file, other_mount / "input").wait_for_outcome(100)
    logger_outcome, written_size = logger.wait_for_outcome(100)
    page_read_outcomes = [reader.wait_for_outcome(100) for reader in readers]
    failed_page_reads = {outcome for outcome in page_read_outcomes if not isinstance(outcome, float) or outcome > 10}
    log_outcome = describe_content(other_mount / "log", RECORD * (written_size // len(RECORD)))
    print(*[line for name in ("client-0", "metadata-0", "metadata-1", "metadata-2")
            for line in (cluster.directory / "log" / f"{name}.log").read_text().splitlines()
            if "evicting" in line or "has ended" in line or "has lost" in line][:5], sep="\n")
    is_correct = (logger_outcome, log_outcome) == ("ok", "intact") and not failed_page_reads and \
        isinstance(rewrite_seconds, float) and rewrite_seconds < 10
    return Result(is_correct, "root_writes=ok log=intact, no failed page read, and a write below 10 s",
                  f"root_writes={logger_outcome} log={log_outcome} other_mount_write_seconds={rewrite_seconds} "
                  f"failed_page_reads={failed_page_reads or None}")


run_reproduction(check_behavior, "--shards", "1")
