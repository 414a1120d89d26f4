#!/usr/bin/env python3
# Slow: eight rounds of 15 s
"""A store to a shared mapping must not get SIGBUS at an offset that is always inside the file.

On each mount, one process stores to the first 200,000 bytes of a file, and two others call ftruncate() with sizes from
200,000 to 300,000. No process has a fault. Correct: every process ends normally, however long its calls take.
WITHOUT_TRIGGER=1 runs all six processes on one mount.
"""
import mmap
import os
import random
import time

from harness import ChildCall, compare_values, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
MIN_SIZE, MAX_SIZE, STORE_BYTES = 200000, 300000, 10000
ROUND_COUNT, ROUND_SECONDS = 8, 15


def repeat_call(function):
    random.seed()
    deadline = time.monotonic() + ROUND_SECONDS
    while time.monotonic() < deadline:
        function()
        time.sleep(random.uniform(0, 0.01))
    return "ok"


def store_repeatedly(path, offset):
    mapping = mmap.mmap(os.open(path, os.O_RDWR), MIN_SIZE)
    return repeat_call(lambda: mapping.__setitem__(slice(offset, offset + STORE_BYTES), b"y" * STORE_BYTES))


def resize_repeatedly(path):
    descriptor = os.open(path, os.O_RDWR)
    return repeat_call(lambda: os.ftruncate(descriptor, random.randrange(MIN_SIZE, MAX_SIZE)))


def check_behavior(cluster):
    for round_index in range(ROUND_COUNT):
        paths = [cluster.mounts[index if HAS_TRIGGER else 0] / f"file-{round_index}" for index in range(2)]
        write_synced(paths[0], b"x" * MIN_SIZE)
        calls = [ChildCall(store_repeatedly, path, index * 49152) for index, path in enumerate(paths)]
        calls += [ChildCall(resize_repeatedly, path) for path in paths * 2]
        outcomes = [call.wait_for_outcome(ROUND_SECONDS + 30) for call in calls]
        if failures := [outcome for outcome in outcomes if outcome != "ok"]:
            break
    return compare_values({"failures": []}, {"failures": failures})


run_reproduction(check_behavior, has_control=True, disk_sizes={f"metadata-{index}": "1g" for index in range(3)},
                 timeout_seconds=ROUND_COUNT * (ROUND_SECONDS + 30) + 60)
