#!/usr/bin/env python3
"""A daemon is killed and mounted again while a container has an overlay on it. Then the new mount is unmounted.

In the case "stale", the container has its own mount namespace and root, and keeps its overlay of the dead mount. Nothing uses the new mount.
Correct: `umount` returns.
In the case "restarted", the overlay is in the daemon's namespace, and is mounted again with the same options on the new mount.
Correct: the unmount is refused, or the overlay's reads keep working.
WITHOUT_TRIGGER=1 removes the first overlay before the second mount.
"""
import os
import signal
import subprocess
import time

from harness import (TIMED_OUT, Cluster, Result, compare_values, describe_content, get_outcome, require_condition, run_command,
                     run_reproduction, wait_until, write_synced)
from support_mount_helper import install_mount_helper, list_daemons
from support_operations import HAS_TRIGGER
from support_processes import read_process_file

CONTENT = b"layer content"


def run_case(cluster: Cluster, case: str) -> Result:
    mount_point, upper, work, merged = (cluster.make_local_directory(f"{case}-{name}")
                                        for name in ("mount", "upper", "work", "merged"))
    mount_command = ("mount", "-t", "capfs", "capfs", mount_point, "-o", f"cluster={cluster.cluster_file}")
    overlay_command = f"mount -t overlay overlay {merged} -o lowerdir={mount_point}/layer,upperdir={upper},workdir={work}"
    run_command(*mount_command)
    try:
        (mount_point / "layer").mkdir(exist_ok=True)
        write_synced(mount_point / "layer" / "file", CONTENT)
        if case == "stale":
            # The lazy unmount stands for the one that follows a container's pivot_root.
            container = subprocess.Popen(["unshare", "--mount", "sh", "-c",
                                          f"{overlay_command} && umount -il {mount_point} && echo && exec sleep 100"], stdout=subprocess.PIPE)
            require_condition(container.stdout.readline() == b"\n", "the container did not start")
        else:
            run_command(*overlay_command.split())
        print(run_command("findmnt", "-rno", "MAJ:MIN,FS-OPTIONS", merged, check=False).stdout, end="")
        if not HAS_TRIGGER:
            container.kill() if case == "stale" else run_command("umount", merged)
        for process_id in list_daemons(mount_point):
            if read_process_file(process_id, "comm") != "capfs-watchdog\n":
                os.kill(process_id, signal.SIGKILL)
        require_condition(wait_until(lambda: not list_daemons(mount_point)), "the first daemon did not exit")
        run_command(*mount_command)
        require_condition(describe_content(mount_point / "layer" / "file", CONTENT) == "intact", "the second mount does not work")
        if case == "restarted":
            if HAS_TRIGGER:
                run_command("umount", merged)
            run_command("find", upper, work, "-mindepth", "1", "-delete")
            get_outcome(os.removexattr, upper, "trusted.overlay.uuid")
            run_command(*overlay_command.split())
            require_condition(describe_content(merged / "file", CONTENT) == "intact", "the second overlay does not work")
        print(run_command("findmnt", "-rno", "MAJ:MIN,FS-OPTIONS", merged, check=False).stdout, end="")
        process = subprocess.Popen(["umount", mount_point])
        try:
            outcome = f"exit {process.wait(25)}"
        except subprocess.TimeoutExpired:
            outcome = TIMED_OUT
        if case == "stale":
            container.kill()
            print(f"exit status after the container's end: {process.wait(15)}")
            return compare_values("exit 0", outcome)
        time.sleep(2)
        print(f"umount: {outcome}")
        return compare_values("intact", describe_content(merged / "file", CONTENT))
    finally:
        for process_id in list_daemons(mount_point):
            get_outcome(os.kill, process_id, signal.SIGKILL)


def check_behavior(cluster: Cluster) -> Result:
    install_mount_helper(cluster)
    results = [run_case(cluster, case) for case in ("stale", "restarted")]
    return compare_values([result.expected for result in results], [result.actual for result in results])


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
