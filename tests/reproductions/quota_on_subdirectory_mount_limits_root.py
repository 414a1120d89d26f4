#!/usr/bin/env python3
"""Promise Q1: `capfs quota set DIR` limits DIR, which may be on a mount.

An administrator mounts /team with --subdirectory, checks that with mountpoint(1), and gives the mount point a quota of 1 MiB.
/team must have the quota, and a job in /other must still write. With WITHOUT_TRIGGER=1, `ls` lists the mount point first.
"""
import os
import subprocess

from harness import (CAPFS, compare_values, get_outcome, require_condition, run_command, run_reproduction, wait_until,
                     write_synced)
from support_quota import list_quotas


def count_quotas(directory):
    return len(list_quotas(directory))


def check_behavior(cluster):
    root = cluster.mounts[0]
    for name in ("team", "other"):
        (root / name).mkdir()
    write_synced(root / "other" / "artifact", os.urandom(4 << 20))
    mount_point, log_path = cluster.make_local_directory("team-mount"), cluster.directory / "log" / "team.log"
    with open(log_path, "w") as log_file:
        subprocess.Popen([CAPFS, "mount", mount_point, "--cluster", cluster.cluster_file, "--subdirectory", "/team",
                          "--cache-directory", cluster.base_directory / "team-cache"], stdout=log_file, stderr=log_file)
    # is_serving() would list the mount point.
    require_condition(wait_until(lambda: "mounted on" in log_path.read_text(), 60), "/team was not mounted within 60 s")
    run_command("mountpoint", mount_point)
    if os.environ.get("WITHOUT_TRIGGER"):
        run_command("ls", mount_point)
    print(run_command(CAPFS, "quota", "set", mount_point, "--bytes", "1MiB", "--cluster", cluster.cluster_file).stdout, end="")
    # The other mount learns of an exhausted quota at its next renewal.
    wait_until(lambda: get_outcome(write_synced, root / "other" / "result", b"x") is not None, 6)
    return compare_values({"quotas of /other": 0, "quotas of /team": 1, "write to /other": "ok"},
                          {"quotas of /other": count_quotas(root / "other"), "quotas of /team": count_quotas(root / "team"),
                           "write to /other": get_outcome(write_synced, root / "other" / "result", b"x") or "ok"})


run_reproduction(check_behavior, "--mounts", "1")
