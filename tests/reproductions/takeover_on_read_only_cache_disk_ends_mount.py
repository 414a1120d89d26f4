#!/usr/bin/env python3
"""J1, J9, J11, J14, C10: ext4 makes the cache disk of a running mount read-only after an error, and its daemon is replaced.

Correct: the takeover succeeds or is refused, and an open file stays readable, also after a crash of the daemon.
WITHOUT_TRIGGER=1 leaves the disk writable.
"""
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import (CAPFS, ChildCall, Cluster, Result, compare_values, get_outcome, is_serving, require_condition,
                     run_command, run_reproduction, wait_until, write_synced)
from support_operations import HAS_TRIGGER


def check_behavior(cluster: Cluster) -> Result:
    disk, mount_point = (cluster.make_local_directory(name) for name in ("disk", "mount"))
    run_command("mkfs.ext4", "-q", cluster.base_directory / "disk.img", "128M")
    run_command("mount", "-o", "loop,errors=remount-ro", cluster.base_directory / "disk.img", disk)
    command = [CAPFS, "mount", mount_point, "--cluster", cluster.cluster_file, "--cache-directory", disk / "cache",
               "--restart", "--pid-file", cluster.directory / "run" / "job.pid"]
    log_file = open(cluster.directory / "log" / "job.log", "a")
    subprocess.Popen(command, stdout=log_file, stderr=log_file)
    require_condition(wait_until(lambda: is_serving(mount_point), 30), "the client has not mounted")
    write_synced(cluster.mounts[0] / "file", b"content")
    descriptor = os.open(mount_point / "file", os.O_RDONLY)
    if HAS_TRIGGER:
        device = Path(run_command("findmnt", "--noheadings", "--output", "SOURCE", disk).stdout.strip())
        Path(f"/sys/fs/ext4/{device.name}/trigger_fs_error").write_text("simulated error")
        require_condition(get_outcome((disk / "probe").touch) == "EROFS", "the disk is still writable")
    time.sleep(2)
    require_condition(os.pread(descriptor, 100, 0) == b"content", "the mount has failed before the replacement")
    daemon_id = cluster.get_process_id("job")
    successor = subprocess.Popen([*command, "--takeover"], stdout=log_file, stderr=log_file)
    wait_until(lambda: successor.poll() is not None or cluster.get_process_id("job") != daemon_id, 90)
    time.sleep(2)
    if (outcome := ChildCall(os.pread, descriptor, 100, 0).wait_for_outcome(30)) != b"content":
        return compare_values(b"content", f"{outcome} after the takeover")
    cluster.send_signal("job", signal.SIGKILL)
    time.sleep(2)
    return compare_values(b"content", ChildCall(os.pread, descriptor, 100, 0).wait_for_outcome(30))


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
