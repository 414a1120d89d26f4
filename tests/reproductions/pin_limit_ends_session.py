#!/usr/bin/env python3
# Slow: it takes minutes
"""A mount with --max-cached-inodes above 1,048,576 creates that many empty files on one shard. No fault occurs.

Promises: F15 (beyond 1,048,576 pins the shard answers kOverloaded, which slows a client), F6 (overload evicts no
client), N9 (no limit on directory entries), D13.
Correct: the session does not end, an unrelated buffered write is saved, and no created file is lost. Creates may be
slow or fail. If the option is refused, the result is a set-up error, which also means that the fault is gone.
Without the trigger, the option is 900,000. A run takes about 3.5 minutes.
"""
import os
import time

from harness import ChildCall, Result, get_outcome, require_core_count, run_reproduction

FILE_COUNT = 1_060_000
FILES_PER_DIRECTORY = 5_000
JOB_COUNT = 4
CREATE_TIMEOUT_SECONDS = 400


def create_files(mount, job_index):
    for directory_index in range(job_index, FILE_COUNT // FILES_PER_DIRECTORY, JOB_COUNT):
        directory = mount / str(directory_index)
        directory.mkdir()
        descriptor = os.open(directory, os.O_RDONLY)
        for index in range(FILES_PER_DIRECTORY):
            os.close(os.open(str(index), os.O_WRONLY | os.O_CREAT | os.O_EXCL, dir_fd=descriptor))
        os.close(descriptor)
    return "ok"


def check_behavior(cluster):
    mount = cluster.mounts[0]
    descriptor = os.open(mount / "unrelated", os.O_WRONLY | os.O_CREAT)
    jobs = [ChildCall(create_files, mount, index) for index in range(JOB_COUNT)]
    deadline = time.monotonic() + CREATE_TIMEOUT_SECONDS
    while time.monotonic() < deadline and not any(job.receiver.poll() for job in jobs):
        get_outcome(os.write, descriptor, b"line\n")
        time.sleep(0.2)
    outcomes = [job.wait_for_outcome(15) for job in jobs]
    log_lines = (cluster.directory / "log" / "client-0.log").read_text().splitlines()
    print(*[line for line in log_lines if "has ended" in line])
    actual = {"unrelated_fsync": get_outcome(os.fsync, descriptor) or "ok",
              "lost_file_count": sum("has lost its buffered writes" in line for line in log_lines)}
    expected = {"unrelated_fsync": "ok", "lost_file_count": 0}
    return Result(actual == expected, expected, actual | {"jobs": outcomes})


require_core_count(16)
run_reproduction(check_behavior, "--batch-creates", "--shards", "1", "--mounts", "1", "--metadata-servers", "1", "--data-servers", "1",
                 "--data-replicas", "1", "--max-kernel-inodes", "100000", "--metadata-memory-size", "1GiB",
                 "--max-cached-inodes",
                 "900000" if os.environ.get("WITHOUT_TRIGGER") else "2000000", timeout_seconds=480)
