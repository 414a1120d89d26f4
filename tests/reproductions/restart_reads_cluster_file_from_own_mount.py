#!/usr/bin/env python3
# Variant: CASE=bind
"""J1: the cluster file of a mount with --restart is stored on that mount, and the daemon is killed.

The local file is replaced by a symbolic link to a shared copy after the mount's start. With CASE=bind, a takeover names
the shared copy through a bind mount. Correct: the next daemon serves the mount. With WITHOUT_TRIGGER=1, the copy is local.
"""
import os
import shutil
import signal
import subprocess
import time

from harness import (CAPFS, ChildCall, Cluster, Result, compare_values, is_serving, require_condition, run_command,
                     run_reproduction, wait_until, write_synced)
from support_operations import HAS_TRIGGER


def check_behavior(cluster: Cluster) -> Result:
    mount_point, configuration = (cluster.make_local_directory(name) for name in ("worker", "configuration"))
    for path in cluster.directory.iterdir():
        if path.name not in ("mnt", "state", "run", "log"):
            (shutil.copytree if path.is_dir() else shutil.copy)(path, configuration / path.name)
    pid_file, log_path = cluster.base_directory / "worker.pid", cluster.directory / "log" / "worker.log"

    def start_daemon(cluster_file, *options):
        with open(log_path, "a") as log_file:
            subprocess.Popen([CAPFS, "mount", mount_point, "--cluster", cluster_file, "--restart", "--pid-file", pid_file,
                              "--cache-directory", cluster.base_directory / "cache", *options], stdout=log_file, stderr=log_file)

    start_daemon(configuration / "cluster.toml")
    require_condition(wait_until(lambda: is_serving(mount_point)), "the worker has not mounted")
    write_synced(mount_point / "file", b"content")
    shared_directory = (mount_point if HAS_TRIGGER else cluster.base_directory) / "shared"
    shutil.copytree(configuration, shared_directory)
    run_command("sync", "-f", mount_point)
    if os.environ.get("CASE") == "bind":
        bind_point = cluster.make_local_directory("bind")
        run_command("mount", "--bind", shared_directory, bind_point)
        (configuration / "link.toml").symlink_to(bind_point / "cluster.toml")
        start_daemon(configuration / "link.toml", "--takeover")
        require_condition(wait_until(lambda: "restored the mount" in log_path.read_text()), "the takeover has failed")
    else:
        (configuration / "cluster.toml").unlink()
        (configuration / "cluster.toml").symlink_to(shared_directory / "cluster.toml")
    time.sleep(1.5)
    os.kill(int(pid_file.read_text()), signal.SIGKILL)
    time.sleep(0.5)
    return compare_values(b"content", ChildCall((mount_point / "file").read_bytes).wait_for_outcome(30))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
