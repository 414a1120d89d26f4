#!/usr/bin/env python3
# Serial: the pages must be removed within a fraction of the lease
"""All metadata servers pause for 12 s after one process has stored one page to each of many small mapped files.

The process is idle during the outage, and the mount is within its limits on files, pages and dirty pages.
Correct: an outage of the metadata servers alone loses no buffered write, so another mount then reads every store.
WITHOUT_TRIGGER=1 leaves the metadata servers running.
"""
import collections
import mmap
import os
import resource
import signal
import time
from pathlib import Path

from harness import Cluster, Result, compare_values, describe_content, get_outcome, run_reproduction
from support_clients import HAS_TRIGGER, read_client_log

FILE_COUNT = int(os.environ.get("FILE_COUNT", "5000"))
CONTENT = b"x" * mmap.PAGESIZE


def signal_metadata_servers(cluster: Cluster, signal_number: int) -> None:
    for index in range(3 if HAS_TRIGGER else 0):
        cluster.send_signal(f"metadata-{index}", signal_number)


def map_new_file(path: Path) -> mmap.mmap:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, len(CONTENT))
    mapping = mmap.mmap(descriptor, 0)
    os.close(descriptor)
    return mapping


def check_behavior(cluster: Cluster) -> Result:
    writer, reader = cluster.mounts
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    mappings = [map_new_file(writer / str(index)) for index in range(FILE_COUNT)]
    for mapping in mappings:
        mapping[:] = CONTENT
    signal_metadata_servers(cluster, signal.SIGSTOP)
    time.sleep(12)
    print("loadavg:", Path("/proc/loadavg").read_text(), end="")
    signal_metadata_servers(cluster, signal.SIGCONT)
    time.sleep(3)
    flushes = collections.Counter(get_outcome(mapping.flush) or "ok" for mapping in mappings)
    contents = collections.Counter(describe_content(reader / str(index), CONTENT) for index in range(FILE_COUNT))
    print(read_client_log(cluster, "client-0")[:700])
    return compare_values(({"ok": FILE_COUNT}, {"intact": FILE_COUNT}), (dict(flushes), dict(contents)))


run_reproduction(check_behavior, timeout_seconds=600)
