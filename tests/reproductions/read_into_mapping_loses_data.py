#!/usr/bin/env python3
"""Bytes that read() has stored in a shared mapping of a capfs file are saved after msync and fsync.

A job copies a capfs file with pread(source, mapping of the output). Each case has one ordinary event during the copy.
The last case has no second thread or client: the output is larger than the kernel page budget (2,000 MiB).
Correct: every byte that pread reported is in the output on the other mount, or pread, msync or fsync fails.
WITHOUT_TRIGGER=1 reads into anonymous memory and then copies to the mapping, with the same concurrent events.
"""
import mmap
import os
import threading
import time

from harness import LIBC, compare_values, get_outcome, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
MIB, PAGE_SIZE = 1 << 20, 4096
SOURCE_SIZE = 16 * MIB
CONTENT = b"".join(index.to_bytes(4, "big") + b"x" * (PAGE_SIZE - 4) for index in range(SOURCE_SIZE // PAGE_SIZE))


def read_into_window(source, window):
    if HAS_TRIGGER:
        return os.preadv(source, [window], 0)
    data = os.pread(source, len(window), 0)
    window[:len(data)] = data
    return len(data)


def copy_through_mapping(source, output, window_count):
    """Returns the byte count of each pread, after msync and fsync have succeeded."""
    with mmap.mmap(output, window_count * SOURCE_SIZE) as mapping, memoryview(mapping) as view:
        counts = [read_into_window(source, view[index * SOURCE_SIZE:][:SOURCE_SIZE]) for index in range(window_count)]
        mapping.flush()
    os.fsync(output)
    return counts


def count_wrong_pages(path, counts):
    wrong_count = 0
    with open(path, "rb") as file:
        for count in counts:
            data = file.read(SOURCE_SIZE)[:count]
            if data != CONTENT[:count]:
                wrong_count += sum(data[offset:offset + PAGE_SIZE] != CONTENT[:count][offset:offset + PAGE_SIZE]
                                   for offset in range(0, count, PAGE_SIZE))
    return wrong_count


def run_case(cluster, window_count, run_event):
    path, remote_path = (mount / "output" for mount in cluster.mounts)
    source = os.open(cluster.mounts[0] / "source", os.O_RDONLY)
    output = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL)
    os.ftruncate(output, window_count * SOURCE_SIZE)
    is_finished = threading.Event()

    def repeat_event():
        while run_event and not is_finished.wait(0.02):
            run_event(output, remote_path)

    thread = threading.Thread(target=repeat_event)
    thread.start()
    counts = get_outcome(copy_through_mapping, source, output, window_count)
    is_finished.set()
    thread.join()
    os.close(output)
    os.close(source)
    wrong_count = 0 if isinstance(counts, str) else count_wrong_pages(remote_path, counts)
    os.unlink(path)
    return wrong_count


def check_behavior(cluster):
    # The second write keeps the source from being page-cacheable, so pread sends direct READ requests.
    for _ in range(2):
        write_synced(cluster.mounts[0] / "source", CONTENT)
    cases = {"other mount opens the output": (8, lambda output, path: os.close(os.open(path, os.O_RDONLY))),
             "syncfs": (8, lambda output, path: LIBC.syncfs(output)),
             "second mmap of the output": (8, lambda output, path: mmap.mmap(output, PAGE_SIZE).close()),
             "no event, 2,080 MiB": (130, None)}
    actual = {}
    for name, (window_count, run_event) in cases.items():
        start_time = time.monotonic()
        actual[name] = run_case(cluster, window_count, run_event)
        print(f"{name}: wrong_page_count={actual[name]} seconds={time.monotonic() - start_time:.1f}")
    return compare_values(dict.fromkeys(cases, 0), actual)


run_reproduction(check_behavior, "--shards", "1", "--cache-size", "256MiB", "--compression", "on", has_control=True)
