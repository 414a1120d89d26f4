#!/usr/bin/env python3
# Expected failure: KB45 (race)
"""A shared mapping that exceeds the page budget is filled in the order PATTERN, without a signal or a loss.

SOURCE=store copies from memory, and SOURCE=device uses O_DIRECT reads from a loop device. Each block is filled once.
"""
import mmap
import os
import random
import time

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, run_command, run_reproduction
from support_clients import HAS_TRIGGER

MIB = 1 << 20
PATTERN, SOURCE = os.environ.get("PATTERN", "random"), os.environ.get("SOURCE", "device" if HAS_TRIGGER else "store")
BLOCK_SIZE = int(os.environ.get("BLOCK_MIB", 1)) * MIB
BLOCK_COUNT = 1000 * MIB // BLOCK_SIZE
CONTENT = b"compressible...\n" * (BLOCK_SIZE // 16)


def fill_mapping(cluster: Cluster, source: int, offsets: list[int]) -> str:
    output = os.open(cluster.mounts[0] / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, max(offsets) + BLOCK_SIZE)
    mapping = mmap.mmap(output, 0)
    view = memoryview(mapping)
    for offset in offsets:
        if SOURCE == "store":
            view[offset:offset + BLOCK_SIZE] = CONTENT
        elif os.preadv(source, [view[offset:offset + BLOCK_SIZE]], 0) != BLOCK_SIZE:
            return "short read"
    mapping.flush()
    os.fsync(output)
    return "ok"


def check_behavior(cluster: Cluster) -> Result:
    source = -1
    if SOURCE == "device":
        image = cluster.base_directory / "image"
        image.write_bytes(CONTENT)
        device = run_command("losetup", "--find", "--show", "--read-only", image).stdout.strip()
        source = os.open(device, os.O_RDONLY | os.O_DIRECT)
        run_command("losetup", "--detach", device)
    indexes = {"random": random.Random(1).sample(range(BLOCK_COUNT), BLOCK_COUNT), "forward": range(BLOCK_COUNT),
               "strided": range(0, 8 * BLOCK_COUNT, 8), "backward": range(BLOCK_COUNT)[::-1]}[PATTERN]
    offsets = [index * BLOCK_SIZE for index in indexes]
    start_time = time.monotonic()
    call = ChildCall(fill_mapping, cluster, source, offsets)
    max_thread_count = 0
    while not call.receiver.poll(0.05):
        max_thread_count = max(max_thread_count, len(os.listdir(f"/proc/{cluster.get_process_id('client-0')}/task")))
    outcome = call.wait_for_outcome(1)
    print(f"{PATTERN} {SOURCE} duration={time.monotonic() - start_time:.1f} max_thread_count={max_thread_count}")
    print([line[-160:] for line in (cluster.directory / "log/client-0.log").read_text().splitlines() if "warn" in line][:3])
    cluster.stop_process("client-0")
    cluster.start_process("client-0")
    descriptor = os.open(cluster.mounts[0] / "output", os.O_RDONLY)
    wrong_indexes = [index for index, offset in enumerate(offsets)
                     if get_outcome(os.pread, descriptor, BLOCK_SIZE, offset) != CONTENT]
    return compare_values(("ok", []), (outcome, wrong_indexes[:20]))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--metadata-servers", "1", "--data-servers", "1",
                 "--cache-size", "128MiB", "--compression", "on", "--lease", os.environ.get("LEASE", "3s"))
