#!/usr/bin/env python3
"""Reads from capfs into a shared mapping never make the mapped file incomplete, while its pages are removed repeatedly.

Adjacent reads of several threads pin the same pages, and so does an AIO read that is refused.
Correct: each read succeeds, fsync succeeds, and the other mount has the bytes.
"""
import mmap
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Result, compare_values, describe_content, get_outcome, run_reproduction
from support_blocked_read import FILE_SIZE, write_uncacheable_file
from support_io_uring import IOCB_CMD_PREAD, AioContext

THREAD_COUNT = 3
READ_SIZE = 3 * mmap.PAGESIZE + 512


def check_behavior(cluster: Cluster) -> Result:
    content = write_uncacheable_file(cluster.mounts[0] / "input")
    source = os.open(cluster.mounts[0] / "input", os.O_RDONLY)
    output = os.open(cluster.mounts[0] / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, FILE_SIZE)
    view = memoryview(mmap.mmap(output, FILE_SIZE))
    queue = AioContext()
    is_finished = threading.Event()

    def remove_pages() -> None:
        # The kernel removes all pages of a file for each mmap() of a direct_io descriptor.
        while not is_finished.wait(0.002):
            get_outcome(lambda: mmap.mmap(output, mmap.PAGESIZE).close())

    def read_part(offset: int) -> bool:
        part = view[offset:offset + READ_SIZE]
        if offset % (4 * READ_SIZE) == 0:
            with queue_lock:
                queue.run_transfer(IOCB_CMD_PREAD, source, part, len(part), offset)
        return get_outcome(os.preadv, source, [part], offset) == len(part)

    queue_lock = threading.Lock()
    with ThreadPoolExecutor(THREAD_COUNT + 1) as executor:
        executor.submit(remove_pages)
        try:
            failure_count = list(executor.map(read_part, range(0, FILE_SIZE, READ_SIZE))).count(False)
        finally:
            is_finished.set()
    return compare_values((0, None, "intact"),
                          (failure_count, get_outcome(os.fsync, output), describe_content(cluster.mounts[1] / "output", content)))


run_reproduction(check_behavior, "--shards", "1")
