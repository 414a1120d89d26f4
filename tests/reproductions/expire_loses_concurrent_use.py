#!/usr/bin/env python3
"""H23: `expire --unused-for` keeps each file that a job has opened during the command, and removes the others.

Once the first file is gone, the command is paused, and the job reads some files that are left.
"""
import os
import signal
import subprocess
import time

from harness import CAPFS, compare_values, get_outcome, require_condition, run_command, run_reproduction

FILE_COUNT, READ_STEP = 6000, 50


def check_behavior(cluster):
    cache = cluster.mounts[0] / "cache"
    cache.mkdir()
    paths = [cache / f"{index:04}" for index in range(FILE_COUNT)]
    for path in paths:
        path.write_text("saved")
    run_command("sync", "-f", cache)
    time.sleep(9)
    command = subprocess.Popen([CAPFS, "expire", "/cache", "--unused-for", "6s", "--cluster", cluster.cluster_file],
                               stdout=subprocess.DEVNULL)
    while command.poll() is None and paths[0].exists():
        pass
    command.send_signal(signal.SIGSTOP)
    # A file that still has its name after the read was used before its removal.
    used_paths = [path for path in paths[1::READ_STEP] if get_outcome(path.read_text) == "saved" and path.exists()]
    command.send_signal(signal.SIGCONT)
    exit_status = command.wait()
    require_condition(used_paths, "no use preceded its removal")
    names = set(os.listdir(cache))
    return compare_values({"exit_status": 0, "lost_count": 0, "unused_count": 0},
                          {"exit_status": exit_status, "lost_count": sum(path.name not in names for path in used_paths),
                           "unused_count": sum(path.name in names for path in paths[::2])})


# A change of leader is a use of each file that is less than an hour old.
run_reproduction(check_behavior, "--mounts", "1", "--metadata-servers", "1", timeout_seconds=300)
