#!/usr/bin/env python3
# Variant: VERSION_COUNT=2 READ_DELAY_MS=4500
# Variant: VERSION_COUNT=2 READ_DELAY_MS=4900
"""C10: uploads wait at most 1 s for a stalled cache disk. F6: a slow disk evicts no healthy client.

A worker writes VERSION_COUNT versions of a 2 MiB artifact, each with a few inserted bytes. Its cache disk then takes
READ_DELAY_MS for each read. It writes the next version, which is wholly in memory, and another mount reads that.
Correct: the reader gets the new version within 5 s, and the writer's fsync succeeds.
WITHOUT_TRIGGER=1 writes unrelated content on the same slow disk.
"""
import os
import random
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, describe_content, get_outcome, require_condition, run_command, run_reproduction, write_synced
from support_clients import HAS_TRIGGER, MIB, read_client_log, read_metric, start_client

READ_DELAY_MS = os.environ.get("READ_DELAY_MS", "600000")
VERSION_COUNT = int(os.environ.get("VERSION_COUNT", 1))
MAX_WAIT_SECONDS = 5


def check_behavior(cluster: Cluster) -> Result:
    library, slow_file = cluster.base_directory / "slow_read.so", cluster.base_directory / "slow"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_slow_cache_read.c"))
    environment = os.environ | {"LD_PRELOAD": library, "MOCK_SLOW_FILE": slow_file, "MOCK_READ_DELAY_MS": READ_DELAY_MS}
    writer_mount, _ = start_client(cluster, "writer", environment=environment)
    require_condition(writer_mount, "the writer did not mount")
    generator = random.Random(1)
    content = generator.randbytes(2 * MIB)
    for index in range(VERSION_COUNT):
        write_synced(writer_mount / f"artifact-{index}", content)
        content = (generator.randbytes(100_000) + content)[:2 * MIB]
        time.sleep(1)
    if not HAS_TRIGGER:
        content = generator.randbytes(2 * MIB)
    print("recipe_count:", read_metric(writer_mount, "capfs_cache_recipes_total"))
    slow_file.touch()
    descriptor = os.open(writer_mount / "artifact", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, content)
    start_time = time.monotonic()
    state = ChildCall(describe_content, cluster.mounts[0] / "artifact", content).wait_for_outcome(90)
    duration = time.monotonic() - start_time
    slow_file.unlink()
    fsync_outcome = get_outcome(os.fsync, descriptor) or "ok"
    print(read_client_log(cluster, "writer")[-500:])
    return Result(state == "intact" and fsync_outcome == "ok" and duration < MAX_WAIT_SECONDS,
                  f"reader=intact within {MAX_WAIT_SECONDS} s, fsync=ok", f"reader={state} after {duration:.1f} s, fsync={fsync_outcome}")


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
