#!/usr/bin/env python3
"""A mount keeps working while it and another mount each append to 300 shared logs.

Each log has one appending thread on each mount. No fault is injected. After a stall, the script also reports whether
stat() of an unrelated file that the other mount has extended still returns.
Correct: within 60 s, neither mount has an interval of 20 s in which none of its write() calls returns.
WITHOUT_TRIGGER=1 uses 40 logs.
"""
import collections
import multiprocessing
import os
import resource
import threading
import time
from pathlib import Path

from harness import ChildCall, compare_values, get_outcome, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
LOG_COUNT = 300 if HAS_TRIGGER else 40
DURATION_SECONDS, STALL_SECONDS = 60, 20


def append_for_ever(mount, call_count):
    resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048))
    barrier = threading.Barrier(LOG_COUNT)

    def repeat_append(log_index):
        descriptor = os.open(mount / f"log-{log_index}", os.O_WRONLY | os.O_APPEND)
        barrier.wait()
        while True:
            get_outcome(os.write, descriptor, b"record\n")
            call_count.value += 1
            time.sleep(0.005)

    for log_index in range(1, LOG_COUNT):
        threading.Thread(target=repeat_append, args=(log_index,)).start()
    repeat_append(0)


def count_daemon_threads(process_id):
    """Returns the most frequent pairs of a thread's name and wait channel."""
    return collections.Counter(
        " ".join(get_outcome((thread / name).read_text).strip() for name in ("comm", "wchan"))
        for thread in Path(f"/proc/{process_id}/task").iterdir()).most_common(3)


def find_stalled_mount(counts):
    """Returns the index of a mount whose count has not changed for STALL_SECONDS, or None."""
    start_time = time.monotonic()
    observations = [(0, start_time)] * len(counts)
    while time.monotonic() - start_time < DURATION_SECONDS:
        time.sleep(0.5)
        for index, count in enumerate(counts):
            if count.value != observations[index][0]:
                observations[index] = (count.value, time.monotonic())
            elif time.monotonic() - observations[index][1] > STALL_SECONDS:
                return index
    return None


def check_behavior(cluster):
    for name in [f"log-{log_index}" for log_index in range(LOG_COUNT)] + ["unrelated"]:
        write_synced(cluster.mounts[0] / name, b"")
    os.stat(cluster.mounts[1] / "unrelated")
    counts = [multiprocessing.RawValue("l", 0) for _ in cluster.mounts]
    jobs = [ChildCall(append_for_ever, mount, count) for mount, count in zip(cluster.mounts, counts)]
    index = find_stalled_mount(counts)
    print(f"call_counts={[count.value for count in counts]}")
    if index is not None:
        print(count_daemon_threads(cluster.get_process_id(f"client-{index}")))
        jobs.pop(1 - index).wait_for_outcome(0)
        ChildCall(write_synced, cluster.mounts[1 - index] / "unrelated", b"content").wait_for_outcome(10)
        size = ChildCall(os.path.getsize, cluster.mounts[index] / "unrelated").wait_for_outcome(10)
        print(f"after the other mount's job has ended: call_count={counts[index].value} unrelated_file_size={size}")
    for job in jobs:
        job.wait_for_outcome(0)
    return compare_values("progress", "progress" if index is None else f"mount {index} has stalled")


run_reproduction(check_behavior, "--shards", "1")
