#!/usr/bin/env python3
"""Once `capfs status` reports full replication, one surviving data server has every saved chunk.

The syncs of data-0 and data-1 take about 3 s while files are being saved. Meanwhile data-2 restarts with an empty disk.
After the fsyncs have returned and `status` has reported full replication for 10 s, the disks of data-0 and data-1 are
lost. Correct: every file whose fsync succeeded is intact. WITHOUT_TRIGGER=1 restarts data-2 after the fsyncs.
"""
import os
import signal
import time
from collections import Counter
from pathlib import Path

from harness import ChildCall, Result, describe_content, run_command, run_reproduction, write_synced
from support_data import (HAS_TRIGGER, empty_directory, get_data_servers, get_status, restart_with_empty_disk,
                          wait_until_healthy)

CONTENTS = {f"output-{index}": os.urandom(100_000) for index in range(24)}
SLOW_SERVER_NAMES = ("data-0", "data-1")


def check_behavior(cluster):
    library_path = cluster.base_directory / "slow_disk.so"
    trigger_path = cluster.base_directory / "slow"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_name("support_slow_data_disk.c"))
    for name in SLOW_SERVER_NAMES:
        cluster.stop_process(name)
        cluster.start_process(name, os.environ | {"LD_PRELOAD": str(library_path), "SLOW_DISK_FILE": str(trigger_path)})
        wait_until_healthy(cluster)
    write_synced(cluster.mounts[0] / "first", os.urandom(4_000_000))

    trigger_path.touch()
    writers = {name: ChildCall(write_synced, cluster.mounts[0] / name, content) for name, content in CONTENTS.items()}
    time.sleep(0.4)
    if HAS_TRIGGER:
        restart_with_empty_disk(cluster, "data-2")
    time.sleep(2)
    trigger_path.unlink()
    saved_names = [name for name, writer in writers.items() if writer.wait_for_outcome(60) is None]
    if not HAS_TRIGGER:
        restart_with_empty_disk(cluster, "data-2")
    wait_until_healthy(cluster)
    time.sleep(10)
    wait_until_healthy(cluster)
    print("tolerated_failure_count:", get_status(cluster)["data"]["tolerated_failure_count"], "chunk_counts:",
          {name: server["chunk_count"] for name, server in get_data_servers(cluster).items()})

    for name in SLOW_SERVER_NAMES:
        cluster.stop_process(name, signal.SIGKILL)
        empty_directory(cluster.get_state_directory(name))
    for name in SLOW_SERVER_NAMES:
        cluster.start_process(name)
    time.sleep(5)
    states = Counter(describe_content(cluster.mounts[1] / name, CONTENTS[name]) for name in saved_names)
    print("lost_chunk_count:", get_status(cluster)["data"]["lost_chunk_count"])
    return Result(set(states) <= {"intact"}, {"intact": len(saved_names)}, dict(states))


run_reproduction(check_behavior, "--shards", "1")
