#!/usr/bin/env python3
"""SIGKILL for a job that appends with AIO does not remove another mount's synced appends.

A process on mount 1 appends numbered records to a shared log, and syncs each. Jobs on mount 0 append with AIO, and each
is killed after 10 to 30 ms. No capfs process is disturbed. The run ends at the first loss, or after 100 s.
Correct: every record whose fsync has returned is in the log.
WITHOUT_TRIGGER=1 makes the killed jobs append with write().
"""
import multiprocessing
import os
import random
import re
import signal
import threading
import time

from harness import ChildCall, compare_values, require_condition, run_reproduction, write_synced
from support_io_uring import IOCB_CMD_PWRITE, AioContext

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
DURATION_SECONDS, ROUND_SECONDS, THREAD_COUNT = 100, 5, 3


def append_until_killed(path):
    descriptor, record = os.open(path, os.O_WRONLY | os.O_APPEND), bytearray(b"aaaaaaa\n")

    def repeat_append():
        context = AioContext() if HAS_TRIGGER else None
        while True:
            if context:
                context.run_transfer(IOCB_CMD_PWRITE, descriptor, record, len(record), 0)
            else:
                os.write(descriptor, record)

    for _ in range(THREAD_COUNT - 1):
        threading.Thread(target=repeat_append).start()
    repeat_append()


def append_synced_records(path, is_stopped):
    descriptor, record_count = os.open(path, os.O_WRONLY | os.O_APPEND), 0
    while not is_stopped.value:
        os.write(descriptor, b"B%06d\n" % record_count)
        os.fsync(descriptor)
        record_count += 1
    return record_count


def run_round(cluster, name):
    """Returns the number of killed jobs, and the numbers of the synced records that are missing."""
    write_synced(cluster.mounts[0] / name, b"")
    is_stopped = multiprocessing.RawValue("b", 0)
    writer, kill_count = ChildCall(append_synced_records, cluster.mounts[1] / name, is_stopped), 0
    deadline = time.monotonic() + ROUND_SECONDS
    while time.monotonic() < deadline:
        job = ChildCall(append_until_killed, cluster.mounts[0] / name)
        time.sleep(random.uniform(0.01, 0.03))
        os.kill(job.process_id, signal.SIGKILL)
        os.waitpid(job.process_id, 0)
        kill_count += 1
    is_stopped.value = 1
    record_count = writer.wait_for_outcome(30)
    require_condition(isinstance(record_count, int), f"the writer on mount 1 has failed with {record_count}")
    numbers = set(map(int, re.findall(rb"B(\d{6})\n", (cluster.mounts[1] / name).read_bytes())))
    return kill_count, sorted(set(range(record_count)) - numbers)


def check_behavior(cluster):
    total_kill_count, missing_numbers = 0, []
    for round_index in range(DURATION_SECONDS // ROUND_SECONDS):
        kill_count, missing_numbers = run_round(cluster, f"log-{round_index}")
        total_kill_count += kill_count
        if missing_numbers:
            break
    print(f"kill_count={total_kill_count}")
    return compare_values([], missing_numbers)


run_reproduction(check_behavior, "--shards", "1")
