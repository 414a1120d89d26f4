#!/usr/bin/env python3
"""A killed daemon's mount is unmounted before its watchdog has finished. That destroys the kernel's caches.

Correct: the next mount with the same cache directory does not wait for one lease.
"""
import os
import signal

from harness import (MNT_DETACH, ChildCall, Cluster, Result, compare_values, is_running, list_mounts, require_condition,
                     run_reproduction, unmount_path, wait_until)
from support_clients import read_client_log
from support_processes import find_watchdog, is_stopped


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    daemon = cluster.start_mount("worker", mount_point)
    require_condition(daemon is not None, "the client has exited without mounting")
    for index in range(100):  # Their attributes are cached, which gives the watchdog work.
        (cluster.mounts[0] / str(index)).write_bytes(b"content")
        (mount_point / str(index)).read_bytes()
        (mount_point / str(index)).stat()
    watchdog_id = find_watchdog(daemon.pid)
    os.kill(watchdog_id, signal.SIGSTOP)
    try:
        require_condition(wait_until(lambda: is_stopped(watchdog_id), 60), "the watchdog has not stopped")
        daemon.kill()
        daemon.wait()
        mount_count = len(list_mounts())
        ChildCall(unmount_path, mount_point, MNT_DETACH)  # It waits for the reply to its DESTROY.
        require_condition(wait_until(lambda: len(list_mounts()) < mount_count, 60), "the mount was not detached")
    finally:
        os.kill(watchdog_id, signal.SIGCONT)
    require_condition(wait_until(lambda: not is_running(watchdog_id), 60), "the watchdog has not exited")
    require_condition(cluster.start_mount("worker", mount_point) is not None, "the second client has exited without mounting")
    return compare_values(0, read_client_log(cluster, "worker").count("waiting for one lease"))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
