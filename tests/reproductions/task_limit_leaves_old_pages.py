#!/usr/bin/env python3
"""A mount whose container has reached its task limit serves no old page.

The daemon, its watchdog and a job share a new cgroup with pids.max, as in a container or a systemd slice. The job
starts threads until that fails, and keeps retrying. No process gets a signal. Another mount then overwrites and syncs
a file that a process has mapped.
The script makes up to 10 rounds.
Correct: the next load from the mapping returns the new bytes, blocks or gets SIGBUS.
WITHOUT_TRIGGER=1 leaves the job out.
"""
import mmap
import os
import signal
import subprocess
from pathlib import Path

from harness import (TIMED_OUT, ChildCall, compare_values, get_outcome, list_mounts, require_condition,
                     run_command, run_reproduction, wait_until, write_synced)

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
TASK_LIMIT, ROUND_COUNT = 200, 10


def create_cgroup():
    for mount_point, file_system_type in list_mounts():
        if file_system_type in ("cgroup", "cgroup2"):
            directory = mount_point / f"capfs-reproduction-{os.getpid()}"
            controllers = get_outcome((mount_point / "cgroup.subtree_control").read_text)
            if mount_point.name == "pids" or "pids" in controllers.split():
                directory.mkdir()
                (directory / "pids.max").write_text(str(TASK_LIMIT))
                return directory
    require_condition(False, "no cgroup hierarchy has the controller pids")


def run_round(cluster, name):
    cgroup, mount_point = create_cgroup(), cluster.make_local_directory(name)
    daemon = job = None
    cgroup_prefix = ("sh", "-c", f'echo $$ > {cgroup}/cgroup.procs && exec "$@"', "sh")
    try:
        daemon = cluster.start_mount(name, mount_point, cgroup_prefix)
        require_condition(daemon, "the client has not mounted")
        write_synced(cluster.mounts[0] / name, b"old")
        mapping = mmap.mmap(os.open(mount_point / name, os.O_RDONLY), 0, prot=mmap.PROT_READ)
        require_condition(mapping[:] == b"old", "the first load returned other bytes")
        if HAS_TRIGGER:
            job = subprocess.Popen([*cgroup_prefix, cluster.base_directory / "job"])
            require_condition(wait_until(lambda: int((cgroup / "pids.current").read_text()) == TASK_LIMIT),
                              f"the job has not reached pids.max={TASK_LIMIT}")
        outcome = ChildCall(write_synced, cluster.mounts[0] / name, b"new").wait_for_outcome(30)
        content = ChildCall(lambda: mapping[:]).wait_for_outcome(3)
        print(f"overwrite_outcome={outcome} content={content} daemon_status={daemon.poll()}")
        print((cluster.directory / "log" / f"{name}.log").read_text()[-600:], end="")
    finally:
        for process_id in map(int, (cgroup / "cgroup.procs").read_text().split()):
            get_outcome(os.kill, process_id, signal.SIGKILL)
        if job:
            job.wait()
        if daemon:
            daemon.wait()
        wait_until(lambda: get_outcome(cgroup.rmdir) is None, 10)
    return "ok" if outcome is not None or content in (b"new", "SIGBUS", TIMED_OUT) else content


def check_behavior(cluster):
    run_command("gcc", "-O1", "-pthread", "-o", cluster.base_directory / "job",
                Path(__file__).with_name("support_exhaust_tasks.c"))
    outcomes = (run_round(cluster, f"round-{index}") for index in range(ROUND_COUNT))
    return compare_values("ok", next((outcome for outcome in outcomes if outcome != "ok"), "ok"))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", "3s")
