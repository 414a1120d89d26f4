#!/usr/bin/env python3
"""`mount -t capfs -o takeover` replaces the daemon of a packaged mount, and applies its options.

Correct: a descriptor with buffered writes continues, the old processes exit, the new daemon is replaced after a crash,
and `umount` waits for the last one.
"""
import os
import signal
from pathlib import Path

from harness import Cluster, Result, compare_values, describe_exit, get_outcome, run_command, run_reproduction, wait_until
from support_mount_helper import install_mount_helper, list_daemons
from support_restart import write_and_sync


def check_behavior(cluster: Cluster) -> Result:
    install_mount_helper(cluster)
    mount_point = cluster.make_local_directory("mount")

    def run_mount(options: str) -> str:
        return describe_exit(run_command("mount", "-t", "capfs", "capfs", mount_point, "-o",
                                         f"cluster={cluster.cluster_file},{options}", check=False))

    try:
        actual: dict[str, object] = {"unmounted": run_mount("takeover").endswith("has no running daemon"),
                                     "mount": run_mount("write-back-delay=10m")}
        descriptor = os.open(mount_point / "file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"one")
        old_ids = set(list_daemons(mount_point))
        actual["refusal"] = run_mount("takeover,ro").startswith("exit 32")
        actual["takeover"] = run_mount("takeover,name=successor")
        actual["write"] = write_and_sync(descriptor, b"two")
        actual["old_exit"] = wait_until(lambda: old_ids.isdisjoint(list_daemons(mount_point)), 60)
        [daemon_id] = [process_id for process_id in list_daemons(mount_point)
                       if Path(f"/proc/{process_id}/comm").read_text() == "capfs\n"]
        os.kill(daemon_id, signal.SIGKILL)
        wait_until(lambda: daemon_id not in list_daemons(mount_point))
        get_outcome(os.write, descriptor, b"three")
        get_outcome(os.close, descriptor)
        actual["umount"] = describe_exit(run_command("umount", mount_point, check=False))
        actual["content"] = get_outcome((cluster.mounts[0] / "file").read_bytes)
        actual["exit"] = wait_until(lambda: not list_daemons(mount_point))
        return compare_values({"unmounted": True, "mount": "ok", "refusal": True, "takeover": "ok", "write": "ok",
                               "old_exit": True, "umount": "ok", "content": b"onetwothree", "exit": True}, actual)
    finally:
        for process_id in list_daemons(mount_point):
            get_outcome(os.kill, process_id, signal.SIGKILL)


run_reproduction(check_behavior, "--mounts", "1")
