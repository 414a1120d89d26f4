#!/usr/bin/env python3
"""With --restart-clients, a daemon that keeps crashing is not replaced for ever.

Correct: after a few SIGABRTs, calls fail with ENOTCONN and `capfs dev start` mounts again.
"""
import os
import signal

from harness import Cluster, Result, compare_values, get_outcome, is_serving, run_reproduction, wait_until, write_synced
from support_restart import DEV_OPTIONS, count_restorations


def check_behavior(cluster: Cluster) -> Result:
    path = cluster.mounts[0] / "file"
    write_synced(path, b"content")
    descriptor = os.open(path, os.O_RDONLY)
    log = cluster.directory / "log" / "client-0.log"
    crash_count = 0
    while "not restarting" not in log.read_text() and crash_count < 10:
        cluster.send_signal("client-0", signal.SIGABRT)
        crash_count += 1
        wait_until(lambda: count_restorations(cluster, "client-0") == crash_count or "not restarting" in log.read_text())
    # A read that waits at the read gate when the last watchdog exits gets EPERM.
    wait_until(lambda: get_outcome(os.statvfs, cluster.mounts[0]) == "ENOTCONN")
    wait_until(lambda: get_outcome(os.pread, descriptor, 7, 0) != "EPERM")
    actual = {"crash_count": crash_count, "read": get_outcome(os.pread, descriptor, 7, 0)}
    os.close(descriptor)
    cluster.start_process("client-0")
    wait_until(lambda: is_serving(cluster.mounts[0]))
    actual["remount"] = get_outcome(path.read_bytes)
    return compare_values({"crash_count": 5, "read": "ENOTCONN", "remount": b"content"}, actual)


run_reproduction(check_behavior, *DEV_OPTIONS)
