#!/usr/bin/env python3
# Expected failure: KB109
"""A shard's preferred leader gets a graceful restart, and replays its log from a disk whose reads take 5 ms.

The other two replicas stay up and are fast.
Promises: O20 and O14 (clients keep working during a rolling restart), F2 (operations resume within 2 s), F3, F11 (a
slow store blocks no renewal).
Correct: no chmod() on the shard takes over 4 s, and no lease lapses. Without the trigger, a follower restarts instead,
with the same slow disk.
"""
import os
import time
from pathlib import Path

from harness import ChildCall, Result, require_condition, run_command, run_reproduction
from support_metadata import get_status, make_content

SHARD_ID = 1
FILES_PER_DIRECTORY = 500
MAX_DIRECTORY_COUNT = 60
READ_DIRECTORY_COUNT = 12
OBSERVATION_SECONDS = 30
MAX_LATENCY_SECONDS = 4


def measure_max_latency(path):
    max_latency_seconds, deadline = 0, time.monotonic() + OBSERVATION_SECONDS
    while (start_time := time.monotonic()) < deadline:
        path.chmod(0o644)
        max_latency_seconds = max(max_latency_seconds, time.monotonic() - start_time)
        time.sleep(0.05)
    return round(max_latency_seconds, 1)


def list_replicas(cluster):
    return get_status(cluster)["shards"][SHARD_ID]["replicas"]


def write_until_snapshot(cluster):
    """Fills directories on the shard with small files until each replica has a snapshot. Returns their names."""
    names = []
    for name in map(str, range(MAX_DIRECTORY_COUNT)):
        directory = cluster.mounts[0] / name
        directory.mkdir()
        if directory.stat().st_ino >> 48 != SHARD_ID:
            continue
        names.append(name)
        for index in range(FILES_PER_DIRECTORY):
            (directory / str(index)).write_bytes(make_content(index))
        if all(replica["snapshot_index"] > 0 for replica in list_replicas(cluster)):
            return names
    require_condition(False, f"no snapshot after directory_count={MAX_DIRECTORY_COUNT}")


def check_behavior(cluster):
    library = cluster.base_directory / "cold_disk.so"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_cold_disk.c"))
    names = write_until_snapshot(cluster)
    for name in names[:READ_DIRECTORY_COUNT]:
        for index in range(FILES_PER_DIRECTORY):
            (cluster.mounts[1] / name / str(index)).read_bytes()
    # The leadership reaches the preferred server 5 s after the start.
    time.sleep(6)
    state = "follower" if os.environ.get("WITHOUT_TRIGGER") else "leader"
    server_name = next(replica["name"] for replica in list_replicas(cluster) if replica["state"] == state)

    measurement = ChildCall(measure_max_latency, cluster.mounts[0] / names[-1] / "0")
    cluster.stop_process(server_name)
    cluster.start_process(server_name, os.environ | {"LD_PRELOAD": str(library)})
    max_latency_seconds = measurement.wait_for_outcome(OBSERVATION_SECONDS + 60)
    log_lines = [f"{path.stem}: {line}" for path in (cluster.directory / "log").glob("*.log")
                 for line in path.read_text().splitlines() if f"shard {SHARD_ID}: " in line or "lapsed" in line]
    print(*sorted(log_lines, key=lambda line: line.split()[1])[-7:], sep="\n")
    lapse_count = sum("lapsed" in line for line in log_lines)
    return Result(not isinstance(max_latency_seconds, str) and max_latency_seconds <= MAX_LATENCY_SECONDS and
                  lapse_count == 0, f"max_latency_seconds at most {MAX_LATENCY_SECONDS} and lapse_count=0",
                  {"max_latency_seconds": max_latency_seconds, "lapse_count": lapse_count})


run_reproduction(check_behavior, "--shards", "2", "--data-servers", "1", "--data-replicas", "1")
