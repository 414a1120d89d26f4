#!/usr/bin/env python3
"""N10, J11: a local job waits for a flock, a job of the other mount waits after it, and a takeover follows.

Correct: the waiters get the lock in their order of arrival. WITHOUT_TRIGGER=1 makes no takeover.
"""
# Expected failure: KB634
import fcntl
import os
import subprocess
import time

from harness import Cluster, Result, compare_values, run_reproduction, write_synced
from support_operations import HAS_TRIGGER
from support_restart import take_over_daemon


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    order_file = cluster.base_directory / "order"
    write_synced(remote / "lock", b"")
    holder = os.open(remote / "lock", os.O_RDONLY)
    fcntl.flock(holder, fcntl.LOCK_EX)
    waiters = []
    for name, mount_point in ("first", local), ("second", remote):
        waiters.append(subprocess.Popen(["flock", mount_point / "lock", "-c", f"echo {name} >> {order_file}"]))
        time.sleep(2)
    if HAS_TRIGGER:
        take_over_daemon(cluster)
    time.sleep(1)
    os.close(holder)
    for waiter in waiters:
        waiter.wait(60)
    return compare_values(["first", "second"], order_file.read_text().split())


run_reproduction(check_behavior, "--shards", "1")
