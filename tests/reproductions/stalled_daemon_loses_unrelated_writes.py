#!/usr/bin/env python3
"""A daemon that continues within its lease keeps the buffered writes of files that no job has mapped.

The daemon is stopped while one file has a dirty mapped page and another a buffered write. It continues as soon as the
watchdog has removed the page, at 80% of the lease.
Correct: fsync of the other file succeeds. WITHOUT_TRIGGER=1 only loads from the page.
"""
import mmap
import os
import signal

from harness import Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction, wait_until
from support_clients import has_cached_page

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def check_behavior(cluster: Cluster) -> Result:
    descriptor = os.open(cluster.mounts[0] / "mapped", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, mmap.PAGESIZE)
    mapping = mmap.mmap(descriptor, 0)
    require_condition(mapping[0] == 0, "the first load returned another byte")
    if HAS_TRIGGER:
        mapping[0] = 1
    log = os.open(cluster.mounts[0] / "log", os.O_WRONLY | os.O_CREAT)
    os.write(log, b"record")
    cluster.send_signal("client-0", signal.SIGSTOP)
    try:
        require_condition(wait_until(lambda: not has_cached_page(mapping), 60), "the watchdog has not removed the page")
    finally:
        cluster.send_signal("client-0", signal.SIGCONT)
    get_outcome(os.fsync, descriptor)
    return compare_values("ok", get_outcome(os.fsync, log) or "ok")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", "10s", "--write-back-delay", "1m")
