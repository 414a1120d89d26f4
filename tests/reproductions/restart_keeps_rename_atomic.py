#!/usr/bin/env python3
"""A daemon crashes between the two lookups of a rename, and another mount does the same rename before the next one starts.

Correct: only one of the two calls returns 0.
"""
import os
import signal
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction, wait_until
from support_processes import read_process_file
from support_restart import DEV_OPTIONS, get_supervisor_id


def stop_daemon_if_cached(cluster: Cluster, path: Path) -> bool:
    """Returns True if a walk to `path` needs no request."""
    for _ in range(10):
        os.stat(path)
        time.sleep(0.05)
    cluster.send_signal("client-0", signal.SIGSTOP)
    if isinstance(ChildCall(os.open, path, os.O_PATH).wait_for_outcome(1), int):
        return True
    cluster.send_signal("client-0", signal.SIGCONT)
    return False


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    (remote / "queued").touch()
    # Some kernels cache no name, and then the first request of the rename is for its source.
    if not wait_until(lambda: stop_daemon_if_cached(cluster, local / "queued")):
        cluster.send_signal("client-0", signal.SIGSTOP)
    supervisor_id = get_supervisor_id(cluster)
    os.kill(supervisor_id, signal.SIGSTOP)
    local_rename = ChildCall(os.rename, local / "queued", local / "running")
    require_condition(wait_until(lambda: "request_wait_answer" in read_process_file(local_rename.process_id, "stack"), 60),
                      "the rename does not wait for the daemon")
    cluster.send_signal("client-0", signal.SIGKILL)
    remote_outcome = get_outcome(os.rename, remote / "queued", remote / "running")
    os.kill(supervisor_id, signal.SIGCONT)
    return compare_values((None, "ENOENT"), (remote_outcome, local_rename.wait_for_outcome(60)))


run_reproduction(check_behavior, *DEV_OPTIONS)
