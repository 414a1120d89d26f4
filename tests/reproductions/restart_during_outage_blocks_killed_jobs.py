#!/usr/bin/env python3
"""K17: a daemon with a writable descriptor crashes while the metadata servers are down, and a waiting job is killed.

Correct: SIGKILL ends the job's call within 3 s; the script allows 20 s. The job with that descriptor exits too.
WITHOUT_TRIGGER=1 leaves the daemon running.
"""
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import Cluster, Result, compare_values, require_condition, run_reproduction, wait_until
from support_operations import HAS_TRIGGER, list_process_names, start_processes, stop_processes
from support_restart import write_and_sync


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.mounts[0]
    with open(mount_point / "log", "wb") as log_file:
        writer = subprocess.Popen(["sleep", "100"], stdout=log_file)
        write_and_sync(log_file.fileno(), b"line")
    names = list_process_names(cluster, "metadata")
    stop_processes(cluster, names, signal.SIGKILL)
    try:
        if HAS_TRIGGER:
            daemon_id = cluster.get_process_id("client-0")
            os.kill(daemon_id, signal.SIGKILL)
            require_condition(wait_until(lambda: cluster.get_process_id("client-0") != daemon_id, 60), "no new daemon")
        time.sleep(2)
        job = subprocess.Popen(["mkdir", mount_point / "directory"])
        require_condition(wait_until(lambda: Path(f"/proc/{job.pid}/wchan").read_text().startswith(("request_wait", "fuse_")), 60),
                          "the job does not wait")
        time.sleep(2)
        job.kill()
        writer.kill()
        has_exited = wait_until(lambda: None not in (job.poll(), writer.poll()), 20)
    finally:
        start_processes(cluster, names)
    wait_until(lambda: job.poll() is not None, 60)
    return compare_values("exited", "exited" if has_exited else "blocked until the servers returned")


run_reproduction(check_behavior, "--restart-clients", "--shards", "1", "--mounts", "1", timeout_seconds=300)
