#!/usr/bin/env python3
# Variant: CASE=crash
"""After a write that has slept in a page fault and ended short, an append on that mount overwrites another mount's synced bytes.

A job on mount 1 appends a header and a mapped input to `log` with one writev(). The input's writer on mount 2 is paused, so the
fault waits for a lease, and then fails. Meanwhile mount 0 truncates `log`, and mount 1 reads it. After the job's call has returned,
mount 0 appends 2 MiB and calls fsync(). Mount 1 then appends a record with RWF_APPEND.
Correct: the record follows those 2 MiB, or its write fails.
With CASE=crash, the daemon of mount 1 is replaced during the fault.
WITHOUT_TRIGGER=1 truncates `log` only after the job's call has returned.
"""
import mmap
import os
import signal
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, get_outcome, require_condition, run_reproduction, wait_until, write_synced
from support_restart import crash_daemon

HAS_TRIGGER = not os.environ.get("WITHOUT_TRIGGER")
HAS_CRASH = os.environ.get("CASE") == "crash"
MIB = 1 << 20
SYNCED_CONTENT = b"s" * (2 * MIB)
RECORD = b"record\n"


def append_input(path: Path, mapping: mmap.mmap) -> int:
    header = mmap.mmap(-1, MIB)
    header.write(b"h" * MIB)
    return os.writev(os.open(path, os.O_WRONLY | os.O_APPEND), [header, mapping])


def check_behavior(cluster: Cluster) -> Result:
    other, worker, paused = (cluster.directory / "mnt" / str(index) for index in range(3))
    write_synced(other / "input", b"i" * MIB)
    write_synced(other / "log", b"")
    appender = os.open(worker / "log", os.O_WRONLY)
    mapping = mmap.mmap(os.open(worker / "input", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    os.write(os.open(paused / "input", os.O_WRONLY), b"j" * MIB)
    cluster.send_signal("client-2", signal.SIGSTOP)
    try:
        job = ChildCall(append_input, worker / "log", mapping)
        require_condition(wait_until(lambda: (other / "log").stat().st_size == MIB, 5), "the header was not written")
        outcome = None if HAS_TRIGGER else job.wait_for_outcome(60)
        if HAS_CRASH:
            time.sleep(0.5)
            crash_daemon(cluster, "client-1")
            appender = os.open(worker / "log", os.O_WRONLY)
        os.truncate(other / "log", 0)
        require_condition((worker / "log").read_bytes() == b"", "the log is not empty after its truncation")
        print(f"writev={outcome or job.wait_for_outcome(60)}")
    finally:
        cluster.send_signal("client-2", signal.SIGCONT)
    write_synced(other / "log", SYNCED_CONTENT, os.O_APPEND)
    append_outcome = get_outcome(os.pwritev, appender, [RECORD], 0, os.RWF_APPEND)
    print(f"append={append_outcome}")
    is_appended = append_outcome == len(RECORD)
    content = (other / "log").read_bytes()
    expected = SYNCED_CONTENT + (RECORD if is_appended else b"")
    return Result(content == expected, *(f"size={len(data)} record_offset={data.find(RECORD)}" for data in (expected, content)))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "3", *(["--restart-clients"] if HAS_CRASH else []))
