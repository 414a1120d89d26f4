#!/usr/bin/env python3
# Serial: its 3,000 threads would slow the thread scans of other mounts
"""An ordinary user's record locks, within the limit of 16,384 per file, do not stop the other files of the shard (KB91).

One owner holds 8,000 one-byte locks, and 2,000 threads each wait for a different one of the last 2,000 and for the
file's tail. Another owner then releases one lock in that tail, which all waiters overlap.
That release also grants 1,000 downgrades, and each restarts the scan of the waiters. DOWNGRADE_COUNT=0 omits them.
Correct: each write and fsync of an unrelated file takes less than one lease (10 s). With WITHOUT_TRIGGER=1, nothing is released.
"""
import fcntl
import os
import signal
import struct
import threading
import time

from harness import ChildCall, Result, get_outcome, require_condition, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, list_process_names, stop_processes

HELD_COUNT, WAITER_COUNT = 8_000, 2_000
DOWNGRADE_COUNT = int(os.environ.get("DOWNGRADE_COUNT", 1000))
TAIL_OFFSET, USER_ID, MAX_LATENCY_SECONDS = 1 << 20, 1001, 10


def set_lock(descriptor, command, lock_type, begin, end):
    return get_outcome(fcntl.fcntl, descriptor, command, struct.pack("hhqqi", lock_type, os.SEEK_SET, begin, end - begin, 0))


def start_threads(function, count):
    threads = [threading.Thread(target=function, args=(index,), daemon=True) for index in range(count)]
    for thread in threads:
        thread.start()
    return threads


def hold_locks_and_wait(cluster, ready_descriptor):
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    threading.stack_size(256 << 10)
    open_file = lambda: os.open(cluster.mounts[0] / "database", os.O_CREAT | os.O_RDWR)
    holder, tail_holder = open_file(), open_file()
    for index in range(HELD_COUNT):
        set_lock(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 2 * index, 2 * index + 1)
    set_lock(tail_holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, TAIL_OFFSET, 2 * TAIL_OFFSET)
    waiters = [open_file() for _ in range(WAITER_COUNT)]
    converters = [open_file() for _ in range(DOWNGRADE_COUNT)]
    for index, descriptor in enumerate(converters):
        set_lock(descriptor, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 2 * TAIL_OFFSET + index, 2 * TAIL_OFFSET + index + 1)
    for index, descriptor in enumerate(waiters):
        begin = 2 * (HELD_COUNT - WAITER_COUNT + index)
        start_threads(lambda _, descriptor=descriptor, begin=begin:
                      set_lock(descriptor, fcntl.F_OFD_SETLKW, fcntl.F_RDLCK, begin, TAIL_OFFSET + 1), 1)
        time.sleep(0.002)
    for index, descriptor in enumerate(converters):
        start_threads(lambda _, descriptor=descriptor, end=2 * TAIL_OFFSET + index + 1:
                      set_lock(descriptor, fcntl.F_OFD_SETLKW, fcntl.F_RDLCK, TAIL_OFFSET, end), 1)
        time.sleep(0.002)
    time.sleep(2)
    os.write(ready_descriptor, b"x")
    time.sleep(1)
    if HAS_TRIGGER:
        set_lock(tail_holder, fcntl.F_OFD_SETLK, fcntl.F_UNLCK, TAIL_OFFSET, 2 * TAIL_OFFSET)
    time.sleep(170)


def check_behavior(cluster):
    ready_reader, ready_writer = os.pipe()
    ChildCall(hold_locks_and_wait, cluster, ready_writer)
    os.close(ready_writer)
    require_condition(os.read(ready_reader, 1) == b"x", "the locking process has failed")
    max_latency, deadline = 0, time.monotonic() + 6
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        outcome = ChildCall(write_synced, cluster.mounts[1] / "unrelated", b"content").wait_for_outcome(MAX_LATENCY_SECONDS)
        max_latency = max(max_latency, time.monotonic() - start_time)
        time.sleep(0.02)
    # A stalled server would not react to SIGTERM.
    stop_processes(cluster, list_process_names(cluster, "client") + list_process_names(cluster, "metadata"), signal.SIGKILL)
    return Result(max_latency < MAX_LATENCY_SECONDS and outcome is None, f"max_latency below {MAX_LATENCY_SECONDS} s",
                  f"max_latency={max_latency:.1f} s last_outcome={outcome or 'ok'}")


run_reproduction(check_behavior, "--shards", "1", timeout_seconds=300)
