#!/usr/bin/env python3
"""copy_file_range does not report an old end of file while the daemon ends.

A job on mount 1 has a file open. Mount 0 appends and syncs, which closes mount 1's read gate. Then mount 1's daemon
gets SIGKILL or SIGTERM, and the job copies from the old end of file. The watchdog gets no signal. The job's call starts
from 0 to 20 ms after the signal.
Correct: the copy returns the appended bytes, blocks or fails.
WITHOUT_TRIGGER=1 leaves the signal out.
"""
import os
import signal
import time

from harness import (ChildCall, compare_values, get_outcome, is_running, require_condition, run_reproduction,
                     wait_until, write_synced)

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
OLD_SIZE, APPENDED_SIZE = 200000, 1000


def copy_after_signal(process_id, signal_number, delay_seconds, source, copy):
    if HAS_TRIGGER:
        os.kill(process_id, signal_number)
    time.sleep(delay_seconds)
    return os.copy_file_range(source, copy, APPENDED_SIZE, OLD_SIZE)


def run_round(cluster, signal_number, delay_seconds):
    name = f"{signal_number.name}-{delay_seconds}"
    write_synced(cluster.mounts[0] / name, b"a" * OLD_SIZE)
    source = os.open(cluster.mounts[1] / name, os.O_RDONLY)
    copy = os.open(cluster.mounts[1] / f"{name}-copy", os.O_WRONLY | os.O_CREAT)
    os.fsync(copy)
    write_synced(cluster.mounts[0] / name, b"b" * APPENDED_SIZE, os.O_APPEND)
    process_id = cluster.get_process_id("client-1")
    outcome = ChildCall(copy_after_signal, process_id, signal_number, delay_seconds, source, copy).wait_for_outcome(20)
    for descriptor in (source, copy):
        get_outcome(os.close, descriptor)
    if HAS_TRIGGER:
        require_condition(wait_until(lambda: not is_running(process_id)), "the daemon has not exited")
        cluster.start_process("client-1")
    return outcome


def check_behavior(cluster):
    actual = {}
    for signal_number in (signal.SIGKILL, signal.SIGTERM):
        outcomes = [run_round(cluster, signal_number, delay_seconds) for delay_seconds in (0, 0.002, 0.005, 0.01, 0.02)]
        print(f"{signal_number.name}: outcomes={outcomes}")
        actual[signal_number.name] = "end of file" if 0 in outcomes else "ok"
    return compare_values(dict.fromkeys(actual, "ok"), actual)


run_reproduction(check_behavior, "--shards", "1")
