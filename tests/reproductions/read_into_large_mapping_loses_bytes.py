#!/usr/bin/env python3
"""One process fills a shared mapping of a 2,200 MiB file with pread(); nothing else uses the cluster.

The file is larger than the limit of the kernel's page cache. Correct: after msync() and fsync(), the other mount reads
no zero byte, or one of the job's calls fails. WITHOUT_TRIGGER=1 reads into a private buffer and copies that to the mapping.
"""
import mmap
import os

from harness import ChildCall, Result, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
INPUT_BYTES, OUTPUT_BYTES, READ_BYTES = 40 << 20, 2200 << 20, 1 << 20


def fill_output(input_path, output_path):
    with open(input_path, "rb") as source, open(output_path, "w+b") as output:
        output.truncate(OUTPUT_BYTES)
        with mmap.mmap(output.fileno(), OUTPUT_BYTES) as mapping, memoryview(mapping) as view:
            for offset in range(0, OUTPUT_BYTES, READ_BYTES):
                if not HAS_TRIGGER:
                    view[offset:offset + READ_BYTES] = os.pread(source.fileno(), READ_BYTES, offset % INPUT_BYTES)
                elif os.preadv(source.fileno(), [view[offset:offset + READ_BYTES]], offset % INPUT_BYTES) != READ_BYTES:
                    return "short read"
            mapping.flush()
        os.fsync(output.fileno())
    return "ok"


def check_behavior(cluster):
    first, second = cluster.mounts
    write_synced(first / "input", b"compressible...\n" * (INPUT_BYTES // 16))
    outcome = ChildCall(fill_output, first / "input", first / "output").wait_for_outcome(150)
    if outcome != "ok":
        return Result(outcome.startswith("E"), "no zero byte, or an error", outcome)
    zero_counts = {}
    with open(second / "output", "rb", buffering=0) as output:
        for offset in range(0, OUTPUT_BYTES, READ_BYTES):
            if zero_count := output.read(READ_BYTES).count(0):
                zero_counts[offset] = zero_count
    return Result(not zero_counts, "zero_counts_by_offset={}", f"zero_counts_by_offset={zero_counts}")


run_reproduction(check_behavior, "--cache-size", "128MiB", "--compression", "on", has_control=True)
