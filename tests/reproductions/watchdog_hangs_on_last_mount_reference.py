#!/usr/bin/env python3
"""A job is killed at the read gate, its mount is detached, and the daemon is killed.

The gate's event is then the last reference to the mount. Correct: the watchdog exits, so that the next mount can use
the cache directory. With WITHOUT_TRIGGER=1, the mount stays attached.
"""
import os
import signal
import time

from harness import (MNT_DETACH, ChildCall, Cluster, Result, compare_values, is_running, run_command, run_reproduction,
                     unmount_path, wait_until, write_synced)
from support_clients import HAS_TRIGGER
from support_processes import find_watchdog, read_process_file


def read_at_gate(cluster: Cluster) -> int:
    descriptor = os.open(cluster.mounts[0] / "file", os.O_RDONLY)
    os.read(descriptor, 1)
    signal.raise_signal(signal.SIGSTOP)
    return os.sendfile(os.memfd_create("copy"), descriptor, 0, 1)


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[1] / "file", b"content")
    daemon_id = cluster.get_process_id("client-0")
    watchdog_id = find_watchdog(daemon_id)
    device_number = (cluster.mounts[0] / "file").stat().st_dev
    job = ChildCall(read_at_gate, cluster)
    os.waitpid(job.process_id, os.WUNTRACED)
    os.write(os.open(cluster.mounts[1] / "file", os.O_WRONLY | os.O_APPEND), b"x" * 8192)
    cluster.send_signal("client-1", signal.SIGSTOP)
    os.kill(job.process_id, signal.SIGCONT)
    time.sleep(1)
    os.kill(daemon_id, signal.SIGSTOP)
    os.kill(job.process_id, signal.SIGKILL)
    wait_until(lambda: not is_running(job.process_id), 2)
    if HAS_TRIGGER:
        unmount_path(cluster.mounts[0], MNT_DETACH)
    os.kill(daemon_id, signal.SIGKILL)
    cluster.send_signal("client-1", signal.SIGCONT)
    has_exited = wait_until(lambda: not is_running(watchdog_id), 30)
    if not has_exited:
        print(read_process_file(watchdog_id, "stack"), end="")
        control_directory = cluster.make_local_directory("connections")
        run_command("mount", "-t", "fusectl", "none", control_directory)
        (control_directory / str(os.major(device_number) << 20 | os.minor(device_number)) / "abort").write_text("1")
    return compare_values({"has_exited": True}, {"has_exited": has_exited})


run_reproduction(check_behavior, "--shards", "1", "--lease", "20s")
