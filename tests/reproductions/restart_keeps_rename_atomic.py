#!/usr/bin/env python3
"""A daemon crashes between the two lookups of a rename, and another mount does the same rename before the next one starts.

Correct: only one of the two calls returns 0.
"""
import os
import signal
import time

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction, wait_until
from support_processes import read_process_file
from support_restart import DEV_OPTIONS, get_supervisor_id


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    (remote / "queued").touch()
    for _ in range(10):  # The kernel caches the name, so the first request of the rename is for its destination.
        os.stat(local / "queued")
        time.sleep(0.05)
    supervisor_id = get_supervisor_id(cluster)
    os.kill(supervisor_id, signal.SIGSTOP)
    cluster.send_signal("client-0", signal.SIGSTOP)
    local_rename = ChildCall(os.rename, local / "queued", local / "running")
    require_condition(wait_until(lambda: "request_wait_answer" in read_process_file(local_rename.process_id, "stack"), 60),
                      "the rename does not wait for the daemon")
    cluster.send_signal("client-0", signal.SIGKILL)
    remote_outcome = get_outcome(os.rename, remote / "queued", remote / "running")
    os.kill(supervisor_id, signal.SIGCONT)
    return compare_values((None, "ENOENT"), (remote_outcome, local_rename.wait_for_outcome(60)))


run_reproduction(check_behavior, *DEV_OPTIONS)
