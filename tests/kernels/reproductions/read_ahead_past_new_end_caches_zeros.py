#!/usr/bin/env python3
"""A read-ahead that is preempted during another mount's truncation leaves no zeros in the page cache.

The kernel fills a page past i_size with zeros and sends no READ. Correct: after the next extension, the mapping has its bytes.
"""
import mmap
import os
import time

from harness import ChildCall, compare_values, run_reproduction

ROUND_COUNT = 150
READER_COUNT = 8


def read_ahead(descriptor, core):
    os.sched_setaffinity(0, {core})
    while True:
        os.posix_fadvise(descriptor, 0, 32 * mmap.PAGESIZE, os.POSIX_FADV_WILLNEED)


def check_behavior(cluster):
    path, remote_path = (mount / "file" for mount in cluster.mounts)
    content = b"x" * 32 * mmap.PAGESIZE
    writer = os.open(remote_path, os.O_WRONLY | os.O_CREAT)
    os.write(writer, content)
    reader = os.open(path, os.O_RDONLY)
    mapping = mmap.mmap(reader, len(content), prot=mmap.PROT_READ)
    for _ in range(READER_COUNT):
        ChildCall(read_ahead, reader, min(os.sched_getaffinity(0)))
    wrong_round_count = 0
    for _ in range(ROUND_COUNT):
        os.ftruncate(writer, 0)
        os.fstat(reader)
        time.sleep(0.05)
        os.pwrite(writer, content, 0)
        os.fstat(reader)
        wrong_round_count += mapping[:] != content
        time.sleep(0.05)
    return compare_values({"wrong_round_count": 0}, {"wrong_round_count": wrong_round_count})


run_reproduction(check_behavior, "--shards", "1", timeout_seconds=600)
