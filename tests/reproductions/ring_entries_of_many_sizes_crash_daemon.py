#!/usr/bin/env python3
"""A job copies records of varying sizes from a capfs file to a LOCAL file, with one io_uring of 64 slots. No fault.

It reads with explicit offsets, and writes to the registered local file with the offset -1.
Correct: each read succeeds or is refused, the daemon keeps running, and another job's buffered write is saved.
With WITHOUT_TRIGGER=1, all writes have the same size.
"""
import os
import struct

from harness import ChildCall, Cluster, Result, compare_values, describe_content, get_outcome, is_running, run_reproduction
from support_io_uring import IORING_OP_READ, IORING_OP_WRITE, Ring, get_address, run_system_call

IORING_REGISTER_FILES, IOSQE_FIXED_FILE, CURRENT_POSITION = 2, 1, (1 << 64) - 1
BLOCK_SIZE, BLOCK_COUNT, WRITES_PER_BLOCK = 4096, 40, 40


def write_fixed_file(ring: Ring, buffer: bytearray, size: int) -> None:
    index = ring.submission_count % ring.ENTRY_COUNT
    ring.entries[64 * index:64 * index + 64] = struct.pack(
        "BBHiQQII32x", IORING_OP_WRITE, IOSQE_FIXED_FILE, 0, 0, CURRENT_POSITION, get_address(buffer), size, 0)
    struct.pack_into("I", ring.rings, ring.sq_array + 4 * index, index)
    ring.submission_count += 1
    struct.pack_into("I", ring.rings, ring.sq_tail, ring.submission_count)
    run_system_call(426, ring.descriptor, 1, 1, 1, 0, 0)
    struct.pack_into("I", ring.rings, ring.cq_head, ring.submission_count)


def copy_records(source: int, output: int) -> str:
    os.setuid(65534)
    ring, buffer, descriptors = Ring(), bytearray(BLOCK_SIZE), bytearray(struct.pack("i", output))
    run_system_call(427, ring.descriptor, IORING_REGISTER_FILES, get_address(descriptors), 1)
    for block in range(BLOCK_COUNT):
        outcome = ring.run_transfer(IORING_OP_READ, source, buffer, BLOCK_SIZE, block * BLOCK_SIZE)
        if outcome not in (BLOCK_SIZE, "ENOTSUP"):
            return f"{outcome} at block={block}"
        for index in range(WRITES_PER_BLOCK):
            size = 100 if os.environ.get("WITHOUT_TRIGGER") == "1" else 1 + block * WRITES_PER_BLOCK + index
            write_fixed_file(ring, buffer, size)
    return "ok"


def check_behavior(cluster: Cluster) -> Result:
    worker, reader = cluster.mounts
    daemon_id = cluster.get_process_id("client-0")
    source = os.open(worker / "source", os.O_RDWR | os.O_CREAT)
    os.pwrite(source, b"x" * BLOCK_SIZE * BLOCK_COUNT, 0)
    os.fsync(source)
    other = os.open(worker / "other", os.O_WRONLY | os.O_CREAT)
    os.write(other, b"content")
    output = os.open(cluster.base_directory / "output", os.O_WRONLY | os.O_CREAT)
    actual = {"copy": ChildCall(copy_records, source, output).wait_for_outcome(60),
              "fsync": get_outcome(os.fsync, other), "other": describe_content(reader / "other", b"content"),
              "is_running": is_running(daemon_id)}
    print((cluster.directory / "log/client-0.log").read_text()[-1500:])
    return compare_values({"copy": "ok", "fsync": None, "other": "intact", "is_running": True}, actual)


run_reproduction(check_behavior, "--write-back-delay", "30s")
