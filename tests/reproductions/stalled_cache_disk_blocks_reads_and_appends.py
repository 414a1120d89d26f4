#!/usr/bin/env python3
"""The cache disk stalls while jobs read cached images. Other jobs then append to a log and read 4 bytes twice.

C10 limits the wait for a stalled cache disk to 1 s for uploads and 10 s for reads. Correct: the readers finish, and the
append and the repeated read return within 40 s. WITHOUT_TRIGGER=1 leaves the disk running.
"""
import os
import random
import time
from pathlib import Path

from harness import ChildCall, compare_values, require_condition, run_command, run_reproduction, write_synced
from support_clients import HAS_TRIGGER, MIB, start_client

IMAGE_COUNT, IMAGE_MIB = 6, 32


def count_bytes(path):
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    return sum(len(os.read(descriptor, MIB)) for _ in range(IMAGE_MIB))


def append_line(path):
    os.write(os.open(path, os.O_WRONLY | os.O_APPEND), b"second\n")
    return "ok"


def read_twice(path):
    descriptor = os.open(path, os.O_RDONLY)
    for _ in range(2):
        os.lseek(descriptor, 0, os.SEEK_SET)
        os.read(descriptor, 4)
    return "ok"


def check_behavior(cluster):
    library, stall_file = cluster.base_directory / "slow_disk.so", cluster.base_directory / "stall"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_slow_cache_disk.c"))
    mount_point, _ = start_client(cluster, "worker",
                                  environment=os.environ | {"LD_PRELOAD": library, "MOCK_STALL_FILE": stall_file})
    require_condition(mount_point, "the worker did not mount")
    write_synced(cluster.mounts[0] / "log", b"first\n")
    write_synced(cluster.mounts[0] / "header", b"magic number")
    image_paths = [mount_point / f"image-{index}" for index in range(IMAGE_COUNT)]
    for path in image_paths:
        write_synced(path, random.randbytes(IMAGE_MIB * MIB))
    time.sleep(2)
    if HAS_TRIGGER:
        stall_file.touch()
    try:
        readers = [ChildCall(count_bytes, path) for path in image_paths]
        byte_counts = {reader.wait_for_outcome(40) for reader in readers}
        appender = ChildCall(append_line, mount_point / "log")
        second_reader = ChildCall(read_twice, mount_point / "header")
        actual = {"readers": byte_counts, "append": appender.wait_for_outcome(40),
                  "repeated read": second_reader.wait_for_outcome(5)}
    finally:
        stall_file.unlink(missing_ok=True)
    return compare_values({"readers": {IMAGE_MIB * MIB}, "append": "ok", "repeated read": "ok"}, actual)


run_reproduction(check_behavior, "--mounts", "1")
