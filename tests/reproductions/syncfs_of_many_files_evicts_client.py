#!/usr/bin/env python3
"""syncfs() of many dirty files with extended attributes within the limit does not evict a healthy client.

48,000 open files have 4 KiB of attributes and one buffered byte each. Another process keeps writing a log.
Correct: the mount keeps its session, no call fails and the log is intact.
With WITHOUT_TRIGGER=1, the attribute values have one byte.
"""
# Serial: its set-up creates 48,000 files within 100 s
import os
import re
import resource
import time

from harness import (CAPFS, LIBC, ChildCall, compare_values, describe_content, get_outcome, require_condition,
                     run_command, run_reproduction, wait_until)

PROCESS_COUNT, FILES_PER_PROCESS = 16, 3000
RECORD = b"record\n"


def write_files(directory, marker_directory, index):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    directory.mkdir()
    descriptors = []
    for file_index in range(FILES_PER_PROCESS):
        descriptors.append(os.open(directory / str(file_index), os.O_CREAT | os.O_WRONLY))
        os.setxattr(descriptors[-1], "user.a", bytes(1 if os.environ.get("WITHOUT_TRIGGER") else 4080))
    (marker_directory / f"created-{index}").touch()
    wait_until((marker_directory / "write").exists, 150)
    for descriptor in descriptors:
        os.write(descriptor, b"x")
    (marker_directory / f"written-{index}").touch()
    time.sleep(150)


def write_log(path):
    """Returns the outcome and the number of records whose write() has succeeded."""
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
    record_count = 0
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        if isinstance(outcome := get_outcome(os.write, descriptor, RECORD), str):
            return outcome, record_count
        record_count += 1
        time.sleep(0.01)
    return get_outcome(os.fsync, descriptor) or "ok", record_count


def check_behavior(cluster):
    mount_point, marker_directory = cluster.mounts[0], cluster.make_local_directory("markers")

    def wait_for_markers(prefix):
        require_condition(wait_until(lambda: len(list(marker_directory.glob(f"{prefix}-*"))) == PROCESS_COUNT, 100),
                          f"a process has not reached the step {prefix}")

    for index in range(PROCESS_COUNT):
        ChildCall(write_files, mount_point / f"job-{index}", marker_directory, index)
    wait_for_markers("created")
    logger = ChildCall(write_log, mount_point / "log")
    (marker_directory / "write").touch()
    wait_for_markers("written")
    actual = {"syncfs": LIBC.syncfs(os.open(mount_point, os.O_RDONLY))}
    actual["log_writes"], record_count = logger.wait_for_outcome(60)
    actual["log"] = describe_content(cluster.mounts[1] / "log", RECORD * record_count)
    metrics = run_command(CAPFS, "metrics", mount_point).stdout
    actual["lost_session_count"] = int(re.search(r"^capfs_client_lost_sessions_total (\d+)", metrics, re.MULTILINE)[1])
    return compare_values({"syncfs": 0, "log_writes": "ok", "log": "intact", "lost_session_count": 0}, actual)


run_reproduction(check_behavior, "--shards", "1", "--write-back-delay", "5m")
