#!/usr/bin/env python3
"""Fstat of a mapped output does not lose the bytes that pread stores into the mapping.

One job on one mount copies a file with pread into a shared mapping, and calls msync after every 8 MiB. Another thread
only calls fstat on the output. Correct: after msync and fsync, another mount reads the copy, unless a call has failed.
WITHOUT_TRIGGER=1 leaves the fstat calls out.
"""
import mmap
import os
import threading
from pathlib import Path

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
MIB = 1 << 20
SIZE = 64 * MIB


def poll_status(descriptor: int, stop_event: threading.Event) -> None:
    while HAS_TRIGGER and not stop_event.wait(0.0002):
        os.fstat(descriptor)


def copy_into_mapping(source_path: Path, output_path: Path) -> None:
    source, output = os.open(source_path, os.O_RDONLY | os.O_DIRECT), os.open(output_path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, SIZE)
    mapping, stop_event = mmap.mmap(output, SIZE), threading.Event()
    poller = threading.Thread(target=poll_status, args=(output, stop_event))
    poller.start()
    try:
        offset = 0
        while offset < SIZE:
            offset += os.preadv(source, [memoryview(mapping)[offset:offset + MIB]], offset)
            if offset % (8 * MIB) == 0:
                mapping.flush()
    finally:
        stop_event.set()
        poller.join()
    os.fsync(output)


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "source", b"s" * SIZE)
    zero_count = 0
    for index in range(6):
        if get_outcome(copy_into_mapping, cluster.mounts[0] / "source", cluster.mounts[0] / f"output-{index}") is None:
            zero_count += (cluster.mounts[1] / f"output-{index}").read_bytes().count(0)
    return compare_values({"zero_bytes": 0}, {"zero_bytes": zero_count})


run_reproduction(check_behavior, "--shards", "1", has_control=True)
