#!/usr/bin/env python3
"""With one of three data servers dead, reads of current data finish.

Two clients keep overwriting parts of a 48 KiB file, which therefore is in the mixed state. A third keeps reading it,
and its daemon is repeatedly paused for 1.5 s, far less than its lease. Correct: each read returns within 20 s.
WITHOUT_TRIGGER=1 kills no data server.
"""
import os
import random
import signal
import time

from harness import ChildCall, Result, run_reproduction, write_synced
from support_data import HAS_TRIGGER

FILE_SIZE = 48 * 1024
DURATION_SECONDS = 30


def overwrite_records(path):
    descriptor = os.open(path, os.O_WRONLY)
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        os.pwrite(descriptor, os.urandom(2048), 2048 * random.randrange(FILE_SIZE // 2048))
        time.sleep(0.001)


def measure_longest_read(path):
    descriptor = os.open(path, os.O_RDONLY)
    deadline = time.monotonic() + DURATION_SECONDS
    longest_seconds = 0
    while (start_time := time.monotonic()) < deadline:
        os.pread(descriptor, FILE_SIZE, 0)
        longest_seconds = max(longest_seconds, time.monotonic() - start_time)
    return round(longest_seconds, 1)


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "state", os.urandom(FILE_SIZE))
    reader_mount = cluster.make_local_directory("reader")
    reader_daemon = cluster.start_mount("reader", reader_mount)
    if HAS_TRIGGER:
        cluster.stop_process("data-0", signal.SIGKILL)
    for mount in cluster.mounts:
        ChildCall(overwrite_records, mount / "state")
    reader = ChildCall(measure_longest_read, reader_mount / "state")
    deadline = time.monotonic() + DURATION_SECONDS - 2
    while time.monotonic() < deadline:
        time.sleep(0.3 + random.random() / 5)
        reader_daemon.send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        reader_daemon.send_signal(signal.SIGCONT)
    is_blocked = not reader.receiver.poll(22)
    if is_blocked:
        print("a new read on the same mount:",
              ChildCall(lambda: len((reader_mount / "state").read_bytes())).wait_for_outcome(5))
        cluster.start_process("data-0")
    outcome = reader.wait_for_outcome(20)
    return Result(not is_blocked and isinstance(outcome, float) and outcome < 20, "no read above 20 s",
                  {"blocked_until_restart_of_data_0": is_blocked, "longest_read_seconds": outcome})


run_reproduction(check_behavior, "--shards", "1")
