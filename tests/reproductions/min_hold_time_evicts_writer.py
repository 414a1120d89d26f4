#!/usr/bin/env python3
"""A mount that accepts --min-hold-time 30s is not evicted when another mount reads a file that it is writing.

Correct: the mount refuses the option, or it keeps its sessions, every write and the fsync succeed and the file is intact.
With WITHOUT_TRIGGER=1, the option is 2s.
"""
import os
import re
import time

from harness import (CAPFS, ChildCall, Result, SetupError, compare_values, describe_content, get_outcome, run_command,
                     run_reproduction)
from support_certificates import start_restricted_mount

RECORD = b"record\n"


def check_behavior(cluster):
    hold_time = "2s" if os.environ.get("WITHOUT_TRIGGER") else "30s"
    try:
        mount_point = start_restricted_mount(cluster, "writer", [], ["--min-hold-time", hold_time])
    except SetupError:
        if "min-hold-time" in (cluster.directory / "log" / "writer.log").read_text():
            return Result(True, "a refusal or an intact file", "the option was refused")
        raise
    descriptor = os.open(mount_point / "log", os.O_CREAT | os.O_WRONLY, 0o644)
    os.write(descriptor, RECORD)
    reader = ChildCall(lambda: len((cluster.mounts[0] / "log").read_bytes()))
    record_count, outcome = 1, len(RECORD)
    deadline = time.monotonic() + 25
    while time.monotonic() < deadline and (outcome := get_outcome(os.write, descriptor, RECORD)) == len(RECORD):
        record_count += 1
        time.sleep(0.01)
    reader.wait_for_outcome(40)
    actual = {"write": "ok" if outcome == len(RECORD) else outcome, "fsync": get_outcome(os.fsync, descriptor) or "ok",
              "file": describe_content(cluster.mounts[0] / "log", RECORD * record_count)}
    metrics = run_command(CAPFS, "metrics", mount_point).stdout
    actual["lost_session_count"] = int(re.search(r"^capfs_client_lost_sessions_total (\d+)", metrics, re.MULTILINE)[1])
    return compare_values({"write": "ok", "fsync": "ok", "file": "intact", "lost_session_count": 0}, actual)


run_reproduction(check_behavior, "--mounts", "1")
