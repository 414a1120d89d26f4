#!/usr/bin/env python3
"""Appends to a shared log keep making progress when one mount has 400 appending threads.

Mount 1 appends to the same file with one thread. No fault is injected.
Correct: within 40 s, mount 0 has no interval of 20 s in which none of its write() calls returns.
WITHOUT_TRIGGER=1 uses 200 threads.
"""
import multiprocessing
import os
import threading
import time

from harness import ChildCall, compare_values, get_outcome, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
DURATION_SECONDS, STALL_SECONDS = 40, 20


def append_for_ever(path, thread_count, call_count, interval_seconds):
    barrier = threading.Barrier(thread_count)

    def repeat_append():
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        barrier.wait()
        while True:
            get_outcome(os.write, descriptor, b"record\n")
            call_count.value += 1
            time.sleep(interval_seconds)

    for _ in range(thread_count - 1):
        threading.Thread(target=repeat_append).start()
    repeat_append()


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "log", b"")
    counts = [multiprocessing.RawValue("l", 0) for _ in cluster.mounts]
    jobs = [ChildCall(append_for_ever, cluster.mounts[0] / "log", 400 if HAS_TRIGGER else 200, counts[0], 0.001),
            ChildCall(append_for_ever, cluster.mounts[1] / "log", 1, counts[1], 0)]
    start_time = progress_time = time.monotonic()
    last_count, is_stalled = 0, False
    while not is_stalled and time.monotonic() - start_time < DURATION_SECONDS:
        time.sleep(0.5)
        if counts[0].value != last_count:
            last_count, progress_time = counts[0].value, time.monotonic()
        is_stalled = time.monotonic() - progress_time > STALL_SECONDS
    print(f"call_counts={[count.value for count in counts]}")
    for job in jobs:
        job.wait_for_outcome(0)
    return compare_values("progress", f"stalled after call_count={last_count}" if is_stalled else "progress")


run_reproduction(check_behavior, "--shards", "1")
