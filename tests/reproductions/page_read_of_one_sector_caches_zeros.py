#!/usr/bin/env python3
"""A mapping shows the bytes that another mount has appended to its last page.

If the mount's block size is below the page size, the kernel reads only the blocks below its old i_size, and zeroes the others.
Correct: the mapping has no zeros below the end of file.
"""
import mmap
import os

from harness import ChildCall, compare_values, run_reproduction, write_synced

OLD_SIZE = 100


def count_mapped_zeros(path, writer_path):
    write_synced(writer_path, b"x" * mmap.PAGESIZE)
    descriptor = os.open(path, os.O_RDONLY)
    mapping = mmap.mmap(descriptor, mmap.PAGESIZE, prot=mmap.PROT_READ)
    os.truncate(writer_path, OLD_SIZE)
    os.fstat(descriptor)
    write_synced(writer_path, b"x" * (mmap.PAGESIZE - OLD_SIZE), os.O_APPEND)
    return mapping[:].count(0)


def check_behavior(cluster):
    path, remote_path = (mount / "file" for mount in cluster.mounts)
    return compare_values({"zero_count": 0}, {"zero_count": ChildCall(count_mapped_zeros, path, remote_path).wait_for_outcome(60)})


run_reproduction(check_behavior, "--shards", "1")
