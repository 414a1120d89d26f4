#!/usr/bin/env python3
"""Record locks and waiters within the limit of 16,384 per file do not stop the other files of the shard.

An ordinary user holds 12,000 one-byte locks on its own file, and 1,500 of its threads wait for the last of them.
Correct: each write and fsync of an unrelated file takes less than one lease (10 s). Refusing a lock with ENOLCK would
break N9, but is accepted here. With WITHOUT_TRIGGER=1, the threads wait for the first lock instead.
"""
import fcntl
import os
import struct
import threading
import time

from harness import ChildCall, Result, get_outcome, require_condition, run_reproduction, write_synced

HELD_COUNT, WAITER_COUNT = 12_000, 1_500
LOCKING_THREAD_COUNT = 8
USER_ID = 1001
MAX_LATENCY_SECONDS = 10


def set_lock(descriptor, command, lock_type, offset):
    return get_outcome(fcntl.fcntl, descriptor, command, struct.pack("hhqqi", lock_type, os.SEEK_SET, offset, 1, 0))


def run_threads(function, count):
    threads = [threading.Thread(target=function, args=(index,), daemon=True) for index in range(count)]
    for thread in threads:
        thread.start()
    return threads


def hold_locks_and_wait(cluster, ready_descriptor):
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    threading.stack_size(256 << 10)
    holder = os.open(cluster.mounts[0] / "database", os.O_CREAT | os.O_RDWR)

    def take_locks(first_index):
        for index in range(first_index, HELD_COUNT - 1, LOCKING_THREAD_COUNT):
            set_lock(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 2 * index)

    set_lock(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 0)
    for thread in run_threads(take_locks, LOCKING_THREAD_COUNT):
        thread.join()
    last_offset = 2 * (HELD_COUNT - 1)
    set_lock(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, last_offset)
    descriptors = [os.open(cluster.mounts[0] / "database", os.O_RDWR) for _ in range(WAITER_COUNT)]
    awaited_offset = 0 if os.environ.get("WITHOUT_TRIGGER") else last_offset
    os.write(ready_descriptor, b"x")
    run_threads(lambda index: set_lock(descriptors[index], fcntl.F_OFD_SETLKW, fcntl.F_RDLCK, awaited_offset), WAITER_COUNT)
    time.sleep(170)


def check_behavior(cluster):
    ready_reader, ready_writer = os.pipe()
    ChildCall(hold_locks_and_wait, cluster, ready_writer)
    os.close(ready_writer)
    require_condition(os.read(ready_reader, 1) == b"x", "the locking process has failed")
    max_latency = 0
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        outcome = ChildCall(write_synced, cluster.mounts[1] / "unrelated", b"content").wait_for_outcome(100)
        max_latency = max(max_latency, time.monotonic() - start_time)
        time.sleep(0.1)
    return Result(max_latency < MAX_LATENCY_SECONDS and outcome is None, f"max_latency below {MAX_LATENCY_SECONDS} s",
                  f"max_latency={max_latency:.1f} s last_outcome={outcome or 'ok'}")


run_reproduction(check_behavior, "--shards", "1")
