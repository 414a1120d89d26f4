#!/usr/bin/env python3
"""An io_uring read with an explicit offset returns the file's bytes, and no more than the file has.

Each case reads a whole synced file at offset 0 into a buffer that is larger than the file. No client changes the file.
Correct: the result is an error, or a prefix of the file's content that is not empty.
WITHOUT_TRIGGER=1 requests exactly the file's size.
"""
import mmap
import os

from harness import compare_values, run_reproduction, write_synced
from support_io_uring import IORING_OP_READ, Ring

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
MIB = 1 << 20
# File size, buffer size, and the buffer's offset in its first page (16 is that of malloc).
CASES = [(5000, MIB, 16), (5000, 2 * MIB, 0), (100000, 4 * MIB, 0), (40 * MIB, 64 * MIB, 0)]


def check_behavior(cluster):
    ring, actual = Ring(), {}
    for file_size, buffer_size, page_offset in CASES:
        name, content = f"file_size={file_size} buffer_size={buffer_size}", os.urandom(file_size)
        write_synced(cluster.mounts[0] / name, content)
        descriptor = os.open(cluster.mounts[1] / name, os.O_RDONLY)
        buffer = memoryview(mmap.mmap(-1, buffer_size + page_offset))[page_offset:]
        count = ring.run_transfer(IORING_OP_READ, descriptor, buffer, buffer_size if HAS_TRIGGER else file_size, 0)
        is_correct = isinstance(count, str) or (count > 0 and buffer[:count] == content[:count])
        actual[name] = "ok" if is_correct else f"count={count}"
        os.close(descriptor)
    return compare_values(dict.fromkeys(actual, "ok"), actual)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
