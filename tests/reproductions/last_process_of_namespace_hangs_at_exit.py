#!/usr/bin/env python3
"""A daemon and its watchdog are the only processes of their mount namespace, as in a container, and are killed.

The exit of the last one then destroys the file system. Correct: both processes exit, whether only the daemon is
killed, or both with either one last. With WITHOUT_TRIGGER=1, another process stays in the namespace.
"""
import os
import signal
import subprocess
from pathlib import Path

from harness import (CAPFS, Cluster, Result, compare_values, get_outcome, is_running, require_condition, run_command,
                     run_reproduction, wait_until)
from support_clients import HAS_TRIGGER
from support_processes import find_watchdog, read_process_file


def abort_connection(cluster: Cluster, name: str, device_number: int) -> None:
    control_directory = cluster.make_local_directory(f"{name}-connections")
    run_command("mount", "-t", "fusectl", "none", control_directory)
    (control_directory / str(os.major(device_number) << 20 | os.minor(device_number)) / "abort").write_text("1")


def kill_in_order(cluster: Cluster, killed_roles: tuple[str, ...]) -> bool:
    """Returns whether both processes have exited."""
    name = "-".join(killed_roles)
    mount_point = cluster.make_local_directory(name)
    daemon = subprocess.Popen(["unshare", "--mount", CAPFS, "mount", mount_point, "--cluster", cluster.cluster_file,
                               "--cache-directory", cluster.base_directory / f"{name}-cache"])
    visible_path = Path(f"/proc/{daemon.pid}/root{mount_point}")
    require_condition(wait_until(lambda: isinstance(get_outcome(os.listdir, visible_path), list)
                                 and visible_path.stat().st_dev != mount_point.stat().st_dev, 60),
                      "the client has not mounted")
    device_number = visible_path.stat().st_dev
    if not HAS_TRIGGER:
        os.open(f"/proc/{daemon.pid}/ns/mnt", os.O_RDONLY)
    process_ids = {"daemon": daemon.pid, "watchdog": find_watchdog(daemon.pid)}
    for role in killed_roles:
        os.kill(process_ids[role], signal.SIGSTOP)
    for role in killed_roles:
        get_outcome(os.kill, process_ids[role], signal.SIGKILL)
        wait_until(lambda: not is_running(process_ids[role]), 5)
    if wait_until(lambda: not any(map(is_running, process_ids.values())), 30):
        return True
    for process_id in filter(is_running, process_ids.values()):
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            print(read_process_file(process_id, f"task/{thread_id}/stack"), end="")
    abort_connection(cluster, name, device_number)
    return False


def check_behavior(cluster: Cluster) -> Result:
    orders = [("daemon",), ("daemon", "watchdog"), ("watchdog", "daemon")]
    return compare_values({"hanging_orders": []},
                          {"hanging_orders": [order for order in orders if not kill_in_order(cluster, order)]})


run_reproduction(check_behavior, "--shards", "1", "--mounts", "0")
