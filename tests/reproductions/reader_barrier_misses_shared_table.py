#!/usr/bin/env python3
# Cores: 5, because a real-time process occupies a core
"""The kernel's size does not grow while a process with one thread is preempted inside a cached read.

Another process shares its descriptor table, and closes the descriptor during that read.
"""
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import LIBC, Cluster, Result, compare_values, require_condition, run_reproduction
from support_preempted_reader import CLONE_FILES, FILE_SIZE, create_cached_file, has_growth_waited

SYS_CLONE = 56


def check_behavior(cluster: Cluster) -> Result:
    descriptor, buffer = os.open(create_cached_file(cluster), os.O_RDONLY), bytearray(2 * FILE_SIZE)
    os.preadv(descriptor, [buffer], 0)
    core = max(os.sched_getaffinity(0))
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {core})
    if (process_id := LIBC.syscall(SYS_CLONE, CLONE_FILES | signal.SIGCHLD, None, None, None, None)) == 0:
        try:
            os.sched_setaffinity(0, {core})
            while True:
                os.preadv(descriptor, [buffer], 0)
        finally:
            signal.pause()
    with ThreadPoolExecutor(1) as executor:
        # Its thread keeps the shared table, which the later descriptors of the file must not be in.
        executor.submit(os.getpid).result()
        require_condition(LIBC.unshare(CLONE_FILES) == 0, "unshare() has failed")
        return compare_values(True, has_growth_waited(cluster, process_id, process_id, core,
                                                      lambda: executor.submit(os.close, descriptor).result()))


run_reproduction(check_behavior, "--shards", "1")
