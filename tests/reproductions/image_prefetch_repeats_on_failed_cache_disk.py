#!/usr/bin/env python3
"""KB800: after a write error of the cache disk, the entry stays in memory (C10; docs/formats/disk-cache.md, Limits and eviction).

Each write to a worker's cache disk fails. The worker reads 1,500 random blocks of a loop device. Its image has 16 MiB, a
sixteenth of the memory cache.
Correct: the reads are right, and fetch at most three times the image's size. WITHOUT_TRIGGER=1 has no write errors.
CASE=no_prefetch keeps the errors, and turns the prefetch off.
"""
import mmap
import os
import random
from pathlib import Path

from harness import Cluster, Result, require_condition, run_command, run_reproduction, write_synced
from support_clients import HAS_TRIGGER, MIB, read_metric, start_client
from support_images import BLOCK_SIZE, attach_image

IMAGE_MIB, READ_COUNT = 16, 1500
MAX_FETCHED_MIB = 3 * IMAGE_MIB
OPTIONS = ("--read-ahead-size", "0") if os.environ.get("CASE") == "no_prefetch" else ()


def check_behavior(cluster: Cluster) -> Result:
    content = os.urandom(IMAGE_MIB * MIB)
    write_synced(cluster.mounts[0] / "image", content)
    library = cluster.base_directory / "failing_disk.so"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_failing_cache_writes.c"))
    worker, _ = start_client(cluster, "worker", *OPTIONS,
                             environment=os.environ | {"LD_PRELOAD": library} if HAS_TRIGGER else None)
    require_condition(worker is not None, "the worker has not mounted")
    device = attach_image(os.open(worker / "image", os.O_RDONLY))
    generator, buffer = random.Random(1), mmap.mmap(-1, BLOCK_SIZE)
    for _ in range(READ_COUNT):
        offset = generator.randrange(len(content) // BLOCK_SIZE) * BLOCK_SIZE
        os.preadv(device, [buffer], offset)
        if buffer[:] != content[offset:offset + BLOCK_SIZE]:
            return Result(False, "the image's bytes", f"other bytes at offset={offset}")
    os.close(device)
    fetched_mib = int(read_metric(worker, 'capfs_client_fetched_bytes_total{source="server"}')) // MIB
    return Result(fetched_mib <= MAX_FETCHED_MIB, f"fetched_mib<={MAX_FETCHED_MIB}", f"fetched_mib={fetched_mib}")


run_reproduction(check_behavior, "--mounts", "1")
