#!/usr/bin/env python3
"""A drain moves the chunks of a data server whose disk is readable but fails every write.

The cluster keeps one copy of each chunk. The disk of data-0 starts to fail its syncs with EIO while a job writes. The
job ends, and the operator drains the server. Correct: the drain ends, and the files are intact without data-0.
WITHOUT_TRIGGER=1 leaves the disk intact.
"""
import os
import subprocess
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, describe_content, describe_exit, run_command, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB, wait_until_healthy
from support_operations import run_administrator_command

CONTENTS = [os.urandom(MIB) for _ in range(24)]
DRAIN_TIMEOUT_SECONDS = 45


def check_behavior(cluster: Cluster) -> Result:
    library, trigger_file = cluster.base_directory / "failing_writes.so", cluster.base_directory / "trigger"
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_failing_writes.c"))
    cluster.stop_process("data-0")
    cluster.start_process("data-0", os.environ | {"LD_PRELOAD": str(library), "MOCK_FAILING_WRITES_FILE": str(trigger_file)})
    wait_until_healthy(cluster)
    for index, content in enumerate(CONTENTS):
        if index == len(CONTENTS) // 2 and HAS_TRIGGER:
            trigger_file.touch()
        write_synced(cluster.mounts[0] / f"file-{index}", content)
    time.sleep(7)
    try:
        drain_outcome = describe_exit(run_administrator_command(
            cluster, "server", "drain", "data-0", "--wait", check=False, timeout_seconds=DRAIN_TIMEOUT_SECONDS))
    except subprocess.TimeoutExpired:
        drain_outcome = f"unfinished after {DRAIN_TIMEOUT_SECONDS} s"
    print(run_administrator_command(cluster, "status", check=False).stdout, end="")
    if drain_outcome == "ok":
        cluster.stop_process("data-0")
    states = ChildCall(lambda: {describe_content(cluster.mounts[1] / f"file-{index}", content)
                                for index, content in enumerate(CONTENTS)}).wait_for_outcome(30)
    expected = {"drain": "ok", "files": {"intact"}}
    actual = {"drain": drain_outcome, "files": states}
    return Result(actual == expected, expected, actual)


run_reproduction(check_behavior, "--shards", "1", "--data-servers", "2", "--data-replicas", "1", "--peers", "off")
