#!/usr/bin/env python3
"""An idle process has many files mapped, and another mount appends to each.

Each update of a size needs a reader barrier, which has its own thread and scans all threads of the machine.
Correct: the daemon has few such threads until it has updated several sizes.
"""
import fcntl
import mmap
import os
import termios
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Cluster, Result, get_outcome, require_condition, run_reproduction, wait_until

FILE_COUNT, AWAITED_UPDATE_COUNT, MAX_THREAD_COUNT = 100, 5, 10


def count_barrier_threads(daemon_id: int) -> int:
    return sum(get_outcome(path.read_text).startswith("fuse-node-wait")
               for path in Path(f"/proc/{daemon_id}/task").glob("*/comm"))


def has_grown(descriptor: int) -> bool:
    return int.from_bytes(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)), "little") == 2


def check_behavior(cluster: Cluster) -> Result:
    writers = [os.open(cluster.mounts[0] / str(index), os.O_WRONLY | os.O_CREAT) for index in range(FILE_COUNT)]
    for writer in writers:
        os.write(writer, b"x")
    readers = [os.open(cluster.mounts[1] / str(index), os.O_RDONLY) for index in range(FILE_COUNT)]
    mappings = [mmap.mmap(reader, 1, prot=mmap.PROT_READ) for reader in readers]
    require_condition(all(mapping[:] == b"x" for mapping in mappings), "a mapping differs from the written content")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda writer: os.write(writer, b"y"), writers))
    daemon_id = cluster.get_process_id("client-1")
    thread_counts: list[int] = []

    def observe_updates() -> bool:
        thread_counts.append(count_barrier_threads(daemon_id))
        return sum(map(has_grown, readers)) >= AWAITED_UPDATE_COUNT

    require_condition(wait_until(observe_updates, 120), "the daemon has not updated the sizes")
    return Result(max(thread_counts) <= MAX_THREAD_COUNT, f"at most {MAX_THREAD_COUNT} threads", max(thread_counts))


run_reproduction(check_behavior, "--shards", "1")
