#!/usr/bin/env python3
"""The writer's cache disk stalls (fsfreeze) while it writes an image, which another client then reads.

C10: "uploads wait for a stalled cache disk at most 1 s". The servers are healthy and the writer has every byte in
memory. Correct: the reader gets the whole image within READ_TIMEOUT_SECONDS while the disk is stalled, and the
writer's fsync succeeds. WITHOUT_TRIGGER=1 leaves the cache disk running.
"""
import hashlib
import os
import random
import signal

from harness import ChildCall, Result, get_outcome, require_condition, run_command, run_reproduction
from support_clients import HAS_TRIGGER, MIB, read_client_log, start_client

IMAGE_MIB = 240
READ_TIMEOUT_SECONDS = 45


def hash_file(path):
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha1").hexdigest()


def signal_data_servers(cluster, signal_number):
    for index in range(3):
        cluster.send_signal(f"data-{index}", signal_number)


def check_behavior(cluster):
    disk_image = cluster.base_directory / "cache-disk.img"
    cache_disk = cluster.make_local_directory("cache-disk")
    run_command("truncate", "-s", "1G", disk_image)
    run_command("mkfs.ext4", "-q", disk_image)
    run_command("mount", "-o", "loop", disk_image, cache_disk)
    writer_mount, writer = start_client(cluster, "writer", cache_directory=cache_disk / "cache")
    require_condition(writer_mount, "the writer did not mount")
    content = b"".join(random.randbytes(MIB) for _ in range(IMAGE_MIB))
    descriptor = os.open(writer_mount / "image", os.O_WRONLY | os.O_CREAT)
    if HAS_TRIGGER:
        run_command("fsfreeze", "--freeze", cache_disk)
    try:
        # Stands for a network that is slower than the application, so that chunks queue for an upload slot.
        signal_data_servers(cluster, signal.SIGSTOP)
        write_call = ChildCall(os.write, descriptor, content)
        write_call.receiver.poll(1.5)
        signal_data_servers(cluster, signal.SIGCONT)
        write_outcome = write_call.wait_for_outcome(30)
        require_condition(write_outcome == len(content), f"write() gave {write_outcome}")
        digest = ChildCall(hash_file, cluster.mounts[0] / "image").wait_for_outcome(READ_TIMEOUT_SECONDS)
    finally:
        run_command("fsfreeze", "--unfreeze", cache_disk, check=False)
    actual = {"reader": "intact" if digest == hashlib.sha1(content).hexdigest() else digest,
              "fsync": get_outcome(os.fsync, descriptor) or "ok"}
    print(read_client_log(cluster, "writer")[-600:])
    expected = {"reader": "intact", "fsync": "ok"}
    return Result(actual == expected, expected, actual)


run_reproduction(check_behavior, "--mounts", "1")
