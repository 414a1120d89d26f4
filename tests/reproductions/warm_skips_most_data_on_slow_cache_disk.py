#!/usr/bin/env python3
"""`capfs warm` fetches an image of 600 MiB into an empty 10 GiB cache whose disk writes 40 MB/s.

Correct: if it exits with 0 and prints no warning, a read after the next mount fetches at most 5% of the image from the
servers. WITHOUT_TRIGGER=1 leaves the disk at its normal speed.
"""
import os
import random
from pathlib import Path

from harness import CAPFS, Result, require_condition, run_command, run_reproduction
from support_clients import HAS_TRIGGER, MIB, read_metric, start_client

IMAGE_MIB = 600


def check_behavior(cluster):
    library = cluster.base_directory / "slow_disk.so"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_slow_cache_disk.c"))
    with open(cluster.mounts[0] / "image", "wb") as image:
        for _ in range(IMAGE_MIB):
            image.write(random.randbytes(MIB))
    # The cache has eight concurrent writes of 1 MiB.
    environment = os.environ | {"LD_PRELOAD": library, "MOCK_WRITE_DELAY_MS": "200" if HAS_TRIGGER else "0"}
    mount_point, process = start_client(cluster, "worker", environment=environment)
    require_condition(mount_point, "the worker did not mount")
    warming = run_command(CAPFS, "warm", mount_point / "image", check=False)
    process.terminate()
    process.wait(60)
    mount_point, _ = start_client(cluster, "worker")
    run_command("dd", f"if={mount_point / 'image'}", "of=/dev/null", "bs=1M")
    fetched_mib = int(read_metric(mount_point, 'capfs_client_fetched_bytes_total{source="server"}')) // MIB
    is_correct = warming.returncode != 0 or "warning" in warming.stdout or fetched_mib <= IMAGE_MIB // 20
    return Result(is_correct, f"a warning, or fetched_mib<={IMAGE_MIB // 20}",
                  f"output={warming.stdout.strip()!r} fetched_mib={fetched_mib}")


run_reproduction(check_behavior, "--mounts", "1", "--data-replicas", "1")
