#!/usr/bin/env python3
"""On a worker whose cache disk writes 40 MB/s, one job keeps reading images while another writes 400 MiB.

The servers are healthy, and the cache disk never stalls. C10: "uploads wait for it at most 1 s".
Correct: the writes and the fsync end within WRITE_TIMEOUT_SECONDS; the disk needs 10 s for those bytes.
WITHOUT_TRIGGER=1 leaves out the reading job.
"""
import os
import random
import time
from pathlib import Path

from harness import ChildCall, Result, require_condition, run_command, run_reproduction
from support_clients import HAS_TRIGGER, MIB, start_client

IMAGE_MIB, OUTPUT_MIB = 600, 400
WRITE_TIMEOUT_SECONDS = 90


def write_random_file(path, size_mib):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for _ in range(size_mib):
        os.write(descriptor, random.randbytes(MIB))
    os.fsync(descriptor)
    return "ok"


def read_image_repeatedly(path):
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    while True:
        for index in range(IMAGE_MIB):
            os.pread(descriptor, MIB, index * MIB)
            time.sleep(0.002)


def check_behavior(cluster):
    library = cluster.base_directory / "slow_disk.so"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_slow_cache_disk.c"))
    # The cache has eight concurrent writes of 1 MiB. It is smaller than the image, which stands for new images.
    worker_mount, _ = start_client(cluster, "worker", "--cache-size", "100MiB",
                                   environment=os.environ | {"LD_PRELOAD": library, "MOCK_WRITE_DELAY_MS": "200"})
    require_condition(worker_mount, "the worker did not mount")
    write_random_file(cluster.mounts[0] / "image", IMAGE_MIB)
    if HAS_TRIGGER:
        ChildCall(read_image_repeatedly, worker_mount / "image")
    time.sleep(3)
    start_time = time.monotonic()
    writer = ChildCall(write_random_file, worker_mount / "output", OUTPUT_MIB)
    sizes_mib = []
    while not writer.receiver.poll(15) and time.monotonic() - start_time < WRITE_TIMEOUT_SECONDS:
        sizes_mib.append((worker_mount / "output").stat().st_size // MIB)
    outcome = writer.wait_for_outcome(0)
    return Result(outcome == "ok", "ok",
                  f"{outcome} after {time.monotonic() - start_time:.0f} s, size in MiB every 15 s: {sizes_mib}")


run_reproduction(check_behavior, "--mounts", "1", "--data-replicas", "1")
