#!/usr/bin/env python3
"""H2, J11: jobs run `capfs remove` on files of one directory, while takeovers and crashes replace the daemon.

Correct: each file whose command has succeeded can be restored.
It also replaces the daemon in both ways between the two system calls of one command.
WITHOUT_TRIGGER=1 replaces no daemon.
"""
import itertools
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from harness import (CAPFS, ChildCall, Cluster, Result, describe_exit, get_outcome, require_condition, run_command,
                     run_reproduction, wait_until, write_synced)
from support_operations import HAS_TRIGGER
from support_restart import crash_daemon, take_over_daemon

JOB_COUNT, REPLACEMENT_COUNT = 4, 20


def remove_files(directory: Path, job_index: int, stop_file: Path) -> list[str]:
    """Returns the names whose command has succeeded."""
    names = []
    for index in itertools.takewhile(lambda _: not stop_file.exists(), itertools.count()):
        path = directory / f"{job_index}-{index}"
        if get_outcome(write_synced, path, b"content") is None:
            if run_command(CAPFS, "remove", path, check=False).returncode == 0:
                names.append(path.name)
    return names


def remove_around_replacement(cluster: Cluster, directory: Path, replace_daemon) -> str:
    """Returns the name of the file."""
    path, library = directory / replace_daemon.__name__, cluster.base_directory / "stop_before_unlink.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_stop_before_unlink.c"))
    write_synced(path, b"content")
    command = subprocess.Popen([CAPFS, "remove", path], env=os.environ | {"LD_PRELOAD": str(library)})
    require_condition(wait_until(lambda: "State:\tT" in Path(f"/proc/{command.pid}/status").read_text()),
                      "the command has not reached unlinkat")
    if HAS_TRIGGER:
        replace_daemon(cluster)
    command.send_signal(signal.SIGCONT)
    require_condition(command.wait(60) == 0, f"the command has exited with {command.returncode}")
    return path.name


def check_behavior(cluster: Cluster) -> Result:
    directory = cluster.mounts[0] / "jobs"
    directory.mkdir()
    stop_file = cluster.base_directory / "stop"
    removed_names = {remove_around_replacement(cluster, directory, replace_daemon)
                     for replace_daemon in (take_over_daemon, crash_daemon)}
    calls = [ChildCall(remove_files, directory, job_index, stop_file) for job_index in range(JOB_COUNT)]
    for index in range(REPLACEMENT_COUNT):
        time.sleep(1.1)
        (take_over_daemon, crash_daemon)[index % 2](cluster) if HAS_TRIGGER else time.sleep(0.5)
    stop_file.touch()
    outcomes = [call.wait_for_outcome(60) for call in calls]
    require_condition(all(isinstance(names, list) and names for names in outcomes), f"outcomes={outcomes}")
    removed_names.update(*outcomes)
    entries = json.loads(run_command(CAPFS, "trash", "list", directory, "--json").stdout)
    missing_names = sorted(removed_names - {Path(entry["path"]).name for entry in entries})
    for name in missing_names[:3]:
        print(name, describe_exit(run_command(CAPFS, "trash", "restore", directory / name, check=False)))
    return Result(not missing_names, f"all {len(removed_names)} files in the trash", f"missing_names={missing_names}")


run_reproduction(check_behavior, "--restart-clients", "--shards", "1", "--mounts", "1")
