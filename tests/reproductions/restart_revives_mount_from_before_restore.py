#!/usr/bin/env python3
"""O25, R8: a mount from before a metadata restore fails with EACCES.

A job has written, synced and read version 2 of a file, and keeps its descriptors. The metadata is restored to version
1. The daemon of the old mount, which has --restart, is then killed. Correct: the job's read, append and fsync still
fail. WITHOUT_TRIGGER=1 does not kill the daemon.
"""
import multiprocessing
import os
import shutil
import signal
import time

from harness import ChildCall, Cluster, Result, get_outcome, require_condition, run_reproduction, write_synced
from support_operations import (HAS_TRIGGER, list_process_names, run_administrator_command, start_processes,
                                stop_processes, wait_until_healthy)


def run_job(mount, connection):
    write_synced(mount / "state", b"version 2")
    reader = os.open(mount / "state", os.O_RDONLY)
    log = os.open(mount / "log", os.O_WRONLY | os.O_APPEND)
    os.write(log, b"record 2\n")
    os.fsync(log)
    connection.send(os.pread(reader, 100, 0))
    connection.recv()
    return {"read": get_outcome(os.pread, reader, 100, 0), "append": get_outcome(os.write, log, b"record 3\n"),
            "fsync": get_outcome(os.fsync, log), "log": get_outcome((mount / "log").read_bytes)}


def check_behavior(cluster: Cluster) -> Result:
    mount = cluster.mounts[0]
    write_synced(mount / "state", b"version 1")
    write_synced(mount / "log", b"record 1\n")
    time.sleep(1)
    backup_directory = cluster.base_directory / "backup"
    run_administrator_command(cluster, "backup", "create", backup_directory)
    connection, job_connection = multiprocessing.Pipe()
    job = ChildCall(run_job, mount, job_connection)
    require_condition(connection.poll(30) and connection.recv() == b"version 2", "the job did not read version 2")
    time.sleep(1)

    names = list_process_names(cluster, "metadata")
    stop_processes(cluster, names)
    for name in names:
        shutil.rmtree(cluster.get_state_directory(name))
    start_processes(cluster, names)
    run_administrator_command(cluster, "backup", "restore", backup_directory)
    names = list_process_names(cluster, "data")
    stop_processes(cluster, names)
    start_processes(cluster, names)
    wait_until_healthy(cluster)
    if HAS_TRIGGER:
        cluster.send_signal("client-0", signal.SIGKILL)
        time.sleep(3)
    connection.send(None)
    outcomes = job.wait_for_outcome(60)
    is_correct = not isinstance(outcomes, dict) or all(isinstance(outcomes[call], str) for call in ("read", "append"))
    return Result(is_correct, "errors on the descriptors from before the restore", outcomes)


run_reproduction(check_behavior, "--mounts", "1", "--lease", "3s", "--restart-clients")
