#!/usr/bin/env python3
# Variant: CASE=server
"""D1: a file is readable once its fsync has returned, also if an encoder has damaged a block after it was hashed.

The writer's LZ4 changes one bit of each block. With CASE=server that happens on one data server, which encodes the chunks
that it builds from the recipes of later versions. Correct: fsync succeeds, and another mount reads every version intact.
WITHOUT_TRIGGER=1 leaves the encoder alone.
"""
import os
import random
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, describe_content, require_condition, run_command, run_reproduction, write_synced
from support_clients import HAS_TRIGGER, MIB, start_client
from support_operations import wait_until_healthy

IS_SERVER_FAULTY = os.environ.get("CASE") == "server"
VERSION_COUNT = 6


def check_behavior(cluster: Cluster) -> Result:
    library = cluster.base_directory / "faulty_encoder.so"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_faulty_encoder.c"))
    environment = os.environ | ({"LD_PRELOAD": str(library)} if HAS_TRIGGER else {})
    if IS_SERVER_FAULTY:
        cluster.stop_process("data-0")
        cluster.start_process("data-0", environment)
        wait_until_healthy(cluster)
    writer_mount, _ = start_client(cluster, "writer", "--compression", "lz4", environment=None if IS_SERVER_FAULTY else environment)
    require_condition(writer_mount, "the writer did not mount")
    generator = random.Random(1)
    content = b"".join(4 * generator.randbytes(32).hex().encode() for _ in range(4 * MIB // 256))
    outcomes = []
    for index in range(VERSION_COUNT):
        content = generator.randbytes(100) + content
        sync_outcome = ChildCall(write_synced, writer_mount / f"file-{index}", content).wait_for_outcome(60)
        outcomes.append(sync_outcome or ChildCall(describe_content, cluster.mounts[0] / f"file-{index}", content).wait_for_outcome(60))
        if outcomes[-1] != "intact":
            break
    # A reader that has an earlier version in its cache fetches only parts of a chunk.
    reader_mount, _ = start_client(cluster, "reader", "--peers", "off")
    require_condition(reader_mount, "the reader did not mount")
    outcomes.append(ChildCall(describe_content, reader_mount / f"file-{index}", content).wait_for_outcome(60))
    return compare_values(["intact"] * (VERSION_COUNT + 1), outcomes)


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
