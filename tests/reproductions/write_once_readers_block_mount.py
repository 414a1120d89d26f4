#!/usr/bin/env python3
"""Opens that wait for the creators of write-once files delay no other request.

One mount has 1,100 threads that each open a different file that its creator has not closed.
Correct: that mount creates an unrelated file within 10 s. WITHOUT_TRIGGER=1 starts 900 threads.
"""
import os
import resource
import threading
from pathlib import Path

from harness import (CAPFS, ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_command,
                     run_reproduction, wait_until, write_synced)
from support_clients import HAS_TRIGGER
from support_metadata import get_status

MAX_WAITING_REQUEST_COUNT = 1024
READER_COUNT = 1100 if HAS_TRIGGER else 900


def create_unclosed_files(directory: Path, release_descriptor: int) -> None:
    for index in range(READER_COUNT):
        os.open(directory / str(index), os.O_WRONLY | os.O_CREAT)
    os.read(release_descriptor, 1)


def read_files(directory: Path) -> None:
    threads = [threading.Thread(target=get_outcome, args=((directory / str(index)).read_bytes,))
               for index in range(READER_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def check_behavior(cluster: Cluster) -> Result:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    creator, reader = cluster.mounts
    (creator / "artifacts").mkdir()
    run_command(CAPFS, "policy", "set", creator / "artifacts", "--write-once")
    read_end, write_end = os.pipe()
    creation = ChildCall(create_unclosed_files, creator / "artifacts", read_end)
    require_condition(wait_until(lambda: len(os.listdir(creator / "artifacts")) == READER_COUNT, 90),
                      f"fewer than READER_COUNT={READER_COUNT} files exist")
    reads = ChildCall(read_files, reader / "artifacts")
    expected_count = min(READER_COUNT, MAX_WAITING_REQUEST_COUNT)
    # A fix may keep some of the opens in the client, so the count need not be reached.
    wait_until(lambda: get_status(cluster)["shards"][0]["waiting_request_count"] >= expected_count, 60)
    outcome = ChildCall(write_synced, reader / "unrelated", b"new").wait_for_outcome(10)
    os.write(write_end, b"x")
    creation.wait_for_outcome(30)
    reads.wait_for_outcome(30)
    return compare_values({"create": None}, {"create": outcome})


run_reproduction(check_behavior, "--shards", "1")
